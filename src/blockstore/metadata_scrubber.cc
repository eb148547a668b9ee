#include "blockstore/metadata_scrubber.h"

#include "base/coverage.h"

namespace petal::blockstore {
namespace {

constexpr uint64_t kReadBlockCount = 64;

}  // namespace

void MetadataScrubber::StartPass(BlockStore::ScrubPacer pacer) {
  if (!log_.GetHealth().ok()) return;
  if (IsRunning()) {
    if (!is_verifying_header_) tasks_.Spawn(VerifyHeader());
    return;
  }
  pacer_ = std::move(pacer);
  allowed_block_count_ = 0;
  tasks_.Spawn(RunPass());
}

Task<uint64_t> MetadataScrubber::WaitForBudget(uint64_t max_count) {
  if (!pacer_) co_return max_count;
  while (allowed_block_count_ == 0) allowed_block_count_ = co_await pacer_();
  const uint64_t count = std::min(allowed_block_count_, max_count);
  allowed_block_count_ -= count;
  co_return count;
}

Task<> MetadataScrubber::RunPass() {
  const uint64_t earlier_error_count = GetErrorCount();
  co_await VerifyHeader();
  co_await VerifyOpenParity();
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

Task<> MetadataScrubber::VerifyHeader() {
  is_verifying_header_ = true;
  co_await VerifySuperblocks();
  co_await VerifyCommitBlocks();
  is_verifying_header_ = false;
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

bool MetadataScrubber::IsLogIdle(uint64_t sequence) const {
  const Commit& commit = log_.GetDurableCommit();
  return !log_.GetSubmitTime().has_value() && commit.sequence == sequence &&
         log_.GetConfirmedBatchNumber() == commit.batch_number;
}

Task<> MetadataScrubber::VerifyCommitBlocks() {
  const BlockBuffer buffer(kCommitSlotCount);
  const uint64_t sequence = log_.GetDurableCommit().sequence;
  // A read that overlaps a write may be torn. A store that writes replaces these blocks anyway.
  if (!IsLogIdle(sequence)) co_return;
  const Status status = co_await io_.Read(kSuperblockCount, buffer.GetBlocks(0, kCommitSlotCount));
  if (!IsLogIdle(sequence)) co_return;
  for (Location i = 0; i < kCommitSlotCount; ++i) {
    if (status.ok() && DecodeCommit(store_.superblock, buffer.GetBlocks(i)).has_value()) continue;
    ++error_count_;
    co_return log_.RequireBatch(log_.GetDurableBatchNumber() + kCommitSlotCount);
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
  const LogLayout& layout = store_.log_layout;
  StripeParity parity(layout.GetParityStride());
  for (uint64_t index = begin.position / kLogPayloadSize;
       index < end_index && is_intact && !is_superseded();) {
    const uint64_t stripe_start = layout.GetStripeStart(index);
    const uint64_t stripe_end = stripe_start + kParityGroupSize * parity.size();
    const uint64_t max_count = std::min(std::min(end_index, stripe_end) - index, kReadBlockCount);
    const uint64_t count = co_await WaitForBudget(max_count);
    const Extent extent = layout.GetExtent(index, count);
    const MutableByteSpan blocks = buffer.GetBlocks(0, extent.count);
    const Status status = co_await io_.Read(extent.location, blocks);
    is_intact = status.ok() && FollowLogChain(blocks, chain) == extent.count;
    for (uint32_t offset = 0; is_intact && offset < extent.count; ++offset, ++index)
      AddToParity(buffer.GetBlocks(offset), parity[index % parity.size()]);
    // The parity of the last batch may still be unwritten.
    if (index == stripe_end && index <= commit.batch_begin.position / kLogPayloadSize) {
      co_await VerifyFinishedParity(stripe_start, parity, begin);
      std::ranges::fill(parity, BlockBytes());
    }
  }
  if (is_superseded() || (is_intact && chain == commit.end.chain)) co_return;
  ++error_count_;
  damaged_log_end_ = end_index * kLogPayloadSize;
  on_log_damage_();
}

Task<> MetadataScrubber::VerifyFinishedParity(uint64_t stripe_start, StripeParity parity,
                                              LogCursor replay_start) {
  const LogLayout& layout = store_.log_layout;
  const BlockBuffer buffer(1);
  for (size_t offset = 0; offset < parity.size(); ++offset) {
    const std::optional<Location> location = layout.GetParityLocation(stripe_start + offset);
    if (!location.has_value()) co_return;
    co_await WaitForBudget();
    const Status status = co_await io_.Read(*location, buffer.GetBlocks(0));
    if (log_.GetCheckpointState().replay_start != replay_start ||
        layout.IsParityReused(stripe_start, log_.GetEnd().position / kLogPayloadSize)) {
      co_return;
    }
    if (status.ok() && std::ranges::equal(buffer.GetBlocks(0), parity[offset])) continue;
    // The parity of the first stripe may also cover blocks that replay no longer needs.
    if (!status.ok() || stripe_start >= replay_start.position / kLogPayloadSize) ++error_count_;
    log_.GetParityWriter().RewriteFinishedGroup(*location, parity[offset]);
    log_.RequireBatch(log_.GetOpenBatchNumber());
  }
}

Task<> MetadataScrubber::VerifyOpenParity() {
  ParityWriter& writer = log_.GetParityWriter();
  const BlockBuffer buffer(1);
  const Commit commit = log_.GetDurableCommit();
  const auto is_idle = [&] { return IsLogIdle(commit.sequence) && log_.GetEnd() == commit.end; };
  for (size_t index = 0; index < store_.log_layout.GetParityStride() && is_idle(); ++index) {
    if (writer.GetLastLocation(index) == 0) continue;
    const Status status = co_await io_.Read(writer.GetLastLocation(index), buffer.GetBlocks(0));
    if (!is_idle()) co_return;
    if (status.ok() && std::ranges::equal(buffer.GetBlocks(0), writer.GetParity(index))) continue;
    ++error_count_;
    // The store is then no longer idle, so the later groups cannot be verified.
    for (size_t other = index; other < store_.log_layout.GetParityStride(); ++other) {
      if (writer.GetLastLocation(other) != 0) writer.RewriteOpenGroup(other);
    }
    co_return log_.RequireBatch(log_.GetOpenBatchNumber());
  }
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
      co_await WaitForBudget();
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
