#pragma once

#include <deque>
#include <functional>

#include "client/requests/stages/request_stages.h"

namespace petal {

// Turns one disk's byte requests into segment requests. This is the interface of the RequestStages
// for the rest of the client.
class RequestPipeline {
 public:
  // `on_progress` runs when the pipeline becomes idle, and when a cut is complete. `resubmit` gets
  // a write that had left the pipeline to wait for its requester.
  RequestPipeline(ClientContext& context, std::deque<Segment>& segments, CloneReader& clone_reader,
                  DiskStatistics& statistics, RateLimiter& limiter,
                  std::function<void()> on_progress, std::function<void(Request&)> resubmit);

  // The request is returned to the pipeline through Submit or Fail.
  Request& CreateRequest() { return stages_.pool.CreateRequest(); }
  void Submit(Request& request) { stages_.ordering.Submit(request); }
  void Fail(Request& request, const Status& status) { stages_.pool.Fail(request, status); }

  // 0 if it is unknown.
  void SetDiskSize(uint64_t size) { stages_.partial_block.SetDiskSize(size); }
  void FlushReservations() { stages_.space.GetChecker().FlushReservations(); }
  void RepeatReservations() { stages_.space.GetChecker().RepeatReservations(); }

  // Issues later writes in `layer`, and holds their completions until the earlier ones are done.
  // Returns false if that is the present layer.
  bool BeginCut(Layer layer) { return stages_.cut.BeginCut(layer); }
  // While it is set, those completions are held even after the earlier writes are done.
  void SetHoldsWrites(bool holds_writes) { stages_.cut.SetHoldsWrites(holds_writes); }
  bool IsCutComplete() const { return stages_.cut.IsCutComplete(); }
  // The snapshot was aborted: completes the held writes.
  void CancelCut() {
    if (!IsCutComplete()) BeginGeneration(stages_.cut.GetHeadLayer());
  }

  // The segments will send all unfinished writes again in `layer`.
  void BeginGeneration(Layer layer) { stages_.cut.BeginGeneration(layer); }
  // Takes back the unfinished writes of `segment`, which are checked for space and issued again.
  // Call it only when this gateway regains the disk, before the segments enter the new generation.
  void WithdrawWrites(uint32_t segment) { stages_.replication.WithdrawWrites(segment); }
  // Another gateway may have written, so no issued write is sent again before its outcome is known.
  void EndOwnershipPeriod() { stages_.replication.EndOwnershipPeriod(); }
  uint64_t GetOwnershipPeriod() const { return stages_.replication.GetOwnershipPeriod(); }
  // Continues the writes that EndOwnershipPeriod has suspended, once a view of `segment` shows
  // their outcome.
  void ResolveWrites(uint32_t segment) { stages_.replication.ResolveWrites(segment); }
  // Fails every request for the writable disk.
  void AbortAll(const Status& status);

  // No request for the writable disk is in progress.
  bool IsIdle() const { return stages_.ordering.IsIdle(); }
  bool HasRequests() const { return stages_.pool.HasRequests(); }
  const Request* FindOldestRequest() const { return stages_.pool.FindOldestRequest(); }
  bool HasSuspendedWriteBefore(Time time) const {
    return stages_.confirmation.HasSuspendedWriteBefore(time);
  }

  // See Client::SaveState and the methods that follow it. Defined in saved_pipeline.cc.
  void SaveState(pb::SavedPipeline& saved) const;
  void ListPayloads(std::vector<WritePayload>& payloads) const {
    stages_.pool.ListPayloads(payloads);
  }
  void RestoreState(pb::SavedPipeline& saved);
  Request& GetRestoredRequest(DiskRequestId id) { return stages_.pool.GetRestoredRequest(id); }
  void AdoptRequest(DiskRequestId id, MutableByteSpan read_buffer, StatusCallback on_done,
                    Requester* requester);
  void ResumeRestoredRequests();

 private:
  const StageContext stage_context_;
  RequestStages stages_;
};

}  // namespace petal
