#include "metadata/leader/reconfiguration/sealer.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/coverage.h"
#include "metadata/leader/reconfiguration/spare_chooser.h"
#include "metadata/rules/bypass_rules.h"
#include "metadata/rules/merge_rules.h"
#include "metadata/rules/two_copy_rules.h"
#include "metadata/rules/witness_rules.h"
#include "protocol/conversions.h"
#include "protocol/salvage_failure.h"

namespace petal {
namespace {

// For a server that is alive but has not yet connected to this leader.
constexpr Duration kSessionTimeout = 1s;
constexpr Duration kPollInterval = 5ms;
constexpr Duration kLeasePollInterval = 50ms;
constexpr Duration kSparePollInterval = 20ms;
// From the start of the term, for a server that the previous leader knew to be down.
constexpr Duration kReturnTimeout = 3s;
// From the start of an attempt, for an isolated member that has not answered through the owner.
constexpr Duration kMemberProbeTimeout = 3s;
constexpr Duration kOwnerTimeout = 500ms;
constexpr Duration kCatchUpTimeout = 30min;
// Replaces that of a sealed replica which an operator has given up: incomplete, and without data.
constexpr ReplicaProgress kOmittedProgress{.gap = Gap()};

// Names a config that the receiver has been sent in a map update.
void EncodeViewReference(SegmentId id, const SegmentConfig& config, pb::SegmentView& view) {
  EncodeInto(id, *view.mutable_id());
  view.mutable_config()->set_epoch(config.epoch);
  view.mutable_config()->set_generation(config.generation);
}

void EncodeSeal(SegmentId id, const SegmentFacts& facts, pb::Seal::Segment& seal) {
  EncodeViewReference(id, facts.segment.config, *seal.mutable_view());
  seal.set_epoch(facts.segment.proposal);
  seal.set_keeps_generation(!facts.ChangesGeneration());
  const auto has_restarted = [&](const ReplicaEntry& entry) {
    return entry.IsInWriteSet() && facts.GetStore(entry.store).incarnation != entry.incarnation;
  };
  // Any other change is a failover under an owner that sends its last writes again.
  if (facts.ChangesGeneration() || facts.is_owner_absent ||
      std::ranges::any_of(facts.segment.config.replicas, has_restarted)) {
    EncodeInto(facts.segment.GetWatermark(), *seal.mutable_verify_above());
  }
}

void EncodeSalvagedReplicas(const GlobalState& state, const AcceptedLosses& losses,
                            const SealEvidence& evidence, pb::CatchUp& request) {
  auto& replicas = *request.mutable_salvaged_replicas();
  for (const ReplicaReport& report : evidence.reports) {
    if (report.progress == kOmittedProgress) continue;
    pb::CatchUp::Replica& replica = *replicas.Add();
    replica.set_store(report.store);
    replica.set_address(state.GetAddress(report.store));
    replica.set_is_given_up(losses.MayOmitRunningReplica(Decode(request.segment()), report.store));
    if (report.store == request.store()) replicas.SwapElements(0, replicas.size() - 1);
  }
}

// Returns the complete replicas whose return makes a merge or salvage under the seal obsolete.
// Those take time by the amount of data, and the next seal can do without them.
std::vector<StoreId> ListAbsentSurvivors(const pb::Request& request, const SegmentFacts& facts) {
  const pb::CatchUp& catch_up = request.catch_up();
  if ((!catch_up.is_merge() || catch_up.has_owner_watermark()) &&
      catch_up.salvaged_replicas().empty()) {
    return {};
  }
  std::vector<StoreId> survivors;
  for (const ReplicaEntry& entry : facts.segment.config.replicas) {
    if (entry.state == ReplicaState::kCurrent &&
        facts.GetStore(entry.store).liveness == Liveness::kDown) {
      survivors.push_back(entry.store);
    }
  }
  return survivors;
}

std::optional<Version> DecodeWatermark(const CallResult& result, int index) {
  if (!result.ok() || index >= result->seal_reports().reports_size()) return std::nullopt;
  const pb::SealReports::Report& report = result->seal_reports().reports(index);
  if (!report.has_highest_watermark()) return std::nullopt;
  return Decode(report.highest_watermark());
}

// Returns whether exactly the replicas that are not down have reported, in their present boots.
bool HasAllReports(const SegmentFacts& facts, const SealEvidence& evidence) {
  return std::ranges::all_of(facts.segment.config.replicas, [&](const ReplicaEntry& entry) {
    const StoreFacts& store = facts.GetStore(entry.store);
    const auto report = std::ranges::find(evidence.reports, entry.store, &ReplicaReport::store);
    if (report == evidence.reports.end()) return store.liveness == Liveness::kDown;
    return store.liveness != Liveness::kDown && report->incarnation == store.incarnation;
  });
}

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

// Returns the groups in the order of their first elements.
template <typename Call, typename KeyGetter>
std::vector<std::vector<Call>> GroupCalls(std::vector<Call> calls, KeyGetter get_key) {
  std::vector<std::vector<Call>> groups;
  absl::flat_hash_map<std::invoke_result_t<KeyGetter, const Call&>, size_t> indexes;
  for (Call& call : calls) {
    const auto [entry, is_new] = indexes.try_emplace(get_key(call), groups.size());
    if (is_new) groups.emplace_back();
    groups[entry->second].push_back(std::move(call));
  }
  return groups;
}

}  // namespace

Sealer::Sealer(LeaderContext& context, const StoreMonitor& monitor, ServerSessions& servers,
               GatewaySessions& gateways, FailureDetector& detector, AcceptedLosses& losses,
               RuleRunner& rules)
    : context_(context),
      monitor_(monitor),
      servers_(servers),
      gateways_(gateways),
      detector_(detector),
      losses_(losses),
      rules_(rules),
      flush_timer_(context.node.loop) {}

Future<Epoch> Sealer::Activate(SegmentId id, const SegmentRecord& segment,
                               const SegmentConfig& config) {
  return context_.log.CommitSegmentChange(id, segment, &config);
}

Task<ChangeOutcome> Sealer::ChangeSegment(SegmentId id, bool is_owner_silent) {
  const Epoch proposal =
      co_await context_.log.CommitSegmentChange(id, *context_.state.FindSegment(id), nullptr);
  std::optional<SegmentFacts> facts = rules_.GetFacts(id);
  if (proposal == 0 || !facts || facts->segment.proposal != proposal)
    co_return ChangeOutcome::kFailed;

  Attempt attempt{.id = id, .facts = *std::move(facts), .start_time = context_.GetTime()};
  std::optional<SegmentConfig> config = co_await ChooseConfig(attempt);
  const SegmentRecord& segment = attempt.facts.segment;
  if (config) {
    rules_.UpdateSpareSpace(id, attempt.facts, *config);
    const Epoch epoch = co_await Activate(id, segment, *config);
    co_return epoch != 0 ? ChangeOutcome::kActivated : ChangeOutcome::kFailed;
  }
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
                                     servers_.FindSession(entry.store) != nullptr;
        return is_owner_silent || store.liveness != Liveness::kDown || may_be_readable;
      });
  if (may_serve && !attempt.facts.ChangesGeneration()) {
    MarkCovered("metadata.proposal_superseded");
    co_await Activate(id, segment, segment.config);
  }
  co_return attempt.lacks_witness ? ChangeOutcome::kWitnessMissing : ChangeOutcome::kFailed;
}

void Sealer::RecordWatermark(const Attempt& attempt) {
  Version watermark = attempt.evidence.owner_watermark.value_or(Version());
  for (const ReplicaReport& report : attempt.evidence.reports) {
    watermark = std::max(watermark, report.highest_watermark);
  }
  if (attempt.facts.segment.IsWatermarkRaisedBy(watermark)) {
    context_.log.AddWatermark(attempt.id, watermark);
  }
}

Task<std::optional<SegmentConfig>> Sealer::ChooseConfig(Attempt& attempt) {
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
    const bool is_alive = co_await PingServer(servers_.FindSession(survivor),
                                              2 * context_.node.GetTiming().suspicion_timeout);
    const bool is_still_needed = co_await WaitForLease(attempt, Time());
    if (!is_still_needed) co_return std::nullopt;
    if (is_alive && rules_.RunRule(PlanBypassToOneCopy, attempt.id, facts) == bypass)
      co_return bypass;
  }
  // The others may be slow to answer, and are asked only if the staying replicas do not suffice.
  std::vector<StoreId> staying;
  std::vector<StoreId> others;
  for (const ReplicaEntry& entry : facts.segment.config.replicas) {
    const bool is_staying = entry.IsInWriteSet() && !facts.GetStore(entry.store).MustLeave();
    (is_staying ? staying : others).push_back(entry.store);
  }
  co_await SealReplicas(attempt, std::move(staying));
  std::optional<Requirement> requirement;
  if (!HasDamagedTail(facts, evidence)) requirement = FindRequirement(facts, evidence);
  if (!requirement || !CanContinue(facts, evidence, *requirement)) {
    // A takeover would otherwise wait for the commit of a slow device that stays offline.
    if (requirement && requirement->is_continuous && HasAuthority(evidence, *requirement)) {
      std::erase_if(others, [&](StoreId store) { return facts.GetStore(store).is_straggler; });
    }
    co_await SealReplicas(attempt, std::move(others));
    // A registration since the proposal may have cleared a sealed_version.
    if (const SegmentRecord* present = context_.state.FindSegment(attempt.id);
        present != nullptr && present->config.epoch == facts.segment.config.epoch) {
      attempt.facts.segment.config = present->config;
    }
    requirement = FindRequirement(facts, evidence);
    if (!facts.ChangesGeneration() &&
        (!requirement || !requirement->is_continuous || HasDamagedTail(facts, evidence))) {
      co_await SealOwner(attempt);
      requirement = FindRequirement(facts, evidence);
    }
    attempt.lacks_witness = !requirement && WouldTrustSuffice(facts, evidence);
    if (HasDamagedTail(facts, evidence)) requirement = ExcludeDamagedTails(facts, attempt.evidence);
  } else if (ReplacesLastWitness(facts, evidence) && !facts.is_owner_absent) {
    // The new member's sealed_version then omits the writes in flight, which only the survivor has.
    co_await SealOwner(attempt);
    requirement = FindRequirement(facts, evidence);
  }
  if (requirement && PlanDeferredMerge(facts, evidence, *requirement)) {
    co_await DeferMerge(attempt);
    if (evidence.owner_watermark) requirement = FindRequirement(facts, evidence);
  }
  if (requirement && !CanContinue(facts, evidence, *requirement)) {
    const std::vector<CatchUpStep> replays = PlanReplays(facts, evidence);
    co_await CatchUp(attempt, replays);
    ExcludeDamagedSources(replays, *requirement, attempt.evidence);
    for (const CatchUpStep& merge : PlanMerges(facts, evidence, *requirement)) {
      if (PlanMerges(facts, evidence, *requirement).empty()) break;
      co_await CatchUp(attempt, std::vector<CatchUpStep>(1, merge));
    }
  }
  if (!requirement && !facts.accepts_data_loss) co_return std::nullopt;

  const Time lease_end =
      requirement ? requirement->lease_end : context_.GetTime() + context_.GetMaxReadLease();
  while (true) {
    const bool is_still_needed = co_await WaitForLease(attempt, lease_end);
    if (!is_still_needed) co_return std::nullopt;
    std::optional<SegmentConfig> config = BuildConfig(attempt, requirement);
    if (!config && !(requirement && HasAuthority(evidence, *requirement))) {
      const bool has_salvaged = co_await SalvageReplicas(attempt);
      if (has_salvaged) continue;
    }
    if (!config || !MayFindSpareLater(*config)) {
      co_return config;
    }
    co_await Sleep(context_.node.loop, kSparePollInterval);
  }
}

std::optional<SegmentConfig> Sealer::BuildConfig(
    const Attempt& attempt, const std::optional<Requirement>& requirement) const {
  const SegmentFacts& facts = attempt.facts;
  const SealEvidence& evidence = attempt.evidence;
  std::optional<SegmentConfig> config;
  if (requirement)
    config = rules_.RunRule(BuildSealedConfig, attempt.id, facts, evidence, *requirement);
  if (!config && facts.accepts_data_loss && HasAllReports(facts, evidence)) {
    config = rules_.RunRule(BuildRecoveredConfig, attempt.id, facts, evidence);
  }
  // If the authority vanished before the others had caught up, they can continue without it.
  const auto can_serve = [&](const ReplicaEntry& entry) {
    return entry.IsCurrent() &&
           (!detector_.IsUnreachable(entry.store) || facts.GetStore(entry.store).is_relayed);
  };
  if (config && std::ranges::none_of(config->replicas, can_serve)) {
    MarkCovered("metadata.authority_lost");
    return std::nullopt;
  }
  return config;
}

bool Sealer::MayFindSpareLater(const SegmentConfig& config) const {
  const auto may_be_up = [&](const auto& entry) {
    const StoreExclusions& exclusions = monitor_.GetExclusions(entry.first);
    return !exclusions.is_known && (exclusions.earlier_outage_time == Duration::zero() ||
                                    context_.GetTime() - exclusions.change_time < kReturnTimeout);
  };
  const auto& stores = context_.state.stores;
  return config.has_owner && CountMemberServers(context_.state, config) < 2 &&
         std::any_of(stores.begin(), stores.end(), may_be_up);
}

bool Sealer::MayOwnerReachMember(const Attempt& attempt, const SegmentConfig& bypass) {
  const SegmentFacts& facts = attempt.facts;
  const SegmentConfig& old_config = facts.segment.config;
  const pb::DiskRecord& disk = context_.state.disks.at(attempt.id.disk).record;
  if (gateways_.FindSession(disk.owner(), attempt.id.disk) == nullptr ||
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
        !monitor_.GetExclusions(store).Contains(ExclusionReason::kIsolated))
      continue;
    const Liveness liveness = relay_.PollStore(attempt.id.disk, store);
    may_reach |= liveness == Liveness::kUp || (liveness == Liveness::kUnknown && !is_overdue);
  }
  return may_reach;
}

Task<bool> Sealer::WaitForLease(Attempt& attempt, Time lease_end) {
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

Task<> Sealer::SealReplicas(Attempt& attempt, std::vector<StoreId> unsealed) {
  const Time deadline = context_.GetTime() + kSessionTimeout;
  std::vector<Future<OptionalReport>> replies;
  std::erase_if(unsealed, [&](StoreId store) {
    if (!attempt.facts.GetStore(store).is_relayed) return false;
    replies.push_back(SealThroughOwner(attempt, store));
    return true;
  });
  for (; context_.GetTime() <= deadline; replies.clear()) {
    std::erase_if(unsealed, [&](StoreId store) { return detector_.IsUnreachable(store); });
    if (unsealed.empty() && replies.empty()) co_return;
    for (const StoreId store : unsealed) {
      if (servers_.FindSession(store) == nullptr) continue;
      replica_seals_.push_back(
          {&attempt, store, replies.emplace_back(context_.node.loop).GetSetter()});
      ScheduleFlush();
    }
    for (Future<OptionalReport>& reply : replies) {
      const OptionalReport report = co_await reply;
      if (!report) continue;
      std::erase(unsealed, report->store);
      attempt.evidence.reports.push_back(*report);
    }
    if (!unsealed.empty()) co_await Sleep(context_.node.loop, kPollInterval);
    rules_.UpdateStores(attempt.id, attempt.facts);
  }
}

Future<Sealer::OptionalReport> Sealer::SealThroughOwner(const Attempt& attempt, StoreId store) {
  MarkCovered("metadata.seal_through_owner");
  Future<OptionalReport> reply(context_.node.loop);
  if (context_.state.FindSegment(attempt.id) == nullptr) {
    reply.GetSetter()(std::nullopt);
    return reply;
  }
  pb::Request request;
  request.mutable_seal()->set_store(store);
  pb::Seal::Segment& segment = *request.mutable_seal()->add_segments();
  EncodeSeal(attempt.id, attempt.facts, segment);
  // The store gets no map updates.
  *segment.mutable_view() = Encode(context_.state.BuildView(attempt.id));
  tasks_.Spawn(CallRelayedStore(attempt.id.disk, store, std::move(request),
                                2 * context_.node.GetTiming().device_timeout, reply.GetSetter()));
  return reply;
}

GatewaySession* Sealer::FindOwner(const Attempt& attempt) {
  const DiskState* disk = context_.state.FindDisk(attempt.id.disk);
  if (disk == nullptr || disk->record.generation() != attempt.facts.segment.config.generation)
    return nullptr;
  return gateways_.FindSession(disk->record.owner(), attempt.id.disk);
}

void Sealer::CallOwner(GatewaySession& session, std::vector<OwnerCall> calls) {
  ArenaMessage<pb::Request> request;
  for (const OwnerCall& call : calls) {
    gateways_.FlushUpdate(session, call.attempt->facts.segment.config.epoch);
    EncodeSeal(call.attempt->id, call.attempt->facts,
               *request->mutable_seal_owned_segments()->add_segments());
  }
  session.channel->Call(*request, kOwnerTimeout,
                        [calls = std::move(calls)](const CallResult& result) {
                          for (int index = 0; index < std::ssize(calls); ++index)
                            calls[index].on_done(DecodeWatermark(result, index));
                        });
}

Task<> Sealer::SealOwner(Attempt& attempt) {
  if (attempt.evidence.reports.empty()) co_return;
  Future<std::optional<Version>> answered(context_.node.loop);
  owner_seals_.push_back({&attempt, answered.GetSetter()});
  ScheduleFlush();
  const std::optional<Version> watermark = co_await answered;
  rules_.UpdateStores(attempt.id, attempt.facts);
  if (!watermark) co_return;
  MarkCovered("metadata.owner_sealed");
  attempt.evidence.owner_watermark = watermark;
}

Task<> Sealer::DeferMerge(Attempt& attempt) {
  // Only the owner knows exactly which writes it will send again.
  const std::optional<Version>& watermark = attempt.evidence.owner_watermark;
  if (!watermark) co_await SealOwner(attempt);
  if (!watermark) co_return;
  const std::optional<CatchUpStep> merge =
      PlanDeferredMerge(attempt.facts, attempt.evidence, {*watermark});
  if (merge) co_await CatchUp(attempt, std::vector<CatchUpStep>(1, *merge));
}

Task<bool> Sealer::SalvageReplicas(Attempt& attempt) {
  const std::vector<ReplicaReport>& reports = attempt.evidence.reports;
  const std::optional<CatchUpStep> step = PlanSalvage(attempt.evidence);
  if (!attempt.facts.accepts_data_loss || !step ||
      !HasAllReports(attempt.facts, attempt.evidence)) {
    co_return false;
  }
  std::vector<std::string> servers;
  servers.reserve(reports.size());
  for (const ReplicaReport& report : reports) {
    servers.push_back(context_.state.GetServerOf(report.store).name());
  }
  co_await CatchUp(attempt, std::vector<CatchUpStep>(1, *step));
  const auto report = std::ranges::find(reports, step->store, &ReplicaReport::store);
  if (report == reports.end()) co_return false;
  if (report->has_salvaged) co_return true;
  const bool is_ambiguous = absl::StrContains(report->salvage_failure, kAmbiguousSalvageText);
  // Omitting single blocks was not enough, so whole replicas follow. One at a time, because all of
  // them may be given up.
  for (ReplicaReport& other : attempt.evidence.reports) {
    if (is_ambiguous && other.progress != kOmittedProgress &&
        losses_.MayOmitRunningReplica(attempt.id, other.store)) {
      other.progress = kOmittedProgress;
      co_return true;
    }
  }
  std::string reason = report->salvage_failure.empty() ? "a server runs a version before 0.5.0"
                                                       : report->salvage_failure;
  if (is_ambiguous)
    reason +=
        "; stop no server, and run this command again with --give-up NODE for one or more of them";
  losses_.RefuseSegment(attempt.id,
                        fmt::format("the replicas of segment {} on {} were not combined: {}",
                                    attempt.id.index, fmt::join(servers, " and "), reason));
  co_return false;
}

Task<> Sealer::CatchUp(Attempt& attempt, std::vector<CatchUpStep> steps) {
  std::vector<Future<OptionalReport>> replies;
  for (const CatchUpStep& step : steps) {
    pb::Request call;
    pb::CatchUp& request = *call.mutable_catch_up();
    request.set_store(step.store);
    *request.mutable_segment() = Encode(attempt.id);
    request.set_seal_epoch(attempt.facts.segment.proposal);
    request.set_source_store(step.source);
    if (context_.state.FindStore(step.source) != nullptr)
      request.set_source_address(context_.state.GetAddress(step.source));
    *request.mutable_target() = Encode(step.target);
    for (const auto& [store, last] : step.earlier_sources) {
      pb::CatchUp::Replica& source = *request.add_earlier_sources();
      source.set_store(store);
      if (context_.state.FindStore(store) != nullptr)
        source.set_address(context_.state.GetAddress(store));
      *source.mutable_last() = Encode(last);
    }
    const bool is_deferred = step.kind == CatchUpStep::Kind::kDeferredMerge;
    request.set_is_merge(is_deferred || step.kind == CatchUpStep::Kind::kMerge);
    request.set_is_sync(step.kind == CatchUpStep::Kind::kSync);
    if (step.kind == CatchUpStep::Kind::kSalvage) {
      EncodeSalvagedReplicas(context_.state, losses_, attempt.evidence, request);
    }
    if (const std::optional<Version> watermark = attempt.evidence.owner_watermark;
        is_deferred && watermark) {
      *request.mutable_owner_watermark() = Encode(*watermark);
    }
    const ReportCallback on_done = replies.emplace_back(context_.node.loop).GetSetter();
    tasks_.Spawn(attempt.facts.GetStore(step.store).is_relayed
                     ? CallRelayedStore(attempt.id.disk, step.store, call, kCatchUpTimeout, on_done)
                     : CallServer(call, kCatchUpTimeout, {{&attempt, step.store, on_done}}));
  }
  losses_.BeginCatchUp(attempt.id.disk);
  for (size_t i = 0; i < steps.size(); ++i) {
    Future<OptionalReport>& reply = replies[i];
    const OptionalReport report = co_await reply;
    // Without an answer, the replica's position is unknown.
    const size_t count = std::erase_if(attempt.evidence.reports, [&](const ReplicaReport& old) {
      return old.store == steps[i].store;
    });
    if (report && count != 0) attempt.evidence.reports.push_back(*report);
  }
  losses_.EndCatchUp(attempt.id.disk);
  rules_.UpdateStores(attempt.id, attempt.facts);
}

void Sealer::ScheduleFlush() {
  flush_timer_.StartIfIdle(Duration::zero(), [this] {
    FlushReplicaSeals();
    FlushOwnerSeals();
  });
}

void Sealer::FlushReplicaSeals() {
  const auto get_key = [this](const ReplicaCall& call) {
    const ServerSession* session = servers_.FindSession(call.store);
    const SegmentFacts& facts = call.attempt->facts;
    // A report that waits for its device must not delay those of the server's other devices.
    const bool may_share =
        session != nullptr && !facts.ChangesGeneration() &&
        facts.segment.config.FindReplica(call.store)->state == ReplicaState::kCurrent;
    return std::pair(session, may_share ? 0 : call.store);
  };
  for (std::vector<ReplicaCall>& calls : GroupCalls(std::exchange(replica_seals_, {}), get_key)) {
    ArenaMessage<pb::Request> request;
    request->mutable_seal()->set_store(calls.front().store);
    ServerSession* session = servers_.FindSession(calls.front().store);
    for (const ReplicaCall& call : calls) {
      SegmentFacts& facts = call.attempt->facts;
      rules_.UpdateStores(call.attempt->id, facts);
      if (session != nullptr) servers_.FlushUpdate(*session, facts.segment.config.epoch);
      pb::Seal::Segment& segment = *request->mutable_seal()->add_segments();
      EncodeSeal(call.attempt->id, facts, segment);
      if (call.store != calls.front().store) segment.set_store(call.store);
    }
    tasks_.Spawn(
        CallServer(*request, 2 * context_.node.GetTiming().device_timeout, std::move(calls)));
  }
}

void Sealer::FlushOwnerSeals() {
  const auto get_key = [this](const OwnerCall& call) { return FindOwner(*call.attempt); };
  for (std::vector<OwnerCall>& calls : GroupCalls(std::exchange(owner_seals_, {}), get_key)) {
    if (GatewaySession* session = FindOwner(*calls.front().attempt)) {
      CallOwner(*session, std::move(calls));
    } else {
      for (const OwnerCall& call : calls) call.on_done(std::nullopt);
    }
  }
}

Task<> Sealer::CallServer(const pb::Request& request, Duration timeout,
                          std::vector<ReplicaCall> calls) {
  const Timing& timing = context_.node.GetTiming();
  // A store that goes down while its server stays up never answers.
  const auto is_unreachable = [this](const ReplicaCall& call) {
    return detector_.IsUnreachable(call.store);
  };
  const auto result = std::make_shared<std::optional<CallResult>>();
  const StoreId source = request.catch_up().source_store();
  std::vector<StoreId> sources;
  if (source != 0) sources.push_back(source);
  for (const auto& earlier : request.catch_up().earlier_sources())
    sources.push_back(earlier.store());
  const Attempt& attempt = *calls.front().attempt;
  const std::vector<StoreId> survivors = ListAbsentSurvivors(request, attempt.facts);
  const auto is_down = [&](StoreId store) {
    return rules_.GetStoreFacts(attempt.id, store).liveness == Liveness::kDown;
  };
  // The target of a catch-up would wait for a hung source until its own timeout.
  const auto is_obsolete = [&] {
    return !std::ranges::all_of(survivors, is_down) || std::ranges::any_of(sources, is_down);
  };
  if (const ServerSession* session = servers_.FindSession(calls.front().store)) {
    for (ReplicaCall& call : calls)
      call.incarnation = context_.state.store_boots.at(call.store).incarnation;
    const std::string address = session->address;
    const auto wake = std::make_shared<std::function<void(bool)>>([](bool) {});
    session->channel->Call(request, timeout, [result, wake](CallResult answer) {
      *result = std::move(answer);
      (*wake)(true);
    });
    while (!*result && !std::ranges::all_of(calls, is_unreachable) && !is_obsolete()) {
      Future<bool> is_answered(context_.node.loop);
      *wake = is_answered.GetSetter();
      is_answered.SetAfter(2 * timing.suspicion_timeout, false);
      const bool has_answer = co_await is_answered;
      if (!has_answer) detector_.Suspect(address);
    }
  }
  if (!*result) *result = absl::UnavailableError("the store is unreachable");
  for (int index = 0; index < std::ssize(calls); ++index) {
    const ReplicaCall& call = calls[index];
    call.on_done(DecodeReport(
        **result, index,
        {.store = call.store, .incarnation = call.incarnation, .deferred_merge_source = source}));
  }
}

Task<> Sealer::CallRelayedStore(DiskId disk, StoreId store, pb::Request request, Duration timeout,
                                ReportCallback on_done) {
  const StoreState* state = context_.state.FindStore(store);
  const ReplicaReport report{.store = store,
                             .incarnation = state == nullptr ? 0 : state->record.incarnation(),
                             .deferred_merge_source = request.catch_up().source_store()};
  const CallResult result = co_await relay_.CallStore(disk, store, std::move(request), timeout);
  on_done(DecodeReport(result, 0, report));
}

Sealer::OptionalReport Sealer::DecodeReport(const CallResult& result, int index,
                                            ReplicaReport report) const {
  if (!result.ok() || index >= result->seal_reports().reports_size()) return std::nullopt;
  const pb::SealReports::Report& message = result->seal_reports().reports(index);
  if (!message.has_progress()) return std::nullopt;
  const Duration read_lease = context_.GetMaxReadLease();
  const Duration lease_age(std::min<uint64_t>(message.lease_age_ns(), read_lease.count()));
  report.progress = Decode(message.progress());
  report.highest_watermark = Decode(message.highest_watermark());
  report.lease_end = context_.GetTime() + read_lease - lease_age;
  if (!message.has_deferred_merge()) report.deferred_merge_source = 0;
  report.is_source_damaged = message.is_source_damaged();
  report.damaged_version = Decode(message.damaged_version());
  report.has_salvaged = message.has_salvaged();
  report.salvage_failure = message.salvage_failure();
  return report;
}

}  // namespace petal
