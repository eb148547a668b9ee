#pragma once

#include <deque>
#include <functional>
#include <utility>
#include <vector>

#include "client/requests/range_lock.h"
#include "client/requests/stages/stage.h"

namespace petal {

// The first and last stage. It starts a request once the earlier ones that overlap it have
// finished, or have stalled.
class OrderingStage : Stage {
 public:
  // `on_idle` runs when the last request for the writable disk has left.
  OrderingStage(const StageContext& context, std::function<void()> on_idle)
      : Stage(context), on_idle_(std::move(on_idle)) {}

  void Submit(Request& request);
  // Starts a submitted request, or repeats its preparation. It waits if it has been overtaken.
  void Start(Request& request);
  // Completes `request` with its status.
  void Finish(Request& request);
  // Reverts Submit. Call StartReadyRequests afterwards.
  void RemoveRequest(Request& request) {
    lock_.Release(request, ready_);
    request.is_started = false;
  }
  void StartReadyRequests();
  void ScheduleOvertaking(Duration delay);
  // While `status` is not OK, Start fails each request with it.
  void SetAbortStatus(const Status& status) { abort_status_ = status; }

  bool IsIdle() const { return lock_.IsEmpty(); }
  const RangeLock& GetLock() const { return lock_; }

  // Defined in saved_pipeline.cc.
  void SaveState(pb::SavedPipeline& saved) const;
  void RestoreState(const pb::SavedPipeline& saved);
  // Prepares StartReadyRequests, resumes the overtaken reads, and returns the issued writes that no
  // stage holds.
  std::vector<Request*> QueueRestoredRequests();

 private:
  // Returns whether `request` has waited long for a stuck segment, or is a read that has waited
  // long for an intact copy.
  bool IsStalled(const Request& request) const;
  // Starts the requests that wait only for stalled ones.
  void OvertakeStalledRequests();

  std::function<void()> on_idle_;
  RangeLock lock_;
  std::deque<Request*> ready_;
  bool is_starting_ready_ = false;
  Status abort_status_;
  Timer overtake_timer_{context_.GetLoop()};
};

}  // namespace petal
