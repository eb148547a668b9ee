#pragma once

// The encoding of the intent log's frames. See docs/intent-log.md.

#include <span>
#include <vector>

#include "blockstore/log/log_reader.h"

namespace petal::blockstore {

// Begins each sector of a ring, so that a sector which a write has not reached is recognized.
struct SectorHeader {
  uint32_t checksum = 0;      // Of the rest of the sector, its position and the rings' generation.
  uint16_t index = 0;         // Within its frame.
  uint16_t count = 0;         // The frame's sectors, without those that only pad it.
  uint64_t batch_number = 0;  // 0 in a ring that has only been initialized.
};

inline constexpr size_t kSectorsPerBlock = kBlockSize / kSectorSize;
inline constexpr size_t kSectorPayloadSize = kSectorSize - sizeof(SectorHeader);
// With two blocks, the two copies of a frame never begin or end with the same one.
inline constexpr uint32_t kMinFrameBlockCount = 2;
inline constexpr uint32_t kMaxFrameBlockCount = 16;

// A block of data or of the log, and its final location.
struct FrameBlock {
  Location location = 0;
  ByteSpan bytes;
};

// All that a batch would write. The commit names the ring position of the next frame.
struct IntentFrame {
  Commit commit;
  ByteSpan log_tail;
  std::span<const FrameBlock> blocks;
};

uint32_t GetFrameBlockCount(size_t payload_size);
size_t GetPayloadSize(size_t log_tail_size, size_t block_count);

// Replaces `payload`.
void EncodePayload(const IntentFrame& frame, ByteVector& payload);
// Adds the frame's blocks to `blocks`. Returns nullopt if `payload` is too short.
std::optional<CommitBlock> DecodePayload(ByteSpan payload, BlockRepairs& blocks);

// Fills `blocks` with the sectors that hold `payload` from the ring position `position` on.
void EncodeSectors(const Superblock& superblock, uint32_t position, uint64_t batch_number,
                   ByteSpan payload, MutableByteSpan blocks);
// Returns nullopt if `sector`, of the block at `position`, is damaged.
std::optional<SectorHeader> DecodeSector(const Superblock& superblock, uint32_t position,
                                         ByteSpan sector);

}  // namespace petal::blockstore
