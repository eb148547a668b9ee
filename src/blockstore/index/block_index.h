#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "blockstore/index/index_page.h"

namespace petal::blockstore {

inline constexpr uint32_t kPageIndexLimit = kSegmentBlockLimit / kPageBlockCount;

inline uint64_t GetPageStart(uint64_t block) { return block - block % kPageBlockCount; }

// The result is empty if the ranges do not overlap.
inline BlockRange IntersectRanges(BlockRange left, BlockRange right) {
  const uint64_t begin = std::max(left.begin, right.begin);
  return {begin, std::max(begin, std::min(left.end, right.end))};
}

// Ignores an empty `left`.
inline BlockRange EncloseRanges(BlockRange left, BlockRange right) {
  if (left.GetCount() == 0) return right;
  return {std::min(left.begin, right.begin), std::max(left.end, right.end)};
}

inline bool AreOverlapping(BlockRange left, BlockRange right) {
  return std::max(left.begin, right.begin) < std::min(left.end, right.end);
}

inline bool ContainsRange(BlockRange outer, BlockRange inner) {
  return outer.begin <= inner.begin && inner.begin <= inner.end && inner.end <= outer.end;
}

// Records of one replica, in memory. Block ranges must end at or below kSegmentBlockLimit. Mutators
// pass the entries that they remove to `freed`, and take time by the pages that exist in their
// range.
class BlockIndex {
 public:
  uint64_t GetDataBlockCount() const { return data_block_count_; }
  // The size of all pages in EncodePages' output.
  uint64_t GetEncodedSize() const { return encoded_size_; }
  // The factors follow from journal/index-memory.md.
  uint64_t EstimateMemorySize() const { return encoded_size_ * 9 / 8 + page_layer_count_ * 300; }
  // A run of identical pages counts once.
  uint64_t GetPageLayerCount() const { return page_layer_count_; }

  // Returns the part of `blocks` in the page that starts at `first_block`.
  static BlockMask GetPageMask(uint64_t first_block, BlockRange blocks);

  // Calls `function(page, run_blocks)` for each run of identical pages in `blocks`, ascending,
  // until it returns false, and returns false in that case. `run_blocks` is the run's part of
  // `blocks`.
  template <typename Function>
  bool VisitRuns(BlockRange blocks, Function function) const {
    for (auto run = FindRun(blocks); IsRunWithin(run, blocks); ++run) {
      const BlockRange run_blocks{std::max(GetBlocks(run).begin, blocks.begin),
                                  std::min(GetBlocks(run).end, blocks.end)};
      if (!function(run->second.page, run_blocks)) return false;
    }
    return true;
  }

  // Calls `function(std::span<const IndexEntry>)` for all records with data, and some others.
  template <typename Function>
  void ForEachEntryChunk(Function function) const {
    for (const auto& [page_index, run] : runs_) {
      for (const PageLayer& layer : run.page.GetLayers()) layer.entries.ForEachChunk(function);
    }
  }

  // See IndexPage::PutEntries. The blocks must lie within one page.
  void PutEntries(uint64_t first_block, Layer layer, ByteSpan entries);
  void PutTombstones(BlockRange blocks, Layer layer, FreeQueue& freed);
  // Adds a kLost record for each of `blocks`, which have no data in `layer`.
  void PutLostRecords(BlockRange blocks, Layer layer, uint32_t version_bound);
  // Replaces one record and returns the former one; a tombstone if there was none.
  IndexEntry Put(uint64_t block, Layer layer, IndexEntry entry);
  // Stores `records` in order, and erases the records that they hide. Adjacent ones of the same
  // page and layer share one lookup.
  void Write(std::span<const IndexRecord> records, const LayerSet& live_layers, FreeQueue& freed);
  // See BlockStore::Zero.
  void Zero(BlockRange blocks, Layer layer, bool has_gap, const LayerSet& live_layers,
            FreeQueue& freed);
  void Erase(BlockRange blocks, LayerRange layers, FreeQueue& freed);
  void EraseHidden(BlockRange blocks, const LayerSet& live_layers, FreeQueue& freed);
  void Clear(BlockRange blocks, FreeQueue& freed);
  // Applies IndexPage::Compact to the whole pages in `blocks`.
  void Compact(BlockRange blocks, const LayerSet& live_layers, bool has_gap);

  struct Slice {
    BlockRange blocks;
    bool has_hidden_record = false;  // No live layer sees one of its records.
    bool is_compactable = false;
  };
  // Examines the blocks from `first_block` on that hold about `max_page_layer_count` page layers.
  Slice ExamineSlice(uint64_t first_block, const LayerSet& live_layers, bool has_gap,
                     uint64_t max_page_layer_count) const;

  // Appends the pages from `first_page_index` on, until `output` has `min_size` bytes. Returns the
  // index to continue at, which is kPageIndexLimit after the last page.
  uint32_t EncodePages(uint32_t first_page_index, size_t min_size, ByteVector& output) const;
  // Replaces the same range of pages. Returns false if the bytes are invalid.
  bool DecodePages(ByteReader& reader, FreeQueue& freed);

 private:
  // Consecutive identical pages. A run of several holds only tombstones and kLost records, so that
  // a large range of those takes constant memory.
  struct PageRun {
    uint32_t page_count = 1;
    IndexPage page;
  };
  using RunMap = absl::btree_map<uint32_t, PageRun>;  // By the index of the first page.

  static BlockRange GetBlocks(RunMap::const_iterator run) {
    return {run->first * kPageBlockCount, (run->first + run->second.page_count) * kPageBlockCount};
  }
  static uint64_t GetRunSize(const IndexPage& page);

  // Returns the first run that ends after blocks.begin.
  RunMap::const_iterator FindRun(BlockRange blocks) const;
  bool IsRunWithin(RunMap::const_iterator run, BlockRange blocks) const {
    return run != runs_.end() && blocks.begin < blocks.end && GetBlocks(run).begin < blocks.end;
  }

  // Ensures that no run spans the start of page `page_index`.
  void SplitRun(uint32_t page_index);
  // Applies `function(page)` to `run`, updates the totals, and returns the next run.
  template <typename Function>
  RunMap::iterator UpdateRun(RunMap::iterator run, Function function);
  // Applies `function(page)` to one page, which it creates if necessary.
  template <typename Function>
  void UpdatePage(uint32_t page_index, Function function);
  // Applies `function(page, mask)` to the pages in `blocks`, and to empty ones if `create_pages`.
  template <typename Function>
  void UpdatePages(BlockRange blocks, bool create_pages, Function function);

  RunMap runs_;
  uint64_t data_block_count_ = 0;
  uint64_t encoded_size_ = 0;
  uint64_t page_layer_count_ = 0;
};

}  // namespace petal::blockstore
