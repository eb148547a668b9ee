#include "client/segment.h"

#include <algorithm>

#include "base/coverage.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr Duration kMinRetryDelay = 2ms;
// The delay doubles up to the first of these, and then grows slowly up to the second, so that the
// retries of a long outage do not overload the network. A new view resets it.
constexpr Duration kShortOutageRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 1s;
constexpr size_t kMaxReplicaCount = 32;

}  // namespace

Segment::Segment(ClientContext& context)
    : context_(context),
      write_set_(context),
      writer_(context, write_set_),
      reader_(context, write_set_),
      patch_fallback_(context, write_set_, writer_, reader_,
                      [this] { RetryUnless(writer_.Send()); }),
      retry_delay_(kMinRetryDelay),
      retry_timer_(context.GetLoop()) {}

void Segment::ApplyView(const SegmentView& view) {
  if (view.config.epoch <= GetView().config.epoch) return;
  if (view.config.replicas.size() > kMaxReplicaCount || !view.config.HasOtherCurrentReplica(0)) {
    return;
  }
  if (view.config.generation != GetView().config.generation) record_map_.Clear();
  writer_.RecordOutcomes(view.config);
  write_set_.SetView(view);
  reader_.ForgetAllMembers();
  patch_fallback_.HandleViewChange();
  retry_delay_ = kMinRetryDelay;
  retry_timer_.Cancel();
  SendAll();
}

void Segment::SetGeneration(Generation generation, Layer head_layer) {
  write_set_.SetGeneration(generation);
  if (generation == 0) return;
  if (!writer_.IsIdle()) MarkCovered("client.reissue_writes");
  writer_.SetLayer(head_layer);
  SendAll();
}

void Segment::LearnRecords(Layer layer, uint64_t block) {
  // A merging replica would fetch the whole chunk before it answered.
  if (GetView().config.HasMergingReplica() ||
      (layer == kTopLayer && writer_.Overlaps(RecordMap::GetChunkBlocks(block)))) {
    return;
  }
  if (std::optional<SegmentRead> query = record_map_.CreateQuery(layer, block))
    Read(*std::move(query));
}

void Segment::SendAll() {
  RetryUnless(writer_.Send());
  RetryUnless(reader_.Send());
  RetryUnless(patch_fallback_.ReadBaseBlocks());
  RenewLease(Duration::zero());
}

void Segment::ScheduleRetry() {
  // In a long outage all segments retry at the same instant, so that they share their packets.
  const Duration delay =
      retry_delay_ < kMaxRetryDelay
          ? retry_delay_
          : kMaxRetryDelay - context_.GetLoop().GetEventTime().time_since_epoch() % kMaxRetryDelay;
  retry_timer_.StartIfIdle(delay, [this] {
    retry_delay_ = retry_delay_ < kShortOutageRetryDelay
                       ? std::min(kShortOutageRetryDelay, retry_delay_ * 2)
                       : std::min(kMaxRetryDelay, retry_delay_ * 5 / 4);
    for (Member& member : write_set_.GetMembers()) {
      if (member.is_refusing) writer_.Rewind(member);
    }
    RetryUnless(reader_.Retry());
    SendAll();
  });
}

void Segment::HandleReply(const IoReply& reply, ByteSpan payload) {
  const bool may_have_withheld_requests = GetBlockLimit() != 0;
  ProcessReply(reply, payload);
  if (!may_have_withheld_requests) return;
  RetryUnless(writer_.Send());
  RetryUnless(reader_.Send());
}

void Segment::ProcessReply(const IoReply& reply, ByteSpan payload) {
  Member* member = write_set_.FindMember(reply.tag);
  const bool grants_lease = member != nullptr && (reply.flags & IoReply::kGrantsLeaseFlag) != 0;
  if (grants_lease && reply.tag.GetSendTime() >= member->condition->time) {
    member->condition->load = static_cast<double>(reply.load) / IoReply::kLoadScale;
    member->condition->writable_bytes = reply.GetWritableBytes();
    member->condition->allowance_bytes = reply.GetAllowanceBytes();
    member->condition->time = reply.tag.GetSendTime();
  }
  if (member != nullptr && reply.result == IoResult::kOk && UsesDevice(reply.tag.operation)) {
    member->block_limit = reply.flags >> IoReply::kBlockLimitShift & IoReply::kBlockLimitMask;
  }
  if (grants_lease) {
    write_set_.ExtendLease(*member, reply);
    RetryUnless(reader_.Send());
  }
  if (!retry_timer_.IsPending() && grants_lease) {
    retry_delay_ =
        writer_.IsIdle() ? kMinRetryDelay : std::min(retry_delay_, kShortOutageRetryDelay);
  }

  // A merging replica refuses a read only until it has fetched its blocks.
  if (grants_lease && GetView().config.HasMergingReplica()) retry_delay_ = kMinRetryDelay;

  switch (reply.tag.operation) {
    case IoOperation::kRead:
    case IoOperation::kListExtents:
    case IoOperation::kPrepareFill:
      return RetryUnless(reader_.HandleReply(member, reply, payload));
    case IoOperation::kPatch:
      if (member != nullptr && reply.result == IoResult::kNeedsBlock) {
        patch_fallback_.HandleRefusal(*member, reply.tag.sequence);
        RetryUnless(patch_fallback_.ReadBaseBlocks());
      }
      [[fallthrough]];
    case IoOperation::kWrite:
    case IoOperation::kZero:
    case IoOperation::kWhiteout:
    case IoOperation::kFill:
      if (member != nullptr) RetryUnless(writer_.HandleReply(*member, reply));
      return;
    case IoOperation::kRenewLease:
      if (member == nullptr) return;
      member->is_renewing = false;
      if (reply.result == IoResult::kOk && payload.size() == sizeof(SpaceReport)) {
        member->condition->report = LoadStruct<SpaceReport>(payload);
        member->condition->reported_number = reply.tag.sequence;
      }
      // A reply that arrives after the lease it grants has ended needs another attempt too.
      return RetryUnless(member->lease_expiry >
                             std::max(context_.GetLoop().GetTime(), write_set_.GetVoidLeaseEnd()) &&
                         grants_lease);
  }
}

void Segment::HandleLinkLoss(const ServerLink& link) {
  for (Member& member : write_set_.GetMembers()) {
    if (member.link != &link) continue;
    const bool was_renewing = std::exchange(member.is_renewing, false);
    if (!was_renewing && writer_.IsIdle() && reader_.IsIdle()) continue;
    writer_.Rewind(member);
    reader_.ForgetMember(member);
    RetryUnless(reader_.Send());
    ScheduleRetry();
  }
}

void Segment::SendReservations() {
  for (Member& member : write_set_.GetMembers()) member.is_renewing = false;
  RenewLease(context_.GetTiming().read_lease);
}

Version Segment::Seal(Epoch epoch) {
  write_set_.Seal(epoch);
  return {GetView().config.generation, write_set_.GetWatermark()};
}

void Segment::ReportOwnership(pb::OwnedSegments& owned) {
  const Version watermark = write_set_.GetLastAcknowledged();
  if (watermark.generation == 0) return;
  pb::OwnedSegments::Segment& entry = *owned.add_segments();
  EncodeInto(GetView().id, *entry.mutable_id());
  EncodeInto(watermark, *entry.mutable_watermark());
  const SegmentConfig& config = GetView().config;
  if (config.generation == watermark.generation) EncodeInto(config.base, *entry.mutable_base());
  if (!write_set_.IsActive()) return entry.add_write_set(0);
  for (const Member& member : GetMembers()) entry.add_write_set(member.entry.store);
}

std::string Segment::DescribeState() const {
  std::string text = write_set_.DescribeState();
  if (!writer_.IsIdle() && writer_.GetWrites().front().needs_base)
    text += "; a partial write waits for an intact copy of its block";
  return text;
}

bool Segment::IsOutOfSpace() {
  return !writer_.IsIdle() && std::ranges::all_of(GetMembers(), [&](const Member& member) {
    return !member.entry.IsCurrent() || member.no_space_sequence > member.durable_sequence;
  });
}

}  // namespace petal
