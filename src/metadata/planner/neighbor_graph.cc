#include "metadata/planner/neighbor_graph.h"

#include <algorithm>

namespace petal::planner {
namespace {

uint64_t GetEdgeKey(ServerIndex first, ServerIndex second) {
  return uint64_t{std::min(first, second)} << 32 | std::max(first, second);
}

}  // namespace

void NeighborGraph::UpdateEdge(ServerIndex first, ServerIndex second, int delta) {
  if (first == kNoServer || second == kNoServer) return;
  int& multiplicity = multiplicities_[GetEdgeKey(first, second)];
  if (multiplicity == 0 || multiplicity + delta == 0) {
    widths_[first] += delta;
    widths_[second] += delta;
  }
  multiplicity += delta;
}

int NeighborGraph::GetMultiplicity(ServerIndex first, ServerIndex second) const {
  const auto entry = multiplicities_.find(GetEdgeKey(first, second));
  return entry == multiplicities_.end() ? 0 : entry->second;
}

NeighborGraph::IncreasedWidths NeighborGraph::PredictWidths(Neighbors neighbors, ServerIndex source,
                                                            ServerIndex target) const {
  const bool is_same_neighbor = neighbors.left == neighbors.right;
  const int removed_multiplicity = is_same_neighbor ? 2 : 1;
  IncreasedWidths result;
  int new_edge_count = 0;
  for (const ServerIndex neighbor :
       {neighbors.left, is_same_neighbor ? kNoServer : neighbors.right}) {
    if (neighbor == kNoServer || GetMultiplicity(neighbor, target) > 0) continue;
    result.target = widths_[target] + ++new_edge_count;
    if (GetMultiplicity(neighbor, source) != removed_multiplicity) {
      result.neighbor = std::max(result.neighbor, widths_[neighbor] + 1);
    }
  }
  return result;
}

}  // namespace petal::planner
