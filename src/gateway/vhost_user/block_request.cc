#include "gateway/vhost_user/block_request.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <optional>

#include "base/units.h"

namespace petal::vhost_user {
namespace {

using Kind = BlockRequest::Kind;

// With the header and the status, they fill QEMU's default queue.
constexpr uint32_t kMaxSegmentCount = 126;
constexpr uint32_t kMaxSegmentBytes = 256 * kKiB;
static_assert(uint64_t{kMaxSegmentCount} * kMaxSegmentBytes <= Disk::kMaxTransferBytes);
constexpr uint32_t kMaxZeroSectors = kGiB / kSectorSize;
constexpr uint32_t kSectorsPerBlock = kBlockSize / kSectorSize;

constexpr BlockRequest kInvalidRequest{.status = VIRTIO_BLK_S_IOERR};
constexpr BlockRequest kUnsupportedRequest{.status = VIRTIO_BLK_S_UNSUPP};

template <typename T>
std::optional<T> ReadStruct(const GuestMemory& memory, const GuestBuffer& buffer, uint64_t offset) {
  T value{};
  if (memory.Read(buffer, offset, {reinterpret_cast<uint8_t*>(&value), sizeof(T)})) return value;
  return std::nullopt;
}

BlockRequest ValidateRange(Kind kind, uint64_t sector, uint64_t length, const Disk& disk) {
  const uint64_t sector_count = disk.GetSize() / kSectorSize;
  if (length % kSectorSize != 0 || length > std::numeric_limits<uint32_t>::max() ||
      sector > sector_count || length / kSectorSize > sector_count - sector ||
      (kind != Kind::kRead && disk.IsReadOnly())) {
    return kInvalidRequest;
  }
  return {length == 0 ? Kind::kNone : kind, sector * kSectorSize, length};
}

BlockRequest ParseZeroRequest(const GuestMemory& memory, const DescriptorChain& chain,
                              const Disk& disk, bool is_discard) {
  constexpr size_t kOffset = sizeof(virtio_blk_outhdr);
  const auto range = ReadStruct<virtio_blk_discard_write_zeroes>(memory, chain.readable, kOffset);
  if (!range) return kInvalidRequest;
  const uint32_t valid_flags = is_discard ? 0 : VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP;
  if (chain.readable.size != kOffset + sizeof(*range) || (range->flags & ~valid_flags) != 0) {
    return kUnsupportedRequest;
  }
  const Kind kind = is_discard || range->flags != 0 ? Kind::kZero : Kind::kAllocatedZero;
  return ValidateRange(kind, range->sector, range->num_sectors * kSectorSize, disk);
}

}  // namespace

uint64_t GetBlockFeatures(const Disk& disk) {
  // Without VIRTIO_BLK_F_FLUSH, the guest knows that writes are durable, and sends no flushes.
  uint64_t features = 0;
  for (const int bit : {VIRTIO_F_VERSION_1, VIRTIO_RING_F_INDIRECT_DESC, VIRTIO_RING_F_EVENT_IDX,
                        VIRTIO_BLK_F_SIZE_MAX, VIRTIO_BLK_F_SEG_MAX, VIRTIO_BLK_F_BLK_SIZE,
                        VIRTIO_BLK_F_TOPOLOGY, VIRTIO_BLK_F_MQ}) {
    features |= GetFeatureMask(bit);
  }
  if (disk.IsReadOnly()) return features | GetFeatureMask(VIRTIO_BLK_F_RO);
  return features | GetFeatureMask(VIRTIO_BLK_F_DISCARD) |
         GetFeatureMask(VIRTIO_BLK_F_WRITE_ZEROES);
}

virtio_blk_config GetBlockConfig(const Disk& disk) {
  virtio_blk_config config{};
  config.capacity = disk.GetSize() / kSectorSize;
  config.size_max = kMaxSegmentBytes;
  config.seg_max = kMaxSegmentCount;
  config.blk_size = kSectorSize;
  config.physical_block_exp = std::countr_zero(kSectorsPerBlock);
  config.min_io_size = kSectorsPerBlock;
  config.num_queues = kMaxQueueCount;
  config.max_discard_sectors = kMaxZeroSectors;
  config.max_discard_seg = 1;
  config.discard_sector_alignment = kSectorsPerBlock;
  config.max_write_zeroes_sectors = kMaxZeroSectors;
  config.max_write_zeroes_seg = 1;
  config.write_zeroes_may_unmap = 1;
  return config;
}

BlockRequest ParseBlockRequest(const GuestMemory& memory, const DescriptorChain& chain,
                               const Disk& disk) {
  const auto header = ReadStruct<virtio_blk_outhdr>(memory, chain.readable, 0);
  if (!header) return kInvalidRequest;
  const uint64_t input_length = chain.readable.size - sizeof(*header);
  const uint64_t output_length = chain.writable.size - 1;
  switch (header->type) {
    case VIRTIO_BLK_T_IN:
      if (input_length != 0) return kInvalidRequest;
      return ValidateRange(Kind::kRead, header->sector, output_length, disk);
    case VIRTIO_BLK_T_OUT:
      if (output_length != 0) return kInvalidRequest;
      return ValidateRange(Kind::kWrite, header->sector, input_length, disk);
    case VIRTIO_BLK_T_FLUSH:
      return {};
    case VIRTIO_BLK_T_GET_ID:
      return {.kind = Kind::kGetId,
              .length = std::min<uint64_t>(output_length, VIRTIO_BLK_ID_BYTES)};
    case VIRTIO_BLK_T_DISCARD:
    case VIRTIO_BLK_T_WRITE_ZEROES:
      return ParseZeroRequest(memory, chain, disk, header->type == VIRTIO_BLK_T_DISCARD);
    default:
      return kUnsupportedRequest;
  }
}

}  // namespace petal::vhost_user
