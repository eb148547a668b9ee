#include "metadata/leader/reconfiguration/catch_up_stage.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "metadata/rules/adoption_rules.h"
#include "metadata/rules/merge_rules.h"
#include "metadata/rules/two_copy_rules.h"
#include "protocol/conversions.h"
#include "protocol/salvage_failure.h"

namespace petal {
namespace {

constexpr Duration kCatchUpTimeout = 30min;
// Replaces that of a sealed replica which an operator has given up: incomplete, and without data.
constexpr ReplicaProgress kOmittedProgress{.gap = Gap()};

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

}  // namespace

Task<> CatchUpStage::ReplayAndMerge(SealAttempt& attempt, const Requirement& requirement) {
  const std::vector<CatchUpStep> replays = PlanReplays(attempt.facts, attempt.evidence);
  co_await RunSteps(attempt, replays);
  ExcludeDamagedSources(replays, requirement, attempt.evidence);
  for (const CatchUpStep& merge : PlanMerges(attempt.facts, attempt.evidence, requirement)) {
    if (PlanMerges(attempt.facts, attempt.evidence, requirement).empty()) break;
    co_await RunSteps(attempt, std::vector<CatchUpStep>(1, merge));
  }
}

Task<> CatchUpStage::CopyTail(SealAttempt& attempt, const Requirement& requirement) {
  for (const CatchUpStep& step :
       PlanTailCopies(attempt.facts, attempt.evidence, requirement, context_.state.feature_level)) {
    if (!FindSoleTailServer(attempt.facts, attempt.evidence, requirement)) break;
    co_await RunSteps(attempt, std::vector<CatchUpStep>(1, step));
  }
}

Task<> CatchUpStage::SyncTail(SealAttempt& attempt, const Requirement& requirement) {
  const std::optional<CatchUpStep> step =
      PlanTailSync(attempt.facts, attempt.evidence, requirement);
  if (step) co_await RunSteps(attempt, std::vector<CatchUpStep>(1, *step));
}

Task<> CatchUpStage::DeferMerge(SealAttempt& attempt) {
  const std::optional<CatchUpStep> merge =
      PlanDeferredMerge(attempt.facts, attempt.evidence, {*attempt.evidence.owner_watermark});
  if (merge) co_await RunSteps(attempt, std::vector<CatchUpStep>(1, *merge));
}

Task<bool> CatchUpStage::SalvageReplicas(SealAttempt& attempt) {
  const std::vector<ReplicaReport>& reports = attempt.evidence.reports;
  const std::optional<CatchUpStep> step = PlanSalvage(attempt.evidence);
  if (!attempt.facts.accepts_data_loss || !step || !attempt.HasAllReports()) {
    co_return false;
  }
  std::vector<std::string> servers;
  servers.reserve(reports.size());
  for (const ReplicaReport& report : reports) {
    servers.push_back(context_.state.GetServerOf(report.store).name());
  }
  co_await RunSteps(attempt, std::vector<CatchUpStep>(1, *step));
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

Task<> CatchUpStage::RunSteps(SealAttempt& attempt, std::vector<CatchUpStep> steps) {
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
    if (step.run_start) *request.mutable_run_start() = Encode(*step.run_start);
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
    if (attempt.facts.GetStore(step.store).is_relayed) {
      caller_.StartRelayedCall(attempt.id.disk, step.store, call, kCatchUpTimeout, on_done);
    } else {
      caller_.StartDirectCall(call, kCatchUpTimeout, {{&attempt, step.store, on_done}});
    }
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

}  // namespace petal
