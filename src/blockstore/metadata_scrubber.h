#pragma once

#include "blockstore/index/index_pager.h"
#include "blockstore/log/log_writer.h"

namespace petal::blockstore {

// Verifies the metadata that the next Open would read. The state in memory replaces what is
// damaged: superblocks, commit blocks and parity are rewritten, and a checkpoint supersedes the
// log. It also verifies the leaves of the index, and rewrites each that has a damaged copy.
class MetadataScrubber {
 public:
  // `on_log_damage` runs when NeedsCheckpoint becomes true.
  MetadataScrubber(DeviceIo io, const RecoveredStore& store, LogWriter& log, IndexPager& pager,
                   Callback on_log_damage)
      : io_(io),
        store_(store),
        log_(log),
        pager_(pager),
        on_log_damage_(std::move(on_log_damage)) {}

  // While a pass runs, it only verifies the superblocks and commit blocks again. A pass ends once
  // its repairs are durable.
  void StartPass(BlockStore::ScrubPacer pacer);
  bool IsRunning() const { return tasks_.GetTaskCount() != 0; }
  uint64_t GetErrorCount() const { return error_count_ + pager_.GetDamagedLeafCount(); }
  // Returns whether recovery could need a log block that a pass has not found intact.
  bool NeedsCheckpoint() const {
    return log_.GetCheckpointState().replay_start.position < damaged_log_end_;
  }

 private:
  Task<> RunPass();
  // Waits until it may read, and returns how many blocks: from 1 to `max_count`.
  Task<uint64_t> WaitForBudget(uint64_t max_count = 1);
  Task<> VerifyHeader();
  Task<> VerifySuperblocks();
  Task<> VerifyCommitBlocks();
  Task<> VerifyLog();
  // `parity` is that of the blocks that replay needs of the finished stripe at `stripe_start`.
  Task<> VerifyFinishedParity(uint64_t stripe_start, StripeParity parity, LogCursor replay_start);
  Task<> VerifyOpenParity();
  // Returns whether the log has written nothing since `sequence` was that of its durable commit.
  bool IsLogIdle(uint64_t sequence) const;
  Task<> VerifyLeaves(SegmentId segment);

  const DeviceIo io_;
  const RecoveredStore& store_;
  LogWriter& log_;
  IndexPager& pager_;
  Callback on_log_damage_;
  BlockStore::ScrubPacer pacer_;
  uint64_t allowed_block_count_ = 0;
  bool is_verifying_header_ = false;
  uint64_t damaged_log_end_ = 0;
  uint64_t error_count_ = 0;
  TaskScope tasks_;
};

}  // namespace petal::blockstore
