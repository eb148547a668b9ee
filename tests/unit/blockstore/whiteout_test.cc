#include "blockstore/device_format.h"
#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

class WhiteoutTest : public StoreFixture {
 protected:
  Status WriteWhiteout(uint64_t block, Layer layer) {
    return GetStore().WriteRecords(kSegment, MakeStamp(layer), {block, block + 1},
                                   {{{block, layer, RecordKind::kWhiteout}}});
  }
};

TEST_F(WhiteoutTest, FreesDataAndOutlivesCompactionAndRestart) {
  ASSERT_TRUE(Write(5, MakeBlocks(1), 1).ok());
  ASSERT_TRUE(WriteWhiteout(5, 1).ok());
  ASSERT_TRUE(WriteWhiteout(6, 2).ok());
  GetStore().EnableIndexCompaction();
  GetStore().SetLayers(kSegment, {.head = 3});
  host.GetSimulation().RunFor(1s);
  EXPECT_NE(GetCoverageCounts()["blockstore.index_compacted"], 0);
  ASSERT_TRUE(host.WaitDurable().ok());
  ASSERT_TRUE(host.Restart().ok());

  const std::vector<AllocatedExtent> extents = GetStore().GetExtents(kSegment, 3, kAllBlocks);
  ASSERT_EQ(extents.size(), 1);
  EXPECT_EQ(extents[0].blocks, (BlockRange{5, 7}));
  EXPECT_TRUE(extents[0].is_whiteout);
  EXPECT_EQ(ReadValue(5, 3), 0);
  EXPECT_EQ(GetStore().GetUsedBytes(kSegment), 0);
  EXPECT_TRUE(GetStore().ListDamagedBlocks(kSegment).empty());
}

TEST_F(WhiteoutTest, WriteOfRecordsReplacesEveryHigherLayerUnderOneVersion) {
  GetStore().SetLayers(kSegment, {.head = 3, .snapshots = {1, 2}});
  ASSERT_TRUE(Write(5, MakeBlocks(1), 2).ok());
  const std::string data = MakeBlocks(2);
  const RecordSet content{
      {{5, 0, RecordKind::kData, ComputeDataChecksum(kSegment, 5, AsBytes(data))},
       {5, 3, RecordKind::kWhiteout}},
      data};
  ASSERT_TRUE(GetStore().WriteRecords(kSegment, MakeStamp(0), {5, 6}, content).ok());
  ASSERT_TRUE(host.WaitDurable().ok());
  ASSERT_TRUE(host.Restart().ok());

  EXPECT_EQ(ReadValue(5, 2), 2);
  EXPECT_EQ(ReadValue(5, 3), 0);
  EXPECT_EQ(GetStore().GetChanges(kSegment).back(), (Change{{1, 2}, {5, 6}, 0}));
}

}  // namespace
}  // namespace petal::blockstore
