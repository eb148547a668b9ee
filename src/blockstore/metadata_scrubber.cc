#include "blockstore/metadata_scrubber.h"

#include "base/coverage.h"

namespace petal::blockstore {
namespace {

constexpr uint64_t kReadBlockCount = 64;

}  // namespace

void MetadataScrubber::StartPass() {
  if (!IsRunning() && log_.GetHealth().ok()) tasks_.Spawn(RunPass());
}

Task<> MetadataScrubber::RunPass() {
  const uint64_t earlier_error_count = error_count_;
  co_await VerifySuperblocks();
  co_await VerifyCommitBlocks();
  co_await VerifyLog();
  if (error_count_ == earlier_error_count) co_return;
  while (NeedsCheckpoint() && log_.GetHealth().ok()) co_await Sleep(io_.loop, 1ms);
  Future<Status> durable(io_.loop);
  log_.WaitDurable(durable.GetSetter());
  const Status status = co_await durable;
  if (status.ok()) MarkCovered("blockstore.metadata_repaired");
}

Task<> MetadataScrubber::VerifySuperblocks() {
  const BlockBuffer buffer(1);
  for (Location location = 0; location < kSuperblockCount; ++location) {
    const Status status = co_await io_.Read(location, buffer.GetBlocks(0));
    if (status.ok() && DecodeSuperblock(buffer.GetBlocks(0)).has_value()) continue;
    ++error_count_;
    log_.RewriteSuperblock(location);
  }
}

Task<> MetadataScrubber::VerifyCommitBlocks() {
  const BlockBuffer buffer(kCommitSlotCount);
  const uint64_t batch_number = log_.GetDurableBatchNumber();
  // A read that overlaps a write may be torn. A store that writes replaces these blocks anyway.
  const auto is_idle = [&] {
    return !log_.GetSubmitTime().has_value() && log_.GetConfirmedBatchNumber() == batch_number &&
           log_.GetDurableBatchNumber() == batch_number;
  };
  if (!is_idle()) co_return;
  const Status status = co_await io_.Read(kSuperblockCount, buffer.GetBlocks(0, kCommitSlotCount));
  if (!is_idle()) co_return;
  for (Location i = 0; i < kCommitSlotCount; ++i) {
    if (status.ok() && DecodeCommit(store_.superblock, buffer.GetBlocks(i)).has_value()) continue;
    ++error_count_;
    co_return log_.RequireBatch(batch_number + kCommitSlotCount);
  }
}

Task<> MetadataScrubber::VerifyLog() {
  const Commit commit = log_.GetDurableCommit();
  const LogCursor begin = commit.checkpoint.replay_start;
  // Once a later checkpoint has ended, the blocks of this one may be reused.
  const auto is_superseded = [&] { return log_.GetCheckpointState().replay_start != begin; };
  const BlockBuffer buffer(kReadBlockCount);
  const uint64_t end_index = commit.end.position / kLogPayloadSize;
  uint64_t chain = begin.chain;
  bool is_intact = true;
  for (uint64_t index = begin.position / kLogPayloadSize;
       index < end_index && is_intact && !is_superseded();) {
    const Extent extent =
        store_.log_layout.GetExtent(index, std::min(end_index - index, kReadBlockCount));
    const MutableByteSpan blocks = buffer.GetBlocks(0, extent.count);
    const Status status = co_await io_.Read(extent.location, blocks);
    is_intact = status.ok() && FollowLogChain(blocks, chain) == extent.count;
    index += extent.count;
  }
  if (is_superseded() || (is_intact && chain == commit.end.chain)) co_return;
  ++error_count_;
  damaged_log_end_ = end_index * kLogPayloadSize;
  on_log_damage_();
}

}  // namespace petal::blockstore
