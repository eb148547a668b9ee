#include <gtest/gtest-spi.h>

#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

// The parameter is whether the index is paged.
class ReplacedBlocksTest : public StoreFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    host.GetOptions().checkpoint_interval_bytes = 16 * kKiB;
    StoreFixture::SetUp();
    for (uint64_t block = 0; block < 64; ++block) WriteAfterWatermark(block, block + 1);
    if (GetParam()) GetStore().LimitIndexMemory(1);
    host.GetSimulation().RunFor(2s);
    old_records_ = host.ReadRecords(kSegment, {0, 1})->records;
    old_records_.front().kind = RecordKind::kDamaged;
    WriteAfterWatermark(0, 100);
    host.GetSimulation().RunFor(1s);
  }

  // All earlier writes are acknowledged.
  void WriteAfterWatermark(uint64_t block, uint64_t value, SegmentId segment = kSegment) {
    ++sequence;
    ASSERT_EQ(GetStore().Write(segment, {{1, sequence}, {1, sequence - 1}}, block,
                               AsBytes(MakeBlocks(value))),
              absl::OkStatus());
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  }

  void TrimAfterWatermark(BlockRange blocks) {
    ++sequence;
    ASSERT_EQ(GetStore().Zero(kSegment, {{1, sequence}, {1, sequence - 1}}, blocks),
              absl::OkStatus());
    host.GetSimulation().RunFor(1s);
  }

  // Reuses the freed locations.
  void WriteOtherSegment(uint64_t block_count) {
    for (uint64_t block = 0; block < block_count; ++block) WriteAfterWatermark(block, 200, {8, 0});
  }

  std::string ReadReplacedData() {
    std::optional<std::string> data;
    GetStore().ReadReplacedRecords(
        kSegment, old_records_, [&](const StatusOr<RecordSet>& records) { data = records->data; });
    host.GetSimulation().RunUntil([&] { return data.has_value(); }, 1s);
    return data.value_or("no result");
  }

  std::vector<BlockRecord> old_records_;
};

TEST_P(ReplacedBlocksTest, DataStaysOverRestartsUntilTheWriteIsAcknowledged) {
  for (int count = 0; count < 3; ++count) {
    WriteOtherSegment(8);
    EXPECT_TRUE(ReadReplacedData() == MakeBlocks(1));
    ASSERT_EQ(host.Restart(), absl::OkStatus());
  }
  WriteAfterWatermark(1, 101);
  EXPECT_TRUE(ReadReplacedData().empty());
}

TEST_P(ReplacedBlocksTest, DataStaysOverCheckpoints) {
  // A whiteout raises the format version.
  const BlockRecord whiteout{.kind = RecordKind::kWhiteout};
  ASSERT_EQ(GetStore().Install({9, 0}, {0, 1}, {}, {&whiteout, 1}, {}, false), absl::OkStatus());
  const uint64_t checkpoint_count = GetCoverageCounts()["blockstore.checkpoint_finished"];
  WriteOtherSegment(1000);
  ASSERT_GT(GetCoverageCounts()["blockstore.checkpoint_finished"], checkpoint_count + 1);
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  WriteOtherSegment(8);
  EXPECT_TRUE(ReadReplacedData() == MakeBlocks(1));
}

TEST_P(ReplacedBlocksTest, TrimmedDataStaysUntilItIsReleased) {
  WriteAfterWatermark(0, 1);
  TrimAfterWatermark({0, 64});
  EXPECT_TRUE(ReadReplacedData() == MakeBlocks(1));
  GetStore().ReleaseReplacedBlocks(kSegment, {1, sequence});
  EXPECT_TRUE(ReadReplacedData().empty());
}

TEST_P(ReplacedBlocksTest, KnownBugLargeTrimKeepsNoData) {
  WriteAfterWatermark(0, 1);
  TrimAfterWatermark(kAllBlocks);
  const bool is_kept = !ReadReplacedData().empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

INSTANTIATE_TEST_SUITE_P(Indexes, ReplacedBlocksTest, testing::Bool());

}  // namespace
}  // namespace petal::blockstore
