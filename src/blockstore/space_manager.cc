#include "blockstore/space_manager.h"

#include <fmt/core.h>

#include "base/coverage.h"
#include "blockstore/index_queries.h"

namespace petal::blockstore {

SpaceManager::SpaceManager(const Superblock& superblock, const StoreState& state,
                           FreeSpaceMap& free_space, LogWriter& log, const BlockReader& reader,
                           uint64_t max_pending_bytes)
    : state_(state),
      free_space_(free_space),
      log_(log),
      reader_(reader),
      max_pending_bytes_(max_pending_bytes),
      log_capacity_(superblock.GetLogCapacity()),
      total_block_count_(superblock.block_count - superblock.GetFirstDataLocation()),
      capacity_block_count_(
          total_block_count_ -
          std::clamp<uint64_t>(total_block_count_ / 64, 64, 4 * BlockStore::kMaxTransferBlocks)) {}

StoreUsage SpaceManager::GetUsage() const {
  return {.capacity_bytes = capacity_block_count_ * kBlockSize,
          .used_bytes = state_.GetDataBlockCount() * kBlockSize,
          .metadata_capacity_bytes = log_capacity_ / 4,
          .metadata_used_bytes = state_.GetImageSize()};
}

FreeQueue& SpaceManager::GetFreeQueue() {
  free_queue_.SetBatchNumber(log_.GetOpenBatchNumber());
  return free_queue_;
}

Status SpaceManager::AdmitRecords(const BlockIndex& index, BlockRange blocks, LayerRange layers,
                                  RecordCounts counts) {
  // The image of a record that is alone in its page.
  constexpr uint64_t kMaxRecordImageSize = 36;
  if (counts.total > 0) {
    PETAL_RETURN_IF_ERROR(CheckImageSize(counts.total * kMaxRecordImageSize, log_capacity_ / 4));
  } else {
    PETAL_RETURN_IF_ERROR(CheckImageSize(0, log_capacity_ / 3));
  }
  const uint64_t peak_block_count = state_.GetDataBlockCount() + counts.data;
  if (peak_block_count > capacity_block_count_ &&
      (peak_block_count > total_block_count_ ||
       peak_block_count + counts.damaged >
           capacity_block_count_ + CountDataBlocks(index, blocks, layers))) {
    MarkCovered("blockstore.device_full");
    return absl::ResourceExhaustedError("the device is full");
  }
  if (IsAtPendingLimit()) {
    return absl::UnavailableError("too many bytes are waiting to become durable");
  }
  if (!ReleaseLocations(counts.data)) {
    MarkCovered("blockstore.waiting_for_freed_blocks");
    log_.RequireBatch(log_.GetOpenBatchNumber() + 1);
    return absl::UnavailableError("freed blocks are not reusable yet");
  }
  return absl::OkStatus();
}

Status SpaceManager::AdmitZero(const Replica& replica, BlockRange blocks, Layer layer) const {
  return CheckImageSize(
      EstimateZeroGrowth(replica.index, blocks, layer, !replica.progress.IsComplete()),
      log_capacity_ / 3);
}

Status SpaceManager::CheckImageSize(uint64_t added_size, uint64_t limit) const {
  if (state_.GetImageSize() + added_size <= limit) return absl::OkStatus();
  MarkCovered("blockstore.metadata_full");
  return absl::ResourceExhaustedError(
      fmt::format("the device's index and change logs have reached {} bytes", limit));
}

bool SpaceManager::ReleaseLocations(uint64_t block_count) {
  // Recovery verifies all data of the last batch, including blocks that the same batch replaced.
  // A batch's frees therefore wait until the batch after it is durable.
  uint64_t batch_number_limit = log_.GetDurableBatchNumber();
  if (const auto start = reader_.GetOldestStart()) {
    batch_number_limit = std::min(batch_number_limit, start->batch_number);
  }
  // Twice the demand drains the queue without a long pause after a large deletion.
  const uint64_t target_count = free_space_.GetFreeCount() + 2 * block_count;
  while (free_space_.GetFreeCount() < target_count &&
         free_queue_.ReleaseOldestGroup(batch_number_limit, free_space_)) {
  }
  return free_space_.GetFreeCount() >= block_count;
}

}  // namespace petal::blockstore
