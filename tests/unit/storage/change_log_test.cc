#include "storage/replica/change_log.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

using Ranges = std::vector<BlockRange>;

ChangeLog MakeLog() {
  return {{{1, 5}, {0, 2}, 1},
          {{1, 6}, {2, 3}, 1, ChangeKind::kZero},
          {{3, 1}, {10, 11}, 2},
          {{3, 1}, {20, 21}, 0, ChangeKind::kRepair},
          {{3, 2}, {30, 31}, 2}};
}

// Each element is a part's first block, end block, first layer and end layer.
std::vector<std::array<uint64_t, 4>> FlattenParts(const std::vector<Replacement>& parts) {
  std::vector<std::array<uint64_t, 4>> rows;
  rows.reserve(parts.size());
  for (const auto& [blocks, layers] : parts)
    rows.push_back({blocks.begin, blocks.end, layers.begin, layers.end});
  return rows;
}

constexpr uint64_t kLayerLimit = LayerRange().end;

TEST(ChangeLogTest, MergesAndClipsRanges) {
  Ranges ranges = {{8, 9}, {0, 4}, {6, 6}, {1, 2}, {4, 5}};
  MergeRanges(ranges);
  EXPECT_EQ(ranges, (Ranges{{0, 5}, {8, 9}}));
  EXPECT_EQ(ClipRanges(ranges, {3, 8}), (Ranges{{3, 5}}));
}

TEST(ChangeLogTest, HistoryExcludesWritesThatALaterGenerationAbandoned) {
  const ReplicaProgress progress{.last = {3, 2}, .run_start = {1, 4}};
  for (const Version version : {Version{1, 4}, {1, 6}, {2, 0}, {3, 2}}) {
    EXPECT_TRUE(IsOnHistory(progress, MakeLog(), version)) << version.sequence;
  }
  for (const Version version : {Version{1, 3}, {1, 7}, {2, 1}, {3, 3}}) {
    EXPECT_FALSE(IsOnHistory(progress, MakeLog(), version)) << version.sequence;
  }
}

TEST(ChangeLogTest, ChangedBlocksIncludeLaterRepairsButNotLaterWrites) {
  EXPECT_EQ(ListChangedBlocks(MakeLog(), {1, 5}, {1, 6}), (Ranges{{2, 3}, {20, 21}}));
  EXPECT_EQ(ListChangedBlocks(MakeLog(), {3, 1}, {3, 2}), (Ranges{{30, 31}}));
}

TEST(ChangeLogTest, WritesAfterAVersionExcludeRepairs) {
  const ChangeLog log = MakeLog();
  EXPECT_EQ(ListWritesAfter(log, {1, 6}), (std::vector{log[2], log[4]}));
  EXPECT_TRUE(ListWritesAfter(log, {3, 2}).empty());
}

TEST(ChangeLogTest, ReplacementKeepsTheLayersOfNewerWrites) {
  const std::vector<Change> newer_writes = {{{1, 1}, {2, 4}, 2}, {{1, 2}, {3, 9}, 3}};
  EXPECT_EQ(FlattenParts(ExcludeNewerWrites(std::vector<Replacement>{{{0, 6}}}, newer_writes)),
            FlattenParts({{{0, 2}}, {{2, 3}, {0, 2}}, {{3, 4}, {0, 2}}, {{4, 6}, {0, 3}}}));
}

TEST(ChangeLogTest, NewerWriteLeavesOnlyTheLowerLayersOfAnOverlay) {
  const std::vector<Change> newer_writes = {{{1, 1}, {0, 1}, 2}, {{1, 2}, {1, 2}, 3}};
  const std::vector<Replacement> overlays = {{{0, 2}, {.begin = 2}}};
  EXPECT_EQ(FlattenParts(ExcludeNewerWrites(overlays, newer_writes)),
            FlattenParts({{{0, 1}, {2, 2}}, {{1, 2}, {2, 3}}}));
}

TEST(ChangeLogTest, OverlayKeepsTheLayersBelowEachBlocksLowestRecord) {
  const std::vector<BlockRecord> records = {{0, 2}, {0, 3}, {1, 2}, {2, 3}, {5, 3}};
  EXPECT_EQ(FlattenParts(ListOverlays(records, {})), FlattenParts({{{0, 2}, {2, kLayerLimit}},
                                                                   {{2, 3}, {3, kLayerLimit}},
                                                                   {{5, 6}, {3, kLayerLimit}}}));
}

TEST(ChangeLogTest, OverlayOfAZeroRunIncludesTheRecordsAboveIt) {
  const std::vector<BlockRecord> records = {{0, 2}, {1, 3}, {7, 3}, {20, 3}};
  const std::vector<ZeroRun> zero_runs = {{{1, 10}, 2}, {{21, 1000}, 3}};
  EXPECT_EQ(FlattenParts(ListOverlays(records, zero_runs)),
            FlattenParts({{{0, 10}, {2, kLayerLimit}}, {{20, 1000}, {3, kLayerLimit}}}));
}

}  // namespace
}  // namespace petal
