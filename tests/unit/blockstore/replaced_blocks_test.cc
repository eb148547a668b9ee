#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

// The parameter is whether the index is paged.
class ReplacedBlocksTest : public StoreFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    host.GetOptions().checkpoint_interval_bytes = 16 * kKiB;
    StoreFixture::SetUp();
    GetStore().EnableReplacedBlocks();
    for (uint64_t block = 0; block < 64; ++block) WriteAfterWatermark(block, block + 1);
    if (GetParam()) GetStore().LimitIndexMemory(1);
    host.GetSimulation().RunFor(2s);
    old_records_ = host.ReadRecords(kSegment, {0, 1})->records;
    old_records_.front().kind = RecordKind::kDamaged;
    WriteAfterWatermark(0, 100);
    host.GetSimulation().RunFor(1s);
  }

  void Restart() {
    ASSERT_EQ(host.Restart(), absl::OkStatus());
    GetStore().EnableReplacedBlocks();
  }

  void Acknowledge(SegmentId segment) {
    ReplicaProgress progress = GetStore().GetProgress(segment);
    progress.acknowledged = progress.last;
    GetStore().SetProgress(segment, progress);
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  }

  // The watermark stays at its present value.
  Status WriteWithoutWatermark(uint64_t first_block, const std::string& data) {
    const WriteStamp stamp = {{1, ++sequence}, GetStore().GetProgress(kSegment).acknowledged};
    Status status = GetStore().Write(kSegment, stamp, first_block, AsBytes(data));
    for (int count = 0; count < 3 && absl::IsUnavailable(status); ++count) {
      host.GetSimulation().RunFor(100ms);
      status = GetStore().Write(kSegment, stamp, first_block, AsBytes(data));
    }
    return status.ok() ? host.WaitDurable() : status;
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

  void RunCheckpointsAndRestart() {
    const uint64_t checkpoint_count = GetCoverageCounts()["blockstore.checkpoint_finished"];
    for (int count = 0;
         GetCoverageCounts()["blockstore.checkpoint_finished"] < checkpoint_count + 2; ++count) {
      ASSERT_LT(count, 100);
      WriteOtherSegment(100);
    }
    ASSERT_NO_FATAL_FAILURE(Restart());
    WriteOtherSegment(8);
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
    ASSERT_NO_FATAL_FAILURE(Restart());
  }
  WriteAfterWatermark(1, 101);
  EXPECT_TRUE(ReadReplacedData().empty());
}

TEST_P(ReplacedBlocksTest, DataStaysOverCheckpoints) {
  ASSERT_NO_FATAL_FAILURE(RunCheckpointsAndRestart());
  EXPECT_TRUE(ReadReplacedData() == MakeBlocks(1));
}

TEST_P(ReplacedBlocksTest, DataStaysOverCheckpointsOfAnOverflowedLog) {
  host.Close();
  host.GetOptions().log_block_count = 1;
  ASSERT_NO_FATAL_FAILURE(SetUp());
  ASSERT_NO_FATAL_FAILURE(RunCheckpointsAndRestart());
  ASSERT_GT(GetCoverageCounts()["blockstore.log_overflow"], 0);
  EXPECT_TRUE(ReadReplacedData() == MakeBlocks(1));
}

TEST_P(ReplacedBlocksTest, DataOfALargeTrimStaysUntilItIsAcknowledged) {
  WriteAfterWatermark(0, 1);
  TrimAfterWatermark(kAllBlocks);
  ASSERT_NO_FATAL_FAILURE(RunCheckpointsAndRestart());
  EXPECT_TRUE(ReadReplacedData() == MakeBlocks(1));
  EXPECT_EQ(GetStore().GetKeptBlockCount(kSegment), 64);
  Acknowledge(kSegment);
  EXPECT_TRUE(ReadReplacedData().empty());
}

TEST_P(ReplacedBlocksTest, DataOfADeletedSnapshotStaysUnderAnUnacknowledgedWrite) {
  WriteAfterWatermark(0, 1);
  GetStore().SetLayers(kSegment, {.head = 1, .snapshots = {0}});
  ++sequence;
  ASSERT_EQ(GetStore().Write(kSegment, {{1, sequence}, {1, sequence - 1}, /*layer=*/1}, 0,
                             AsBytes(MakeBlocks(100))),
            absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(RunCheckpointsAndRestart());
  GetStore().SetLayers(kSegment, {.head = 1});
  ASSERT_NO_FATAL_FAILURE(RunCheckpointsAndRestart());
  EXPECT_TRUE(ReadReplacedData() == MakeBlocks(1));
  Acknowledge(kSegment);
  EXPECT_EQ(GetStore().GetKeptBlockCount(kSegment), 0);
}

TEST_P(ReplacedBlocksTest, DataStaysUnderAWhiteout) {
  WriteAfterWatermark(0, 1);
  ++sequence;
  ASSERT_EQ(GetStore().WriteRecords(kSegment, {{1, sequence}, {1, sequence - 1}}, {0, 1},
                                    {.records = {{.kind = RecordKind::kWhiteout}}}),
            absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(RunCheckpointsAndRestart());
  EXPECT_TRUE(ReadReplacedData() == MakeBlocks(1));
}

TEST_P(ReplacedBlocksTest, DataStaysBehindOver32MiBOfUnacknowledgedWrites) {
  host.Close();
  host.GetDrive().Enlarge(64 * kMiB);
  ASSERT_NO_FATAL_FAILURE(SetUp());
  WriteAfterWatermark(0, 1);
  Acknowledge(kSegment);
  for (int count = 0; count < 140; ++count)
    ASSERT_EQ(WriteWithoutWatermark(1, MakeBlocks(1000, 64)), absl::OkStatus());
  ASSERT_EQ(WriteWithoutWatermark(0, MakeBlocks(100)), absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(RunCheckpointsAndRestart());
  EXPECT_TRUE(ReadReplacedData() == MakeBlocks(1));
}

TEST_P(ReplacedBlocksTest, WriteWaitsInsteadOfReusingAKeptBlock) {
  Status status;
  for (int count = 0; count < 5000 && status.ok(); ++count)
    status = WriteWithoutWatermark(1, MakeBlocks(1000));
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  EXPECT_TRUE(GetStore().NeedsKeptBlocks());
  ASSERT_NO_FATAL_FAILURE(Restart());
  EXPECT_TRUE(ReadReplacedData() == MakeBlocks(1));
  Acknowledge(kSegment);
  EXPECT_EQ(WriteWithoutWatermark(1, MakeBlocks(1000)), absl::OkStatus());
}

TEST_P(ReplacedBlocksTest, ReleaseSurvivesARestart) {
  TrimAfterWatermark({0, 64});
  Acknowledge(kSegment);
  ASSERT_NO_FATAL_FAILURE(Restart());
  EXPECT_EQ(GetStore().GetKeptBlockCount(), 0);
}

TEST_P(ReplacedBlocksTest, DataOfAnEarlierRunStaysUntilTheGapCloses) {
  ReplicaProgress progress = GetStore().GetProgress(kSegment);
  progress.gap = Gap{.base = progress.last, .watermark = progress.acknowledged};
  progress.last = progress.run_start = progress.acknowledged = {2, 0};
  GetStore().SetProgress(kSegment, progress);
  for (uint64_t count = 1; count <= 10; ++count) {
    ASSERT_EQ(GetStore().Write(kSegment, {{2, count}, {2, count - 1}}, 1, AsBytes(MakeBlocks(7))),
              absl::OkStatus());
  }
  ASSERT_NO_FATAL_FAILURE(RunCheckpointsAndRestart());
  EXPECT_TRUE(ReadReplacedData() == MakeBlocks(1));
  EXPECT_EQ(GetStore().GetKeptBlockCount(kSegment), 2);
  progress = GetStore().GetProgress(kSegment);
  progress.gap.reset();
  GetStore().SetProgress(kSegment, progress);
  EXPECT_EQ(GetStore().GetKeptBlockCount(kSegment), 1);
}

TEST_P(ReplacedBlocksTest, DataOfAnEarlierRunStaysUntilItIsInstalledOrUnneeded) {
  GetStore().EnableCommitPairs();
  WriteAfterWatermark(0, 1);
  const RecordSet second_block = host.ReadRecords(kSegment, {1, 2}).value();
  TrimAfterWatermark({0, 64});
  ReplicaProgress progress = GetStore().GetProgress(kSegment);
  progress.gap = Gap{.base = progress.last, .watermark = progress.acknowledged};
  progress.last = progress.run_start = progress.acknowledged = {2, 0};
  GetStore().SetProgress(kSegment, progress);
  ASSERT_EQ(GetStore().GetKeptBlockCount(kSegment), 64);

  std::array checksums = {old_records_.front().checksum, second_block.records.front().checksum};
  std::ranges::sort(checksums);
  GetStore().ReleaseReplacedBlocks(kSegment, progress.run_start, checksums);
  EXPECT_EQ(GetStore().GetKeptBlockCount(kSegment), 2);
  ASSERT_EQ(GetStore().Install(kSegment, {1, 2}, {}, second_block.records,
                               AsBytes(second_block.data), /*log_change=*/false),
            absl::OkStatus());
  ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(Restart());
  EXPECT_EQ(GetStore().GetKeptBlockCount(kSegment), 1);
  ASSERT_NO_FATAL_FAILURE(RunCheckpointsAndRestart());
  EXPECT_TRUE(ReadReplacedData() == MakeBlocks(1));
  EXPECT_EQ(ReadValue(1), 2);
}

INSTANTIATE_TEST_SUITE_P(Indexes, ReplacedBlocksTest, testing::Bool());

}  // namespace
}  // namespace petal::blockstore
