#include <algorithm>
#include <queue>

#include "metadata/planner/rebalancing.h"

namespace petal::planner {
namespace {

// A template is split even beyond the budget if a position has this multiple of the intended load.
constexpr double kMaxRelativePositionLoad = 1.5;
constexpr size_t kMaxSplitsPerStep = 64;

// Returns disks of `ring` that make up about half of its load.
std::vector<DiskIndex> SelectHalf(const ClusterModel& model, const Ring& ring) {
  std::vector<DiskIndex> disks = ring.disks;
  std::ranges::stable_sort(disks, std::greater(),
                           [&](DiskIndex disk) { return model.disks[disk].slot_load; });
  std::vector<DiskIndex> half;
  double difference = 0;
  for (const DiskIndex disk : disks) {
    const bool is_selected = difference > 0;
    if (is_selected) half.push_back(disk);
    difference += (is_selected ? -1 : 1) * model.disks[disk].slot_load;
  }
  return half;
}

}  // namespace

void SplitHeavyRings(ClusterModel& model) {
  if (std::ranges::none_of(model.servers,
                           [&](const Server& server) { return IsUnbalanced(model, server); })) {
    return;
  }
  std::priority_queue<std::pair<double, RingIndex>> heaviest;
  const auto add_candidate = [&](RingIndex ring) {
    if (model.rings[ring].disks.size() > 1) heaviest.emplace(model.rings[ring].load, ring);
  };
  for (RingIndex ring = 0; ring < model.rings.size(); ++ring) add_candidate(ring);
  size_t position_count = model.GetPositionCount();
  const size_t budget = model.GetPositionBudget();
  const double max_load = kMaxRelativePositionLoad * model.mean_density * model.total_capacity /
                          static_cast<double>(budget);
  for (size_t i = 0; i < kMaxSplitsPerStep && !heaviest.empty(); ++i) {
    const auto [load, ring] = heaviest.top();
    heaviest.pop();
    position_count += model.rings[ring].servers.size();
    if (position_count > budget && load <= max_load) return;
    add_candidate(model.SplitRing(ring, SelectHalf(model, model.rings[ring])));
    add_candidate(ring);
  }
}

}  // namespace petal::planner
