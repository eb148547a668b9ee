#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "client/requests/stages/stage.h"

namespace petal {

// Holds a write until this gateway has the leases of its segments, and has confirmed that its
// Requester has not abandoned it.
class ConfirmationStage : Stage {
 public:
  // `resubmit` gets a write that had left the pipeline to wait for its requester.
  ConfirmationStage(const StageContext& context, std::function<void(Request&)> resubmit)
      : Stage(context), resubmit_(std::move(resubmit)) {}

  void WaitForLeases(Request& request);
  Requester::State CheckRequester(const Request& request) const;
  // Call it for each request that is submitted, and is thus ordered before the suspended writes.
  void OvertakeSuspendedWrites(const Request& request);
  // Returns whether a write with a start_time before `time` waits for its silent requester.
  bool HasSuspendedWriteBefore(Time time) const;
  void PollSuspendedWrites();
  // Only while the OrderingStage has an abort status, and the disk is not owned.
  void AbortWrites(const Status& status);

  // Defined in saved_pipeline.cc.
  void SaveState(pb::SavedPipeline& saved) const;
  void RestoreState(const pb::SavedPipeline& saved);
  void NotifyRestoredRequesters();

 private:
  void StartWrite(Request& request);
  // The requester must have been open after the segments of `request` were handed over, and after
  // it was last overtaken.
  Time GetRequiredOpenTime(const Request& request) const;
  // Suspends the write if the state of its requester is still unknown at `deadline`.
  void ConfirmRequester(Request& request, Time deadline);
  void RetryConfirmations();
  // Takes the write out of the order of requests, until its requester answers.
  void SuspendWrite(Request& request);
  // Call it for each request that is ordered before the `suspended` write.
  void RecordPrecedingRequest(Request& suspended, const Request& preceding) const;

  std::function<void(Request&)> resubmit_;
  // The writes that wait in ConfirmRequester, with their deadlines.
  std::vector<std::pair<Request*, Time>> unconfirmed_writes_;
  Timer confirmation_timer_{context_.GetLoop()};
  // The writes of SuspendWrite in their order, each with its GetRequiredOpenTime at that moment.
  // A requester has few probes, so the polls do not follow later events.
  std::vector<std::pair<Request*, Time>> suspended_writes_;
  Timer suspension_timer_{context_.GetLoop()};
};

}  // namespace petal
