#include "blockstore/index/leaf_writer.h"

#include "base/coverage.h"
#include "blockstore/index/layer_groups.h"
#include "blockstore/index/leaf_codec.h"
#include "blockstore/version_bound.h"

namespace petal::blockstore {
namespace {

// Bounds the blocks that the loss of a leaf affects. A leaf of more blocks has no device block.
constexpr uint64_t kMaxStoredLeafBlockCount = kGiB / kBlockSize;
constexpr size_t kMaxUnstoredLeafSize = 128;
// A lost run stays in the delta, and can exceed a leaf. Each mutation would then rewrite it.
constexpr size_t kLostRunDeltaFactor = 4;
// A write into a lost run adds few bytes to the delta, but up to two page layers for each snapshot.
// This bounds the time to decode and to rewrite such a leaf.
constexpr uint64_t kMaxPageLayerCount = 4096;

// Returns no bytes if `blocks` have no records.
ByteVector EncodeLeafRecords(const IndexView& index, BlockRange blocks) {
  ByteVector bytes;
  index.VisitRuns(blocks, [&](const IndexPage&, BlockRange) {
    EncodePatch(index, blocks, 0, bytes);
    return false;
  });
  return bytes;
}

// A kLost record lies in the lowest layer of its group, but may stand for a higher record. So the
// new `summary` of `blocks` keeps the highest layer of their present leaves while they have damage.
void KeepHighestLayer(const LeafDirectory& directory, BlockRange blocks, LeafSummary& summary) {
  if (!summary.HasFlag(LeafSummary::kDamageFlag)) return;
  directory.VisitLeaves(blocks, [&summary](const LeafEntry& entry) {
    summary.highest_layer =
        std::max(summary.highest_layer, entry.leaf->header.summary.highest_layer);
    return true;
  });
}

}  // namespace

size_t LeafWriter::GetMaxLeafSize(BlockRange blocks) const {
  return blocks.GetCount() <= kMaxStoredLeafBlockCount
             ? max_leaf_size_
             : std::min(max_leaf_size_, kMaxUnstoredLeafSize);
}

bool LeafWriter::NeedsBlock(BlockRange blocks, size_t leaf_size) const {
  return blocks.GetCount() <= kMaxStoredLeafBlockCount && leaf_size > max_leaf_size_ / 32 &&
         leaf_size <= max_leaf_size_;
}

uint64_t LeafWriter::FindLeafEnd(const IndexView& index, BlockRange blocks, size_t max_size) const {
  const uint64_t stored_end = std::min(blocks.end, blocks.begin + kMaxStoredLeafBlockCount);
  const uint64_t end = FindPatchEnd(index, {blocks.begin, stored_end}, max_size);
  if (end < stored_end || end == blocks.end) return end;
  return std::max(end, FindPatchEnd(index, blocks, GetMaxLeafSize(blocks)));
}

void LeafWriter::AppendLocationChanges() {
  backend_.HandleAddedLocations(changes_.added);
  changes_.Encode(record_);
  changes_.added.clear();
  changes_.removed.clear();
  changes_.replaced.Clear();
}

void LeafWriter::FreeOrphans(std::vector<Location> locations) {
  changes_.removed = std::move(locations);
  BeginRecord(record_, RecordType::kFreeOrphans, {});
  AppendLocationChanges();
  backend_.CommitIndexRecord(record_);
}

std::optional<BlockRange> LeafWriter::FindSettledBlocks(SegmentId segment,
                                                        const LeafEntry& entry) const {
  BlockRange blocks;
  size_t delta_size = entry.leaf->GetDelta().size();
  for (const PendingMutation& pending : state_.GetReplica(segment).leaves.GetPendingMutations()) {
    if (!AreOverlapping(pending.mutation.blocks, entry.blocks)) continue;
    delta_size += pending.records.size() * sizeof(IndexEntry);
    if (pending.mutation.type != RecordType::kWrite || delta_size > max_leaf_size_ ||
        entry.leaf->header.summary.HasFlag(LeafSummary::kDamageFlag)) {
      return std::nullopt;
    }
    blocks = EncloseRanges(blocks, pending.mutation.blocks);
  }
  return BlockRange{GetPageStart(blocks.begin), GetPageStart(blocks.end + kPageBlockCount - 1)};
}

void LeafWriter::SettleLeaf(SegmentId segment, const LeafEntry& entry, BlockIndex& index,
                            absl::FunctionRef<void(uint64_t)> before_mutation) {
  LeafSummary summary = entry.leaf->header.summary;
  patches_.clear();
  const Replica& replica = state_.GetReplica(segment);
  const auto apply_part = [&](const PendingMutation& part) {
    const IndexMutation& mutation = part.mutation;
    for (const IndexRecord& record : part.records) {
      if (record.entry.HasData()) changes_.added.push_back(record.entry.location);
    }
    ApplyMutation(WidenCompaction(mutation, entry.blocks), part.records, part.live_layers, index,
                  freed_);
    if (mutation.version != Version() && MayBeAbandoned(replica.progress, mutation.version))
      changes_.replaced.AddWrite(mutation.version, mutation.blocks, freed_);
    freed_.Drain([this](Location location) { changes_.removed.push_back(location); });
    const bool is_write = mutation.type == RecordType::kWrite;
    EncodePatch(index, mutation.blocks,
                is_write ? GetLayerGroup(part.live_layers, mutation.layers.begin).begin : 0,
                patches_);
    // A write removes no record without adding one for the same block.
    const bool only_widens_summary = is_write && !summary.HasFlag(LeafSummary::kDamageFlag);
    if (!only_widens_summary)
      summary = {.stored_data_block_count = summary.stored_data_block_count};
    summary.AddPages(index, only_widens_summary ? mutation.blocks : entry.blocks);
    KeepHighestLayer(replica.leaves, entry.blocks, summary);
  };
  for (const PendingMutation& pending : replica.leaves.GetPendingMutations()) {
    if (!AreOverlapping(pending.mutation.blocks, entry.blocks)) continue;
    before_mutation(pending.sequence);
    ContainsRange(entry.blocks, pending.mutation.blocks) ? apply_part(pending)
                                                         : apply_part(pending.Clip(entry.blocks));
  }
  before_mutation(UINT64_MAX);
  if (entry.leaf->cached == nullptr) {
    summary.data_block_count +=
        changes_.added.size() - changes_.removed.size() - changes_.replaced.GetEntries().size();
  } else {
    summary.data_block_count = index.GetDataBlockCount();
    cache_.UpdateSize(*entry.leaf->cached);
    const size_t delta_size = entry.leaf->GetDelta().size() + patches_.size();
    if (entry.leaf->cached->is_lost && TryRewrite(segment, entry, SIZE_MAX)) return;
    if (ShouldRewrite(*entry.leaf) && TryRewrite(segment, entry, delta_size)) return;
  }
  BeginRecord(record_, RecordType::kPatchLeaf, segment);
  AppendLocationChanges();
  LeafDirectory::EncodeLeafPatch(entry.blocks.begin, summary, patches_, record_);
  backend_.CommitIndexRecord(record_);
}

bool LeafWriter::ShouldRewrite(const Leaf& leaf) const {
  const BlockIndex& index = leaf.cached->index;
  const bool may_be_lost_run =
      !leaf.header.address.IsStored() && leaf.header.summary.HasFlag(LeafSummary::kDamageFlag);
  const size_t max_delta_size = max_leaf_size_ * (may_be_lost_run ? kLostRunDeltaFactor : 1);
  if (leaf.header.summary.HasFlag(LeafSummary::kDamageFlag) &&
      index.GetPageLayerCount() > kMaxPageLayerCount) {
    return true;
  }
  return leaf.GetDelta().size() + patches_.size() > max_delta_size || index.GetEncodedSize() == 0 ||
         index.GetDataBlockCount() < leaf.header.summary.stored_data_block_count / 2;
}

bool LeafWriter::IsStorable(const LeafEntry& entry) const {
  const size_t size = entry.leaf->GetDelta().size();
  // FindPatchEnd does not divide a lost run.
  const bool is_divisible =
      entry.blocks.GetCount() > 1 && !entry.leaf->header.summary.HasFlag(LeafSummary::kDamageFlag);
  return entry.leaf->header.address.IsStored() || NeedsBlock(entry.blocks, size) ||
         (size > GetMaxLeafSize(entry.blocks) && is_divisible);
}

void LeafWriter::RewriteLeaf(SegmentId segment, const LeafEntry& entry, bool is_damaged) {
  TryRewrite(segment, entry, is_damaged ? SIZE_MAX : 0);
}

bool LeafWriter::TryRewrite(SegmentId segment, const LeafEntry& entry, size_t max_delta_size) {
  if (!log_.GetHealth().ok()) return false;
  ByteVector bytes = EncodeLeafRecords(entry.leaf->cached->index, entry.blocks);
  const std::vector<LeafEntry> replaced = ListMergedLeaves(segment, entry, bytes.size());
  IndexView index;
  std::vector<Location> replaced_locations;
  for (const auto& [blocks, leaf] : replaced) {
    index.AddPart(leaf->cached->index, blocks);
    const LeafAddress& address = leaf->header.address;
    if (address.IsStored())
      std::ranges::copy(address.locations, std::back_inserter(replaced_locations));
  }
  const bool keeps_blocks = replaced.size() == 1 && bytes.size() <= GetMaxLeafSize(entry.blocks);
  std::vector<NewLeaf> leaves;
  if (keeps_blocks) {
    leaves.push_back({entry.blocks, std::move(bytes)});
  } else {
    MarkCovered(replaced.size() > 1 ? "blockstore.leaves_merged" : "blockstore.leaf_split");
    leaves = DivideRecords(index, {replaced.front().blocks.begin, replaced.back().blocks.end},
                           bytes.size());
  }
  size_t block_count = 0;
  size_t stored_size = 0;
  for (const NewLeaf& leaf : leaves) {
    if (!NeedsBlock(leaf.blocks, leaf.bytes.size())) continue;
    block_count += kLeafCopyCount;
    stored_size += leaf.bytes.size();
  }
  const std::vector<Location> locations =
      backend_.AllocateLeafBlocks(block_count, replaced_locations.size());
  if (locations.empty() && stored_size > max_delta_size) return false;
  if (entry.leaf->cached->is_lost) {
    MarkCovered("blockstore.lost_leaf_replaced");
    backend_.HandleLostLeaf();
  }
  for (const LeafEntry& old : replaced) {
    BlockIndex records = cache_.RemoveLeaf(*old.leaf);
    if (keeps_blocks) leaves.front().index = std::move(records);
  }
  std::ranges::copy(replaced_locations, std::back_inserter(changes_.removed));
  CommitLeaves(segment, leaves, locations);
  for (NewLeaf& leaf : leaves) CacheLeaf(segment, leaf);
  return true;
}

std::vector<LeafEntry> LeafWriter::ListMergedLeaves(SegmentId segment, const LeafEntry& entry,
                                                    size_t size) {
  const LeafDirectory& directory = state_.GetReplica(segment).leaves;
  std::vector<LeafEntry> merged = {entry};
  if (size > max_leaf_size_ / 3) return merged;
  for (const uint64_t block : {entry.blocks.begin - 1, entry.blocks.end}) {
    if (block >= directory.GetEndBlock()) continue;
    const LeafEntry neighbor = directory.FindLeaf(block);
    if (directory.HasPendingMutation(neighbor.blocks)) continue;
    if (neighbor.leaf->cached == nullptr && (neighbor.leaf->header.address.IsStored() ||
                                             !cache_.InsertLeaf(segment, neighbor, ByteSpan())))
      continue;
    if (neighbor.leaf->cached->is_lost) continue;
    const size_t merged_size =
        size + EncodeLeafRecords(neighbor.leaf->cached->index, neighbor.blocks).size();
    const BlockRange merged_blocks = EncloseRanges(merged.front().blocks, neighbor.blocks);
    if (merged_size > GetMaxLeafSize(merged_blocks) * 3 / 4) continue;
    size = merged_size;
    merged.insert(block < entry.blocks.begin ? merged.begin() : merged.end(), neighbor);
  }
  return merged;
}

LeafWriter::NewLeaf LeafWriter::CopyRecords(const IndexView& index, BlockRange blocks) {
  NewLeaf leaf = {blocks, EncodeLeafRecords(index, blocks)};
  ByteReader reader(leaf.bytes);
  FreeQueue replaced;
  PETAL_CHECK(leaf.bytes.empty() || ApplyPatch(reader, blocks, blocks, leaf.index, replaced));
  if (leaf.index.GetEncodedSize() == 0) leaf.bytes.clear();
  return leaf;
}

std::vector<LeafWriter::NewLeaf> LeafWriter::DivideRecords(const IndexView& index,
                                                           BlockRange blocks, size_t size) const {
  // FindPatchEnd leaves half a stripe of dense records unused on average.
  const size_t margin = max_leaf_size_ / 16;
  const size_t part_size = size / (size / (max_leaf_size_ - margin) + 1) + margin;
  std::vector<NewLeaf> leaves;
  while (blocks.begin < blocks.end) {
    uint64_t end = FindLeafEnd(index, blocks, max_leaf_size_);
    if (end != blocks.end) end = FindLeafEnd(index, blocks, part_size);
    leaves.push_back(CopyRecords(index, {std::exchange(blocks.begin, end), end}));
  }
  return leaves;
}

bool LeafWriter::AppendLeaf(SegmentId segment) {
  const Replica& replica = state_.GetReplica(segment);
  if (replica.index.EstimateMemorySize() < 2 * max_leaf_size_) return false;
  BlockRange blocks = {replica.leaves.GetEndBlock(), kSegmentBlockLimit};
  blocks.end = FindLeafEnd(replica.index, blocks, max_leaf_size_);
  NewLeaf leaf = CopyRecords(replica.index, blocks);
  std::vector<Location> locations;
  if (NeedsBlock(leaf.blocks, leaf.bytes.size())) {
    locations = backend_.AllocateLeafBlocks(kLeafCopyCount, 0);
    if (locations.empty()) return false;
  }
  leaf.index.ForEachEntryChunk([this](std::span<const IndexEntry> entries) {
    for (const IndexEntry entry : entries) {
      if (entry.HasData()) changes_.added.push_back(entry.location);
    }
  });
  MarkCovered("blockstore.leaf_created");
  log_.UpgradeFormat(kFormatVersionV06);
  CommitLeaves(segment, {&leaf, 1}, locations);
  if (cache_.IsPinned(segment, blocks) || cache_.HasSpace()) CacheLeaf(segment, leaf);
  return true;
}

void LeafWriter::CommitLeaves(SegmentId segment, std::span<const NewLeaf> leaves,
                              std::span<const Location> locations) {
  std::vector<IndexRecord> written_blocks;
  ByteVector body;
  for (const NewLeaf& leaf : leaves) {
    LeafHeader header = {.version_bound =
                             EncodeVersionBound(state_.GetReplica(segment).progress.last)};
    header.summary.AddPages(leaf.index, leaf.blocks);
    KeepHighestLayer(state_.GetReplica(segment).leaves, leaf.blocks, header.summary);
    header.summary.data_block_count = leaf.index.GetDataBlockCount();
    header.summary.stored_data_block_count = static_cast<uint16_t>(header.summary.data_block_count);
    if (locations.empty() || !NeedsBlock(leaf.blocks, leaf.bytes.size())) {
      if (leaf.bytes.size() > max_leaf_size_ / 2) MarkCovered("blockstore.leaf_kept_in_log");
      LeafDirectory::EncodeLeaf(leaf.blocks, header, leaf.bytes, body);
      continue;
    }
    BlockBytes block = {};
    std::memcpy(block.data(), leaf.bytes.data(), leaf.bytes.size());
    header.address.checksum = ComputeDataChecksum(segment, leaf.blocks.begin, block);
    for (Location& location : header.address.locations) {
      location = locations[written_blocks.size()];
      log_.AddData(location, block, /*is_cold=*/true);
      changes_.added.push_back(location);
      written_blocks.push_back(
          {static_cast<uint32_t>(leaf.blocks.begin), 0, {location, header.address.checksum}});
    }
    LeafDirectory::EncodeLeaf(leaf.blocks, header, {}, body);
  }
  LeafDirectory::FinishLeaves(body);
  BeginRecord(record_, RecordType::kStoreLeaves, segment);
  AppendValues(record_, static_cast<uint32_t>(written_blocks.size()));
  AppendArray(record_, std::span<const IndexRecord>(written_blocks));
  AppendLocationChanges();
  AppendBytes(record_, body);
  backend_.CommitIndexRecord(record_);
}

void LeafWriter::CacheLeaf(SegmentId segment, NewLeaf& leaf) {
  cache_.InsertLeaf(segment, state_.GetReplica(segment).leaves.FindLeaf(leaf.blocks.begin),
                    std::move(leaf.index));
}

void LeafWriter::RemoveReplica(SegmentId segment) {
  const LeafDirectory& directory = state_.GetReplica(segment).leaves;
  directory.VisitLeaves({0, kSegmentBlockLimit}, [this](const LeafEntry& entry) {
    cache_.RemoveLeaf(*entry.leaf);
    return true;
  });
  MarkCovered("blockstore.paged_replica_removed");
  backend_.RemoveReplica(segment);
}

}  // namespace petal::blockstore
