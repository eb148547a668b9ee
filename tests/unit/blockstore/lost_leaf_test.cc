#include <gtest/gtest-spi.h>

#include "simulation/checker/stored_leaves.h"
#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

class LostLeafTest : public StoreFixture {
 protected:
  LostLeafTest() { host.GetOptions().max_leaf_bytes = 200; }

  void DestroyLeaves() {
    GetStore().LimitIndexMemory(1);
    host.GetSimulation().RunFor(2s);
    host.Close();
    for (const StoredLeaf& leaf : FindStoredLeaves(host.GetDrive()))
      DestroyLeaf(host.GetDrive(), leaf);
    ASSERT_EQ(host.Open(), absl::OkStatus());
  }
};

// RecordKind::kLost forbids that order, but the store does not refuse it.
TEST_F(LostLeafTest, KnownBugWriteBelowARecordOfALostLeafBecomesVisible) {
  GetStore().SetLayers(kSegment, {.head = 1});
  ASSERT_EQ(WriteDurably(0, MakeBlocks(1, 1000), /*layer=*/1), absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(DestroyLeaves());
  ASSERT_EQ(ReadValue(0, /*layer=*/1), std::nullopt);

  WriteDurably(0, MakeBlocks(9000), /*layer=*/0).IgnoreError();
  const uint64_t value = ReadValue(0, /*layer=*/1).value_or(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, 1), "9000");
}

// The leaves of blocks [0, kEndBlock) are lost below 128 snapshots.
class LostRunTest : public LostLeafTest {
 protected:
  static constexpr uint64_t kStride = 97;
  static constexpr uint64_t kEndBlock = 15 * kStride;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(LostLeafTest::SetUp());
    while (layers.head < 128) layers.snapshots.push_back(layers.head++);
    GetStore().SetLayers(kSegment, layers);
    for (uint64_t block = 0; block < 64 * kStride; block += kStride)
      ASSERT_EQ(WriteDurably(block, MakeBlocks(1), layers.head), absl::OkStatus());
    ASSERT_NO_FATAL_FAILURE(DestroyLeaves());
    GetStore().LimitIndexMemory(1);
    pin = host.LoadIndex(kSegment, kAllBlocks).value();
  }

  BlockStore::RangeEnd FindLostRunEnd(uint64_t first_block, uint64_t end_block = kEndBlock) {
    return GetStore().FindLostRunEnd(kSegment, {first_block, end_block});
  }

  LayerSet layers;
  IndexPin pin;
};

TEST_F(LostRunTest, RunEndsAtABlockWithOtherRecords) {
  EXPECT_EQ(FindLostRunEnd(3).end, kEndBlock);
  EXPECT_EQ(FindLostRunEnd(3).record_count, (kEndBlock - 3) * (layers.head + 1));
  ASSERT_EQ(WriteDurably(10, MakeBlocks(2), layers.head), absl::OkStatus());
  ASSERT_EQ(GetStore().Zero(kSegment, MakeStamp(layers.head), {500, 600}), absl::OkStatus());
  ASSERT_EQ(GetStore().Install(kSegment, {700, 710}, {}, {}, {}, false), absl::OkStatus());
  const BlockRecord other_bound = {1030, 5, RecordKind::kLost, 1};
  ASSERT_EQ(GetStore().Install(kSegment, {1030, 1031}, {5, 6}, {&other_bound, 1}, {}, false),
            absl::OkStatus());
  const std::vector<BlockRange> runs = {{0, 10},     {10, 10},     {11, 500},
                                        {500, 600},  {600, 700},   {700, 700},
                                        {710, 1030}, {1030, 1031}, {1031, kEndBlock}};
  for (const BlockRange run : runs) EXPECT_EQ(FindLostRunEnd(run.begin).end, run.end) << run.begin;
  EXPECT_EQ(FindLostRunEnd(11, 20).end, 20);
}

// The records of one block exceed max_leaf_bytes.
TEST_F(LostRunTest, RunIsNeitherDividedIntoLeavesNorRewrittenRepeatedly) {
  ASSERT_EQ(WriteDurably(10, MakeBlocks(2), layers.head), absl::OkStatus());
  host.GetSimulation().RunFor(2s);
  EXPECT_LT(GetStore().GetUsage().metadata_used_bytes, 32 * kKiB);
  const uint64_t commit_counter = GetStore().GetCommitCounter();
  host.GetSimulation().RunFor(1s);
  EXPECT_EQ(GetStore().GetCommitCounter(), commit_counter);
}

}  // namespace
}  // namespace petal::blockstore
