#include "metadata/leader/reconfiguration/sealer.h"

#include <algorithm>
#include <set>
#include <vector>

#include "base/coverage.h"
#include "metadata/leader/reconfiguration/spare_chooser.h"
#include "metadata/rules/adoption_rules.h"
#include "metadata/rules/bypass_rules.h"
#include "metadata/rules/two_copy_rules.h"
#include "metadata/rules/witness_rules.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr Duration kLeasePollInterval = 50ms;
constexpr Duration kSparePollInterval = 20ms;
constexpr Duration kExpelledStorePollInterval = 1s;
// From the start of the term, for a server that the previous leader knew to be down.
constexpr Duration kReturnTimeout = 3s;
// From the start of an attempt, for an isolated member that has not answered through the owner.
constexpr Duration kMemberProbeTimeout = 3s;
// Once this many new members have failed to copy a tail, the next ones join at this interval.
constexpr int kUndelayedTailMemberCount = 3;
constexpr Duration kTailMemberInterval = 10s;

// Returns whether only the survivor stays, and a member that is not current leaves.
bool ReplacesLastWitness(const SegmentFacts& facts, const SealEvidence& evidence) {
  const SegmentConfig& config = facts.segment.config;
  return config.has_owner && evidence.reports.size() == 1 &&
         std::ranges::any_of(config.replicas, [](const ReplicaEntry& entry) {
           return entry.IsInWriteSet() && !entry.IsCurrent();
         });
}

bool HasMemberOnServer(const SegmentFacts& facts, const SegmentConfig& config, ServerId server) {
  return std::ranges::any_of(config.replicas, [&](const ReplicaEntry& entry) {
    return entry.IsInWriteSet() && facts.GetStore(entry.store).server == server;
  });
}

// `session` may be null, and is used only until the first suspension.
Task<bool> PingServer(const ServerSession* session, Duration timeout) {
  if (session == nullptr) co_return false;
  pb::Request request;
  request.mutable_ping();
  Future<CallResult> answered = session->channel->Call(request, timeout);
  const CallResult result = co_await answered;
  co_return result.ok();
}

}  // namespace

Task<ChangeOutcome> Sealer::ChangeSegment(SegmentId id, bool is_owner_silent) {
  Future<Epoch> proposed =
      context_.log.CommitSegmentChange(id, {.segment = *context_.state.FindSegment(id)}, nullptr);
  const Epoch proposal = co_await proposed;
  std::optional<SegmentFacts> facts = rules_.GetFacts(id);
  if (proposal == 0 || !facts || facts->segment.proposal != proposal)
    co_return ChangeOutcome::kFailed;

  SealAttempt attempt{.id = id, .facts = *std::move(facts), .start_time = context_.GetTime()};
  std::optional<SegmentConfig> config = co_await ChooseConfig(attempt);
  const SegmentRecord& segment = attempt.facts.segment;
  if (config) {
    const bool is_activated = co_await CommitConfig(attempt, *config);
    if (is_activated && config->generation != segment.config.generation) tail_members_.erase(id);
    // The segment counts as unavailable while its members keep failing to copy a tail.
    const auto members = tail_members_.find(id);
    const bool is_blocked = attempt.facts.ChangesGeneration() && members != tail_members_.end() &&
                            members->second.count > kUndelayedTailMemberCount;
    co_return is_activated && !is_blocked ? ChangeOutcome::kActivated : ChangeOutcome::kFailed;
  }
  if (context_.state.FindSegment(id) == nullptr) tail_members_.erase(id);
  RecordWatermark(attempt);
  // A replica that the leader cannot seal may still serve the owner, so the others are unsealed.
  const auto& replicas = segment.config.replicas;
  const bool may_serve =
      std::any_of(replicas.begin(), replicas.end(), [&](const ReplicaEntry& entry) {
        if (!entry.IsCurrent()) return false;
        const StoreFacts& store = attempt.facts.GetStore(entry.store);
        // A device that is down on a running server may have failed only its writes.
        const bool may_be_readable = segment.config.has_owner &&
                                     store.incarnation == entry.incarnation &&
                                     parts_.servers.FindSession(entry.store) != nullptr;
        return is_owner_silent || store.liveness != Liveness::kDown || may_be_readable;
      });
  if (may_serve && !attempt.facts.ChangesGeneration()) {
    MarkCovered("metadata.proposal_superseded");
    co_await context_.log.CommitSegmentChange(id, attempt.facts, &segment.config);
  }
  co_return attempt.lacks_witness ? ChangeOutcome::kWitnessMissing : ChangeOutcome::kFailed;
}

Task<bool> Sealer::CommitConfig(const SealAttempt& attempt, SegmentConfig config) {
  if (config.generation == attempt.facts.generation ||
      context_.state.feature_level >= kFeatureLevelV07) {
    rules_.UpdateSpareSpace(attempt.id, attempt.facts, config);
    Future<Epoch> committed = context_.log.CommitSegmentChange(attempt.id, attempt.facts, &config);
    const Epoch epoch = co_await committed;
    co_return epoch != 0;
  }
  // The config is that of PlanTailListing.
  const StoreId store = config.replicas.back().store;
  pb::Command command;
  pb::Command::SegmentChange& change = *command.mutable_segment_changes()->add_changes();
  *change.mutable_segment() = Encode(attempt.id);
  change.set_returned_store(store);
  const Status status = co_await context_.log.Commit(std::move(command));
  const SegmentRecord* segment = context_.state.FindSegment(attempt.id);
  co_return status.ok() && segment != nullptr && segment->config.FindReplica(store) != nullptr;
}

void Sealer::RecordWatermark(const SealAttempt& attempt) {
  Version watermark = std::max(attempt.evidence.owner_watermark.value_or(Version()),
                               attempt.evidence.former_owner_watermark.value_or(Version()));
  for (const ReplicaReport& report : attempt.evidence.reports) {
    watermark = std::max(watermark, report.highest_watermark);
  }
  if (attempt.facts.segment.IsWatermarkRaisedBy(watermark)) {
    context_.log.AddWatermark(attempt.id, watermark);
  }
  const SegmentRecord& segment = attempt.facts.segment;
  watermark = std::max(watermark, segment.GetWatermark());
  // The replicas need not have entered a generation that has no write.
  if (watermark.sequence == 0) watermark = segment.config.base;
  const auto is_behind = [&](const ReplicaReport& report) {
    return report.progress.last < watermark;
  };
  const auto is_current = [&](const ReplicaReport& report) {
    return segment.config.FindReplica(report.store)->IsCurrent();
  };
  const std::vector<ReplicaReport>& reports = attempt.evidence.reports;
  if (std::ranges::all_of(reports, is_behind) && std::ranges::any_of(reports, is_current) &&
      backed_up_watermarks_.emplace(attempt.id, watermark).second) {
    tasks_.Spawn(BackUpWatermark(attempt.id, watermark));
  }
}

Task<> Sealer::BackUpWatermark(SegmentId id, Version watermark) {
  // Waits for the command of AddWatermark.
  co_await context_.log.CommitSegmentChanges({});
  const std::set<ServerId> servers = co_await context_.request_backup();
  if (servers.empty()) backed_up_watermarks_.erase({id, watermark});
}

Task<std::optional<SegmentConfig>> Sealer::ChooseConfig(SealAttempt& attempt) {
  const SegmentFacts& facts = attempt.facts;
  const SealEvidence& evidence = attempt.evidence;
  // A seal would stop the writes until the next commit, which the metadata majority may not reach.
  std::optional<SegmentConfig> bypass = rules_.RunRule(PlanBypassToOneCopy, attempt.id, facts);
  while (bypass && MayOwnerReachMember(attempt, *bypass)) {
    co_await Sleep(context_.node.loop, kSparePollInterval);
    const bool is_still_needed = co_await WaitForLease(attempt, Time());
    if (!is_still_needed) co_return std::nullopt;
    bypass = rules_.RunRule(PlanBypassToOneCopy, attempt.id, facts);
  }
  if (bypass && !MayFindSpareLater(*bypass)) {
    const StoreId survivor =
        std::ranges::find_if(bypass->replicas, &ReplicaEntry::IsCurrent)->store;
    MarkCovered("metadata.survivor_pinged");
    const bool is_alive = co_await PingServer(parts_.servers.FindSession(survivor),
                                              2 * context_.node.GetTiming().suspicion_timeout);
    const bool is_still_needed = co_await WaitForLease(attempt, Time());
    if (!is_still_needed) co_return std::nullopt;
    if (is_alive && rules_.RunRule(PlanBypassToOneCopy, attempt.id, facts) == bypass)
      co_return bypass;
  }
  std::optional<Requirement> requirement = co_await CollectWitnesses(attempt);
  if (facts.accepts_data_loss && facts.ChangesGeneration() &&
      context_.damage.HasUnprovenBlocks(attempt.id)) {
    // Only a salvage takes those blocks, and it needs every replica.
    MarkCovered("metadata.unproven_blocks_accepted");
    std::vector<StoreId> unsealed;
    for (const ReplicaEntry& entry : facts.segment.config.replicas) {
      if (std::ranges::count(evidence.reports, entry.store, &ReplicaReport::store) == 0)
        unsealed.push_back(entry.store);
    }
    co_await seal_stage_.SealReplicas(attempt, std::move(unsealed));
    requirement.reset();
  }
  if (requirement && PlanDeferredMerge(facts, evidence, *requirement)) {
    // Only the owner knows exactly which writes it will send again.
    if (!evidence.owner_watermark) co_await seal_stage_.SealOwner(attempt);
    if (evidence.owner_watermark) {
      co_await catch_up_stage_.DeferMerge(attempt);
      requirement = FindRequirement(facts, evidence);
    }
  }
  if (requirement && !CanContinue(facts, evidence, *requirement))
    co_await catch_up_stage_.ReplayAndMerge(attempt, *requirement);
  if (!requirement && !facts.accepts_data_loss) co_return std::nullopt;
  if (requirement) co_await catch_up_stage_.CopyTail(attempt, *requirement);
  // That config starts the wait for the lease again.
  if (auto config = AddTailMember(attempt, requirement)) co_return config;

  const Time lease_end =
      requirement ? requirement->lease_end : context_.GetTime() + context_.GetMaxReadLease();
  while (true) {
    const bool is_still_needed = co_await WaitForLease(attempt, lease_end);
    if (!is_still_needed) co_return std::nullopt;
    std::optional<SegmentConfig> config = AddTailMember(attempt, requirement);
    if (config) co_return config;
    config = BuildConfig(attempt, requirement);
    // P7 applies to the tail as to a new write.
    const std::optional<ServerId> tail_server =
        requirement && !facts.accepts_data_loss ? FindSoleTailServer(facts, evidence, *requirement)
                                                : std::nullopt;
    if (config && tail_server && ReachesOtherServer(facts, *tail_server)) {
      MarkCovered("metadata.tail_waits");
      tail_members_[attempt.id].has_waited = true;
      co_await catch_up_stage_.SyncTail(attempt, *requirement);
      co_return std::nullopt;
    }
    if (!config && !(requirement && HasSourceReplica(evidence, *requirement))) {
      const bool has_salvaged = co_await catch_up_stage_.SalvageReplicas(attempt);
      if (has_salvaged) continue;
    }
    if (!config || !(tail_server ? HasUnknownStore() : MayFindSpareLater(*config)))
      co_return config;
    co_await Sleep(context_.node.loop, kSparePollInterval);
  }
}

Task<std::optional<Requirement>> Sealer::CollectWitnesses(SealAttempt& attempt) {
  const SegmentFacts& facts = attempt.facts;
  const SealEvidence& evidence = attempt.evidence;
  // The others may be slow to answer, and are asked only if the staying replicas do not suffice.
  std::vector<StoreId> staying;
  std::vector<StoreId> others;
  for (const ReplicaEntry& entry : facts.segment.config.replicas) {
    const bool is_staying = entry.IsInWriteSet() && !facts.GetStore(entry.store).MustLeave();
    (is_staying ? staying : others).push_back(entry.store);
  }
  co_await seal_stage_.SealReplicas(attempt, std::move(staying));
  std::optional<Requirement> requirement;
  if (!HasDamagedTail(facts, evidence)) requirement = FindRequirement(facts, evidence);
  if (!requirement || !CanContinue(facts, evidence, *requirement)) {
    // A takeover would otherwise wait for the commit of a slow device that stays offline.
    if (requirement && requirement->is_continuous && HasSourceReplica(evidence, *requirement)) {
      const auto supports_tail_copy = [&](const ReplicaReport& report) {
        return SupportsTailCopy(report.store);
      };
      const auto members = tail_members_.find(attempt.id);
      const bool has_waited = members != tail_members_.end() && members->second.has_waited;
      // A member before 0.7.0 refuses the copy, but an offline replica may replay the tail.
      const bool needs_tail_copy = (has_waited || evidence.reports.size() < 2 ||
                                    !std::ranges::all_of(evidence.reports, supports_tail_copy)) &&
                                   FindSoleTailServer(facts, evidence, *requirement);
      std::erase_if(others, [&](StoreId store) {
        if (has_waited && needs_tail_copy) return false;
        const ReplicaEntry& entry = *facts.segment.config.FindReplica(store);
        return facts.GetStore(store).is_straggler ||
               (!entry.IsInWriteSet() && !entry.IsReturned() && !needs_tail_copy);
      });
    }
    co_await seal_stage_.SealReplicas(attempt, std::move(others));
    // A registration since the proposal may have cleared a sealed_version.
    if (const SegmentRecord* present = context_.state.FindSegment(attempt.id);
        present != nullptr && present->config.epoch == facts.segment.config.epoch) {
      attempt.facts.segment.config = present->config;
    }
    requirement = FindRequirement(facts, evidence);
    if (!facts.ChangesGeneration() &&
        (!requirement || !requirement->is_continuous || HasDamagedTail(facts, evidence))) {
      co_await seal_stage_.SealOwner(attempt);
      requirement = FindRequirement(facts, evidence);
    } else if (facts.awaits_owner_witness && (!requirement || HasDamagedTail(facts, evidence))) {
      co_await seal_stage_.QueryFormerOwner(attempt);
      requirement = FindRequirement(facts, evidence);
    }
    attempt.lacks_witness = !requirement && WouldTrustSuffice(facts, evidence);
    if (HasDamagedTail(facts, evidence)) requirement = ExcludeDamagedTails(facts, attempt.evidence);
  } else if (ReplacesLastWitness(facts, evidence) && !facts.is_owner_absent) {
    // The new member's sealed_version then omits the writes in flight, which only the survivor has.
    co_await seal_stage_.SealOwner(attempt);
    requirement = FindRequirement(facts, evidence);
  }
  co_return requirement;
}

std::optional<SegmentConfig> Sealer::AddTailMember(const SealAttempt& attempt,
                                                   const std::optional<Requirement>& requirement) {
  const Time now = context_.GetTime();
  const auto members = tail_members_.find(attempt.id);
  if (!requirement ||
      (members != tail_members_.end() && members->second.count >= kUndelayedTailMemberCount &&
       now - members->second.last_addition_time < kTailMemberInterval)) {
    return std::nullopt;
  }
  std::optional<SegmentConfig> config = rules_.RunRule(
      context_.state.feature_level >= kFeatureLevelV07 ? PlanTailMember : PlanTailListing,
      attempt.id, attempt.facts, attempt.evidence, *requirement);
  if (!config) return std::nullopt;
  MarkCovered("metadata.tail_member");
  TailMembers& added = tail_members_[attempt.id];
  ++added.count;
  added.last_addition_time = now;
  return config;
}

bool Sealer::SupportsTailCopy(StoreId store) const {
  const ServerSession* session = parts_.servers.FindSession(store);
  return context_.state.feature_level >= kFeatureLevelV07 ||
         (session != nullptr && session->channel->GetPeer().feature_level() >= kFeatureLevelV07);
}

bool Sealer::ReachesOtherServer(const SegmentFacts& facts, ServerId server) const {
  const auto is_up = [&](const auto& entry) {
    return entry.second.record.server() != server && parts_.monitor.IsUp(entry.first) &&
           SupportsTailCopy(entry.first);
  };
  const auto is_relayed = [&](const auto& entry) {
    return entry.second.server != server && entry.second.is_relayed &&
           SupportsTailCopy(entry.first);
  };
  return std::ranges::any_of(context_.state.stores, is_up) ||
         std::ranges::any_of(facts.stores, is_relayed);
}

std::optional<SegmentConfig> Sealer::BuildConfig(
    const SealAttempt& attempt, const std::optional<Requirement>& requirement) const {
  const SegmentFacts& facts = attempt.facts;
  const SealEvidence& evidence = attempt.evidence;
  std::optional<SegmentConfig> config;
  if (requirement)
    config = rules_.RunRule(BuildSealedConfig, attempt.id, facts, evidence, *requirement);
  if (!config && facts.accepts_data_loss && attempt.HasAllReports()) {
    config = rules_.RunRule(BuildRecoveredConfig, attempt.id, facts, evidence);
  }
  // If the source replica failed before the others had caught up, they can continue without it.
  const auto can_serve = [&](const ReplicaEntry& entry) {
    return entry.IsCurrent() &&
           (!parts_.detector.IsUnreachable(entry.store) || facts.GetStore(entry.store).is_relayed);
  };
  if (config && std::ranges::none_of(config->replicas, can_serve)) {
    MarkCovered("metadata.authority_lost");
    return std::nullopt;
  }
  return config;
}

bool Sealer::MayFindSpareLater(const SegmentConfig& config) const {
  return config.has_owner && CountMemberServers(context_.state, config) < 2 && HasUnknownStore();
}

bool Sealer::HasUnknownStore() const {
  const auto may_be_up = [&](const auto& entry) {
    const StoreExclusions& exclusions = parts_.monitor.GetExclusions(entry.first);
    // The owner holds its writes if such a store answers it.
    if (context_.state.feature_level >= kFeatureLevelV06 && entry.second.record.is_expelled() &&
        exclusions.earlier_outage_time != Duration::zero()) {
      return false;
    }
    return !exclusions.is_known && (exclusions.earlier_outage_time == Duration::zero() ||
                                    context_.GetTime() - exclusions.change_time < kReturnTimeout);
  };
  return std::ranges::any_of(context_.state.stores, may_be_up);
}

bool Sealer::MayOwnerReachMember(const SealAttempt& attempt, const SegmentConfig& bypass) {
  const SegmentFacts& facts = attempt.facts;
  const SegmentConfig& old_config = facts.segment.config;
  const pb::DiskRecord& disk = context_.state.disks.at(attempt.id.disk).record;
  if (parts_.gateways.FindSession(disk.owner(), attempt.id.disk) == nullptr ||
      !HasTwoCopiesOfNewWrites(facts, old_config))
    return false;
  const bool is_overdue = context_.GetTime() - attempt.start_time >= kMemberProbeTimeout;
  bool may_reach = false;
  for (const auto& [store, state] : context_.state.stores) {
    const ServerId server = state.record.server();
    // Below this level, the owner does not itself wait for the servers outside the write set.
    const bool is_awaited = HasMemberOnServer(facts, old_config, server) ||
                            context_.state.feature_level < kFeatureLevelV06;
    if (!is_awaited || HasMemberOnServer(facts, bypass, server) ||
        !parts_.monitor.GetExclusions(store).Contains(ExclusionReason::kIsolated))
      continue;
    const Liveness liveness = relay_.PollStore(attempt.id.disk, store);
    may_reach |= liveness == Liveness::kUp || (liveness == Liveness::kUnknown && !is_overdue);
  }
  return may_reach;
}

Task<> Sealer::PollExpelledStores() {
  const GlobalState& state = context_.state;
  while (state.feature_level < kFeatureLevelV06) {
    co_await Sleep(context_.node.loop, kExpelledStorePollInterval);
    std::set<ServerId> up_servers;
    std::vector<StoreId> isolated_stores;
    for (const auto& [id, store] : state.stores) {
      if (parts_.monitor.IsUp(id)) up_servers.insert(store.record.server());
      if (store.record.is_expelled() &&
          parts_.monitor.GetExclusions(id).Contains(ExclusionReason::kIsolated))
        isolated_stores.push_back(id);
    }
    if (up_servers.size() != 2 || isolated_stores.empty()) continue;
    for (const auto& [id, disk] : state.disks) {
      if (parts_.gateways.FindSession(disk.record.owner(), id) == nullptr) continue;
      for (const StoreId store : isolated_stores) relay_.PollStore(id, store);
    }
  }
}

Task<bool> Sealer::WaitForLease(SealAttempt& attempt, Time lease_end) {
  SegmentFacts& facts = attempt.facts;
  while (true) {
    std::optional<SegmentFacts> present = rules_.GetFacts(attempt.id);
    if (!present || present->generation != facts.generation ||
        present->segment.proposal != facts.segment.proposal) {
      co_return false;
    }
    facts = *std::move(present);
    const bool has_lease = facts.segment.config.has_owner && !facts.segment.is_lease_free;
    const Duration remaining = lease_end - context_.GetTime();
    if (!facts.ChangesGeneration() || !has_lease || remaining <= Duration::zero()) co_return true;
    MarkCovered("metadata.lease_wait");
    co_await Sleep(context_.node.loop, std::min(remaining, kLeasePollInterval));
  }
}

}  // namespace petal
