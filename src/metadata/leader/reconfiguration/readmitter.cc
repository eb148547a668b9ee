#include "metadata/leader/reconfiguration/readmitter.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/coverage.h"
#include "metadata/leader/reconfiguration/seal_messages.h"
#include "metadata/rules/readmission_rules.h"

namespace petal {
namespace {

// A silent node delays the other segments of its batch for this long at most.
constexpr Duration kBatchSealTimeout = 1s;

}  // namespace

Task<std::vector<SegmentChange>> Readmitter::SealSegments(std::vector<SegmentId> ids) {
  std::vector<Readmission> segments(ids.size());
  context_.RunInParallel(ids.size(), kSegmentsPerChunk, [&](size_t index) {
    segments[index].id = ids[index];
    PrepareSegment(segments[index]);
  });
  std::vector<NodeCall> calls = GroupSealsByNode(segments);
  context_.RunInParallel(calls.size(), kNodesPerChunk,
                         [&](size_t index) { EncodeRequest(calls[index]); });
  std::vector<Future<StatusOr<std::string>>> responses;
  responses.reserve(calls.size());
  for (const NodeCall& call : calls) responses.push_back(SendRequest(call));
  for (size_t index = 0; index < calls.size(); ++index) {
    Future<StatusOr<std::string>>& answered = responses[index];
    StatusOr<std::string> response = co_await answered;
    if (response.ok()) calls[index].response = *std::move(response);
  }
  context_.RunInParallel(calls.size(), kNodesPerChunk,
                         [&](size_t index) { DecodeResponse(calls[index]); });
  context_.RunInParallel(ids.size(), kSegmentsPerChunk,
                         [&](size_t index) { ChooseConfig(segments[index]); });
  std::vector<SegmentChange> changes;
  for (Readmission& segment : segments) {
    if (segment.change) changes.push_back(*std::move(segment.change));
  }
  if (!changes.empty()) MarkCovered("metadata.batch_readmission");
  if (changes.size() < ids.size()) MarkCovered("metadata.readmission_refused");
  co_return changes;
}

void Readmitter::PrepareSegment(Readmission& segment) const {
  segment.facts = rules_.GetFacts(segment.id);
  if (!segment.facts || segment.facts->segment.proposal == 0 || !IsReadmissible(*segment.facts)) {
    return segment.facts.reset();
  }
  const auto add_channel = [&](const auto* session) {
    segment.channels.push_back(session == nullptr ? nullptr : session->channel.get());
  };
  for (const ReplicaEntry& entry : segment.facts->segment.config.replicas) {
    add_channel(parts_.servers.FindSession(entry.store));
    segment.reports.emplace_back();
  }
  const DiskId disk = segment.id.disk;
  add_channel(parts_.gateways.FindSession(context_.state.disks.at(disk).record.owner(), disk));
}

std::vector<Readmitter::NodeCall> Readmitter::GroupSealsByNode(std::vector<Readmission>& segments) {
  std::vector<NodeCall> calls;
  absl::flat_hash_map<const Channel*, size_t> call_indexes;
  for (Readmission& segment : segments) {
    for (size_t index = 0; index < segment.channels.size(); ++index) {
      Channel* channel = segment.channels[index];
      if (channel == nullptr) continue;
      const auto [entry, is_new] = call_indexes.try_emplace(channel, calls.size());
      if (is_new)
        calls.push_back({channel->shared_from_this(), index + 1 == segment.channels.size()});
      calls[entry->second].seals.push_back({&segment, index});
    }
  }
  return calls;
}

void Readmitter::EncodeRequest(NodeCall& call) {
  ArenaMessage<pb::Request> request;
  pb::Seal& message =
      call.is_owner ? *request->mutable_seal_owned_segments() : *request->mutable_seal();
  for (const auto& [segment, index] : call.seals) {
    const SegmentConfig& config = segment->facts->segment.config;
    call.view_epoch = std::max(call.view_epoch, config.epoch);
    pb::Seal::Segment& seal = *message.add_segments();
    EncodeSeal(segment->id, *segment->facts, seal);
    if (call.is_owner) continue;
    seal.set_store(config.replicas[index].store);
    message.set_store(seal.store());
  }
  call.request = request->SerializeAsString();
}

Future<StatusOr<std::string>> Readmitter::SendRequest(const NodeCall& call) {
  if (call.is_owner) {
    parts_.gateways.FlushUpdate(*parts_.gateways.FindSession(*call.channel), call.view_epoch);
  } else {
    parts_.servers.FlushUpdate(*parts_.servers.FindSession(*call.channel), call.view_epoch);
  }
  return call.channel->CallSerialized(
      call.request, context_.node.GetTiming().ScaleLeaderTimeout(kBatchSealTimeout));
}

void Readmitter::DecodeResponse(const NodeCall& call) const {
  ArenaMessage<pb::Response> response;
  if (!response->ParseFromString(call.response)) return;
  for (int position = 0; position < std::ssize(call.seals); ++position) {
    const auto& [segment, index] = call.seals[position];
    if (call.is_owner) {
      segment->owner_watermark = DecodeWatermark(*response, position);
      continue;
    }
    const StoreId store = segment->facts->segment.config.replicas[index].store;
    segment->reports[index] =
        DecodeReport(context_, *response, position,
                     {.store = store, .incarnation = segment->facts->GetStore(store).incarnation});
  }
}

void Readmitter::ChooseConfig(Readmission& segment) const {
  if (!segment.facts) return;
  const std::optional<SegmentFacts> facts = rules_.GetFacts(segment.id);
  if (!facts || facts->segment.proposal != segment.facts->segment.proposal) return;
  SealEvidence evidence{.owner_watermark = segment.owner_watermark};
  evidence.reports.reserve(segment.reports.size());
  for (const std::optional<ReplicaReport>& report : segment.reports) {
    if (report) evidence.reports.push_back(*report);
  }
  std::optional<SegmentConfig> config = PlanReadmission(*facts, evidence);
  if (!config) return;
  rules_.UpdateSpareSpace(segment.id, *facts, *config);
  segment.change.emplace(segment.id, *facts, &*config);
}

}  // namespace petal
