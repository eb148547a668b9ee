#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <optional>

#include "blockstore/byte_codec.h"
#include "blockstore/log/flush_monitor.h"
#include "blockstore/log/intent_log.h"
#include "blockstore/log/intent_policy.h"
#include "blockstore/log/parity_records.h"
#include "blockstore/log/parity_writer.h"
#include "blockstore/log/recovery.h"
#include "blockstore/write_buffer.h"
#include "runtime/device.h"
#include "runtime/host_counter.h"

namespace petal::blockstore {

// Group commit. Records and data join the open batch. One batch at a time goes to the device: its
// data, full log blocks and commit block in parallel, and then one flush. A small
// batch uses durable writes instead of the flush, if the device has them.
//
// Recovery cannot tell a damaged last batch from a torn one. So waiters run only once their batch
// is confirmed: the next commit block is durable too. That is a later batch's, or else an empty
// one.
//
// While IntentPolicy prefers that, a small addition to the open batch is acknowledged once it is a
// frame of the IntentLog. Each frame takes a batch number, and the batch stays open until its
// write-back. See docs/intent-log.md.
class LogWriter {
 public:
  // Takes a block from the store's free space. Returns nullopt if none is free.
  using AllocateFunction = absl::AnyInvocable<std::optional<Location>()>;

  // Continues after the last commit of `store`, which must outlive this object.
  LogWriter(EventLoop& loop, FlushMonitor& device, RecoveredStore& store,
            const BlockStoreOptions& options, AllocateFunction allocate_overflow_block);

  const Status& GetHealth() const { return health_; }
  // Nothing is committed from now on, and all waiters get `status`.
  void Fail(Status status);
  // See BlockStore::GetRetriedError.
  const Status& GetRetriedError() const { return retried_error_; }
  uint64_t GetOpenBatchNumber() const { return open_commit_.batch_number; }
  uint64_t GetDurableBatchNumber() const { return durable_commit_.batch_number; }
  const Commit& GetDurableCommit() const { return durable_commit_; }
  uint64_t GetConfirmedBatchNumber() const { return confirmed_batch_number_; }
  // The last that is confirmed or a durable frame.
  uint64_t GetAcknowledgedBatchNumber() const { return acknowledged_batch_number_; }
  // The lowest number within the open batch, and within the durable one that recovery may verify.
  uint64_t GetFirstUnsealedBatchNumber() const { return sealed_.commit.batch_number + 1; }
  uint64_t GetFirstVerifiedBatchNumber() const { return first_verified_batch_number_; }
  uint64_t GetIntentBlockCount() const { return uint64_t{2} * intent_log_.GetRings().block_count; }
  void SetIntentLogEnabled(bool is_enabled);
  // See BlockStore::MayLackCommits. The mark ends with the open batch.
  bool HasLossMark() const { return open_commit_.HasLossMark(); }
  void ClearLossMark() { open_commit_.SetLossMark(false); }
  // `counter` is raised before the waiters of each batch run.
  void SetHostCounter(HostCounter& counter) { host_counter_ = &counter; }
  LogCursor GetEnd() const { return open_commit_.end; }
  uint64_t GetOverflowBlockCount() const { return layout_.GetOverflowBlocks().size(); }
  // The bytes of data and records that are not durable yet, and those of the open batch that no
  // frame holds.
  uint64_t GetPendingBytes() const { return pending_bytes_; }
  uint64_t GetOpenBytes() const { return batches_.back().size; }
  // When the outstanding device operations started.
  std::optional<Time> GetSubmitTime() const;

  // The state that the open batch's commit block will hold.
  CheckpointState& GetCheckpointState() { return open_commit_.checkpoint; }

  ParityWriter& GetParityWriter() { return parity_writer_; }
  // See ParityRecordWriter::GetMaxCycleOverhead.
  uint64_t GetParityRecordOverhead() const {
    return SupportsParityRecords() ? parity_records_.GetMaxCycleOverhead() : 0;
  }

  uint32_t GetFormatVersion() const { return superblock_.version; }
  // Raises the superblocks to `version` with the open batch, unless they have reached it.
  void UpgradeFormat(uint32_t version = kFormatVersion);
  // Writes the copy at `location` with the open batch or its confirmation.
  void RewriteSuperblock(Location location);
  // Rewrites both with the new size.
  void GrowSuperblocks(uint64_t block_count) {
    superblock_.Grow(block_count);
    for (Location i = 0; i < kSuperblockCount; ++i) RewriteSuperblock(i);
  }
  // Returns whether a rewrite is not yet in a sealed batch.
  bool NeedsSuperblockWrite() const {
    return std::ranges::count(needs_superblock_write_, true) != 0;
  }
  // Call before appending the kReplicaImage record of `segment`.
  void MarkImageStart(SegmentId segment) { last_image_ = {GetEnd(), segment}; }
  // Call before appending the first record of a checkpoint.
  void MarkCheckpointStart() {
    parity_records_.AddCheckpointStart(GetEnd().position / kLogPayloadSize);
  }
  // Returns the size of the kParity and kPadding records that it has appended after `record`.
  uint64_t AppendRecord(ByteSpan record);
  // Blocks merge into one device write if they are consecutive among those with the same `is_cold`.
  void AddData(Location location, ByteSpan block, bool is_cold);
  // Returns the block that is still to be written to `location`; empty if there is none.
  ByteSpan FindPendingData(Location location) const;

  // Ends the open batch. It must hold whole mutations.
  void SealBatch();
  // Commits batches up to `batch_number`, even if they are empty. WaitDurable then waits for them.
  void RequireBatch(uint64_t batch_number);
  // See BlockStore.
  void WaitDurable(StatusCallback on_done);
  void WaitRecoverable(StatusCallback on_done);

 private:
  struct Batch {
    WriteBuffer data{64};
    WriteBuffer cold_data{64};
    WriteBuffer metadata{16};
    uint64_t size = 0;
    // Set when it is sealed.
    Commit commit;
    uint64_t next_frame_offset = 0;
  };

  struct Waiter {
    uint64_t batch_number = 0;
    bool accepts_frame = false;
    StatusCallback on_done;
  };

  Batch& InsertBatch(std::list<Batch>::iterator position);
  void OpenBatch();
  void SealOpenBatch(bool names_frame_position);
  // Seals the open batch, which holds nothing but its frames, without taking a batch number.
  void SealWriteBack();
  // Puts a commit block that repeats the durable one before the open batch.
  void InsertConfirmation();
  // Adds the commit blocks of sealed_, and the parity that is due.
  void AddCommitBlock(Batch& batch);
  bool SupportsParityRecords() const { return superblock_.version >= kFormatVersionV07; }
  // Returns the kParity and kPadding records that must follow the end of the log.
  ByteVector TakeDueRecords();
  void AppendToLog(ByteSpan bytes);
  // Adds log_tail_, which fills a log block, to the open batch.
  void AppendLogBlock();
  // Adds at most one, because a power loss may leave the blocks of a batch unreadable.
  void AddSuperblock(Batch& batch);
  void ScheduleSubmit();
  // Starts the next frame and the next batch, as far as they are due.
  void SubmitWrites();
  // Seals nothing if no batch is due.
  void SealNextBatch();

  // Returns whether the open batch has a part that is in no frame, or must be committed anyway.
  bool HasOpenWork() const { return required_batch_number_ >= GetOpenBatchNumber(); }
  bool PrefersFrames() const;
  bool AreFramesUsable() const;
  // Returns whether a frame can hold the open work, and `added_size` more bytes.
  bool FitsInFrame(uint64_t added_size) const;
  bool IsWriteBackDue() const;
  void AddUnframedBlock(Location location, ByteSpan block);
  void WriteFrame();
  void FinishIntentWrite(const Status& status);
  void Acknowledge(uint64_t batch_number);

  void WriteBatch();
  void RecordError(const std::string& operation, const Status& status);
  void FinishWrite(const Status& status);
  void FinishFlush(const Status& status);
  // Call once no device operation is pending.
  void FinishAttempt();
  void FinishBatch();
  bool IsDue(const Waiter& waiter) const;
  void AddWaiter(bool accepts_frame, StatusCallback on_done);
  // Runs the callbacks that are due, which may destroy this object.
  void RunWaiters();

  EventLoop& loop_;
  FlushMonitor& device_;
  Superblock superblock_;
  std::array<bool, kSuperblockCount> needs_superblock_write_ = {};
  LogLayout& layout_;
  FreeSpaceMap& free_space_;
  AllocateFunction allocate_overflow_block_;
  Status health_;
  Status retried_error_;
  bool needs_retry_ = false;
  Commit durable_commit_;
  Commit open_commit_;
  uint64_t confirmed_batch_number_ = durable_commit_.batch_number;
  uint64_t acknowledged_batch_number_ = confirmed_batch_number_;
  uint64_t first_verified_batch_number_ = confirmed_batch_number_;
  CommitBlock sealed_;      // Of the last sealed batch.
  CommitMode commit_mode_;  // Of that batch.
  uint64_t sealed_size_ = 0;
  HostCounter* host_counter_ = nullptr;
  ImageStart last_image_;
  ParityWriter parity_writer_;
  ParityRecordWriter parity_records_;
  // See RecoveredStore. It is empty from the first record on.
  StripeParity checkpoint_prefix_parity_;
  ByteVector log_tail_;       // The bytes after the last full log block.
  std::list<Batch> batches_;  // The sealed batches, and then the open one.
  std::list<Batch> spare_batches_;
  absl::flat_hash_map<Location, const uint8_t*> pending_data_;
  uint64_t pending_bytes_ = 0;
  // The highest numbers that must become acknowledged, and confirmed.
  uint64_t required_batch_number_ = 0;
  uint64_t required_confirmed_number_ = 0;
  uint64_t pending_write_count_ = 0;
  bool needs_flush_ = true;
  uint64_t initial_error_count_ = 0;  // Of device_, before the writes of this attempt.
  std::optional<Time> submit_time_;
  Time batch_start_time_;
  std::deque<Waiter> waiters_;
  Timer submit_timer_;
  Timer retry_timer_;
  Timer waiter_timer_;

  IntentLog intent_log_;
  IntentPolicy intent_policy_;
  bool is_intent_log_enabled_ = false;
  // Once this batch is confirmed, both superblocks name the initialized rings.
  std::optional<uint64_t> ring_batch_number_;
  // Of the open batch. It ends once no frame can hold them.
  std::vector<FrameBlock> unframed_blocks_;
  // Of the last frame.
  uint64_t frame_batch_number_ = 0;
  uint64_t frame_size_ = 0;
  uint64_t durable_frame_offset_ = 0;  // The next_frame_offset of the durable batch.
  const std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
};

}  // namespace petal::blockstore
