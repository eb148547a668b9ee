#include "blockstore/space/space_manager.h"

#include "base/coverage.h"
#include "blockstore/index/index_queries.h"
#include "blockstore/index/layer_groups.h"
#include "protocol/fill_limits.h"
#include "protocol/replica_size.h"

namespace petal::blockstore {
namespace {

// The image of a record that is alone in its page.
constexpr uint64_t kMaxRecordImageSize = 36;
// The fraction of a device beyond kMaxFill up to which tombstones may grow the log's overflow.
constexpr double kMaxOverflowFill = 0.15;
constexpr uint64_t kMaxPendingMutationCount = 4096;
// Of one replica. The oldest unacknowledged request may exceed it.
constexpr uint64_t kMaxKeptBlockCount = kGiB / kBlockSize;
// Leaves space for the new data that arrives while the kept blocks wait for another store.
constexpr uint64_t kFreeBlocksPerKeptBlock = 4;
constexpr uint64_t kMaxCountedLeafCount = 1024;
// The blocks that a leaf with a full delta and the largest mutation can add.
constexpr uint64_t kMaxLeafGrowth = 16;

uint64_t GetBlockLimit(uint64_t capacity_block_count, double fill) {
  return static_cast<uint64_t>(static_cast<double>(capacity_block_count) * fill);
}

}  // namespace

SpaceManager::SpaceManager(EventLoop& loop, const Superblock& superblock, uint64_t data_block_count,
                           StoreState& state, FreeSpaceMap& free_space, LogWriter& log,
                           const BlockReader& reader, IndexPager& pager, uint64_t max_pending_bytes)
    : loop_(loop),
      state_(state),
      free_space_(free_space),
      log_(log),
      reader_(reader),
      pager_(pager),
      max_pending_bytes_(max_pending_bytes),
      total_block_count_(data_block_count),
      capacity_block_count_(total_block_count_ - CountOverwriteReserve(total_block_count_)),
      log_reservation_(state, log, superblock.GetLogCapacity()) {}

void SpaceManager::AddLocations(Extent extent) {
  free_space_.Extend(extent);
  allocator_.AddBlocks(extent.count);
  total_block_count_ += extent.count;
  capacity_block_count_ = total_block_count_ - CountOverwriteReserve(total_block_count_);
}

StoreUsage SpaceManager::GetUsage() const {
  const uint64_t reserved_count = state_.GetReservedBlockCount();
  const uint64_t log_overflow_bytes = log_reservation_.GetBlockCount() * kBlockSize;
  return {
      .capacity_bytes = (capacity_block_count_ - reserved_count) * kBlockSize,
      .used_bytes = (state_.GetDataBlockCount() - reserved_count) * kBlockSize + log_overflow_bytes,
      .log_overflow_bytes = log_overflow_bytes,
      .metadata_used_bytes = state_.GetImageSize(),
      .change_log_bytes = state_.GetChangeLogSize(),
      .change_log_budget_bytes =
          std::min(log_reservation_.GetChangeLogBudget(), max_change_log_bytes_),
      .memory_bytes = state_.EstimateMemorySize() + EstimateMemorySize(),
      .cache_bytes = pager_.GetCache().GetSize(),
      .index_bytes = state_.GetLeafTotals().stored_leaf_count * kLeafCopyCount * kBlockSize,
      .index_read_count = pager_.GetReadCount()};
}

FreeQueue& SpaceManager::GetFreeQueue() {
  free_queue_.SetBatchNumber(log_.GetOpenBatchNumber());
  return free_queue_;
}

Status SpaceManager::AdmitRecords(SegmentId segment, BlockRange blocks, LayerRange layers,
                                  RecordCounts counts, bool is_deferrable) {
  const auto predict_reservation = [&](uint64_t new_record_count) {
    return log_reservation_.PredictBlockCount(
        GetCreationSize(segment) + new_record_count * kMaxRecordImageSize, 0);
  };
  uint64_t reserved_count = predict_reservation(counts.total);
  if (state_.GetDataBlockCount() + counts.data + reserved_count > capacity_block_count_) {
    const Replica& replica = state_.GetReplica(segment);
    // A record for every block also frees those that it hides in the dead layers below.
    if (counts.total == blocks.GetCount() &&
        (layers.end == layers.begin + 1 || counts.total == counts.whiteouts)) {
      layers.begin = GetLayerGroup(replica.layers, layers.begin).begin;
    }
    PETAL_ASSIGN_OR_RETURN(const uint64_t replaced_count,
                           CountReplacedBlocks(segment, blocks, layers));
    const uint64_t peak_data_count = state_.GetDataBlockCount() + counts.data;
    reserved_count = predict_reservation(counts.total - std::min(counts.total, replaced_count));
    const uint64_t max_used_count =
        std::max(capacity_block_count_, GetUsage().used_bytes / kBlockSize);
    const uint64_t location_count = total_block_count_ - log_.GetIntentBlockCount();
    if ((counts.data > 0 && peak_data_count + reserved_count > location_count) ||
        peak_data_count + reserved_count + counts.damaged > max_used_count + replaced_count) {
      return MakeDeviceFullError();
    }
  }
  if (IsAtPendingLimit()) {
    return absl::UnavailableError("too many bytes are waiting to become durable");
  }
  PETAL_RETURN_IF_ERROR(CheckPendingMutations(segment, is_deferrable));
  PETAL_RETURN_IF_ERROR(CheckKeptBlocks(segment, blocks, layers,
                                        counts.data - std::min(counts.data, counts.released),
                                        is_deferrable));
  return counts.total == 0 ? absl::OkStatus() : EnsureFreeLocations(counts.data, reserved_count);
}

Status SpaceManager::AdmitZero(SegmentId segment, BlockRange blocks, Layer layer,
                               bool is_deferrable) {
  if (blocks.GetCount() > 0) PETAL_RETURN_IF_ERROR(CheckPendingMutations(segment, is_deferrable));
  const Replica& replica = state_.GetReplica(segment);
  // Such tombstones can cover the virtual size. The others hide a record each.
  const bool keeps_all_tombstones = !replica.progress.IsComplete() && blocks.GetCount() > 0;
  // A partial page at either end, and a run of whole pages.
  const uint64_t new_pages_size = keeps_all_tombstones ? 3 * kMaxRecordImageSize : 0;
  const uint64_t added_size =
      GetCreationSize(segment) + new_pages_size +
      EstimateZeroGrowth(replica.index, blocks, layer, keeps_all_tombstones);
  const uint64_t reserved_count =
      log_reservation_.PredictBlockCount(added_size, kEncodedChangeSize);
  const uint64_t added_count = reserved_count - log_reservation_.GetBlockCount();
  if (added_count == 0) return absl::OkStatus();
  const LayerRange freed_layers = {GetLayerGroup(replica.layers, layer).begin, layer + 1};
  PETAL_ASSIGN_OR_RETURN(const uint64_t freed_count,
                         CountReplacedBlocks(segment, blocks, freed_layers));
  // A spare that refuses a trim is bypassed, and the outage of one server fills devices beyond
  // kMaxFill.
  const double max_fill = reserved_count <= GetBlockLimit(capacity_block_count_, kMaxOverflowFill)
                              ? kMaxTombstoneFill
                              : kMaxFill;
  const uint64_t max_used_count =
      GetBlockLimit(capacity_block_count_, keeps_all_tombstones ? max_fill : 1);
  if (freed_count == 0 && state_.GetDataBlockCount() + reserved_count > max_used_count) {
    MarkCovered("blockstore.tombstones_refused");
    return MakeDeviceFullError();
  }
  // The log can use the freed locations only after the trim is acknowledged.
  if (freed_count > 0 && state_.GetKeptBlockCount() == 0) return absl::OkStatus();
  return EnsureFreeLocations(0, reserved_count);
}

bool SpaceManager::HasSpaceToKeep(uint64_t added_count) const {
  const uint64_t kept_count = state_.GetKeptBlockCount() + added_count;
  return state_.GetDataBlockCount() + log_reservation_.GetBlockCount() +
             log_.GetIntentBlockCount() + kMinOverwriteReserve +
             kFreeBlocksPerKeptBlock * kept_count <=
         total_block_count_;
}

bool SpaceManager::NeedsKeptBlocks() const {
  const uint64_t kept_count = state_.GetKeptBlockCount();
  return kept_count > 0 && (!HasSpaceToKeep(kMinOverwriteReserve) ||
                            !FitsInCapacity(kept_count + BlockStore::kMaxTransferBlocks));
}

// The write that another store waits for must always find locations. So neither new data nor a
// deferrable overwrite takes the last ones.
Status SpaceManager::CheckKeptBlocks(SegmentId segment, BlockRange blocks, LayerRange layers,
                                     uint64_t data_count, bool is_deferrable) {
  const uint64_t kept_count = state_.GetKeptBlockCount();
  const bool defers_overwrite = is_deferrable && !HasSpaceToKeep(data_count);
  const auto fits = [&](uint64_t added_count) {
    return added_count == 0 || kept_count == 0 || FitsInCapacity(kept_count + added_count);
  };
  if (data_count == 0 || (!defers_overwrite && fits(data_count))) return absl::OkStatus();
  layers.begin = GetLayerGroup(state_.GetReplica(segment).layers, layers.begin).begin;
  PETAL_ASSIGN_OR_RETURN(const uint64_t replaced_count,
                         CountReplacedBlocks(segment, blocks, layers));
  if ((!defers_overwrite || replaced_count == 0) &&
      fits(data_count - std::min(data_count, replaced_count))) {
    return absl::OkStatus();
  }
  MarkCovered("blockstore.waiting_for_kept_blocks");
  return absl::UnavailableError("the space is needed for the blocks of unacknowledged writes");
}

Status SpaceManager::CheckPendingMutations(SegmentId segment, bool is_deferrable) const {
  if (is_deferrable &&
      state_.GetReplica(segment).replaced_blocks.GetEntries().size() >= kMaxKeptBlockCount) {
    return absl::UnavailableError("too many replaced blocks are waiting for the watermark");
  }
  if (state_.GetLeafTotals().pending_request_count < kMaxPendingMutationCount)
    return absl::OkStatus();
  return absl::UnavailableError("too many mutations are waiting for reads of the index");
}

StatusOr<uint64_t> SpaceManager::CountReplacedBlocks(SegmentId segment, BlockRange blocks,
                                                     LayerRange layers) {
  blocks = pager_.GetPrefix(segment, blocks, kMaxCountedLeafCount);
  PETAL_RETURN_IF_ERROR(pager_.RequestIndex(segment, blocks));
  return CountDataBlocks(pager_.GetView(segment, blocks), blocks, layers);
}

Status SpaceManager::MakeDeviceFullError() const {
  if (state_.GetLeafTotals().pending_image_size > 0)
    return absl::UnavailableError("earlier mutations may still free space");
  MarkCovered("blockstore.device_full");
  return absl::ResourceExhaustedError("the device is full");
}

bool SpaceManager::FitsInCapacity(uint64_t added_block_count) const {
  return state_.GetDataBlockCount() + log_reservation_.GetBlockCount() + added_block_count <=
         capacity_block_count_;
}

bool SpaceManager::HasSpaceForLeaves() const {
  return log_.GetHealth().ok() && FitsInCapacity(kMaxLeafGrowth);
}

std::vector<Location> SpaceManager::AllocateLeafBlocks(uint64_t count, uint64_t replaced_count) {
  if (count == 0 || (count > replaced_count && !FitsInCapacity(count - replaced_count)) ||
      !EnsureFreeLocations(count, log_reservation_.GetBlockCount()).ok()) {
    return {};
  }
  std::vector<Location> locations;
  while (locations.size() < count) {
    locations.push_back(locations.size() % 2 == 0 ? free_space_.FindLowestFreeBlock()
                                                  : free_space_.FindHighestFreeBlock());
    free_space_.Take({locations.back(), 1});
  }
  return locations;
}

bool SpaceManager::HasSpaceForReplica(SegmentId segment) const {
  if (state_.HasReplica(segment)) return true;
  // Every replica may yet get a gap, by a mutation that cannot fail.
  constexpr uint64_t kGrowthPerReplica = 50;
  const uint64_t reserved_count = log_reservation_.PredictBlockCount(
      GetCreationSize(segment) + state_.GetReplicas().size() * kGrowthPerReplica, 0);
  return reserved_count == log_reservation_.GetBlockCount() ||
         state_.GetDataBlockCount() + reserved_count <=
             GetBlockLimit(capacity_block_count_, kMaxTombstoneFill);
}

std::optional<Location> SpaceManager::AllocateOverflowBlock() {
  if (!ReleaseLocations(1)) return std::nullopt;
  if (free_space_.CountFreeBlocksAt(next_overflow_location_, 1) == 0) {
    next_overflow_location_ = free_space_.FindLongestRun().location;
  }
  const auto location = static_cast<Location>(next_overflow_location_++);
  free_space_.Take({location, 1});
  return location;
}

uint64_t SpaceManager::CountSpareLocations() const {
  const uint64_t free_count = log_.GetHealth().ok() ? free_space_.GetFreeCount() : 0;
  const uint64_t reserved_count = log_reservation_.GetBlockCount() - log_.GetOverflowBlockCount();
  return (free_count - std::min(free_count, reserved_count)) / 2;
}

Task<> SpaceManager::ReleaseFreedLocations() {
  if (free_queue_.IsEmpty()) co_return;
  log_.RequireBatch(free_queue_.GetLastBatchNumber() + 1);
  Future<Status> durable(loop_);
  log_.WaitDurable(durable.GetSetter());
  const Status status = co_await durable;
  while (status.ok()) {
    const uint64_t free_count = free_space_.GetFreeCount();
    ReleaseLocations(BlockStore::kMaxTransferBlocks);
    if (free_queue_.IsEmpty() || free_space_.GetFreeCount() == free_count) break;
    co_await Sleep(loop_, 1ms);
  }
}

uint64_t SpaceManager::GetCreationSize(SegmentId segment) const {
  return state_.HasReplica(segment) ? 0 : GetEmptyReplicaSize(0);
}

Status SpaceManager::EnsureFreeLocations(uint64_t data_block_count, uint64_t reserved_block_count) {
  if (ReleaseLocations(data_block_count + reserved_block_count - log_.GetOverflowBlockCount())) {
    return absl::OkStatus();
  }
  MarkCovered("blockstore.waiting_for_freed_blocks");
  log_.RequireBatch(log_.GetOpenBatchNumber() + 1);
  return absl::UnavailableError("freed blocks are not reusable yet");
}

bool SpaceManager::ReleaseLocations(uint64_t block_count) {
  // Recovery verifies all data of the last batch, including blocks that the same batch replaced.
  // A batch's frees therefore wait until the batch after it is durable.
  uint64_t batch_number_limit = log_.GetFirstVerifiedBatchNumber();
  if (const auto start = reader_.GetOldestStart()) {
    batch_number_limit = std::min(batch_number_limit, start->batch_number);
  }
  // Twice the demand drains the queue without a long pause after a large deletion.
  const uint64_t target_count =
      std::max(block_count, free_space_.GetFreeCount() +
                                2 * std::min(block_count, BlockStore::kMaxTransferBlocks));
  while (free_space_.GetFreeCount() < target_count &&
         free_queue_.ReleaseOldestGroup(batch_number_limit, free_space_)) {
  }
  return free_space_.GetFreeCount() >= block_count;
}

}  // namespace petal::blockstore
