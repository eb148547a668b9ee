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
  const uint64_t earlier_error_count = GetErrorCount();
  co_await VerifySuperblocks();
  co_await VerifyCommitBlocks();
  co_await VerifyLog();
  const StoreState::ReplicaMap& replicas = store_.state.GetReplicas();
  for (auto replica = replicas.begin(); replica != replicas.end();) {
    const SegmentId segment = replica->first;
    if (replica->second->leaves.GetEndBlock() > 0) co_await VerifyLeaves(segment);
    replica = replicas.upper_bound(segment);
  }
  if (GetErrorCount() == earlier_error_count) co_return;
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

Task<> MetadataScrubber::VerifyLeaves(SegmentId segment) {
  const BlockBuffer buffer(1);
  const auto find_leaf = [&](uint64_t block) {
    const LeafDirectory& leaves = store_.state.GetReplica(segment).leaves;
    return block < leaves.GetEndBlock() && log_.GetHealth().ok() ? leaves.FindLeaf(block)
                                                                 : LeafEntry();
  };
  for (LeafEntry entry = find_leaf(0); entry.leaf != nullptr; entry = find_leaf(entry.blocks.end)) {
    const LeafReference reference = {segment, entry.blocks.begin, entry.leaf->header.address};
    if (!reference.address.IsStored() ||
        !log_.FindPendingData(reference.address.locations[0]).empty())
      continue;
    bool is_intact = true;
    for (size_t i = 0; i < kLeafCopyCount && is_intact; ++i) {
      is_intact = co_await ReadLeafCopy(io_, reference, i, buffer.GetBlocks(0));
    }
    // The blocks of a leaf that was rewritten meanwhile may have been reused.
    const Leaf* const leaf = find_leaf(reference.first_block).leaf;
    if (leaf == nullptr || leaf->header.address != reference.address) continue;
    if (is_intact && (leaf->cached == nullptr || !leaf->cached->is_lost)) continue;
    pager_.RewriteLeaf(segment, reference.first_block, /*is_damaged=*/true);
    const Status status = co_await pager_.LoadBlocks(segment, entry.blocks);
    if (!status.ok()) co_return;
  }
}

}  // namespace petal::blockstore
