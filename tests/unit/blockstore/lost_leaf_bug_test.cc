#include <gtest/gtest-spi.h>

#include "simulation/checker/stored_leaves.h"
#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

class LostLeafBugTest : public StoreFixture {
 protected:
  LostLeafBugTest() { host.GetOptions().max_leaf_bytes = 200; }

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
TEST_F(LostLeafBugTest, KnownBugWriteBelowARecordOfALostLeafBecomesVisible) {
  GetStore().SetLayers(kSegment, {.head = 1});
  ASSERT_EQ(WriteDurably(0, MakeBlocks(1, 1000), /*layer=*/1), absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(DestroyLeaves());
  ASSERT_EQ(ReadValue(0, /*layer=*/1), std::nullopt);

  WriteDurably(0, MakeBlocks(9000), /*layer=*/0).IgnoreError();
  const uint64_t value = ReadValue(0, /*layer=*/1).value_or(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, 1), "9000");
}

// A restoration lists each of them several times.
TEST_F(LostLeafBugTest, KnownBugEachHoleHasALostRecordForEachSnapshot) {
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

}  // namespace
}  // namespace petal::blockstore
