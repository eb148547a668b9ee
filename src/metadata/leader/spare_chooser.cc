#include "metadata/leader/spare_chooser.h"

#include <optional>
#include <tuple>

#include "protocol/fill_limits.h"

namespace petal {
namespace {

constexpr size_t kSpareCandidateCount = 4;
// The spares of one failure are chosen before the global state shows any of them.
constexpr Duration kAddedLoadMemory = 2s;
constexpr size_t kRingCandidateCount = 8;

}  // namespace

void SpareChooser::CountInheritedReads(const SegmentConfig& config) {
  if (context_.GetTime() >= added_load_expiry_) {
    added_load_counts_.clear();
    counted_stores_.clear();
    added_load_expiry_ = context_.GetTime() + kAddedLoadMemory;
  }
  for (const ReplicaEntry& absent : config.replicas) {
    const StoreState* store = context_.state.FindStore(absent.store);
    if (absent.IsInWriteSet() || store == nullptr || !counted_stores_.insert(absent.store).second)
      continue;
    for (const SegmentId id : store->segments) {
      for (const ReplicaEntry& entry : context_.state.FindSegment(id)->config.replicas) {
        if (entry.IsCurrent()) ++added_load_counts_[entry.store];
      }
    }
  }
}

StoreId SpareChooser::ChooseSpare(DiskId disk, const SegmentConfig& config,
                                  const std::function<bool(StoreId)>& is_usable) {
  const GlobalState& state = context_.state;
  CountInheritedReads(config);
  // A few random candidates spread the spares almost as evenly as a search of all stores would.
  std::optional<std::tuple<bool, size_t, size_t, StoreId>> best;
  size_t candidate_count = 0;
  // Returns whether to look further.
  const auto rank_store = [&](StoreId store) {
    const auto planned = state.placement.stores.find(store);
    if (planned == state.placement.stores.end() || !is_usable(store)) return true;
    const PlacementStore& candidate = planned->second;
    bool is_excluded = static_cast<double>(candidate.used_bytes) >
                       kMaxFill * static_cast<double>(candidate.capacity_bytes);
    bool is_second_choice = candidate.is_leaving || monitor_.GetHealth(store).is_waiting_to_rejoin;
    for (const ReplicaEntry& entry : config.replicas) {
      const ServerId server = state.store_boots.at(entry.store).server;
      is_excluded |= entry.store == store || (entry.IsInWriteSet() && server == candidate.server);
      is_second_choice |= state.placement.server_racks.at(server) ==
                          state.placement.server_racks.at(candidate.server);
    }
    if (is_excluded) return true;
    const std::tuple rank(is_second_choice, added_load_counts_[store],
                          state.stores.at(store).segments.size(), store);
    if (!best || rank < *best) best = rank;
    return ++candidate_count < kSpareCandidateCount * (std::get<0>(*best) ? 8 : 1);
  };
  const auto has_good_candidate = [&] { return candidate_count >= 2 && !std::get<0>(*best); };
  const std::vector<StoreId>& slots = state.placement.disks.at(disk).slots;
  if (state.servers.size() > 2 * slots.size()) {
    for (size_t count = 0; count < kRingCandidateCount && !has_good_candidate(); ++count) {
      rank_store(slots[context_.node.loop.GetRandom() % slots.size()]);
    }
  }
  if (!has_good_candidate()) monitor_.VisitUpStores(rank_store);
  if (!best) return 0;
  const StoreId spare = std::get<StoreId>(*best);
  ++added_load_counts_[spare];
  return spare;
}

}  // namespace petal
