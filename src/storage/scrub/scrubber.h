#pragma once

#include "storage/replica/replica.h"

namespace petal {

// Scrubs the replicas of one store within its repair budget: it verifies the checksum of every
// record, has damaged ones restored from a peer, and compares each current replica with the others.
// A difference between two intact copies is only reported, because nothing tells which is right.
//
// In the background it makes one pass per Timing::scrub_period. Its position and its findings are
// in the store's properties, so a restart continues the pass. Damage to the store's own metadata
// endangers all of its replicas, so that is verified far more often.
class Scrubber {
 public:
  explicit Scrubber(LocalStore& store);

  // Scrubs from the position in `request` for a short time, without pacing.
  void HandleRequest(const pb::ScrubCursor& request, Responder responder);

  // Scrubs the store's own metadata, without a budget. That continues in the background after
  // `deadline`.
  Task<> ScrubMetadata(Time deadline);
  // Starts the repair of the index leaves that the store has found lost since the last call.
  void RepairLostLeaves();

  // Of the present pass, from 0 to 1.
  double GetProgress() const;

 private:
  struct Step {
    uint64_t end_block = 0;
    uint64_t data_block_count = 0;
    uint64_t damaged_block_count = 0;
    uint64_t unrestored_block_count = 0;
    bool is_compared = false;
    bool is_mismatched = false;
  };

  Task<> RunPasses();
  Task<> RunMetadataPasses();
  // As ScrubMetadata, within the repair budget.
  Task<> RunMetadataPass(Time deadline);
  // Calls `on_granted` with the number of blocks that the scrub of the metadata may read next.
  Task<> GrantMetadataReads(std::function<void(uint64_t)> on_granted);
  // Verifies one block in each minute without a step, to find a device that returns no data.
  Task<> RunSampleReads();
  Task<> VerifySampleBlock();
  // Scrubs the next blocks of the pass, and returns their cost in blocks.
  Task<uint64_t> AdvancePass();
  Task<> AnswerRequest(pb::ScrubCursor request, Responder responder);

  // Scrubs a non-empty range from `first_block`. Fails if the replica is gone or the device failed.
  Task<StatusOr<Step>> RunStep(SegmentId segment, uint64_t first_block);
  // Calls RestoreLostRun. Returns a step without blocks unless a lost run remains.
  Task<Step> ScrubLostRun(SegmentId segment, uint64_t first_block);
  // Each extends or completes `step`. VerifyRecords returns the damaged records.
  Task<StatusOr<std::vector<BlockRecord>>> VerifyRecords(SegmentId segment, Step& step);
  Task<> RestoreDamaged(SegmentId segment, std::vector<BlockRecord> damaged, Step& step);
  Task<Status> CompareWithPeer(SegmentId segment, StoreId peer, BlockRange blocks, Step& step);
  void SetMismatched(SegmentId segment, bool is_mismatched);
  Replica* FindMember(SegmentId segment) const;

  LocalStore& store_;
  EventLoop& loop_;
  pb::ScrubState& state_;
  // Every step of this pass through the present segment has found the copies equal.
  bool is_equal_so_far_ = false;
  uint64_t reported_metadata_error_count_ = 0;
  // A request starts no scrub of the metadata before this time.
  Time next_requested_metadata_scrub_time_;
  // Until this time, that scrub has no budget.
  Time unpaced_end_time_;
  // Its reads under load since the last background pass.
  int64_t loaded_metadata_read_count_ = 0;
  TaskScope tasks_;
};

}  // namespace petal
