#include "blockstore/replaced_records.h"

#include "base/coverage.h"

namespace petal::blockstore {
namespace {

// Each comparison risks a collision of checksums, so only recently written blocks are searched for.
bool MayBeReplaced(const Replica& replica, uint64_t block) {
  const std::vector<ReplacedBlocks::Entry>& entries = replica.replaced_blocks.GetEntries();
  if (entries.empty()) return false;
  auto change = std::make_reverse_iterator(std::ranges::partition_point(
      replica.changes, [&](const Change& each) { return each.version <= entries.back().version; }));
  for (uint64_t block_count = 0;
       change != replica.changes.rend() && block_count < 2 * ReplacedBlocks::kMaxCount; ++change) {
    if (!ReplacedBlocks::CoversChange(*change)) continue;
    if (change->blocks.begin <= block && block < change->blocks.end) return true;
    block_count += change->blocks.GetCount();
  }
  return false;
}

RecordSet MatchRecords(SegmentId segment, std::span<const BlockRecord> damaged, ByteSpan blocks) {
  RecordSet result;
  for (BlockRecord record : damaged) {
    for (size_t offset = 0; offset < blocks.size(); offset += kBlockSize) {
      const ByteSpan data = blocks.subspan(offset, kBlockSize);
      if (ComputeDataChecksum(segment, record.block, data) != record.checksum) continue;
      MarkCovered("blockstore.replaced_block_found");
      record.kind = RecordKind::kData;
      result.records.push_back(record);
      result.data += AsStringView(data);
      break;
    }
  }
  return result;
}

}  // namespace

void ReadReplacedRecords(BlockReader& reader, SegmentId segment, const Replica& replica,
                         std::vector<BlockRecord> damaged, BlockStore::RecordsCallback on_done) {
  std::erase_if(damaged, [&](const BlockRecord& record) {
    return record.kind != RecordKind::kDamaged || !MayBeReplaced(replica, record.block);
  });
  std::vector<Location> locations;
  if (!damaged.empty()) {
    for (const auto& entry : replica.replaced_blocks.GetEntries())
      locations.push_back(entry.location);
  }
  reader.ReadLocations(locations,
                       [segment, damaged = std::move(damaged), on_done = std::move(on_done)](
                           const Status&, ByteSpan blocks) mutable {
                         on_done(MatchRecords(segment, damaged, blocks));
                       });
}

}  // namespace petal::blockstore
