#pragma once

#include <set>

#include "client/requests/stages/stage.h"

namespace petal {

// Sends the parts of a write to their segments, and continues those that a change of owner or a
// full device has interrupted.
class ReplicationStage : Stage {
 public:
  using Stage::Stage;

  // Repeats the preparation of `request` instead if that is outdated.
  void IssueWrite(Request& request);
  // Counts a part of the write as pending, and returns the callback of its SegmentWrite.
  StatusCallback BeginWritePart(Request& request);
  // Issues the repeated zeros of `request` in the stripes of `blocks`, so that a later request can
  // follow them there. Returns false if it needs another call.
  bool IssueEarlyStripes(Request& request, BlockRange blocks);

  // See RequestPipeline.
  void WithdrawWrites(uint32_t segment);
  void EndOwnershipPeriod();
  void ResolveWrites(uint32_t segment);
  // Never 0. It increases at each EndOwnershipPeriod.
  uint64_t GetOwnershipPeriod() const { return ownership_period_; }

  // Defined in saved_pipeline.cc.
  // Returns the requests that have a SegmentWrite.
  std::set<const Request*> SaveState(pb::SavedPipeline& saved) const;
  void RestoreState(const pb::SavedPipeline& saved);

 private:
  void IssuePatch(Request& request, uint64_t disk_block, ByteSpan edge_block);
  void IssueBlocks(Request& request, BlockRange blocks, ByteSpan data);
  // As IssueBlocks for zeros or a trim, but omits Request::early_stripes.
  void IssueRemainingBlocks(Request& request, BlockRange blocks, ByteSpan zeros);
  void IssueRepeatedZeros(Request& request);
  void ContinueRepeatedZeros(Request& request);
  void ResumeWrite(Request& request);
  void FinishWrite(Request& request);

  uint64_t ownership_period_ = 1;
};

}  // namespace petal
