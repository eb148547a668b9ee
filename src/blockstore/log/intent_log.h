#pragma once

#include <optional>

#include "blockstore/block_buffer.h"
#include "blockstore/log/flush_monitor.h"
#include "blockstore/log/intent_frame.h"
#include "blockstore/space/free_space_map.h"

namespace petal::blockstore {

// Takes two distant extents of up to `block_count` blocks from `free_space`. The result has no
// blocks if there are none.
IntentRings AllocateIntentRings(const Superblock& superblock, uint32_t block_count,
                                FreeSpaceMap& free_space);

// Writes frames to both rings of the intent log, one at a time. Its offsets count blocks from the
// initialization, and equal a ring position modulo the size of a ring.
class IntentLog {
 public:
  // `on_done` runs at the end of each Initialize and WriteFrame.
  IntentLog(EventLoop& loop, FlushMonitor& device, const Superblock& superblock,
            const IntentRings& rings, StatusCallback on_done);

  const IntentRings& GetRings() const { return superblock_.intent_rings; }
  bool IsInitialized() const { return initialized_count_ == GetRings().block_count && !IsBusy(); }
  bool IsBusy() const { return submit_time_.has_value(); }
  std::optional<Time> GetSubmitTime() const { return submit_time_; }
  // The offset of the next frame.
  uint64_t GetHead() const { return head_; }
  uint32_t GetHeadPosition() const { return head_ % GetRings().block_count; }
  uint32_t GetFrameBlockLimit() const {
    return std::min(kMaxFrameBlockCount, GetRings().block_count / 4);
  }
  bool HasSpace(uint32_t block_count) const {
    return head_ + block_count - released_offset_ <= GetRings().block_count;
  }

  // Gives every sector a known content. Repeat it after a failure.
  void Initialize();
  // Requires HasSpace and GetFrameBlockLimit. It copies `frame`.
  void WriteFrame(IntentFrame frame);
  // Call once no recovery can need the frames before `offset`.
  void ReleaseBefore(uint64_t offset) { released_offset_ = offset; }

 private:
  void WriteBlocks(uint32_t position, uint32_t count, uint64_t batch_number);
  void FinishOperation(const Status& status);

  EventLoop& loop_;
  FlushMonitor& device_;
  Superblock superblock_;
  StatusCallback on_done_;
  uint32_t initialized_count_ = 0;  // Includes the pending write.
  uint64_t head_ = 0;
  uint64_t released_offset_ = 0;
  ByteVector payload_;
  BlockBuffer buffer_;
  std::optional<Time> submit_time_;
  int pending_count_ = 0;
  bool needs_flush_ = false;
  uint64_t initial_error_count_ = 0;  // Of device_, before the pending writes.
  Status write_status_;
};

}  // namespace petal::blockstore
