#include "metadata/leader/reconfiguration/spare_chooser.h"

#include <algorithm>
#include <compare>
#include <optional>

#include "protocol/fill_limits.h"

namespace petal {
namespace {

constexpr size_t kSpareCandidateCount = 4;
// The spares of one failure are chosen before the global state shows any of them.
constexpr Duration kAddedLoadMemory = 2s;
constexpr size_t kRingCandidateCount = 8;

// The lowest rank is the best.
struct SpareRank {
  // The device could not hold the whole segment.
  bool lacks_space;
  bool is_second_choice;
  // Beyond kMaxFill, with the whole segment.
  double excess_fill;
  size_t added_load_count;
  size_t segment_count;
  StoreId store;

  bool IsGood() const { return !is_second_choice && excess_fill == 0; }
  friend auto operator<=>(const SpareRank&, const SpareRank&) = default;
};

// A device refuses them just below kMaxFill if its log has overflowed far.
bool MayRefuseTombstones(const PlacementStore& store) {
  constexpr double kMinRefusalFill = kMaxFill - 0.01;
  return static_cast<double>(store.used_bytes) >
         kMinRefusalFill * static_cast<double>(store.capacity_bytes);
}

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

StoreId SpareChooser::ChooseSpare(SegmentId id, const SegmentConfig& config,
                                  const std::function<bool(StoreId)>& is_usable) {
  const GlobalState& state = context_.state;
  CountInheritedReads(config);
  // A few random candidates spread the spares almost as evenly as a search of all stores would.
  std::optional<SpareRank> best;
  size_t candidate_count = 0;
  // Returns whether to look further.
  const auto rank_store = [&](StoreId store) {
    const auto planned = context_.placement.stores.find(store);
    if (planned == context_.placement.stores.end() || !is_usable(store)) return true;
    const PlacementStore& candidate = planned->second;
    bool is_excluded = context_.space.IsOutOfSpace(store);
    bool is_second_choice = candidate.is_leaving || monitor_.GetFacts(store).is_delayed;
    for (const ReplicaEntry& entry : config.replicas) {
      const ServerId server = state.store_boots.at(entry.store).server;
      is_excluded |= entry.store == store || (entry.IsInWriteSet() && server == candidate.server);
      is_second_choice |= context_.placement.server_racks.at(server) ==
                          context_.placement.server_racks.at(candidate.server);
    }
    if (is_excluded) return true;
    const double fill = context_.space.PredictFill(store, id.disk);
    const SpareRank rank{fill > kMaxEvacuationFill,
                         is_second_choice,
                         std::max(0.0, fill - kMaxFill),
                         added_load_counts_[store],
                         state.stores.at(store).segments.size(),
                         store};
    if (!best || rank < *best) best = rank;
    return ++candidate_count < kSpareCandidateCount * (best->IsGood() ? 1 : 8);
  };
  const auto has_good_candidate = [&] { return candidate_count >= 2 && best->IsGood(); };
  const std::vector<StoreId>& slots = context_.placement.disks.at(id.disk).slots;
  if (state.servers.size() > 2 * slots.size()) {
    for (size_t count = 0; count < kRingCandidateCount && !has_good_candidate(); ++count) {
      rank_store(slots[context_.node.loop.GetRandom() % slots.size()]);
    }
  }
  if (!has_good_candidate()) monitor_.VisitUpStores(rank_store);
  if (!best) return 0;
  const StoreId spare = best->store;
  context_.space.ReserveSpare(id, spare);
  ++added_load_counts_[spare];
  return spare;
}

bool LacksSpareSpace(const LeaderContext& context, const SegmentFacts& facts,
                     const SegmentConfig& config) {
  if (!config.has_owner || HasTwoCopiesOfNewWrites(facts, config)) {
    return false;
  }
  const StoreId member = std::ranges::find_if(config.replicas, &ReplicaEntry::IsInWriteSet)->store;
  const ServerId server = facts.get_store(member).server;
  const bool has_full_store =
      std::ranges::any_of(context.state.store_boots, [&](const auto& entry) {
        if (entry.second.server == server) return false;
        const StoreFacts store = facts.get_store(entry.first);
        // A new leader keeps the value until it knows every store.
        if (store.liveness == Liveness::kUnknown) return facts.segment.config.lacks_spare_space;
        // That includes a spare that is avoided because it has just refused a write.
        return store.liveness == Liveness::kUp &&
               (context.space.IsOutOfSpace(entry.first) ||
                (store.is_faulty && MayRefuseTombstones(context.placement.stores.at(entry.first))));
      });
  // Two servers have no reserve, so one failure would stop their writes.
  return has_full_store && context.state.servers.size() > 2;
}

}  // namespace petal
