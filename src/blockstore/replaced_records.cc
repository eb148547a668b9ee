#include "blockstore/replaced_records.h"

#include <absl/container/flat_hash_set.h>

#include "base/coverage.h"

namespace petal::blockstore {
namespace {

// `blocks` is the data of `entries`. A checksum depends on the block index, so the data of another
// block matches only after two collisions.
RecordSet MatchRecords(SegmentId segment, std::span<const BlockRecord> damaged,
                       std::span<const IndexEntry> entries, ByteSpan blocks) {
  RecordSet result;
  for (BlockRecord record : damaged) {
    for (size_t index = 0; index < blocks.size() / kBlockSize; ++index) {
      const ByteSpan data = blocks.subspan(index * kBlockSize, kBlockSize);
      if (entries[index].checksum != record.checksum ||
          ComputeDataChecksum(segment, record.block, data) != record.checksum) {
        continue;
      }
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
  std::erase_if(damaged,
                [](const BlockRecord& record) { return record.kind != RecordKind::kDamaged; });
  absl::flat_hash_set<uint32_t> checksums;
  for (const BlockRecord& record : damaged) checksums.insert(record.checksum);
  std::vector<IndexEntry> entries;
  std::vector<Location> locations;
  for (const IndexEntry entry : replica.replaced_blocks.GetEntries()) {
    if (!checksums.contains(entry.checksum)) continue;
    entries.push_back(entry);
    locations.push_back(entry.location);
  }
  reader.ReadLocations(locations,
                       [segment, damaged = std::move(damaged), entries = std::move(entries),
                        on_done = std::move(on_done)](const Status&, ByteSpan blocks) mutable {
                         on_done(MatchRecords(segment, damaged, entries, blocks));
                       });
}

}  // namespace petal::blockstore
