#include "blockstore/superblock.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/coverage.h"

namespace petal::blockstore {
namespace {

// A device is blank if this many blocks at each end are zeros.
constexpr uint64_t kBlankCheckBlockCount = kMiB / kBlockSize;

// Small devices get a larger share, since they tend to hold sparse replicas and long change logs.
uint64_t ChooseLogBlockCount(uint64_t block_count) {
  return kMiB / kBlockSize + std::min(block_count / 24, 2 * kGiB / kBlockSize) + block_count / 64;
}

Status CheckDeviceSize(const Device& device) {
  if (device.GetSize() >= kMinDeviceSize) return absl::OkStatus();
  return absl::OutOfRangeError(
      fmt::format("the device has {} bytes; a block store needs at least {}", device.GetSize(),
                  kMinDeviceSize));
}

Task<Status> WriteSuperblocks(DeviceIo io, Superblock superblock) {
  const BlockBuffer buffer(kSuperblockCount);
  for (Location i = 0; i < kSuperblockCount; ++i) EncodeSuperblock(superblock, buffer.GetBlocks(i));
  co_return co_await io.WriteDurably(0, buffer.GetBlocks(0, kSuperblockCount));
}

// Returns the reason why a device without a valid superblock cannot be opened.
Task<Status> ClassifyDevice(DeviceIo io, const BlockBuffer& header) {
  for (Location i = 0; i < kFirstLogLocation; ++i) {
    const auto block = LoadStruct<Commit>(header.GetBlocks(i));
    if (block.magic == kSuperblockMagic || block.magic == kCommitMagic ||
        block.NeedsConfirmation()) {
      co_return absl::DataLossError("both superblocks are damaged");
    }
  }
  const BlockBuffer buffer(kBlankCheckBlockCount);
  const MutableByteSpan bytes = buffer.GetBlocks(0, kBlankCheckBlockCount);
  const std::array<uint64_t, 2> locations = {
      0, io.device.GetSize() / kBlockSize - kBlankCheckBlockCount};
  for (const uint64_t location : locations) {
    const Status status = co_await io.Read(location, bytes);
    if (!status.ok()) co_return absl::DataLossError("device read failed: " + GetMessage(status));
    if (DecodeSuperblock(bytes.last(kBlockSize)).has_value()) {
      co_return absl::DataLossError("the beginning of the block store is erased");
    }
    if (std::ranges::any_of(bytes, [](uint8_t byte) { return byte != 0; })) {
      co_return absl::FailedPreconditionError("the device holds data that is not a block store");
    }
  }
  co_return absl::NotFoundError("the device is blank");
}

// Tells a store whose last superblock write was lost from an interrupted format.
bool HasCommittedBatch(const Superblock& superblock, const BlockBuffer& header) {
  for (Location i = kSuperblockCount; i < kFirstLogLocation; ++i) {
    const std::optional<Commit> commit = DecodeCommit(superblock, header.GetBlocks(i));
    if (commit.has_value() && commit->batch_number > 0) return true;
  }
  return false;
}

Status ValidateSuperblock(const Superblock& superblock, const BlockBuffer& header,
                          uint64_t device_size) {
  if (superblock.version < kMinFormatVersion || superblock.version > kMaxFormatVersion) {
    return absl::UnimplementedError(
        fmt::format("the block store has format version {}, but this program reads only versions "
                    "{} to {}; run the release that wrote it",
                    superblock.version, kMinFormatVersion, kMaxFormatVersion));
  }
  if (superblock.is_format_complete == 0 && !HasCommittedBatch(superblock, header)) {
    return absl::NotFoundError("the formatting of the device was interrupted");
  }
  if (superblock.block_count > kMaxBlockCount ||
      superblock.block_count < kMinDeviceSize / kBlockSize || superblock.log_block_count == 0 ||
      superblock.log_block_count > superblock.block_count / 2 ||
      superblock.parity_block_count > kMaxBlockCount - superblock.block_count ||
      superblock.parity_location > superblock.block_count) {
    return absl::DataLossError("the superblock describes an invalid layout");
  }
  const uint64_t store_size =
      (superblock.block_count + superblock.GetTrailerBlockCount()) * kBlockSize;
  if (store_size > device_size) {
    return absl::OutOfRangeError(
        fmt::format("the device has {} bytes, but its block store has {}; restore its size",
                    device_size, store_size));
  }
  return absl::OkStatus();
}

}  // namespace

Task<Status> FormatDevice(DeviceIo io, uint64_t log_block_count) {
  PETAL_CO_RETURN_IF_ERROR(CheckDeviceSize(io.device));
  Superblock superblock;
  superblock.uuid = {io.loop.GetRandom(), io.loop.GetRandom()};
  superblock.block_count = std::min(io.device.GetSize() / kBlockSize, kMaxBlockCount);
  superblock.log_block_count =
      log_block_count != 0 ? log_block_count : ChooseLogBlockCount(superblock.block_count);
  const uint64_t parity_count = superblock.CountNeededParityBlocks();
  if (superblock.block_count - parity_count > kMinDeviceSize / kBlockSize) {
    superblock.parity_block_count = parity_count;
    superblock.block_count -= superblock.GetTrailerBlockCount();
    if (log_block_count == 0) superblock.log_block_count -= superblock.GetTrailerBlockCount();
  }
  superblock.parity_stride = superblock.ChooseParityStride();
  for (uint64_t i = 0; i < superblock.parity_stride; ++i)
    superblock.spare_parity_locations[i] = static_cast<Location>(superblock.block_count - 1 - i);
  PETAL_CO_RETURN_IF_ERROR(co_await WriteSuperblocks(io, superblock));

  const BlockBuffer buffer(kCommitSlotCount);
  const LogCursor start = {.chain = superblock.GetChecksumSeed()};
  Commit commit = {.batch_begin = start, .end = start, .checkpoint = {.replay_start = start}};
  for (; commit.sequence < kCommitSlotCount; ++commit.sequence) {
    EncodeCommit(superblock, commit, {}, buffer.GetBlocks(commit.sequence));
  }
  PETAL_CO_RETURN_IF_ERROR(
      co_await io.WriteDurably(kSuperblockCount, buffer.GetBlocks(0, kCommitSlotCount)));

  superblock.is_format_complete = 1;
  PETAL_CO_RETURN_IF_ERROR(co_await WriteSuperblocks(io, superblock));
  if (superblock.parity_block_count == 0) co_return absl::OkStatus();
  EncodeSuperblock(superblock, buffer.GetBlocks(0));
  co_return co_await io.WriteDurably(superblock.block_count + superblock.parity_block_count,
                                     buffer.GetBlocks(0));
}

Task<StatusOr<Superblock>> LoadSuperblock(DeviceIo io, std::optional<Location>& damaged_location) {
  PETAL_CO_RETURN_IF_ERROR(CheckDeviceSize(io.device));
  const BlockBuffer header(kFirstLogLocation);
  for (Location i = 0; i < kFirstLogLocation; ++i) {
    const Status status = co_await io.Read(i, header.GetBlocks(i));
    if (!status.ok()) std::ranges::fill(header.GetBlocks(i), 0);
  }

  std::optional<Superblock> superblock;
  for (Location i = 0; i < kSuperblockCount; ++i) {
    const std::optional<Superblock> copy = DecodeSuperblock(header.GetBlocks(i));
    if (!copy.has_value()) {
      damaged_location = i;
      continue;
    }
    // Either copy may be the only sign that a format has begun.
    PETAL_CO_RETURN_IF_ERROR(ValidateSuperblock(*copy, header, io.device.GetSize()));
    if (superblock.has_value() && superblock->uuid != copy->uuid) {
      co_return absl::DataLossError("the superblocks belong to different stores");
    }
    if (superblock && copy->block_count != superblock->block_count) {
      // The store was growing, and the copy with the earlier size must not be used again.
      const bool is_larger = copy->block_count > superblock->block_count;
      damaged_location = is_larger ? i - 1 : i;
      if (is_larger) superblock = copy;
      continue;
    }
    // The rings of an earlier generation would hide the frames of the present one.
    if (!superblock || copy->intent_rings.generation >= superblock->intent_rings.generation) {
      superblock = copy;
    }
  }
  if (!superblock.has_value()) co_return co_await ClassifyDevice(io, header);
  co_return *superblock;
}

}  // namespace petal::blockstore
