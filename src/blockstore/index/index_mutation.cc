#include "blockstore/index/index_mutation.h"

#include "base/coverage.h"
#include "blockstore/index/index_queries.h"
#include "blockstore/index/layer_groups.h"

namespace petal::blockstore {
namespace {

// Moves an existing record with the checksum of the kDamaged `record` from `index` to `record`.
// Only the records in `layers` are candidates.
void TakeMatchingEntry(BlockIndex& index, LayerRange layers, IndexRecord& record) {
  const std::optional<Layer> layer =
      FindChecksum(index, record.block, layers, record.entry.checksum);
  if (!layer.has_value() || !FindRecord(index, record.block, *layer).HasData()) return;
  MarkCovered("blockstore.damaged_record_keeps_data");
  record.entry = index.Put(record.block, *layer, record.entry);
}

void InstallRecords(const IndexMutation& mutation, std::vector<IndexRecord> records,
                    const LayerSet& live_layers, BlockIndex& index, FreeQueue& freed) {
  const auto [type, blocks, layers, flags, has_gap, version] = mutation;
  // Removing a record must not reveal a hidden one that the background has yet to free.
  index.EraseHidden(blocks, live_layers, freed);
  // Descending, so that a hidden record does not take the data of the one that hides it.
  for (size_t i = records.size(); i-- > 0;) {
    IndexRecord& record = records[i];
    if (record.entry.GetKind() != RecordKind::kDamaged) continue;
    LayerRange candidates = {record.layer, record.layer + 1};
    if ((flags & kMatchLayerGroupFlag) != 0) {
      const LayerRange group = GetLayerGroup(live_layers, record.layer);
      candidates = {std::max(group.begin, layers.begin), std::min(group.end, layers.end)};
    }
    TakeMatchingEntry(index, candidates, record);
  }
  index.Erase(blocks, layers, freed);
  for (const IndexRecord& record : records) {
    index.Put(record.block, record.layer, record.entry);
  }
  index.EraseHidden(blocks, live_layers, freed);
}

}  // namespace

IndexMutation WidenCompaction(IndexMutation mutation, BlockRange index_blocks) {
  if (mutation.type != RecordType::kCompact) return mutation;
  BlockRange& blocks = mutation.blocks;
  if (blocks.begin == index_blocks.begin) blocks.begin = GetPageStart(blocks.begin);
  if (blocks.end == index_blocks.end) blocks.end = GetPageStart(blocks.end + kPageBlockCount - 1);
  return mutation;
}

void ApplyMutation(const IndexMutation& mutation, std::span<const IndexRecord> records,
                   const LayerSet& live_layers, BlockIndex& index, FreeQueue& freed) {
  const BlockRange blocks = mutation.blocks;
  switch (mutation.type) {
    case RecordType::kWrite:
      return index.Write(records, live_layers, freed);
    case RecordType::kZero:
      return index.Zero(blocks, mutation.layers.begin, mutation.has_gap, live_layers, freed);
    case RecordType::kInstall:
      return InstallRecords(mutation, {records.begin(), records.end()}, live_layers, index, freed);
    case RecordType::kEraseHidden:
      return index.EraseHidden(blocks, live_layers, freed);
    case RecordType::kCompact:
      index.EraseHidden(blocks, live_layers, freed);
      return index.Compact(blocks, live_layers, mutation.has_gap);
    case RecordType::kRelocate:
      for (const IndexRecord& record : records) {
        const IndexEntry former = index.Put(record.block, record.layer, record.entry);
        if (former.HasData()) freed.Add(former);
      }
      return;
    default:
      return index.Erase(blocks, {}, freed);
  }
}

}  // namespace petal::blockstore
