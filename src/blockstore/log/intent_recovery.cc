#include "blockstore/log/intent_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "base/coverage.h"
#include "blockstore/log/intent_frame.h"
#include "blockstore/write_buffer.h"

namespace petal::blockstore {
namespace {

// The content of both rings. An unreadable block holds zeros, and so counts as damaged.
class RingImage {
 public:
  struct Sector {
    SectorHeader header;
    ByteSpan payload;
  };

  explicit RingImage(const Superblock& superblock)
      : superblock_(superblock),
        rings_(superblock.intent_rings),
        buffers_{BlockBuffer(rings_.block_count), BlockBuffer(rings_.block_count)} {}

  Task<> Load(DeviceIo io) {
    for (size_t ring = 0; ring < buffers_.size(); ++ring) {
      const Location location = rings_.locations[ring];
      const BlockBuffer& buffer = buffers_[ring];
      const Status ring_status =
          co_await io.Read(location, buffer.GetBlocks(0, rings_.block_count));
      for (uint32_t i = 0; !ring_status.ok() && i < rings_.block_count; ++i) {
        const Status status = co_await io.Read(location + i, buffer.GetBlocks(i));
        if (!status.ok()) std::ranges::fill(buffer.GetBlocks(i), 0);
      }
    }
  }

  size_t GetSectorCount() const { return rings_.block_count * kSectorsPerBlock; }

  // Returns the undamaged copies of a sector, whose index counts from position 0.
  std::vector<Sector> ListCopies(size_t sector_index) const {
    std::vector<Sector> copies;
    const uint32_t position = sector_index / kSectorsPerBlock;
    for (size_t ring = 0; ring < buffers_.size() && position < rings_.block_count; ++ring) {
      const ByteSpan block =
          buffers_[ring].GetBlocks(rings_.GetLocation(ring, position) - rings_.locations[ring]);
      const ByteSpan bytes =
          block.subspan(sector_index % kSectorsPerBlock * kSectorSize, kSectorSize);
      if (const auto header = DecodeSector(superblock_, position, bytes)) {
        copies.push_back({*header, bytes.subspan(sizeof(SectorHeader))});
      }
    }
    return copies;
  }

 private:
  const Superblock& superblock_;
  const IntentRings& rings_;
  std::array<BlockBuffer, 2> buffers_;
};

struct FrameEvidence {
  // Set if each sector is intact in at least one ring.
  std::optional<ByteVector> payload;
  // A sector still has its earlier content, so one of the two writes never became durable.
  bool has_old_sector = false;
};

FrameEvidence ExamineFrame(const RingImage& image, uint32_t position, uint64_t batch_number) {
  FrameEvidence evidence;
  ByteVector payload;
  size_t payload_size = 0;  // Known once any sector of the frame is found.
  for (size_t i = 0; i < GetFrameBlockCount(payload_size) * kSectorsPerBlock; ++i) {
    for (const RingImage::Sector& sector : image.ListCopies(position * kSectorsPerBlock + i)) {
      evidence.has_old_sector |= sector.header.batch_number < batch_number;
      if (sector.header.batch_number != batch_number || sector.header.index != i) continue;
      payload_size = sector.header.count * kSectorPayloadSize;
      if (payload.size() == i * kSectorPayloadSize) AppendBytes(payload, sector.payload);
    }
  }
  if (payload_size != 0 && payload.size() >= payload_size) evidence.payload = std::move(payload);
  return evidence;
}

bool HasFrameAbove(const RingImage& image, uint64_t batch_number) {
  for (size_t i = 0; i < image.GetSectorCount(); ++i) {
    for (const RingImage::Sector& sector : image.ListCopies(i)) {
      if (sector.header.batch_number > batch_number) return true;
    }
  }
  return false;
}

bool AreRingsValid(const Superblock& superblock) {
  const IntentRings& rings = superblock.intent_rings;
  return rings.block_count != 0 && rings.block_count <= kMaxIntentRingBlockCount &&
         uint64_t{std::ranges::max(rings.locations)} + rings.block_count <= superblock.block_count;
}

// Returns whether `store.last` then holds every acknowledged batch.
bool FollowFrames(const RingImage& image, RecoveredStore& store) {
  const auto is_misplaced = [&store](const auto& block) {
    return block.first < kFirstLogLocation || block.first >= store.superblock.block_count;
  };
  while (const std::optional<uint32_t> position = store.last.commit.GetFramePosition()) {
    const uint64_t batch_number = store.last.commit.batch_number + 1;
    const FrameEvidence evidence = ExamineFrame(image, *position, batch_number);
    // A later frame was written only after this one was acknowledged, so the device has lost it.
    if (!evidence.payload) return evidence.has_old_sector && !HasFrameAbove(image, batch_number);
    BlockRepairs blocks;
    std::optional<CommitBlock> next = DecodePayload(*evidence.payload, blocks);
    if (!next || next->commit.batch_number != batch_number ||
        std::ranges::any_of(blocks, is_misplaced)) {
      break;
    }
    MarkCovered("blockstore.frame_recovered");
    for (const auto& [location, block] : blocks) store.frame_blocks[location] = block;
    // The links of the commit block stay valid until a frame adds an overflow block.
    if (!blocks.contains(next->commit.checkpoint.last_overflow_location))
      next->overflow_links = store.last.overflow_links;
    store.last = *std::move(next);
  }
  return false;
}

}  // namespace

Task<> ReadIntentLog(DeviceIo io, RecoveredStore& store) {
  const Commit base = store.last.commit;
  if (!base.GetFramePosition().has_value()) co_return;
  store.has_read_intent_log = true;
  bool is_complete = AreRingsValid(store.superblock);
  if (is_complete) {
    RingImage image(store.superblock);
    co_await image.Load(io);
    is_complete = FollowFrames(image, store);
  }
  // The frames extend the batch of `base`, which keeps its slot.
  Commit& commit = store.last.commit;
  commit.sequence = base.sequence;
  commit.batch_begin = base.batch_begin;
  commit.SetLossMark(!is_complete);
  if (is_complete) co_return;
  MarkCovered("blockstore.frame_may_be_lost");
  spdlog::warn("both copies of batch {} of a device are damaged, and it may have been acknowledged",
               commit.batch_number + 1);
}

Task<Status> WriteFrameBlocks(DeviceIo io, RecoveredStore& store) {
  if (store.frame_blocks.empty()) co_return absl::OkStatus();
  WriteBuffer buffer(store.frame_blocks.size());
  for (const auto& [location, block] : store.frame_blocks)
    std::ranges::copy(block, buffer.AddBlock(location).begin());
  store.frame_blocks.clear();
  std::vector<Future<Status>> results;
  for (const WriteBuffer::Transfer& transfer : buffer.GetTransfers())
    results.push_back(io.WriteDurably(transfer.location, transfer.bytes));
  Status status;
  for (Future<Status>& result : results) {
    const Status write_status = co_await result;
    status.Update(write_status);
  }
  co_return status;
}

void OverlayDevice::Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) {
  const uint64_t begin = offset / kBlockSize;
  device_.Read(offset, buffer,
               [this, begin, buffer, on_done = std::move(on_done)](Status status) mutable {
                 for (uint64_t i = 0; i < buffer.size() / kBlockSize; ++i) {
                   const auto block = blocks_.find(begin + i);
                   if (block == blocks_.end()) continue;
                   std::ranges::copy(block->second, &buffer[i * kBlockSize]);
                   if (buffer.size() == kBlockSize) status = absl::OkStatus();
                 }
                 on_done(status);
               });
}

}  // namespace petal::blockstore
