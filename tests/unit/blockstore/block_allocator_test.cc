#include "blockstore/space/block_allocator.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "blockstore/space/free_space_builder.h"

namespace petal::blockstore {
namespace {

using Locations = std::vector<Location>;

TEST(FreeSpaceMapTest, SearchesAgreeWithAScanOfTheBlocks) {
  constexpr uint32_t kBegin = 70;
  constexpr uint32_t kEnd = 64 * 40 + 5;  // The tree has three levels.
  std::mt19937 random(1);
  FreeSpaceMap map = FreeSpaceBuilder(kBegin, kEnd).Finish().value();
  std::vector<bool> is_free(kEnd + 64);
  std::fill(is_free.begin() + kBegin, is_free.begin() + kEnd, true);
  for (int step = 0; step < 5000; ++step) {
    const uint32_t begin = kBegin + random() % (kEnd - kBegin);
    const uint32_t end = std::min<uint32_t>(kEnd, begin + 1 + random() % 100);
    const uint32_t free_count = map.CountFreeBlocksAt(begin, end - begin);
    ASSERT_EQ(begin + free_count,
              std::find(is_free.begin() + begin, is_free.begin() + end, false) - is_free.begin());
    map.Take({begin, free_count});
    std::fill_n(is_free.begin() + begin, free_count, false);
    for (uint32_t i = begin; free_count == 0 && i < end && !is_free[i] && random() % 8 != 0; ++i) {
      map.Free(i);
      is_free[i] = true;
    }
    ASSERT_EQ(map.GetFreeCount(), std::count(is_free.begin(), is_free.end(), true));

    std::map<uint32_t, Extent> first_runs;  // By length.
    for (uint32_t location = 0, count = 0; location < kEnd; ++location) {
      count = is_free[location] ? count + 1 : 0;
      if (count == 0 || (is_free[location + 1] && location % 64 != 63)) continue;
      first_runs.emplace(count, Extent{location + 1 - count, count});
      count = 0;
    }
    const uint32_t longest = first_runs.rbegin()->first;
    ASSERT_GT(map.FindLongestRun().count * 3, longest * 2);
    const uint32_t count = 1 + random() % 7;
    const auto best = first_runs.lower_bound(count);
    if (best != first_runs.end() && best->first < 8) {
      ASSERT_EQ(map.FindBestRun(count), best->second);
    }
    ASSERT_GE(map.FindBestRun(count).count, std::min(count, longest));
  }
}

TEST(FreeSpaceBuilderTest, FindsTheUnusedLocationsAndRefusesInvalidOnes) {
  constexpr uint32_t kEnd = 2'200'001;  // Three regions.
  const auto build = [](Location extra_location) {
    FreeSpaceBuilder builder(100, kEnd);
    std::vector<IndexEntry> entries = {{IndexEntry::kDamagedLocation}, {extra_location}};
    for (Location location = 102; location < kEnd; location += 3) entries.push_back({location});
    builder.AddUsed(entries);
    return std::move(builder).Finish();
  };
  const FreeSpaceMap map = build(100).value();
  for (Location location = 0; location < kEnd + 100; ++location) {
    ASSERT_EQ(map.CountFreeBlocksAt(location, 1),
              location > 100 && location < kEnd && location % 3 != 0 ? 1 : 0);
  }
  EXPECT_FALSE(build(99).has_value());
  EXPECT_FALSE(build(kEnd).has_value());
  EXPECT_FALSE(build(102).has_value());
}

// A device of 4096 blocks, of which only the given extents are free.
class BlockAllocatorTest : public testing::Test {
 protected:
  void FreeExtents(std::initializer_list<Extent> extents) {
    for (const Extent& extent : extents) {
      for (uint32_t i = 0; i < extent.count; ++i) map.Free(extent.location + i);
    }
  }

  Locations Allocate(uint32_t block_count, uint64_t batch_number, uint64_t first_block = 0) {
    return allocator.Allocate({1, 0}, first_block, block_count, batch_number).locations;
  }

  FreeSpaceMap map{std::vector<uint64_t>(64)};
  BlockAllocator allocator{map, 4096};
};

TEST_F(BlockAllocatorTest, LoneWritesTakeTheShortestRunThatHoldsThem) {
  FreeExtents({{64, 64}, {200, 3}, {300, 1}, {400, 2}});
  EXPECT_EQ(Allocate(1, 1), Locations({300}));
  EXPECT_EQ(Allocate(3, 2), Locations({200, 201, 202}));
  EXPECT_EQ(Allocate(1, 3), Locations({400}));
}

TEST_F(BlockAllocatorTest, WritesOfBatchesMergeInTheLongestRun) {
  FreeExtents({{100, 1}, {200, 1}, {300, 5}});
  EXPECT_EQ(Allocate(1, 1), Locations({100}));
  EXPECT_EQ(Allocate(1, 1), Locations({300}));
  EXPECT_EQ(Allocate(1, 2), Locations({301}));
  EXPECT_EQ(Allocate(2, 2), Locations({302, 303}));
}

TEST_F(BlockAllocatorTest, ScarceRunsAreKeptForCommonLargeWrites) {
  for (int i = 0; i < 50; ++i) {
    FreeExtents({{64, 2}});
    Allocate(2, 1);
  }
  FreeExtents({{100, 4}, {200, 1}});
  EXPECT_EQ(Allocate(1, 2), Locations({200}));
  EXPECT_EQ(Allocate(4, 2), Locations({100, 101, 102, 103}));
}

TEST_F(BlockAllocatorTest, ColdWriteFillsAnIsolatedBlockOnlyIfAllRunsAreShort) {
  for (int i = 0; i < 500; ++i) {
    FreeExtents({{64, 1}});
    Allocate(1, 1);
  }
  FreeExtents({{100, 7}, {200, 1}});
  EXPECT_EQ(Allocate(1, 2, /*first_block=*/1000), Locations({100}));
  EXPECT_EQ(Allocate(1, 2), Locations({101}));
  EXPECT_EQ(Allocate(1, 2, /*first_block=*/2000), Locations({200}));
  EXPECT_EQ(Allocate(1, 2), Locations({102}));
}

TEST(WriteFrequencyTest, FindsColdRangesOnlyInSkewedTrafficAndFollowsAChange) {
  constexpr uint32_t kBlockCount = 1 << 16;
  constexpr uint32_t kQuarter = kBlockCount / 4;
  WriteFrequency frequency(kBlockCount);
  std::mt19937 random(1);
  // Sends `hot_percent` of the writes to one quarter. Returns each quarter's share of cold writes.
  const auto write_blocks = [&](uint32_t hot_quarter, uint32_t hot_percent) {
    std::array<double, 4> cold_shares = {};
    std::array<double, 4> write_counts = {};
    for (uint32_t i = 0; i < 2 * kBlockCount; ++i) {
      const uint32_t quarter = random() % 100 < hot_percent ? hot_quarter : random() % 4;
      const uint64_t block = quarter * kQuarter + random() % kQuarter;
      cold_shares[quarter] += frequency.RecordWrite({1, 0}, block, 1) ? 1 : 0;
      ++write_counts[quarter];
    }
    for (size_t i = 0; i < cold_shares.size(); ++i) cold_shares[i] /= write_counts[i];
    return cold_shares;
  };
  EXPECT_LT(std::ranges::max(write_blocks(0, 0)), 0.01);
  for (const uint32_t hot_quarter : {0, 3}) {
    write_blocks(hot_quarter, 70);
    const std::array<double, 4> cold_shares = write_blocks(hot_quarter, 70);
    EXPECT_LT(cold_shares[hot_quarter], 0.01);
    EXPECT_GT(cold_shares[3 - hot_quarter], 0.95);
  }
}

TEST_F(BlockAllocatorTest, WriteThatFitsNoRunTakesTheLongestFirst) {
  FreeExtents({{100, 1}, {200, 3}, {300, 2}});
  EXPECT_EQ(Allocate(6, 1), Locations({200, 201, 202, 300, 301, 100}));
  EXPECT_EQ(map.GetFreeCount(), 0);
}

}  // namespace
}  // namespace petal::blockstore
