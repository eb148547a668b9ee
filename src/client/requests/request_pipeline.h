#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "client/clones/clone_reader.h"
#include "client/requests/range_lock.h"
#include "client/requests/rate_limiter.h"
#include "client/requests/serial_io_detector.h"
#include "client/requests/space_checker.h"
#include "client/segment.h"
#include "protocol/geometry.h"
#include "runtime/object_pool.h"

namespace petal {

namespace pb {
class SavedPipeline;
}  // namespace pb

// Turns one disk's byte requests into segment requests. It orders overlapping requests, completes
// partial blocks and makes snapshot cuts.
class RequestPipeline {
 public:
  // `on_progress` runs when the pipeline becomes idle, and when a cut is complete. `resubmit` gets
  // a write that had left the pipeline to wait for its requester.
  RequestPipeline(ClientContext& context, std::deque<Segment>& segments, CloneReader& clone_reader,
                  DiskStatistics& statistics, RateLimiter& limiter,
                  std::function<void()> on_progress, std::function<void(Request&)> resubmit);

  // The request is returned to the pipeline through Submit or Fail.
  Request& CreateRequest();
  void Submit(Request& request);
  void Fail(Request& request, const Status& status);

  // 0 if it is unknown.
  void SetDiskSize(uint64_t size) { disk_size_ = size; }
  void FlushReservations() { space_checker_.FlushReservations(); }
  void RepeatReservations() { space_checker_.RepeatReservations(); }

  // Issues later writes in `layer`, and holds their completions until the earlier ones are done.
  // Returns false if that is the present layer.
  bool BeginCut(Layer layer);
  // While it is set, those completions are held even after the earlier writes are done.
  void SetHoldsWrites(bool holds_writes);
  bool IsCutComplete() const { return older_write_count_ == 0; }
  // The snapshot was aborted: completes the held writes.
  void CancelCut() {
    if (!IsCutComplete()) BeginGeneration(head_layer_);
  }

  // The segments will send all unfinished writes again in `layer`.
  void BeginGeneration(Layer layer);
  // Takes back the unfinished writes of `segment`, which are checked for space and issued again.
  // Call it only when this gateway regains the disk, before the segments enter the new generation.
  void WithdrawWrites(uint32_t segment);
  // Another gateway may have written, so no issued write is sent again before its outcome is known.
  void EndTenure();
  // Continues the writes that EndTenure has suspended, once a view of `segment` shows their
  // outcome.
  void ResolveWrites(uint32_t segment);
  // Fails every request for the writable disk.
  void AbortAll(const Status& status);

  // No request for the writable disk is in progress.
  bool IsIdle() const { return lock_.IsEmpty(); }
  bool HasRequests() const { return requests_.GetUsedCount() != 0; }
  // Returns the unfinished request with the earliest admission_time; null if none is admitted.
  const Request* FindOldestRequest() const;
  // Returns whether a write with a start_time before `time` waits for its silent requester.
  bool HasSuspendedWriteBefore(Time time) const;

  // See Client::SaveState and the methods that follow it. Defined in saved_pipeline.cc.
  void SaveState(pb::SavedPipeline& saved) const;
  void RestoreState(pb::SavedPipeline& saved);
  Request& GetRestoredRequest(DiskRequestId id) { return *restored_requests_.at(id); }
  void AdoptRequest(DiskRequestId id, MutableByteSpan read_buffer, StatusCallback on_done,
                    Requester* requester);
  void ResumeRestoredRequests();

 private:
  using Step = void (RequestPipeline::*)(Request&);

  // As Geometry::ForEachStripe, but splits the stripes further where a segment has a block limit.
  template <typename Function>
  void ForEachTransfer(BlockRange blocks, Function function);
  void ScheduleOvertaking(Duration delay);
  // Returns whether `request` has waited long for a stuck segment, or is a read that has waited
  // long for an intact copy.
  bool IsStalled(const Request& request) const;
  // Starts the requests that wait only for stalled ones.
  void OvertakeStalledRequests();
  void Start(Request& request);
  void WaitForLeases(Request& request);
  void StartWrite(Request& request);
  // The requester must have been open after the segments of `request` were handed over, and after
  // it was last overtaken.
  Time GetRequiredOpenTime(const Request& request) const;
  Requester::State CheckRequester(const Request& request) const;
  // Suspends the write if the state of its requester is still unknown at `deadline`.
  void ConfirmRequester(Request& request, Time deadline);
  void RetryConfirmations();
  // Takes the write out of the order of requests, until its requester answers.
  void SuspendWrite(Request& request);
  // Call it for each request that is ordered before the `suspended` write.
  void RecordPrecedingRequest(Request& suspended, const Request& preceding) const;
  void PollSuspendedWrites();
  bool NeedsHoleQuery(const Request& request) const;
  void IssueHoleQuery(Request& request);
  void FinishHoleQuery(Request& request);
  void ClaimSpace(Request& request);
  void AdmitWrite(Request& request);
  void RefuseWrite(Request& request);
  void RefuseUnlessStored(Request& request);
  void ReadBlock(uint64_t disk_block, SegmentRead::DoneCallback on_done);
  void IssueRead(Request& request);
  void IssueExtentQuery(Request& request);
  void AppendDiskBlocks(SegmentBlocks part, std::vector<BlockRange>& disk_blocks) const;
  void FinishRead(Request& request);
  void ReadEdges(Request& request);
  void MergeEdges(Request& request);
  void MergeWaitingRequests(Request& request);
  void IssueWrite(Request& request);
  // Counts a part of the write as pending, and returns the callback of its SegmentWrite.
  StatusCallback BeginWritePart(Request& request);
  void IssueBlocks(Request& request, BlockRange blocks, ByteSpan data);
  // As IssueBlocks for zeros or a trim, but omits Request::early_stripes.
  void IssueRemainingBlocks(Request& request, BlockRange blocks, ByteSpan zeros);
  // Issues the repeated zeros of `request` in the stripes of `blocks`, so that a later request can
  // follow them there. Returns false if it needs another call.
  bool IssueEarlyStripes(Request& request, BlockRange blocks);
  void IssueRepeatedZeros(Request& request);
  void ContinueRepeatedZeros(Request& request);
  void RestartWrite(Request& request);
  void ResumeWrite(Request& request);
  void FinishWrite(Request& request);
  void FinishInLayerOrder(Request& request);
  void FinishHeldWrites();
  // Runs `next` once the last part of `request` is done.
  void FinishPart(Request& request, const Status& status, Step next);
  void Finish(Request& request);
  void StartReadyRequests();
  void Recycle(Request& request);

  // Defined in change_query.cc.
  void IssueChangeQuery(Request& request);
  Status AddChanges(ChangeQuery& query, SegmentBlocks part, ByteSpan payload) const;

  // Defined in clones/clone_requests.cc.
  void FindWhiteouts(Request& request);
  void QueryParentData(Request& request, uint32_t segment, BlockRange blocks);
  void FinishWhiteoutQuery(Request& request);
  void PrepareFill(Request& request);
  void IssueFill(Request& request);
  void FinishFill(Request& request);

  ClientContext& context_;
  std::deque<Segment>& segments_;
  CloneReader& clone_reader_;
  DiskStatistics& statistics_;
  RateLimiter& limiter_;
  const Geometry geometry_;
  std::function<void()> on_progress_;
  std::function<void(Request&)> resubmit_;
  ObjectPool<Request> requests_;
  DiskRequestId last_request_id_ = 0;
  // Between RestoreState and ResumeRestoredRequests.
  std::map<DiskRequestId, Request*> restored_requests_;
  RangeLock lock_;
  SerialIoDetector serial_io_;
  std::deque<Request*> ready_;
  bool is_starting_ready_ = false;
  // Not OK during AbortAll.
  Status abort_status_;
  uint64_t tenure_ = 1;
  uint64_t disk_size_ = 0;

  Layer head_layer_ = 0;
  // Issued writes that are not yet durable, in the head layer and below it.
  uint64_t head_write_count_ = 0;
  uint64_t older_write_count_ = 0;
  std::vector<Request*> held_writes_;
  bool holds_writes_ = false;
  // The writes that wait in ConfirmRequester, with their deadlines.
  std::vector<std::pair<Request*, Time>> unconfirmed_writes_;
  Timer confirmation_timer_;
  // The writes of SuspendWrite in their order, each with its GetRequiredOpenTime at that moment.
  // A requester has few probes, so the polls do not follow later events.
  std::vector<std::pair<Request*, Time>> suspended_writes_;
  Timer suspension_timer_;
  Timer overtake_timer_;
  SpaceChecker space_checker_;
};

}  // namespace petal
