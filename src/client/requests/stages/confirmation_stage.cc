#include "client/requests/stages/confirmation_stage.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "client/requests/stages/request_stages.h"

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

Status MakeAbandonedError() { return absl::CancelledError("the client has abandoned the write"); }

}  // namespace

// A write that has been sent cannot be refused or outlive a change of owner. Without a lease, this
// gateway may be deposed, and may not know that a device is full. The write then waits for a read,
// which needs a lease.
void ConfirmationStage::WaitForLeases(Request& request) {
  ++request.pending_part_count;
  const auto on_done = [this, &request](const Status& status, ByteSpan = {}) {
    if (request.FinishPart(status)) StartWrite(request);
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

void ConfirmationStage::StartWrite(Request& request) {
  if (!request.status.ok()) return stages_.space.RefuseWrite(request);
  if (request.was_withdrawn) return stages_.space.ClaimSpace(request);
  const Duration timeout =
      std::clamp(2 * request.confirmation_duration, kConfirmationTimeout, kMaxConfirmationTimeout);
  ConfirmRequester(request, context_.GetLoop().GetEventTime() + timeout);
}

Time ConfirmationStage::GetRequiredOpenTime(const Request& request) const {
  Time time = request.overtake_time;
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange) {
    time = std::max(time, segments_[segment].GetHandoverTime());
  });
  return time;
}

Requester::State ConfirmationStage::CheckRequester(const Request& request) const {
  if (request.requester == nullptr) return Requester::State::kOpen;
  bool may_follow = request.overtake_time == Time() ||
                    request.requester->MayFollowOtherConnections(request.offset, request.length);
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange) {
    may_follow &=
        request.requester->MayFollowOtherGateway(segment, segments_[segment].GetExclusiveTime());
  });
  if (!may_follow) return Requester::State::kClosed;
  return request.requester->CheckOpenSince(GetRequiredOpenTime(request));
}

// An earlier owner may have served requests that were sent after the client abandoned this write.
void ConfirmationStage::ConfirmRequester(Request& request, Time deadline) {
  bool is_owned = true;
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange) {
    is_owned &= segments_[segment].IsOwned();
  });
  if (!is_owned || request.blocker_count != 0) return stages_.ordering.Start(request);
  if (request.issued_part_count != 0) {
    // A snapshot may hold the parts that an earlier ownership period stored, but did not
    // acknowledge.
    if (request.issue_layer != stages_.cut.GetHeadLayer()) request.status = MakeTakeoverError();
    if (!request.status.ok() || request.missing_parts.empty())
      return stages_.ordering.Finish(request);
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
    return stages_.ordering.Finish(request);
  }
  request.ownership_period = stages_.replication.GetOwnershipPeriod();
  if (request.kind == Request::Kind::kZero) return stages_.trim.PrepareTrim(request);
  stages_.space.ClaimSpace(request);
}

void ConfirmationStage::RetryConfirmations() {
  for (const auto& [request, deadline] : std::exchange(unconfirmed_writes_, {})) {
    ConfirmRequester(*request, deadline);
  }
}

void ConfirmationStage::SuspendWrite(Request& request) {
  stages_.ordering.RemoveRequest(request);
  request.admission_time = Time::max();
  request.suspension_deadline =
      std::min(request.suspension_deadline, context_.GetLoop().GetTime() + kSuspensionTimeout);
  suspended_writes_.emplace_back(&request, GetRequiredOpenTime(request));
  stages_.ordering.GetLock().ForEachRequest(
      [&](const Request& other) { RecordPrecedingRequest(request, other); });
  suspension_timer_.StartIfIdle(kSuspensionPollInterval, [this] { PollSuspendedWrites(); });
  request.requester->HandleSuspendedWrite();
  stages_.ordering.StartReadyRequests();
}

void ConfirmationStage::RecordPrecedingRequest(Request& suspended, const Request& preceding) const {
  if (preceding.requester != suspended.requester &&
      HaveCommonBlock(suspended.GetBlocks(), preceding.GetBlocks()))
    suspended.overtake_time = context_.GetLoop().GetEventTime();
}

void ConfirmationStage::PollSuspendedWrites() {
  const Time now = context_.GetLoop().GetEventTime();
  std::vector<Request*> confirmed_writes;
  for (const auto& [request, time] : std::exchange(suspended_writes_, {})) {
    const Requester::State state = request->requester->CheckOpenSince(time);
    if (state == Requester::State::kClosed || now >= request->suspension_deadline) {
      stages_.pool.Fail(*request, MakeAbandonedError());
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

bool ConfirmationStage::HasSuspendedWriteBefore(Time time) const {
  return std::ranges::any_of(suspended_writes_,
                             [&](const auto& entry) { return entry.first->start_time < time; });
}

void ConfirmationStage::OvertakeSuspendedWrites(const Request& request) {
  for (const auto& [suspended, time] : suspended_writes_)
    RecordPrecedingRequest(*suspended, request);
}

void ConfirmationStage::AbortWrites(const Status& status) {
  RetryConfirmations();
  for (const auto& [request, time] : std::exchange(suspended_writes_, {}))
    stages_.pool.Fail(*request, status);
}

}  // namespace petal
