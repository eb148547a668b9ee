#include "blockstore/store_grower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"

namespace petal::blockstore {
namespace {

constexpr uint64_t kMinGrowthBlockCount = 2 * kMiB / kBlockSize;

}  // namespace

Task<Status> StoreGrower::WriteSuperblocks(const Superblock& superblock) {
  if (superblock.GetTrailerBlockCount() != 0) {
    EncodeSuperblock(superblock, trailer_.GetBlocks(0));
    const uint64_t error_count = flush_monitor_.GetErrorCount();
    PETAL_CO_RETURN_IF_ERROR(
        co_await io_.WriteDurably(superblock.block_count, trailer_.GetBlocks(0)));
    PETAL_CO_RETURN_IF_ERROR(flush_monitor_.CheckErrorsSince(error_count));
  }
  log_.GrowSuperblocks(superblock.block_count);
  // Each batch writes one copy.
  for (bool is_last_batch = false; !is_last_batch;) {
    is_last_batch = !log_.NeedsSuperblockWrite();
    log_.RequireBatch(log_.GetOpenBatchNumber());
    Future<Status> durable(io_.loop);
    log_.WaitDurable(durable.GetSetter());
    PETAL_CO_RETURN_IF_ERROR(co_await durable);
  }
  co_return absl::OkStatus();
}

Task<> StoreGrower::Run() {
  Superblock superblock = store_.superblock;
  const uint64_t old_end = superblock.block_count + superblock.GetTrailerBlockCount();
  const uint64_t new_end =
      std::min(io_.device.GetSize() / kBlockSize, kMaxBlockCount - superblock.parity_block_count);
  if (new_end < old_end + kMinGrowthBlockCount) co_return;
  const uint64_t first_new_location = old_end - (superblock.parity_block_count != 0 ? 1 : 0);
  superblock.Grow(new_end - 1);
  const Status status = co_await WriteSuperblocks(superblock);
  if (!status.ok()) {
    spdlog::warn("cannot use the new space of an enlarged device: {}", GetMessage(status));
    co_return;
  }
  MarkCovered("blockstore.grown");
  store_.superblock.Grow(superblock.block_count);
  space_.AddLocations({static_cast<Location>(first_new_location),
                       static_cast<uint32_t>(superblock.block_count - first_new_location)});
}

}  // namespace petal::blockstore
