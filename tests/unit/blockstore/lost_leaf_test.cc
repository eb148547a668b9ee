#include <gtest/gtest-spi.h>

#include "blockstore/index/block_index.h"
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

TEST_F(LostLeafTest, MutationBelowARecordOfALostLeafIsRefused) {
  GetStore().SetLayers(kSegment, {.head = 1});
  ASSERT_EQ(WriteDurably(0, MakeBlocks(1, 1000), /*layer=*/1), absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(DestroyLeaves());
  // The loss is unknown in the first round, and durable in the second.
  for (int round = 0; round < 2; ++round) {
    Write(0, MakeBlocks(9000), /*layer=*/0).IgnoreError();
    ASSERT_EQ(ReadValue(0, /*layer=*/1), std::nullopt);
    for (const Status& status :
         {Write(0, MakeBlocks(9000), /*layer=*/0), GetStore().Zero(kSegment, MakeStamp(0), {0, 1}),
          GetStore().Install(kSegment, {0, 1}, {0, 1}, {}, {}, /*log_change=*/false)})
      EXPECT_EQ(status.code(), StatusCode::kFailedPrecondition);
    EXPECT_EQ(ReadValue(0, /*layer=*/1), std::nullopt);
    ASSERT_EQ(WriteDurably(1, MakeBlocks(9001), /*layer=*/1), absl::OkStatus());
    ASSERT_EQ(GetStore().Install(kSegment, {1, 2}, {}, {}, {}, /*log_change=*/false),
              absl::OkStatus());
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
    ASSERT_EQ(host.Restart(), absl::OkStatus());
  }
}

// An owner continues in its layer until it learns of a snapshot, which may have been cancelled.
TEST_F(LostLeafTest, WriteInADeletedLayerReplacesALostRecord) {
  GetStore().SetLayers(kSegment, {.head = 1});
  ASSERT_EQ(WriteDurably(0, MakeBlocks(1, 1000), /*layer=*/1), absl::OkStatus());
  GetStore().SetLayers(kSegment, {.head = 2});
  ASSERT_NO_FATAL_FAILURE(DestroyLeaves());
  for (uint64_t block = 0; block < 2; ++block) {
    ASSERT_EQ(Write(block, MakeBlocks(9000), /*layer=*/1), absl::OkStatus());
    EXPECT_EQ(ReadValue(block, /*layer=*/2), 9000);
  }
}

// A sync from this replica transfers each of them.
TEST_F(LostLeafTest, KnownBugEachHoleHasALostRecordForEachSnapshot) {
  constexpr uint64_t kWriteCount = 64;
  constexpr uint64_t kStride = 17;
  LayerSet layers;
  while (layers.head < 128) layers.snapshots.push_back(layers.head++);
  GetStore().SetLayers(kSegment, layers);
  for (uint64_t i = 0; i < kWriteCount; ++i)
    ASSERT_EQ(WriteDurably(i * kStride, MakeBlocks(1), layers.head), absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(DestroyLeaves());
  const uint64_t record_count = host.ReadRecords(kSegment, kAllBlocks).value().records.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(record_count, kWriteCount * (kStride + layers.head)),
                          "record_count");
}

TEST_F(LostLeafTest, WritesOverALostLeafBelowManySnapshotsKeepItsPartsSmall) {
  constexpr uint64_t kWriteCount = 400;
  constexpr uint64_t kStride = 600;
  host.GetOptions().max_leaf_bytes = kBlockSize;
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  LayerSet layers;
  while (layers.head < 300) layers.snapshots.push_back(layers.head++);
  GetStore().SetLayers(kSegment, layers);
  for (uint64_t i = 0; i < kWriteCount; ++i)
    ASSERT_EQ(WriteDurably(i * kStride, MakeBlocks(1), layers.head), absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(DestroyLeaves());
  ASSERT_EQ(ReadValue(0, layers.head), std::nullopt);
  for (uint64_t i = 0; i < kWriteCount / 2; ++i)
    ASSERT_EQ(WriteDurably(i * kStride + 1, MakeBlocks(i + 2), layers.head), absl::OkStatus());

  // The read decodes one leaf. A page takes over 1 MiB by the cache's estimate.
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  const IndexPin pin = host.LoadIndex(kSegment, {kStride, kStride + 2}).value();
  EXPECT_LT(GetStore().GetUsage().cache_bytes, 32 * kMiB);
  EXPECT_EQ(ReadValue(kStride + 1, layers.head), 3);
  EXPECT_EQ(ReadValue(kStride + 1, layers.head - 1), std::nullopt);
}

TEST(LostPageTest, WriteAllocatesEntriesOnlyForItsOwnLayer) {
  LayerSet layers;
  while (layers.head < 300) layers.snapshots.push_back(layers.head++);
  BlockIndex index;
  for (Layer layer = 0; layer <= layers.head; ++layer) index.PutLostRecords({0, 9000}, layer, 7);
  FreeQueue freed;
  const IndexRecord record = {1000, layers.head, {100, 1}};
  index.Write({&record, 1}, layers, freed);
  index.Erase({1010, 1020}, {}, freed);
  index.Put(1015, 4, {IndexEntry::kLostLocation, 7});
  uint64_t allocated_count = 0;
  index.VisitRuns({0, 9000}, [&](const IndexPage& page, BlockRange) {
    for (const PageLayer& layer : page.GetLayers()) allocated_count += !layer.entries.IsUniform();
    return true;
  });
  EXPECT_EQ(allocated_count, 1);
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
