#include "metadata/segment_rules.h"

#include <algorithm>

namespace petal {
namespace {

// Returns whether the replicas that satisfy `predicate` are on at least two servers.
template <typename Predicate>
bool SpansTwoServers(const SegmentFacts& facts, const SegmentConfig& config, Predicate predicate) {
  ServerId first_server = 0;
  for (const ReplicaEntry& entry : config.replicas) {
    if (!std::invoke(predicate, entry)) continue;
    const ServerId server = facts.get_store(entry.store).server;
    if (first_server != 0 && server != first_server) return true;
    first_server = server;
  }
  return false;
}

// Returns whether a replica that was current is offline in `config`.
bool HasReplicaJustLeft(const SegmentFacts& facts, const SegmentConfig& config) {
  return std::ranges::any_of(facts.segment.config.replicas, [&](const ReplicaEntry& old_entry) {
    const ReplicaEntry* entry = config.FindReplica(old_entry.store);
    return old_entry.IsCurrent() && entry != nullptr && !entry->IsInWriteSet();
  });
}

bool HasCoveringSpare(const SegmentConfig& config) {
  return config.is_covered &&
         std::ranges::count(config.replicas, ReplicaState::kSpare, &ReplicaEntry::state) != 0;
}

// Returns whether the segment would stay available if its one current replica failed now.
bool ToleratesFailure(const SegmentFacts& facts, const SegmentConfig& config) {
  return !config.has_owner || HasCoveringSpare(config) || HasReplicaJustLeft(facts, config) ||
         SpansTwoServers(facts, config, &ReplicaEntry::IsCurrent);
}

void AddHomes(const SegmentFacts& facts, SegmentConfig& config) {
  const bool may_delay = ToleratesFailure(facts, config);
  for (const StoreId home : facts.homes) {
    auto* entry = std::find_if(config.replicas.begin(), config.replicas.end(),
                               [&](const ReplicaEntry& each) { return each.store == home; });
    const bool is_listed = entry != config.replicas.end();
    if (is_listed && entry->state == ReplicaState::kSpare) entry->state = ReplicaState::kSyncing;
    if (is_listed && entry->IsInWriteSet()) continue;
    const StoreFacts store = facts.get_store(home);
    if (!store.MayJoin() || (store.is_delayed && may_delay)) continue;
    if (!is_listed && HasCoveringSpare(config) && !facts.admit_copy(home)) continue;
    if (!is_listed) entry = &config.replicas.emplace_back();
    *entry = {home, ReplicaState::kSyncing, store.incarnation, kNewJoinEpoch};
  }
}

void DropSurplusReplicas(const SegmentFacts& facts, SegmentConfig& config) {
  if (!SpansTwoServers(facts, config, &ReplicaEntry::IsCurrent)) return;
  const bool are_homes_current =
      std::all_of(facts.homes.begin(), facts.homes.end(), [&](StoreId home) {
        const ReplicaEntry* entry = config.FindReplica(home);
        return entry != nullptr && entry->IsCurrent();
      });
  const auto is_surplus = [&](const ReplicaEntry& entry) {
    const bool is_home = entry.store == facts.homes[0] || entry.store == facts.homes[1];
    return !is_home && (are_homes_current || !entry.IsCurrent());
  };
  config.replicas.erase(std::remove_if(config.replicas.begin(), config.replicas.end(), is_surplus),
                        config.replicas.end());
}

void AdjustSpare(const SegmentFacts& facts, SegmentConfig& config) {
  if (config.has_owner && !SpansTwoServers(facts, config, &ReplicaEntry::IsInWriteSet)) {
    if (const StoreId spare = facts.choose_spare(config); spare != 0) {
      config.is_covered = HasReplicaJustLeft(facts, config);
      config.replicas.push_back(
          {spare, ReplicaState::kSpare, facts.get_store(spare).incarnation, kNewJoinEpoch});
    }
  }
  auto* spare =
      std::find_if(config.replicas.begin(), config.replicas.end(),
                   [](const ReplicaEntry& entry) { return entry.state == ReplicaState::kSpare; });
  if (spare == config.replicas.end()) {
    config.is_covered = false;
  } else if (!config.is_covered && (facts.get_store(facts.homes[0]).is_long_down ||
                                    facts.get_store(facts.homes[1]).is_long_down)) {
    spare->state = ReplicaState::kSyncing;
  }
}

}  // namespace

bool NeedsSeal(const SegmentFacts& facts) {
  const SegmentConfig& config = facts.segment.config;
  if (facts.segment.proposal != 0 || facts.ChangesGeneration()) return true;
  const bool has_preferred_current =
      std::any_of(config.replicas.begin(), config.replicas.end(), [&](const ReplicaEntry& entry) {
        return entry.IsCurrent() && !facts.get_store(entry.store).is_avoided;
      });
  return std::any_of(
      config.replicas.begin(), config.replicas.end(), [&](const ReplicaEntry& entry) {
        if (!entry.IsInWriteSet()) return false;
        const StoreFacts store = facts.get_store(entry.store);
        const bool is_needed = entry.IsCurrent() && !entry.IsMerging() && !has_preferred_current;
        return store.liveness == Liveness::kDown || store.incarnation != entry.incarnation ||
               (store.is_avoided && !is_needed);
      });
}

void AdjustReplicas(const SegmentFacts& facts, SegmentConfig& config) {
  // The spare must stay. A bypassed replica that rejoined would skip writes, and could then no
  // longer close the gap if the spare failed.
  if (config.HasMergingReplica()) return;
  AddHomes(facts, config);
  DropSurplusReplicas(facts, config);
  AdjustSpare(facts, config);
}

std::optional<SegmentConfig> PlanChange(const SegmentFacts& facts) {
  SegmentConfig config = facts.segment.config;
  for (ReplicaEntry& entry : config.replicas) {
    if (entry.join_epoch != 0 &&
        facts.get_store(entry.store).synced_join_epoch == entry.join_epoch) {
      entry.state = ReplicaState::kCurrent;
      entry.join_epoch = 0;
    }
  }
  AdjustReplicas(facts, config);
  if (config == facts.segment.config) return std::nullopt;
  return config;
}

}  // namespace petal
