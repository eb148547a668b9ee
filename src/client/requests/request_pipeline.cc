#include "client/requests/request_pipeline.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "base/coverage.h"
#include "client/requests/partial_blocks.h"

namespace petal {
namespace {

constexpr Duration kConfirmationInterval = 2ms;
// A write whose client's host is silent delays overlapping requests, and the release of the disk.
constexpr Duration kConfirmationTimeout = 3s;
// For a client that has answered before, but late.
constexpr Duration kMaxConfirmationTimeout = 10s;
// After an outage, TCP may pause for 120 s before it retransmits the probe of a suspended write.
constexpr Duration kSuspensionTimeout = 150s;
constexpr Duration kSuspensionPollInterval = 50ms;
// A request is overtaken only after this time, which exceeds an ordinary failover.
constexpr Duration kMinOvertakenAge = 1s;
// That time doubles with each restart of a write, up to this many times.
constexpr uint32_t kMaxOvertakeDoublings = 4;
constexpr Duration kOvertakeInterval = 20ms;

Status MakeTakeoverError() {
  return absl::AbortedError("another gateway took over the disk during the write");
}

Status MakeAbandonedError() { return absl::CancelledError("the client has abandoned the write"); }

// The write has had no effect, so the requests that it merged run by themselves.
void UnmergeRequests(Request& request) {
  if (!request.merged_requests.empty()) request.write_data = request.unmerged_data;
  for (Request* merged : std::exchange(request.merged_requests, {})) merged->is_merged = false;
}

SegmentRead MakeClientRead(const Request& request, BlockRange blocks,
                           SegmentRead::DoneCallback on_done) {
  const bool is_read = request.kind == Request::Kind::kRead;
  return {.operation = is_read ? IoOperation::kRead : IoOperation::kListExtents,
          .blocks = blocks,
          .layer = request.layer,
          .on_done = std::move(on_done),
          .may_be_withdrawn = request.layer == kTopLayer};
}

// Returns the part of `blocks` in `stripe`, which may be empty.
BlockRange GetStripeBlocks(uint64_t stripe, BlockRange blocks) {
  return {std::clamp(stripe * kStripeBlocks, blocks.begin, blocks.end),
          std::clamp((stripe + 1) * kStripeBlocks, blocks.begin, blocks.end)};
}

// Calls function(blocks, operation) for the parts into which `request` splits a zeroing of
// `blocks`.
template <typename Function>
void ForEachZeroOperation(const Request& request, uint32_t segment, BlockRange blocks,
                          Function function) {
  const auto emit_up_to = [&](uint64_t end, IoOperation operation) {
    end = std::min(end, blocks.end);
    if (end > blocks.begin) function(BlockRange{std::exchange(blocks.begin, end), end}, operation);
  };
  if (const auto ranges = request.whiteouts.find(segment); ranges != request.whiteouts.end()) {
    for (const BlockRange whiteouts : ranges->second) {
      MarkCovered("client.whiteout");
      emit_up_to(whiteouts.begin, IoOperation::kZero);
      emit_up_to(whiteouts.end, IoOperation::kWhiteout);
    }
  }
  emit_up_to(blocks.end, IoOperation::kZero);
}

void MarkMissing(uint32_t segment, const SegmentWrite& write) {
  write.request->missing_parts.push_back({segment, write.blocks});
  --write.request->issued_part_count;
}

}  // namespace

RequestPipeline::RequestPipeline(ClientContext& context, std::deque<Segment>& segments,
                                 CloneReader& clone_reader, DiskStatistics& statistics,
                                 RateLimiter& limiter, std::function<void()> on_progress,
                                 std::function<void(Request&)> resubmit)
    : context_(context),
      segments_(segments),
      clone_reader_(clone_reader),
      statistics_(statistics),
      limiter_(limiter),
      geometry_(static_cast<uint32_t>(segments.size())),
      on_progress_(std::move(on_progress)),
      resubmit_(std::move(resubmit)),
      confirmation_timer_(context.GetLoop()),
      suspension_timer_(context.GetLoop()),
      overtake_timer_(context.GetLoop()),
      space_checker_(context, segments, [this](Request& request) {
        request.status.ok() ? AdmitWrite(request) : RefuseWrite(request);
      }) {}

Request& RequestPipeline::CreateRequest() {
  Request& request = requests_.Acquire();
  request.id = ++last_request_id_;
  request.start_time = context_.GetLoop().GetEventTime();
  serial_io_.BeginRequest(request.start_time);
  if (serial_io_.IsSerial()) context_.StartPolling(SerialIoDetector::kMaxLatency);
  return request;
}

void RequestPipeline::Recycle(Request& request) {
  const Time now = context_.GetLoop().GetEventTime();
  serial_io_.EndRequest(now);
  if (serial_io_.IsSerial()) context_.StartPolling(SerialIoDetector::kMaxThinkTime);
  const Duration latency = now - request.start_time;
  if (request.kind == Request::Kind::kRead) statistics_.reads.Record(latency, request.length);
  if (request.kind == Request::Kind::kWrite) statistics_.writes.Record(latency, request.length);
  if (request.kind == Request::Kind::kZero) statistics_.zeroes.Record(latency, request.length);
  request = Request();
  requests_.Release(request);
}

const Request* RequestPipeline::FindOldestRequest() const {
  if (!HasRequests()) return nullptr;
  const Request& oldest =
      *std::ranges::min_element(requests_.GetObjects(), {}, &Request::admission_time);
  return oldest.admission_time == Time::max() ? nullptr : &oldest;
}

bool RequestPipeline::HasSuspendedWriteBefore(Time time) const {
  return std::ranges::any_of(suspended_writes_,
                             [&](const auto& entry) { return entry.first->start_time < time; });
}

void RequestPipeline::Fail(Request& request, const Status& status) {
  const bool is_from_client = request.kind != Request::Kind::kFill;
  if (is_from_client && !absl::IsCancelled(status)) {
    ++statistics_.error_count;
    auto& error =
        absl::IsResourceExhausted(status) ? statistics_.space_error : statistics_.other_error;
    error = RequestError{status, context_.GetLoop().GetEventTime()};
  }
  if (is_from_client && absl::IsResourceExhausted(status)) limiter_.RefundWrite(request);
  context_.Post([on_done = std::move(request.on_done), status]() mutable { on_done(status); });
  Recycle(request);
}

void RequestPipeline::Submit(Request& request) {
  for (const auto& [suspended, time] : suspended_writes_)
    RecordPrecedingRequest(*suspended, request);
  // A snapshot never changes, so its reads need no order.
  if (request.layer != kTopLayer || lock_.Acquire(request)) return Start(request);
  ScheduleOvertaking(kOvertakeInterval);
}

void RequestPipeline::ScheduleOvertaking(Duration delay) {
  overtake_timer_.StartIfIdle(delay, [this] { OvertakeStalledRequests(); });
}

bool RequestPipeline::IsStalled(const Request& request) const {
  const Time now = context_.GetLoop().GetTime();
  if (now - request.admission_time < kMinOvertakenAge || now < request.next_overtake_time)
    return false;
  const bool is_reading = request.is_started && !request.IsWrite();
  bool is_stalled = false;
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t index, BlockRange blocks) {
    const Segment& segment = segments_[index];
    is_stalled = is_stalled || segment.IsStuck() ||
                 (is_reading &&
                  (segment.HasRefusedRead(blocks) || clone_reader_.HasParentRead(index, blocks)));
  });
  return is_stalled;
}

// On the common blocks, an overtaken read or issued write has already taken effect. A write that is
// not issued takes effect afterwards, because it cannot be issued in parts: it may yet be refused.
// So does a read that no replica serves, which is withdrawn and repeated.
void RequestPipeline::OvertakeStalledRequests() {
  const Time now = context_.GetLoop().GetTime();
  const std::vector<Request*> requests = lock_.ListRequests();
  if (std::ranges::none_of(requests, &Request::blocker_count)) return;
  ScheduleOvertaking(kOvertakeInterval);
  // A read would reveal a held write.
  if (holds_writes_) return;

  std::set<const Request*> stalled;
  std::vector<Request*> stalled_zeroings;
  for (Request* request : requests) {
    const bool may_be_repeated =
        request->IsIssuedWrite() && (request->was_withdrawn || !request->status.ok());
    if (may_be_repeated || !IsStalled(*request)) continue;
    if (request->IsIssuedWrite() && request->RepeatsZeros()) {
      if (request->tenure != tenure_) continue;
      stalled_zeroings.push_back(request);
    }
    stalled.insert(request);
  }
  if (stalled.empty()) return;
  const auto is_stalled = [&](const Request& request) { return stalled.contains(&request); };
  std::vector<Request*> overtaking;
  std::vector<Request*> overtaken;
  for (Request* request : requests) {
    bool can_start = request->blocker_count != 0 && !request->is_started;
    geometry_.ForEachSegment(request->GetBlocks(), [&](uint32_t segment, BlockRange) {
      can_start = can_start && segments_[segment].IsOwned() && !segments_[segment].IsStuck();
    });
    for (Request* zeroing : stalled_zeroings)
      can_start = can_start && IssueEarlyStripes(*zeroing, request->GetBlocks());
    geometry_.ForEachSegment(request->GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
      can_start = can_start && !segments_[segment].HasConflict(blocks, request->IsWrite());
    });
    if (can_start && lock_.MoveToFront(*request, is_stalled, overtaken))
      overtaking.push_back(request);
  }
  for (Request* request : overtaken) {
    MarkCovered("client.overtake");
    request->overtake_time = now;
    request->may_be_overwritten |= request->IsIssuedWrite();
    if (request->IsIssuedWrite()) continue;
    request->tenure = 0;
    request->needs_restart |= request->IsWrite() && request->is_started;
  }
  for (Request* request : overtaking) {
    geometry_.ForEachSegment(request->GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
      if (request->IsWrite()) segments_[segment].WithdrawRefusedReads(blocks);
    });
    Start(*request);
  }
}

void RequestPipeline::Start(Request& request) {
  if (!abort_status_.ok()) {
    request.status = abort_status_;
    return Finish(request);
  }
  request.is_started = request.blocker_count == 0;
  if (!request.is_started) return ScheduleOvertaking(kOvertakeInterval);
  if (request.is_merged) return Finish(request);
  if (request.kind == Request::Kind::kRead) return IssueRead(request);
  if (request.change_query != nullptr) return IssueChangeQuery(request);
  if (request.kind == Request::Kind::kExtents) return IssueExtentQuery(request);
  if (std::exchange(request.needs_restart, false)) {
    // Its segments answer, but perhaps so slowly that every attempt would be overtaken.
    request.restart_count = std::min(request.restart_count + 1, kMaxOvertakeDoublings);
    request.next_overtake_time =
        context_.GetLoop().GetTime() + kMinOvertakenAge * (1 << request.restart_count);
  }
  WaitForLeases(request);
}

// A write that has been sent cannot be refused or outlive a change of owner. Without a lease, this
// gateway may be deposed, and may not know that a device is full. The write then waits for a read,
// which needs a lease.
void RequestPipeline::WaitForLeases(Request& request) {
  ++request.pending_part_count;
  const auto on_done = [this, &request](const Status& status, ByteSpan = {}) {
    FinishPart(request, status, &RequestPipeline::StartWrite);
  };
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange) {
    if (segments_[segment].HasLease()) return;
    MarkCovered("client.write_waits_for_lease");
    ++request.pending_part_count;
    // The read of a block in use may wait for an offline replica.
    constexpr BlockRange kLastBlock{kSegmentBlockLimit - 1, kSegmentBlockLimit};
    segments_[segment].Read({IoOperation::kListExtents, kLastBlock, kTopLayer, on_done});
  });
  on_done(absl::OkStatus());
}

void RequestPipeline::StartWrite(Request& request) {
  if (!request.status.ok()) return RefuseWrite(request);
  if (request.was_withdrawn) return ClaimSpace(request);
  const Duration timeout =
      std::clamp(2 * request.confirmation_duration, kConfirmationTimeout, kMaxConfirmationTimeout);
  ConfirmRequester(request, context_.GetLoop().GetEventTime() + timeout);
}

Time RequestPipeline::GetRequiredOpenTime(const Request& request) const {
  Time time = request.overtake_time;
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange) {
    time = std::max(time, segments_[segment].GetHandoverTime());
  });
  return time;
}

Requester::State RequestPipeline::CheckRequester(const Request& request) const {
  if (request.requester == nullptr) return Requester::State::kOpen;
  return request.requester->CheckOpenSince(GetRequiredOpenTime(request));
}

// An earlier owner may have served requests that were sent after the client abandoned this write.
void RequestPipeline::ConfirmRequester(Request& request, Time deadline) {
  bool is_owned = true;
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange) {
    is_owned &= segments_[segment].IsOwned();
  });
  if (!is_owned || request.blocker_count != 0) return Start(request);
  if (request.issued_part_count != 0) {
    // A snapshot may hold the parts that an earlier tenure stored, but did not acknowledge.
    if (request.issue_layer != head_layer_) request.status = MakeTakeoverError();
    if (!request.status.ok() || request.missing_parts.empty()) return Finish(request);
  }
  const Requester::State state = CheckRequester(request);
  if (state == Requester::State::kUnknown) {
    const auto has_same_requester = [&](const auto& entry) {
      return entry.first->requester == request.requester;
    };
    if (context_.GetLoop().GetTime() >= deadline ||
        std::ranges::any_of(suspended_writes_, has_same_requester))
      return SuspendWrite(request);
    unconfirmed_writes_.emplace_back(&request, deadline);
    return confirmation_timer_.StartIfIdle(kConfirmationInterval, [this] { RetryConfirmations(); });
  }
  if (state != Requester::State::kOpen) {
    request.status = MakeAbandonedError();
    return Finish(request);
  }
  request.tenure = tenure_;
  if (request.kind == Request::Kind::kZero && clone_reader_.HasParent())
    return FindWhiteouts(request);
  if (NeedsHoleQuery(request)) return IssueHoleQuery(request);
  ClaimSpace(request);
}

void RequestPipeline::RetryConfirmations() {
  for (const auto& [request, deadline] : std::exchange(unconfirmed_writes_, {})) {
    ConfirmRequester(*request, deadline);
  }
}

void RequestPipeline::SuspendWrite(Request& request) {
  lock_.Release(request, ready_);
  request.is_started = false;
  request.admission_time = Time::max();
  request.suspension_deadline =
      std::min(request.suspension_deadline, context_.GetLoop().GetTime() + kSuspensionTimeout);
  suspended_writes_.emplace_back(&request, GetRequiredOpenTime(request));
  lock_.ForEachRequest([&](const Request& other) { RecordPrecedingRequest(request, other); });
  suspension_timer_.StartIfIdle(kSuspensionPollInterval, [this] { PollSuspendedWrites(); });
  request.requester->HandleSuspendedWrite();
  StartReadyRequests();
}

void RequestPipeline::RecordPrecedingRequest(Request& suspended, const Request& preceding) const {
  if (preceding.requester != suspended.requester &&
      HaveCommonBlock(suspended.GetBlocks(), preceding.GetBlocks()))
    suspended.overtake_time = context_.GetLoop().GetEventTime();
}

void RequestPipeline::PollSuspendedWrites() {
  const Time now = context_.GetLoop().GetEventTime();
  std::vector<Request*> confirmed_writes;
  for (const auto& [request, time] : std::exchange(suspended_writes_, {})) {
    const Requester::State state = request->requester->CheckOpenSince(time);
    if (state == Requester::State::kClosed || now >= request->suspension_deadline) {
      Fail(*request, MakeAbandonedError());
    } else if (state == Requester::State::kOpen) {
      request->confirmation_duration = now - time;
      confirmed_writes.push_back(request);
    } else {
      suspended_writes_.emplace_back(request, time);
      suspension_timer_.StartIfIdle(kSuspensionPollInterval, [this] { PollSuspendedWrites(); });
    }
  }
  for (Request* request : confirmed_writes) resubmit_(*request);
}

void RequestPipeline::ClaimSpace(Request& request) {
  request.claim_layer = request.was_withdrawn ? request.layer : head_layer_;
  if (!space_checker_.TryClaim(request)) return space_checker_.StartCheck(request);
  AdmitWrite(request);
}

// A replica that lacks older data keeps a tombstone for each zeroed range, so scattered trims would
// take space in proportion to the disk's virtual size. Zeroing a hole changes nothing, and is not
// sent then. A range that is too long for one query is sent: its tombstones are one run. So is
// any trim of a segment whose other replicas may all have missed the trim that made the hole.
bool RequestPipeline::NeedsHoleQuery(const Request& request) const {
  if (request.kind != Request::Kind::kZero) return false;
  const auto has_gap = [](const ReplicaEntry& entry) {
    return entry.IsInWriteSet() && (!entry.IsCurrent() || entry.IsMerging());
  };
  bool keeps_tombstones = false;
  bool must_send = false;
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
    must_send |= blocks.GetCount() > kMaxExtentQueryBlocks;
    const SegmentConfig& config = segments_[segment].GetView().config;
    if (std::ranges::none_of(config.replicas, has_gap)) return;
    keeps_tombstones = true;
    must_send |=
        !config.is_covered && std::ranges::count_if(config.replicas, &ReplicaEntry::IsCurrent) < 2;
  });
  return keeps_tombstones && !must_send;
}

void RequestPipeline::IssueHoleQuery(Request& request) {
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
    ++request.pending_part_count;
    const auto on_done = [this, &request](const Status& status, ByteSpan extents) {
      request.covers_data |= !extents.empty();
      FinishPart(request, status, &RequestPipeline::FinishHoleQuery);
    };
    segments_[segment].Read({IoOperation::kListExtents, blocks, kTopLayer, on_done});
  });
}

void RequestPipeline::FinishHoleQuery(Request& request) {
  if (!request.status.ok()) return Finish(request);
  if (request.covers_data || request.tenure != tenure_) return ClaimSpace(request);
  MarkCovered("client.skip_zero_of_hole");
  Finish(request);
}

void RequestPipeline::AdmitWrite(Request& request) {
  if (request.kind == Request::Kind::kFill) return PrepareFill(request);
  if (!request.was_withdrawn) return ReadEdges(request);
  if (request.tenure == tenure_) return IssueWrite(request);
  space_checker_.ReleaseClaims(request);
  request.status = MakeTakeoverError();
  RefuseWrite(request);
}

void RequestPipeline::RefuseWrite(Request& request) {
  if (!request.was_withdrawn && request.issued_part_count == 0) return Finish(request);
  if (absl::IsResourceExhausted(request.status)) {
    if (request.GetBlocks().GetCount() == 1) return RefuseUnlessStored(request);
    request.status = absl::FailedPreconditionError(GetMessage(request.status));
  }
  request.was_withdrawn ? FinishInLayerOrder(request) : Finish(request);
}

// A replica may have applied a withdrawn write just before the seal. It must then succeed.
void RequestPipeline::RefuseUnlessStored(Request& request) {
  ReadBlock(request.GetBlocks().begin, [this, &request](const Status& status, ByteSpan data) {
    std::vector<uint8_t> content = request.edge_blocks;
    content.resize(kBlockSize);
    if (request.length == kBlockSize) ApplyToBlock(request, request.GetBlocks().begin, content);
    if (!status.ok()) {
      request.status = status;
    } else if (request.tenure != tenure_) {
      request.status = MakeTakeoverError();
    } else if (!std::ranges::equal(data, content)) {
      UnmergeRequests(request);
    } else {
      request.status = absl::OkStatus();
      return IsRepeatedlyRefused(request) ? ClaimSpace(request) : IssueWrite(request);
    }
    FinishInLayerOrder(request);
  });
}

void RequestPipeline::ReadBlock(uint64_t disk_block, SegmentRead::DoneCallback on_done) {
  const uint32_t segment = geometry_.GetSegmentIndex(disk_block);
  const uint64_t block = geometry_.CountSegmentBlocks(segment, disk_block);
  clone_reader_.Read(segment,
                     {IoOperation::kRead, {block, block + 1}, kTopLayer, std::move(on_done)});
}

void RequestPipeline::FinishPart(Request& request, const Status& status, Step next) {
  request.status.Update(status);
  if (--request.pending_part_count == 0) (this->*next)(request);
}

void RequestPipeline::Finish(Request& request) {
  // The data of a failed write may or may not be stored. Reads after the last merged write ask a
  // replica instead. Earlier ones fail, because they could then see a write that followed them.
  auto& merged = request.merged_requests;
  for (; !request.status.ok() && !merged.empty() && !merged.back()->IsWrite(); merged.pop_back()) {
    merged.back()->is_merged = false;
  }
  for (Request* each : merged) each->status = request.status;
  if (request.IsWrite() || request.layer == kTopLayer) lock_.Release(request, ready_);
  if (request.lock_number < 0) {
    // The next request for its blocks may overtake too.
    overtake_timer_.Cancel();
    ScheduleOvertaking(Duration::zero());
  }
  if (request.status.ok()) {
    StatusCallback on_done = std::move(request.on_done);
    Recycle(request);
    on_done(absl::OkStatus());
  } else {
    Fail(request, Status(request.status));
  }
  StartReadyRequests();
}

void RequestPipeline::StartReadyRequests() {
  if (is_starting_ready_) return;
  is_starting_ready_ = true;
  for (; !ready_.empty(); ready_.pop_front()) Start(*ready_.front());
  is_starting_ready_ = false;
  if (IsIdle()) on_progress_();
}

template <typename Function>
void RequestPipeline::ForEachTransfer(BlockRange blocks, Function function) {
  geometry_.ForEachStripe(blocks, [&](uint32_t segment, BlockRange part, uint64_t disk_block) {
    const uint64_t limit = segments_[segment].GetBlockLimit();
    if (limit != 0 && limit < part.GetCount()) MarkCovered("client.split_heavy_request");
    const uint64_t step = limit == 0 ? kStripeBlocks : limit;
    for (uint64_t begin = part.begin; begin < part.end; begin += step) {
      function(segment, BlockRange{begin, std::min(begin + step, part.end)},
               disk_block + begin - part.begin);
    }
  });
}

void RequestPipeline::IssueRead(Request& request) {
  ForEachTransfer(
      request.GetBlocks(), [&](uint32_t segment, BlockRange blocks, uint64_t disk_block) {
        ++request.pending_part_count;
        const auto on_done = [this, &request, disk_block](const Status& status, ByteSpan data) {
          if (status.ok()) {
            const Overlap part =
                GetOverlap(request, {disk_block, disk_block + data.size() / kBlockSize});
            std::memcpy(&request.read_buffer[part.request_offset], &data[part.blocks_offset],
                        part.length);
          }
          FinishPart(request, status, &RequestPipeline::FinishRead);
        };
        clone_reader_.Read(segment, MakeClientRead(request, blocks, on_done));
      });
}

void RequestPipeline::IssueExtentQuery(Request& request) {
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
    ++request.pending_part_count;
    const auto on_done = [this, &request, segment, blocks](const Status& status, ByteSpan payload) {
      ForEachExtent(payload, blocks, [&](const IoExtent& extent) {
        AppendDiskBlocks({segment, extent.blocks}, *request.allocated);
      });
      FinishPart(request, status, &RequestPipeline::FinishRead);
    };
    clone_reader_.Read(segment, MakeClientRead(request, blocks, on_done));
  });
}

// A segment's consecutive stripes are not consecutive on the disk.
void RequestPipeline::AppendDiskBlocks(SegmentBlocks part,
                                       std::vector<BlockRange>& disk_blocks) const {
  Geometry(1).ForEachStripe(part.blocks, [&](uint32_t, BlockRange blocks, uint64_t) {
    const uint64_t disk_block = geometry_.GetDiskBlock(part.segment, blocks.begin);
    disk_blocks.push_back({disk_block, disk_block + blocks.GetCount()});
  });
}

void RequestPipeline::FinishRead(Request& request) {
  if (!absl::IsCancelled(request.status)) return Finish(request);
  request.status = absl::OkStatus();
  if (request.allocated != nullptr) request.allocated->clear();
  Start(request);
}

void RequestPipeline::ReadEdges(Request& request) {
  if ((request.offset | request.length) % kBlockSize == 0) return IssueWrite(request);
  request.edge_blocks.assign(2 * kBlockSize, 0);
  ++request.pending_part_count;
  ForEachEdge(request, [&](uint64_t disk_block, MutableByteSpan buffer) {
    // The bytes beyond the disk's end are zeros, so this replaces even a damaged last block.
    if (request.offset <= disk_block * kBlockSize && request.offset + request.length == disk_size_)
      return;
    ++request.pending_part_count;
    ReadBlock(disk_block, [this, &request, buffer](const Status& status, ByteSpan data) {
      std::copy(data.begin(), data.end(), buffer.begin());
      FinishPart(request, status, &RequestPipeline::MergeEdges);
    });
  });
  FinishPart(request, absl::OkStatus(), &RequestPipeline::MergeEdges);
}

void RequestPipeline::MergeEdges(Request& request) {
  if (!request.status.ok()) {
    space_checker_.ReleaseClaims(request);
    return Finish(request);
  }
  ForEachEdge(request, [&](uint64_t disk_block, MutableByteSpan buffer) {
    ApplyToBlock(request, disk_block, buffer);
  });
  IssueWrite(request);
}

// Requests for one block would otherwise take a round trip each, and if they arrived faster, their
// queue would grow until it stalled the disk. They all take effect at once: only the block's final
// content is sent, and each read gets the content that the writes before it left. Sending every
// write would break ReplayTail, which needs the writes in flight not to overlap.
void RequestPipeline::MergeWaitingRequests(Request& request) {
  const BlockRange blocks = request.GetBlocks();
  if (request.kind != Request::Kind::kWrite || blocks.GetCount() != 1) return;
  const bool is_whole = request.length == kBlockSize;
  request.unmerged_data = request.write_data;
  lock_.VisitWaiters(request, [&](Request& waiter) {
    if (waiter.GetBlocks() != blocks) return false;
    if (waiter.kind == Request::Kind::kRead) {
      MarkCovered("client.forward_to_read");
      const ByteSpan content = is_whole ? request.write_data : request.edge_blocks;
      std::memcpy(waiter.read_buffer.data(), &content[waiter.offset % kBlockSize], waiter.length);
    } else if (waiter.kind != Request::Kind::kWrite || (waiter.length == kBlockSize) != is_whole ||
               CheckRequester(waiter) != Requester::State::kOpen) {
      return false;
    } else if (is_whole) {
      MarkCovered("client.coalesce_writes");
      request.write_data = waiter.write_data;
    } else {
      MarkCovered("client.merge_writes");
      ApplyToBlock(waiter, blocks.begin, request.edge_blocks);
    }
    waiter.is_merged = true;
    request.merged_requests.push_back(&waiter);
    return true;
  });
}

void RequestPipeline::IssueWrite(Request& request) {
  if (!request.was_withdrawn) {
    // Another gateway or request may have changed its blocks, or a new snapshot may share them.
    if (request.tenure != tenure_ || request.claim_layer != head_layer_ ||
        (request.issued_part_count != 0 && request.issue_layer != head_layer_)) {
      space_checker_.ReleaseClaims(request);
      return Start(request);
    }
    MergeWaitingRequests(request);
    request.issue_layer = head_layer_;
    request.layer = head_layer_;
    ++head_write_count_;
  }
  if (request.kind == Request::Kind::kFill) return IssueFill(request);
  const absl::Cleanup clear_missing_parts = [&request] { request.missing_parts.clear(); };
  const bool is_zero = request.kind == Request::Kind::kZero;
  ForEachEdge(request, [&](uint64_t disk_block, ByteSpan data) {
    const bool is_hole =
        is_zero && std::all_of(data.begin(), data.end(), [](uint8_t byte) { return byte == 0; });
    IssueBlocks(request, {disk_block, disk_block + 1}, is_hole ? ByteSpan() : data);
  });
  const BlockRange whole{DivideRoundingUp(request.offset, kBlockSize),
                         (request.offset + request.length) / kBlockSize};
  if (whole.begin >= whole.end) return;
  if (request.RepeatsZeros()) {
    request.unissued_blocks = whole;
    request.are_unissued_blocks_zeroed = false;
    return IssueRepeatedZeros(request);
  }
  const Overlap part = GetOverlap(request, whole);
  IssueBlocks(request, whole,
              is_zero ? ByteSpan() : request.write_data.subspan(part.request_offset, part.length));
}

StatusCallback RequestPipeline::BeginWritePart(Request& request) {
  ++request.pending_part_count;
  return [this, &request](const Status& status) {
    FinishPart(request, status, &RequestPipeline::FinishWrite);
  };
}

void RequestPipeline::IssueBlocks(Request& request, BlockRange blocks, ByteSpan data) {
  const auto write = [&](uint32_t segment, BlockRange part, ByteSpan part_data) {
    const auto send = [&](BlockRange range, IoOperation operation) {
      ++request.issued_part_count;
      segments_[segment].Write(
          {range, request.layer, part_data, BeginWritePart(request), &request, operation});
    };
    part_data.empty() ? ForEachZeroOperation(request, segment, part, send)
                      : send(part, IoOperation::kWrite);
  };
  const auto issue = [&](uint32_t segment, BlockRange part, ByteSpan part_data) {
    if (request.missing_parts.empty()) return write(segment, part, part_data);
    for (const SegmentBlocks& missing : request.missing_parts) {
      if (missing.segment != segment || !HaveCommonBlock(part, missing.blocks)) continue;
      const BlockRange common{std::max(part.begin, missing.blocks.begin),
                              std::min(part.end, missing.blocks.end)};
      const uint64_t offset = (common.begin - part.begin) * kBlockSize;
      write(segment, common,
            data.empty() ? data : part_data.subspan(offset, common.GetCount() * kBlockSize));
    }
  };
  if (data.empty()) {
    return geometry_.ForEachSegment(
        blocks, [&](uint32_t segment, BlockRange part) { issue(segment, part, {}); });
  }
  ForEachTransfer(blocks, [&](uint32_t segment, BlockRange part, uint64_t disk_block) {
    issue(segment, part,
          data.subspan((disk_block - blocks.begin) * kBlockSize, part.GetCount() * kBlockSize));
  });
}

void RequestPipeline::IssueRemainingBlocks(Request& request, BlockRange blocks, ByteSpan zeros) {
  for (const uint64_t stripe : request.early_stripes) {
    const BlockRange early = GetStripeBlocks(stripe, blocks);
    if (early.GetCount() == 0) continue;
    IssueBlocks(request, {blocks.begin, early.begin}, zeros);
    blocks.begin = early.end;
  }
  IssueBlocks(request, blocks, zeros);
}

bool RequestPipeline::IssueEarlyStripes(Request& request, BlockRange blocks) {
  uint64_t issued_bytes = 0;
  for (uint64_t stripe = blocks.begin / kStripeBlocks; stripe * kStripeBlocks < blocks.end;
       ++stripe) {
    const BlockRange early = GetStripeBlocks(stripe, request.unissued_blocks);
    if (early.GetCount() == 0 || request.early_stripes.contains(stripe)) continue;
    if (issued_bytes >= request.write_data.size()) return false;
    issued_bytes += early.GetCount() * kBlockSize;
    request.early_stripes.insert(stripe);
    IssueBlocks(request, early, request.write_data);
  }
  return true;
}

void RequestPipeline::IssueRepeatedZeros(Request& request) {
  BlockRange& unissued = request.unissued_blocks;
  const uint64_t count = std::min(unissued.GetCount(), request.write_data.size() / kBlockSize);
  unissued.begin += count;
  IssueRemainingBlocks(request, {unissued.begin - count, unissued.begin}, request.write_data);
}

// A snapshot must contain all or none of the request, and its cut must not wait for gigabytes. The
// remaining blocks are therefore zeroed below the cut, and allocated above it.
void RequestPipeline::ContinueRepeatedZeros(Request& request) {
  space_checker_.LimitClaims(request, request.unissued_blocks);
  if (request.layer == head_layer_) return IssueRepeatedZeros(request);
  if (!std::exchange(request.are_unissued_blocks_zeroed, true)) {
    MarkCovered("client.cut_during_repeated_zeros");
    space_checker_.ReserveBlocks(request, request.unissued_blocks);
    return IssueRemainingBlocks(request, request.unissued_blocks, {});
  }
  request.layer = head_layer_;
  ++head_write_count_;
  IssueRepeatedZeros(request);
  if (--older_write_count_ == 0) FinishHeldWrites();
}

// It keeps its layer and still counts as issued, so that no snapshot contains a part of it.
void RequestPipeline::RestartWrite(Request& request) {
  MarkCovered("client.withdraw_write");
  request.was_withdrawn = true;
  // Only for a single block can a read show that the write has changed nothing.
  const bool may_fail = IsRepeatedlyRefused(request) && request.GetBlocks().GetCount() == 1;
  // Repeated zeros cannot be limited to their missing parts.
  if (may_fail || (request.RepeatsZeros() && request.may_be_overwritten))
    return RefuseWrite(request);
  request.early_stripes.clear();
  request.status = absl::OkStatus();
  WaitForLeases(request);
}

// The write was issued in an earlier tenure, and each part is stored or in `missing_parts`.
void RequestPipeline::ResumeWrite(Request& request) {
  space_checker_.ReleaseClaims(request);
  // These keep no record of all the parts that they have yet to store.
  if (request.was_withdrawn || request.RepeatsZeros()) {
    request.status = MakeTakeoverError();
    return FinishInLayerOrder(request);
  }
  MarkCovered("client.resume_write");
  request.may_be_overwritten = request.issued_part_count != 0;
  if (request.issued_part_count == 0) UnmergeRequests(request);
  const bool is_in_head_layer = std::exchange(request.layer, kTopLayer) == head_layer_;
  if (is_in_head_layer) --head_write_count_;
  Start(request);
  if (!is_in_head_layer && --older_write_count_ == 0) FinishHeldWrites();
}

void RequestPipeline::FinishWrite(Request& request) {
  if (request.kind == Request::Kind::kFill) return FinishFill(request);
  if (request.status.ok() && request.tenure != tenure_) return ResumeWrite(request);
  BlockRange& unissued = request.unissued_blocks;
  // The next step must issue at least one part.
  while (request.early_stripes.erase(unissued.begin / kStripeBlocks) != 0)
    unissued.begin = GetStripeBlocks(unissued.begin / kStripeBlocks, unissued).end;
  if (request.status.ok() && unissued.GetCount() != 0) return ContinueRepeatedZeros(request);
  space_checker_.ReleaseClaims(request);
  if (request.status.code() == StatusCode::kResourceExhausted) return RestartWrite(request);
  FinishInLayerOrder(request);
}

void RequestPipeline::FinishInLayerOrder(Request& request) {
  if (request.layer == head_layer_) {
    --head_write_count_;
    if (IsCutComplete() && !holds_writes_) return Finish(request);
    // Acknowledging it now would put it before a write that the snapshot contains.
    MarkCovered("client.hold_for_cut");
    return held_writes_.push_back(&request);
  }
  Finish(request);
  if (--older_write_count_ == 0) FinishHeldWrites();
}

void RequestPipeline::FinishHeldWrites() {
  if (!holds_writes_) {
    for (Request* request : std::exchange(held_writes_, {})) Finish(*request);
  }
  on_progress_();
}

void RequestPipeline::SetHoldsWrites(bool holds_writes) {
  holds_writes_ = holds_writes;
  if (!held_writes_.empty() && IsCutComplete()) FinishHeldWrites();
}

bool RequestPipeline::BeginCut(Layer layer) {
  if (layer == head_layer_) return false;
  head_layer_ = layer;
  older_write_count_ += std::exchange(head_write_count_, 0);
  return true;
}

void RequestPipeline::BeginGeneration(Layer layer) {
  head_layer_ = layer;
  head_write_count_ += std::exchange(older_write_count_, 0);
  lock_.ForEachRequest([&](Request& request) {
    if (request.IsIssuedWrite()) request.layer = layer;
  });
  FinishHeldWrites();
}

void RequestPipeline::WithdrawWrites(uint32_t segment) {
  std::deque<SegmentWrite> writes = segments_[segment].TakeWrites();
  if (!writes.empty()) ++writes.front().request->refusal_count;
  for (SegmentWrite& write : writes) {
    if (write.request->may_be_overwritten) MarkMissing(segment, write);
    write.on_done(absl::ResourceExhaustedError("the segment has no space"));
  }
}

void RequestPipeline::EndTenure() {
  ++tenure_;
  for (Segment& segment : segments_) segment.SuspendWrites();
}

void RequestPipeline::ResolveWrites(uint32_t segment) {
  if (!segments_[segment].HasFinalOutcomes()) return;
  for (SegmentWrite& write : segments_[segment].TakeWrites()) {
    if (write.request->tenure == tenure_) {
      // It was issued while the others waited for a repair, and has not been sent.
      segments_[segment].Write(std::move(write));
      continue;
    }
    using enum SegmentWrite::Outcome;
    if (write.outcome == kNotStored) MarkMissing(segment, write);
    const bool can_continue = write.outcome == kNotStored || write.outcome == kStored;
    if (!can_continue) MarkCovered("client.unresolved_write");
    write.on_done(can_continue ? absl::OkStatus() : MakeTakeoverError());
  }
}

void RequestPipeline::AbortAll(const Status& status) {
  abort_status_ = status;
  // No segment holds these writes yet, so a later attachment would send them.
  for (Request* request : space_checker_.CancelAll()) {
    request->status = status;
    RefuseWrite(*request);
  }
  RetryConfirmations();
  for (const auto& [request, deadline] : std::exchange(suspended_writes_, {}))
    Fail(*request, status);
  EndTenure();
  for (Segment& segment : segments_) {
    for (SegmentWrite& write : segment.TakeWrites()) write.on_done(status);
  }
  clone_reader_.AbortReads(kTopLayer, status);
  abort_status_ = absl::OkStatus();
}

}  // namespace petal
