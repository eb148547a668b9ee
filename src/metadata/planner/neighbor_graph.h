#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <limits>
#include <vector>

namespace petal::planner {

// An index into ClusterModel::servers.
using ServerIndex = uint32_t;
inline constexpr ServerIndex kNoServer = std::numeric_limits<ServerIndex>::max();

// The servers before and after one position of a ring.
struct Neighbors {
  ServerIndex left = kNoServer;
  ServerIndex right = kNoServer;
};

// Counts how often two servers are adjacent in the ring templates. A server's scatter width is its
// degree in this multigraph. Every method ignores an edge to kNoServer.
class NeighborGraph {
 public:
  NeighborGraph() = default;
  NeighborGraph(size_t server_count, size_t expected_edge_count) : widths_(server_count) {
    multiplicities_.reserve(expected_edge_count);
  }

  // Adds `delta`, which is 1 or -1, to the multiplicity of the edge.
  void UpdateEdge(ServerIndex first, ServerIndex second, int delta);

  int GetMultiplicity(ServerIndex first, ServerIndex second) const;
  int GetWidth(ServerIndex server) const { return widths_[server]; }

  // Scatter widths that a move increases; 0 stands for a width that does not increase.
  struct IncreasedWidths {
    int target = 0;
    int neighbor = 0;
  };

  // Predicts the effect of putting `target` between `neighbors`, in place of `source`. With
  // kNoServer as `source`, no edge is removed.
  IncreasedWidths PredictWidths(Neighbors neighbors, ServerIndex source, ServerIndex target) const;

 private:
  absl::flat_hash_map<uint64_t, int> multiplicities_;
  std::vector<int> widths_;
};

}  // namespace petal::planner
