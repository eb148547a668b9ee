#include "metadata/leader/reconfiguration/seal_stage.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/coverage.h"
#include "metadata/leader/reconfiguration/seal_messages.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

// For a server that is alive but has not yet connected to this leader.
constexpr Duration kSessionTimeout = 1s;
constexpr Duration kPollInterval = 5ms;
constexpr Duration kOwnerTimeout = 500ms;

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

// Returns Version() unless `owned` lists the segment in the generation of the attempt's config.
Version FindOwnedWatermark(const pb::OwnedSegments& owned, const SealAttempt& attempt) {
  for (const pb::OwnedSegments::Segment& entry : owned.segments()) {
    const Version watermark = Decode(entry.watermark());
    if (Decode(entry.id()) == attempt.id &&
        watermark.generation == attempt.facts.segment.config.generation) {
      return watermark;
    }
  }
  return Version();
}

}  // namespace

Task<> SealStage::SealReplicas(SealAttempt& attempt, std::vector<StoreId> unsealed) {
  const Time deadline = context_.GetTime() + kSessionTimeout;
  std::vector<Future<OptionalReport>> replies;
  std::erase_if(unsealed, [&](StoreId store) {
    if (!attempt.facts.GetStore(store).is_relayed) return false;
    replies.push_back(SealThroughOwner(attempt, store));
    return true;
  });
  for (; context_.GetTime() <= deadline; replies.clear()) {
    std::erase_if(unsealed, [&](StoreId store) { return parts_.detector.IsUnreachable(store); });
    if (unsealed.empty() && replies.empty()) co_return;
    for (const StoreId store : unsealed) {
      if (parts_.servers.FindSession(store) == nullptr) continue;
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

Future<OptionalReport> SealStage::SealThroughOwner(const SealAttempt& attempt, StoreId store) {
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
  caller_.StartRelayedCall(attempt.id.disk, store, std::move(request),
                           2 * context_.node.GetTiming().device_timeout, reply.GetSetter());
  return reply;
}

GatewaySession* SealStage::FindOwner(const SealAttempt& attempt) {
  const DiskState* disk = context_.state.FindDisk(attempt.id.disk);
  if (disk == nullptr || disk->record.generation() != attempt.facts.segment.config.generation)
    return nullptr;
  return parts_.gateways.FindSession(disk->record.owner(), attempt.id.disk);
}

void SealStage::CallOwner(GatewaySession& session, std::vector<OwnerCall> calls) {
  ArenaMessage<pb::Request> request;
  for (const OwnerCall& call : calls) {
    parts_.gateways.FlushUpdate(session, call.attempt->facts.segment.config.epoch);
    EncodeSeal(call.attempt->id, call.attempt->facts,
               *request->mutable_seal_owned_segments()->add_segments());
  }
  session.channel->Call(
      *request, kOwnerTimeout, [calls = std::move(calls)](const CallResult& result) {
        for (int index = 0; index < std::ssize(calls); ++index)
          calls[index].on_done(result.ok() ? DecodeWatermark(*result, index) : std::nullopt);
      });
}

Task<> SealStage::SealOwner(SealAttempt& attempt) {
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

GatewaySession* SealStage::FindFormerOwner(const SealAttempt& attempt) {
  const SegmentRecord* segment = context_.state.FindSegment(attempt.id);
  if (segment == nullptr || !attempt.facts.ChangesGeneration() ||
      segment->config.generation != attempt.facts.segment.config.generation) {
    return nullptr;
  }
  const pb::GatewayRecord* owner = context_.state.FindSegmentOwner(attempt.id);
  if (owner == nullptr || !parts_.gateways.IsConnected(owner->name(), attempt.id.disk))
    return nullptr;
  return parts_.gateways.FindSession(owner->name(), attempt.id.disk);
}

void SealStage::CallFormerOwner(GatewaySession& session, std::vector<OwnerCall> calls) {
  const DiskId disk = calls.front().attempt->id.disk;
  const Epoch record_epoch = context_.state.disks.at(disk).record.epoch();
  // Release 0.5.0 cannot list its segments, and only confirms the update that has deposed it.
  if (session.channel->GetPeer().feature_level() < kFeatureLevelV06) {
    const bool has_confirmed = session.applied_epoch >= std::min(session.sent_epoch, record_epoch);
    for (const OwnerCall& call : calls)
      call.on_done(has_confirmed ? std::optional(Version()) : std::nullopt);
    return;
  }
  // The gateway applies the update that deposes it first, so its watermarks cannot rise afterwards.
  parts_.gateways.FlushUpdate(session, record_epoch);
  pb::Request request;
  request.mutable_list_owned_segments()->set_first_disk(disk);
  request.mutable_list_owned_segments()->set_max_segment_count(1);
  session.channel->Call(request, kOwnerTimeout,
                        [calls = std::move(calls)](const CallResult& result) {
                          for (const OwnerCall& call : calls) {
                            call.on_done(result.ok() ? std::optional(FindOwnedWatermark(
                                                           result->owned_segments(), *call.attempt))
                                                     : std::nullopt);
                          }
                        });
}

Task<> SealStage::QueryFormerOwner(SealAttempt& attempt) {
  if (attempt.evidence.reports.empty()) co_return;
  Future<std::optional<Version>> answered(context_.node.loop);
  former_owner_queries_.push_back({&attempt, answered.GetSetter()});
  ScheduleFlush();
  const std::optional<Version> watermark = co_await answered;
  rules_.UpdateStores(attempt.id, attempt.facts);
  const SegmentRecord* segment = context_.state.FindSegment(attempt.id);
  if (!watermark || segment == nullptr) co_return;
  // A gateway stops listing a disk only after a leader has committed its watermarks.
  attempt.evidence.former_owner_watermark = std::max(*watermark, segment->GetWatermark());
}

void SealStage::ScheduleFlush() {
  flush_timer_.StartIfIdle(Duration::zero(), [this] {
    FlushReplicaSeals();
    FlushOwnerSeals();
    FlushFormerOwnerQueries();
  });
}

void SealStage::FlushReplicaSeals() {
  const auto get_key = [this](const ReplicaCall& call) {
    const ServerSession* session = parts_.servers.FindSession(call.store);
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
    ServerSession* session = parts_.servers.FindSession(calls.front().store);
    for (const ReplicaCall& call : calls) {
      SegmentFacts& facts = call.attempt->facts;
      rules_.UpdateStores(call.attempt->id, facts);
      if (session != nullptr) parts_.servers.FlushUpdate(*session, facts.segment.config.epoch);
      pb::Seal::Segment& segment = *request->mutable_seal()->add_segments();
      EncodeSeal(call.attempt->id, facts, segment);
      if (call.store != calls.front().store) segment.set_store(call.store);
    }
    caller_.StartDirectCall(*request, 2 * context_.node.GetTiming().device_timeout,
                            std::move(calls));
  }
}

void SealStage::FlushOwnerSeals() {
  const auto get_key = [this](const OwnerCall& call) { return FindOwner(*call.attempt); };
  for (std::vector<OwnerCall>& calls : GroupCalls(std::exchange(owner_seals_, {}), get_key)) {
    if (GatewaySession* session = FindOwner(*calls.front().attempt)) {
      CallOwner(*session, std::move(calls));
    } else {
      for (const OwnerCall& call : calls) call.on_done(std::nullopt);
    }
  }
}

void SealStage::FlushFormerOwnerQueries() {
  const auto get_key = [this](const OwnerCall& call) {
    return std::pair(FindFormerOwner(*call.attempt), call.attempt->id.disk);
  };
  for (std::vector<OwnerCall>& calls :
       GroupCalls(std::exchange(former_owner_queries_, {}), get_key)) {
    if (GatewaySession* session = FindFormerOwner(*calls.front().attempt)) {
      CallFormerOwner(*session, std::move(calls));
    } else {
      for (const OwnerCall& call : calls) call.on_done(std::nullopt);
    }
  }
}

}  // namespace petal
