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
// A device refuses tombstones just below kMaxFill if its log has overflowed far.
constexpr double kMinRefusalFill = kMaxFill - 0.01;

// The lowest rank is the best.
struct SpareRank {
  bool is_out_of_space;
  // The device could not hold the whole segment.
  bool lacks_space;
  bool is_leaving;
  bool is_second_choice;
  // Beyond kMaxFill, with the whole segment.
  double excess_fill;
  size_t added_load_count;
  size_t segment_count;
  StoreId store;

  bool IsGood() const { return !is_second_choice && excess_fill == 0; }
  friend auto operator<=>(const SpareRank&, const SpareRank&) = default;
};

bool ExceedsFill(const LeaderContext& context, StoreId id, double fill) {
  const PlacementStore& store = context.placement.stores.at(id);
  return static_cast<double>(store.used_bytes) > fill * static_cast<double>(store.capacity_bytes);
}

// Returns whether the member `entry` has space only for trims and for writes in flight. A spare
// that was chosen with more space has a reservation, which repair leaves free.
bool HasOnlyLastReserve(const LeaderContext& context, const SegmentFacts& facts,
                        const ReplicaEntry& entry) {
  if (entry.IsCurrent() || !context.space.IsOutOfSpace(entry.store)) return false;
  if (facts.IsHome(entry.store) && entry.state != ReplicaState::kSpare) return false;
  const SegmentConfig& old_config = facts.segment.config;
  const ReplicaEntry* old_entry = old_config.FindReplica(entry.store);
  return old_config.lacks_spare_space || old_entry == nullptr || !old_entry->IsInWriteSet() ||
         ExceedsFill(context, entry.store, kMaxUrgentRepairFill);
}

}  // namespace

size_t CountMemberServers(const GlobalState& state, const SegmentConfig& config) {
  absl::flat_hash_set<ServerId> servers;
  for (const ReplicaEntry& entry : config.replicas) {
    if (entry.IsInWriteSet()) servers.insert(state.store_boots.at(entry.store).server);
  }
  return servers.size();
}

void SpareChooser::CountInheritedReads(const SegmentConfig& config) {
  if (context_.GetTime() >= added_load_expiry_) {
    added_load_counts_ = {};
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
    bool is_excluded = false;
    bool is_second_choice = candidate.is_leaving || monitor_.GetFacts(store).is_delayed;
    for (const ReplicaEntry& entry : config.replicas) {
      const ServerId server = state.store_boots.at(entry.store).server;
      is_excluded |= entry.store == store || (entry.IsInWriteSet() && server == candidate.server);
      is_second_choice |= context_.placement.server_racks.at(server) ==
                          context_.placement.server_racks.at(candidate.server);
    }
    if (is_excluded) return true;
    const double fill = context_.space.PredictFill(store, id.disk);
    const SpareRank rank{context_.space.IsOutOfSpace(store),
                         fill > kMaxEvacuationFill,
                         candidate.is_leaving,
                         is_second_choice,
                         std::max(0.0, fill - kMaxFill),
                         added_load_counts_[store],
                         state.stores.at(store).segments.size(),
                         store};
    if (!best || rank < *best) best = rank;
    if (rank.is_out_of_space) return true;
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
  if (best->is_out_of_space &&
      (CountMemberServers(state, config) > 1 || HasCandidateWithSpace(id, config)))
    return 0;
  const StoreId spare = best->store;
  context_.space.ReserveSpare(id, spare);
  ++added_load_counts_[spare];
  return spare;
}

bool SpareChooser::HasCandidateWithSpace(SegmentId id, const SegmentConfig& config) const {
  const GlobalState& state = context_.state;
  return std::ranges::any_of(context_.placement.stores, [&](const auto& candidate) {
    const auto excludes_candidate = [&](const ReplicaEntry& entry) {
      if (entry.store == candidate.first)
        return entry.IsInWriteSet() || std::ranges::count(state.GetHomes(id), entry.store) != 0;
      return entry.IsCurrent() &&
             state.store_boots.at(entry.store).server == candidate.second.server;
    };
    return !context_.space.IsOutOfSpace(candidate.first) &&
           monitor_.GetFacts(candidate.first, id).MayJoin() &&
           std::ranges::none_of(config.replicas, excludes_candidate);
  });
}

void SpareChooser::AdjustForLackOfSpace(SegmentId id, StoreId store, StoreFacts& facts) const {
  const SegmentRecord* segment = context_.state.FindSegment(id);
  if (segment == nullptr || !segment->config.lacks_spare_space) return;
  facts.is_delayed = false;
  const ReplicaEntry* entry = segment->config.FindReplica(store);
  if (entry != nullptr && entry->IsInWriteSet() && !entry->IsCurrent() &&
      !segment->config.HasMergingReplica() && context_.space.IsOutOfSpace(store) &&
      HasCandidateWithSpace(id, segment->config)) {
    facts.is_avoided = true;
    facts.is_straggler = false;
  }
}

bool LacksSpareSpace(const LeaderContext& context, const SegmentFacts& facts,
                     const SegmentConfig& config,
                     absl::FunctionRef<StoreFacts(StoreId)> get_store) {
  if (!config.has_owner) return false;
  if (HasTwoCopiesOfNewWrites(facts, config)) {
    SegmentConfig members_with_space = config;
    for (ReplicaEntry& entry : members_with_space.replicas) {
      if (HasOnlyLastReserve(context, facts, entry)) entry.state = ReplicaState::kOffline;
    }
    return !HasTwoCopiesOfNewWrites(facts, members_with_space);
  }
  const StoreId member = std::ranges::find_if(config.replicas, &ReplicaEntry::IsInWriteSet)->store;
  const ServerId server = facts.GetStore(member).server;
  return std::ranges::any_of(context.state.store_boots, [&](const auto& entry) {
    if (entry.second.server == server) return false;
    const StoreFacts store = get_store(entry.first);
    // A new leader keeps the value until it knows every store.
    if (store.liveness == Liveness::kUnknown) return facts.segment.config.lacks_spare_space;
    // That includes a spare that is avoided because it has just refused a write.
    return store.liveness == Liveness::kUp &&
           (context.space.IsOutOfSpace(entry.first) ||
            (store.is_faulty && ExceedsFill(context, entry.first, kMinRefusalFill)));
  });
}

}  // namespace petal
