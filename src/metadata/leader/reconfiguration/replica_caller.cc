#include "metadata/leader/reconfiguration/replica_caller.h"

#include <algorithm>
#include <memory>
#include <string>

#include "metadata/leader/reconfiguration/seal_messages.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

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

}  // namespace

Task<> ReplicaCaller::CallServer(const pb::Request& request, Duration timeout,
                                 std::vector<ReplicaCall> calls) {
  const Timing& timing = context_.node.GetTiming();
  // A store that goes down while its server stays up never answers.
  const auto is_unreachable = [this](const ReplicaCall& call) {
    return parts_.detector.IsUnreachable(call.store);
  };
  const auto result = std::make_shared<std::optional<CallResult>>();
  const StoreId source = request.catch_up().source_store();
  std::vector<StoreId> sources;
  if (source != 0) sources.push_back(source);
  for (const auto& earlier : request.catch_up().earlier_sources())
    sources.push_back(earlier.store());
  const SealAttempt& attempt = *calls.front().attempt;
  const std::vector<StoreId> survivors = ListAbsentSurvivors(request, attempt.facts);
  const auto is_down = [&](StoreId store) {
    return rules_.GetStoreFacts(attempt.id, store).liveness == Liveness::kDown;
  };
  // The target of a catch-up would wait for a hung source until its own timeout.
  const auto is_obsolete = [&] {
    return !std::ranges::all_of(survivors, is_down) || std::ranges::any_of(sources, is_down);
  };
  if (const ServerSession* session = parts_.servers.FindSession(calls.front().store)) {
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
      if (!has_answer) parts_.detector.Suspect(address);
    }
  }
  const pb::Response response = *result && (*result)->ok() ? std::move(***result) : pb::Response();
  for (int index = 0; index < std::ssize(calls); ++index) {
    const ReplicaCall& call = calls[index];
    call.on_done(DecodeReport(
        context_, response, index,
        {.store = call.store, .incarnation = call.incarnation, .deferred_merge_source = source}));
  }
}

Task<> ReplicaCaller::CallRelayedStore(DiskId disk, StoreId store, pb::Request request,
                                       Duration timeout, ReportCallback on_done) {
  const StoreState* state = context_.state.FindStore(store);
  const ReplicaReport report{.store = store,
                             .incarnation = state == nullptr ? 0 : state->record.incarnation(),
                             .deferred_merge_source = request.catch_up().source_store()};
  const CallResult result = co_await relay_.CallStore(disk, store, std::move(request), timeout);
  on_done(result.ok() ? DecodeReport(context_, *result, 0, report) : std::nullopt);
}

}  // namespace petal
