#include "blockstore/log/replay_filter.h"

namespace petal::blockstore {
namespace {

// Returns nullopt if the block or its predecessor, which seeds its checksum, is damaged.
Task<std::optional<ImageStart>> ReadImageStart(DeviceIo io, const LogLayout& layout,
                                               uint64_t log_block_index) {
  const BlockBuffer buffer(2);
  for (uint64_t i = 0; i < 2; ++i) {
    const Status status =
        co_await io.Read(layout.GetLocation(log_block_index - 1 + i), buffer.GetBlocks(i));
    if (!status.ok()) co_return std::nullopt;
  }
  const std::optional<LogBlockHeader> header =
      DecodeLogBlock(LoadStruct<LogBlockHeader>(buffer.GetBlocks(0)).checksum, buffer.GetBlocks(1));
  if (!header.has_value()) co_return std::nullopt;
  co_return header->last_image;
}

}  // namespace

// A binary search: the images of a checkpoint ascend by segment.
Task<ImageStart> FindReplayStart(DeviceIo io, const LogLayout& layout,
                                 const CheckpointState& checkpoint) {
  ImageStart start = {checkpoint.replay_start};
  if (checkpoint.phase < CheckpointPhase::kNextReplica) co_return start;
  uint64_t begin_index = checkpoint.replay_start.position / kLogPayloadSize + 1;
  uint64_t end_index = checkpoint.image_end / kLogPayloadSize;
  while (begin_index < end_index) {
    const uint64_t index = begin_index + (end_index - begin_index) / 2;
    const std::optional<ImageStart> image = co_await ReadImageStart(io, layout, index);
    if (image.has_value() && image->cursor.position > checkpoint.replay_start.position &&
        image->cursor.position < checkpoint.image_end && image->segment <= checkpoint.segment) {
      start = *image;
      begin_index = index + 1;
    } else {
      end_index = index;
    }
  }
  co_return start;
}

bool ReplayFilter::IsNeeded(uint64_t position, const RecordHeader& header) {
  if (header.type == RecordType::kSetProperties) return true;
  const bool follows_checkpoint = position >= image_end_;
  std::optional<SegmentId>& cursor = follows_checkpoint ? unfinished_cursor_ : complete_cursor_;
  if (header.type == RecordType::kLocationsImage) {
    // The walk has passed every segment.
    cursor = SegmentId{kReservedDiskId, UINT32_MAX};
    return true;
  }
  if (header.type == RecordType::kReplicaImage) cursor = header.segment;
  if (header.segment < first_segment_) return header.segment <= unfinished_cursor_;
  return follows_checkpoint ? !header.IsImage() : header.segment <= complete_cursor_;
}

}  // namespace petal::blockstore
