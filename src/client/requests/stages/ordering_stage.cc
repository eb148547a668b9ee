#include "client/requests/stages/ordering_stage.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/coverage.h"
#include "client/requests/stages/request_stages.h"

namespace petal {
namespace {

// A request is overtaken only after this time, which exceeds an ordinary failover.
constexpr Duration kMinOvertakenAge = 1s;
// That time doubles with each restart of a write, up to this many times.
constexpr uint32_t kMaxOvertakeDoublings = 4;
constexpr Duration kOvertakeInterval = 20ms;

}  // namespace

void OrderingStage::Submit(Request& request) {
  stages_.confirmation.OvertakeSuspendedWrites(request);
  // A snapshot never changes, so its reads need no order.
  if (request.layer != kTopLayer || lock_.Acquire(request)) return Start(request);
  ScheduleOvertaking(kOvertakeInterval);
}

void OrderingStage::ScheduleOvertaking(Duration delay) {
  overtake_timer_.StartIfIdle(delay, [this] { OvertakeStalledRequests(); });
}

bool OrderingStage::IsStalled(const Request& request) const {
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
void OrderingStage::OvertakeStalledRequests() {
  const Time now = context_.GetLoop().GetTime();
  const std::vector<Request*> requests = lock_.ListRequests();
  if (std::ranges::none_of(requests, &Request::blocker_count)) return;
  ScheduleOvertaking(kOvertakeInterval);
  // A read would reveal a held write.
  if (stages_.cut.HoldsWrites()) return;

  std::set<const Request*> stalled;
  std::vector<Request*> stalled_zeroings;
  for (Request* request : requests) {
    const bool may_be_repeated =
        request->IsIssuedWrite() && (request->was_withdrawn || !request->status.ok());
    if (may_be_repeated || !IsStalled(*request)) continue;
    // A read would reveal it before a write that the snapshot contains is acknowledged.
    if (stages_.cut.FollowsIncompleteCut(*request)) continue;
    if (request->IsIssuedWrite() && request->RepeatsZeros()) {
      if (request->ownership_period != stages_.replication.GetOwnershipPeriod()) continue;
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
      can_start =
          can_start && stages_.replication.IssueEarlyStripes(*zeroing, request->GetBlocks());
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
    request->ownership_period = 0;
    request->needs_restart |= request->IsWrite() && request->is_started;
  }
  for (Request* request : overtaking) {
    geometry_.ForEachSegment(request->GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
      if (request->IsWrite()) segments_[segment].WithdrawRefusedReads(blocks);
    });
    Start(*request);
  }
}

void OrderingStage::Start(Request& request) {
  if (!abort_status_.ok()) {
    request.status = abort_status_;
    return Finish(request);
  }
  request.is_started = request.blocker_count == 0;
  if (!request.is_started) return ScheduleOvertaking(kOvertakeInterval);
  if (request.is_merged) return Finish(request);
  if (request.kind == Request::Kind::kRead) return stages_.read.IssueRead(request);
  if (request.change_query != nullptr) return stages_.read.IssueChangeQuery(request);
  if (request.kind == Request::Kind::kExtents) return stages_.read.IssueExtentQuery(request);
  if (std::exchange(request.needs_restart, false)) {
    // Its segments answer, but perhaps so slowly that every attempt would be overtaken.
    request.restart_count = std::min(request.restart_count + 1, kMaxOvertakeDoublings);
    request.next_overtake_time =
        context_.GetLoop().GetTime() + kMinOvertakenAge * (1 << request.restart_count);
  }
  stages_.confirmation.WaitForLeases(request);
}

void OrderingStage::Finish(Request& request) {
  // The data of a failed write may or may not be stored. Reads after the last merged write ask a
  // replica instead. Earlier ones fail, because they could then see a write that followed them.
  auto& merged = request.merged_requests;
  for (; !request.status.ok() && !merged.empty() && !merged.back()->IsWrite(); merged.pop_back()) {
    merged.back()->is_merged = false;
  }
  for (Request* each : merged) {
    PETAL_CHECK(each->is_merged && each->blocker_count != 0);
    each->status = request.status;
  }
  if (request.IsWrite() || request.layer == kTopLayer) lock_.Release(request, ready_);
  if (request.lock_number < 0) {
    // The next request for its blocks may overtake too.
    overtake_timer_.Cancel();
    ScheduleOvertaking(Duration::zero());
  }
  if (request.status.ok()) {
    StatusCallback on_done = std::move(request.on_done);
    stages_.pool.Recycle(request);
    on_done(absl::OkStatus());
  } else {
    stages_.pool.Fail(request, Status(request.status));
  }
  StartReadyRequests();
}

void OrderingStage::StartReadyRequests() {
  if (is_starting_ready_) return;
  is_starting_ready_ = true;
  for (; !ready_.empty(); ready_.pop_front()) Start(*ready_.front());
  is_starting_ready_ = false;
  if (IsIdle()) on_idle_();
}

}  // namespace petal
