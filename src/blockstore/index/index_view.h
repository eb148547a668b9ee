#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>

#include "blockstore/index/block_index.h"

namespace petal::blockstore {

// Read access to consecutive block ranges of one replica, each of which lies in a BlockIndex.
// A page that spans two ranges is visited once for each, with the records of that range.
class IndexView {
 public:
  IndexView() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): a view converts implicitly, as std::span does.
  IndexView(const BlockIndex& index) { AddPart(index, {0, kSegmentBlockLimit}); }

  // `blocks` must follow the earlier parts.
  void AddPart(const BlockIndex& index, BlockRange blocks) { parts_.push_back({&index, blocks}); }

  // See BlockIndex::VisitRuns.
  template <typename Function>
  void VisitRuns(BlockRange blocks, Function function) const {
    for (const Part& part : parts_) {
      if (!part.index->VisitRuns(IntersectRanges(part.blocks, blocks), std::ref(function))) return;
    }
  }

  // Calls `function(page, first_block, mask)` for each page in `blocks` that has records,
  // ascending, until it returns false. `first_block` is the page's, and `mask` is its part of
  // `blocks`.
  template <typename Function>
  void VisitPages(BlockRange blocks, Function function) const {
    VisitRuns(blocks, [&](const IndexPage& page, BlockRange run_blocks) {
      return VisitRunPages(page, run_blocks, function);
    });
  }

  // As VisitPages, for one run. Returns false if `function` does.
  template <typename Function>
  static bool VisitRunPages(const IndexPage& page, BlockRange run_blocks, Function& function) {
    for (uint64_t first_block = GetPageStart(run_blocks.begin); first_block < run_blocks.end;
         first_block += kPageBlockCount) {
      if (!function(page, first_block, BlockIndex::GetPageMask(first_block, run_blocks)))
        return false;
    }
    return true;
  }

  // As VisitPages, but visits consecutive identical pages once, and all of them.
  template <typename Function>
  void VisitDistinctPages(BlockRange blocks, Function function) const {
    VisitRuns(blocks, [&](const IndexPage& page, BlockRange run_blocks) {
      const uint64_t first_block = GetPageStart(run_blocks.begin);
      function(page, first_block, BlockIndex::GetPageMask(first_block, run_blocks));
      return true;
    });
  }

  // Calls `function(page, page_blocks)` for the pages with data among the first `max_run_count`
  // runs in `blocks`. Returns the block to continue at.
  template <typename Function>
  uint64_t VisitDataPages(BlockRange blocks, uint64_t max_run_count, Function function) const {
    uint64_t end = blocks.end;
    VisitRuns(blocks, [&](const IndexPage& page, BlockRange run_blocks) {
      if (max_run_count-- == 0) {
        end = run_blocks.begin;
        return false;
      }
      if (page.GetDataBlockCount() > 0) function(page, run_blocks);
      return true;
    });
    return end;
  }

 private:
  struct Part {
    const BlockIndex* index = nullptr;
    BlockRange blocks;
  };

  absl::InlinedVector<Part, 2> parts_;
};

}  // namespace petal::blockstore
