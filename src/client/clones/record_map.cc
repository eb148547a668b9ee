#include "client/clones/record_map.h"

#include <algorithm>

namespace petal {
namespace {

// They take 140 KiB, and describe 4 GiB of the segment.
constexpr size_t kMaxChunkCount = 256;

}  // namespace

void RecordMap::Chunk::AddRecords(BlockRange blocks) {
  for (uint64_t block = blocks.begin; block < blocks.end; ++block)
    may_have_record.set(block % kChunkBlocks);
}

BlockRange RecordMap::GetChunkBlocks(uint64_t block) {
  const uint64_t begin = block - block % kChunkBlocks;
  return {begin, begin + kChunkBlocks};
}

bool RecordMap::IsKnownAbsent(Layer layer, BlockRange blocks) const {
  const auto entry = chunks_.find(std::pair(layer, GetChunkBlocks(blocks.begin).begin));
  if (entry == chunks_.end() || !entry->second->is_listed) return false;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    if (entry->second->may_have_record.test(block % kChunkBlocks)) return false;
  }
  return true;
}

std::optional<SegmentRead> RecordMap::CreateQuery(Layer layer, uint64_t block) {
  const BlockRange blocks = GetChunkBlocks(block);
  const std::pair key(layer, blocks.begin);
  const auto entry = chunks_.find(key);
  if (entry != chunks_.end() && !entry->second->has_query_failed) return std::nullopt;
  if (chunks_.size() == kMaxChunkCount) Clear();
  const auto chunk = chunks_[key] = std::make_shared<Chunk>();
  const auto on_done = [chunk, blocks](const Status& status, ByteSpan extents) {
    ForEachExtent(extents, blocks,
                  [&](const IoExtent& extent) { chunk->AddRecords(extent.blocks); });
    (status.ok() ? chunk->is_listed : chunk->has_query_failed) = true;
  };
  // No request waits for it, so it is never retried.
  return SegmentRead{
      .operation = IoOperation::kListExtents,
      .blocks = blocks,
      .layer = layer,
      .on_done = on_done,
      .is_clone_read = true,
      .cancellation = std::make_shared<ReadCancellation>(ReadCancellation{.is_cancelled = true})};
}

void RecordMap::AddWrite(BlockRange blocks) {
  if (chunks_.empty()) return;
  if (blocks.GetCount() > kMaxChunkCount * kChunkBlocks) return Clear();
  while (blocks.begin < blocks.end) {
    const BlockRange chunk_blocks = GetChunkBlocks(blocks.begin);
    const auto entry = chunks_.find(std::pair(kTopLayer, chunk_blocks.begin));
    if (entry != chunks_.end())
      entry->second->AddRecords({blocks.begin, std::min(blocks.end, chunk_blocks.end)});
    blocks.begin = chunk_blocks.end;
  }
}

}  // namespace petal
