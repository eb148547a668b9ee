#include "blockstore/log/intent_log.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace petal::blockstore {
namespace {

// Returns the location of the last `block_count` free blocks that begin a group and lie in empty
// groups before `end`; 0 if there are none.
Location FindEmptyGroups(const FreeSpaceMap& free_space, uint64_t end, uint32_t block_count) {
  uint64_t free_count = 0;
  for (uint64_t index = end / FreeSpaceMap::kMaxRunLength; index-- > 0;) {
    const bool is_empty = free_space.GetGroup(index) == FreeSpaceMap::kEmptyGroup;
    free_count = is_empty ? free_count + FreeSpaceMap::kMaxRunLength : 0;
    if (free_count >= block_count) return index * FreeSpaceMap::kMaxRunLength;
  }
  return 0;
}

}  // namespace

IntentRings AllocateIntentRings(const Superblock& superblock, uint32_t block_count,
                                FreeSpaceMap& free_space) {
  if (block_count < 4 * kMinFrameBlockCount) return {};
  // One defect must not reach both rings.
  const uint64_t gap_count = std::min(superblock.block_count / 8, kGiB / kBlockSize);
  for (const uint32_t count : {block_count, std::min(block_count, FreeSpaceMap::kMaxRunLength)}) {
    const uint64_t second = FindEmptyGroups(free_space, superblock.block_count, count);
    const Location first = FindEmptyGroups(free_space, second - std::min(second, gap_count), count);
    if (first == 0) continue;
    const IntentRings rings = {
        {first, static_cast<Location>(second)}, count, superblock.intent_rings.generation + 1};
    for (const Location location : rings.locations) free_space.Take({location, count});
    return rings;
  }
  return {};
}

IntentLog::IntentLog(EventLoop& loop, FlushMonitor& device, const Superblock& superblock,
                     const IntentRings& rings, StatusCallback on_done)
    : loop_(loop), device_(device), superblock_(superblock), on_done_(std::move(on_done)) {
  superblock_.intent_rings = rings;
}

void IntentLog::Initialize() {
  const uint32_t count = std::min(kMaxFrameBlockCount, GetRings().block_count - initialized_count_);
  WriteBlocks(std::exchange(initialized_count_, initialized_count_ + count), count,
              /*batch_number=*/0);
}

void IntentLog::WriteFrame(IntentFrame frame) {
  const uint32_t position = GetHeadPosition();
  const uint32_t count =
      GetFrameBlockCount(GetPayloadSize(frame.log_tail.size(), frame.blocks.size()));
  PETAL_CHECK(IsInitialized() && count <= GetFrameBlockLimit() && HasSpace(count));
  // No frame wraps around.
  const uint32_t remaining_count = GetRings().block_count - position - count;
  head_ += count + (remaining_count < GetFrameBlockLimit() ? remaining_count : 0);
  frame.commit.SetFramePosition(GetHeadPosition());
  EncodePayload(frame, payload_);
  WriteBlocks(position, count, frame.commit.batch_number);
}

void IntentLog::WriteBlocks(uint32_t position, uint32_t count, uint64_t batch_number) {
  if (buffer_.GetBlockCount() == 0) buffer_ = BlockBuffer(uint64_t{2} * kMaxFrameBlockCount);
  const MutableByteSpan first = buffer_.GetBlocks(0, count);
  const MutableByteSpan second = buffer_.GetBlocks(count, count);
  EncodeSectors(superblock_, position, batch_number, payload_, first);
  for (uint32_t i = 0; i < count; ++i) {
    std::memcpy(&second[i * kBlockSize], &first[(count - 1 - i) * kBlockSize], kBlockSize);
  }
  submit_time_ = loop_.GetTime();
  initial_error_count_ = device_.GetErrorCount();
  needs_flush_ = !device_.HasNativeDurableWrite();
  const auto method = needs_flush_ ? &Device::Write : &Device::WriteDurably;
  const auto write = [&](Location location, ByteSpan blocks) {
    ++pending_count_;
    (device_.*method)(location * kBlockSize, blocks,
                      [this](const Status& status) { FinishOperation(status); });
  };
  write(GetRings().GetLocation(0, position), first);
  write(GetRings().GetLocation(1, position + count - 1), second);
}

void IntentLog::FinishOperation(const Status& status) {
  write_status_.Update(status);
  if (--pending_count_ > 0) return;
  if (std::exchange(needs_flush_, false) && write_status_.ok()) {
    ++pending_count_;
    submit_time_ = loop_.GetTime();
    return device_.Flush([this](const Status& result) { FinishOperation(result); });
  }
  submit_time_.reset();
  write_status_.Update(device_.CheckErrorsSince(initial_error_count_));
  const Status result = std::exchange(write_status_, absl::OkStatus());
  if (!result.ok() && head_ == 0) initialized_count_ = 0;
  if (result.ok() && !IsInitialized()) return Initialize();
  on_done_(result);
}

}  // namespace petal::blockstore
