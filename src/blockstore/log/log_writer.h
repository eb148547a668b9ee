#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <optional>

#include "blockstore/byte_codec.h"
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
class LogWriter {
 public:
  // Takes a block from the store's free space. Returns nullopt if none is free.
  using AllocateFunction = absl::AnyInvocable<std::optional<Location>()>;

  // Continues after the last commit of `store`, which must outlive this object.
  LogWriter(EventLoop& loop, Device& device, RecoveredStore& store,
            AllocateFunction allocate_overflow_block);

  const Status& GetHealth() const { return health_; }
  // See BlockStore::GetRetriedError.
  const Status& GetRetriedError() const { return retried_error_; }
  uint64_t GetOpenBatchNumber() const { return open_commit_.batch_number; }
  uint64_t GetDurableBatchNumber() const { return durable_commit_.batch_number; }
  const Commit& GetDurableCommit() const { return durable_commit_; }
  uint64_t GetConfirmedBatchNumber() const { return confirmed_batch_number_; }
  // `counter` is raised before the waiters of each batch run.
  void SetHostCounter(HostCounter& counter) { host_counter_ = &counter; }
  LogCursor GetEnd() const { return open_commit_.end; }
  uint64_t GetOverflowBlockCount() const { return layout_.GetOverflowBlocks().size(); }
  // The bytes of data and records that are not durable yet, and those of the open batch.
  uint64_t GetPendingBytes() const { return pending_bytes_; }
  uint64_t GetOpenBytes() const { return batches_.back().size; }
  // When the outstanding device operations started.
  std::optional<Time> GetSubmitTime() const { return submit_time_; }

  // The state that the open batch's commit block will hold.
  CheckpointState& GetCheckpointState() { return open_commit_.checkpoint; }

  // Raises the superblocks to `version` with the open batch, unless they have reached it.
  void UpgradeFormat(uint32_t version = kFormatVersion);
  // Writes the copy at `location` with the open batch or its confirmation.
  void RewriteSuperblock(Location location);
  // Call before appending the kReplicaImage record of `segment`.
  void MarkImageStart(SegmentId segment) { last_image_ = {GetEnd(), segment}; }
  void AppendRecord(ByteSpan record);
  // Blocks merge into one device write if they are consecutive among those with the same `is_cold`.
  void AddData(Location location, ByteSpan block, bool is_cold);
  // Returns the block that is still to be written to `location`; empty if there is none.
  ByteSpan FindPendingData(Location location) const;

  // Ends the open batch. It must hold whole mutations.
  void SealBatch();
  // Commits batches up to `batch_number`, even if they are empty. WaitDurable then waits for them.
  void RequireBatch(uint64_t batch_number);
  // See BlockStore::WaitDurable.
  void WaitDurable(StatusCallback on_done);

 private:
  struct Batch {
    WriteBuffer data{64};
    WriteBuffer cold_data{64};
    WriteBuffer metadata{16};
    uint64_t size = 0;
    Commit commit;  // Set by SealBatch.
  };

  struct Waiter {
    uint64_t batch_number = 0;
    StatusCallback on_done;
  };

  void OpenBatch();
  // Seals the empty open batch as a commit block that takes no batch number.
  void SealConfirmation();
  // Adds log_tail_, which fills a log block, to the open batch.
  void AppendLogBlock();
  // Adds the blocks of log_parity_ that have changed to the open batch.
  void AddParityBlocks();
  // Adds at most one to the open batch, because a power loss may leave its blocks unreadable.
  void AddSuperblock();
  void ScheduleSubmit();
  void SubmitBatch();
  void WriteBatch();
  void RecordError(const std::string& operation, const Status& status);
  void FinishWrite(const Status& status);
  void FinishFlush(const Status& status);
  // Call once no device operation is pending.
  void FinishAttempt();
  void FinishBatch();
  void Fail(Status status);
  // Runs the callbacks that are due, which may destroy this object.
  void RunWaiters();

  EventLoop& loop_;
  Device& device_;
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
  HostCounter* host_counter_ = nullptr;
  ImageStart last_image_;
  StripeParity log_parity_;
  std::array<std::optional<Location>, kMaxParityStride> changed_parity_locations_;
  ByteVector log_tail_;       // The bytes after the last full log block.
  std::list<Batch> batches_;  // The sealed batches, and then the open one.
  std::list<Batch> spare_batches_;
  absl::flat_hash_map<Location, const uint8_t*> pending_data_;
  uint64_t pending_bytes_ = 0;
  uint64_t required_batch_number_ = 0;
  uint64_t pending_write_count_ = 0;
  bool needs_flush_ = true;
  std::optional<Time> submit_time_;
  std::deque<Waiter> waiters_;
  Timer submit_timer_;
  Timer waiter_timer_;
  const std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
};

}  // namespace petal::blockstore
