#include <numeric>

#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

using BlockStoreTest = StoreFixture;

TEST_F(BlockStoreTest, LoneWriteTakesThreeBlocksAndTwoFlushes) {
  const DriveCounters before = host.GetDrive().GetCounters();
  ASSERT_TRUE(WriteDurably(5, MakeBlocks(1)).ok());
  const DriveCounters& after = host.GetDrive().GetCounters();
  EXPECT_EQ(after.written_bytes - before.written_bytes, 3 * kBlockSize);
  EXPECT_EQ(after.flush_count - before.flush_count, 2);
  EXPECT_EQ(GetStore().GetCommitCounter(), 1);
}

TEST_F(BlockStoreTest, OnlyLargeBatchesFlushADeviceWithNativeDurableWrites) {
  host.GetDrive().SetNativeDurableWrite(true);
  const uint64_t flush_count = host.GetDrive().GetCounters().flush_count;
  ASSERT_TRUE(WriteDurably(0, MakeBlocks(1)).ok());
  EXPECT_EQ(host.GetDrive().GetCounters().flush_count, flush_count);
  ASSERT_TRUE(WriteDurably(1, MakeBlocks(2, 512)).ok());
  EXPECT_EQ(host.GetDrive().GetCounters().flush_count, flush_count + 1);
  ASSERT_TRUE(host.Restart().ok());
  EXPECT_TRUE(host.Read(kSegment, 0, {0, 513}).value() == MakeBlocks(1, 513));
}

TEST_F(BlockStoreTest, BatchOfScatteredBlocksIsOneDataWrite) {
  const DriveCounters before = host.GetDrive().GetCounters();
  for (uint64_t i = 1; i <= 32; ++i) ASSERT_TRUE(Write(i * 1000, MakeBlocks(i)).ok());
  EXPECT_EQ(ReadValue(2000), 2);
  ASSERT_TRUE(host.WaitDurable().ok());
  const DriveCounters& after = host.GetDrive().GetCounters();
  EXPECT_EQ(after.write_count - before.write_count, 3);
  EXPECT_EQ(after.read_count, before.read_count);
}

TEST_F(BlockStoreTest, SkewedWritesMergeOnAFullDeviceAndKeepTheirData) {
  std::vector<uint64_t> values(GetStore().GetUsage().capacity_bytes / kBlockSize * 85 / 100);
  std::iota(values.begin(), values.end(), 1);
  for (uint64_t i = 0; i < values.size(); ++i) ASSERT_TRUE(Write(i, MakeBlocks(values[i])).ok());
  Random& random = host.GetSimulation().GetRandom();
  uint64_t next_value = values.size() + 1;
  // Writes batches of 16 blocks, 80% of them to a fifth of the data. Returns the device writes.
  const auto write_batches = [&](int batch_count) {
    const uint64_t write_count = host.GetDrive().GetCounters().write_count;
    for (int i = 0; i < 16 * batch_count; ++i) {
      if (i % 16 == 0) {
        GetStore().SetProgress(kSegment, {.horizon = {1, sequence}});
        EXPECT_EQ(host.WaitDurable(), absl::OkStatus());
      }
      const uint64_t block = random.DrawBelow(values.size() / (random.DrawChance(0.75) ? 5 : 1));
      EXPECT_EQ(Write(block, MakeBlocks(values[block] = next_value++)), absl::OkStatus());
    }
    return host.GetDrive().GetCounters().write_count - write_count;
  };
  write_batches(800);
  EXPECT_LT(write_batches(200), 12 * 200);
  ASSERT_TRUE(host.WaitDurable().ok());
  ASSERT_TRUE(host.Restart().ok());
  for (uint64_t i = 0; i < values.size(); ++i) ASSERT_EQ(ReadValue(i), values[i]);
}

TEST_F(BlockStoreTest, OneReadCoversAnExtentWithShortGaps) {
  std::string expected = MakeBlocks(1, 32);
  ASSERT_TRUE(WriteDurably(0, expected).ok());
  const uint64_t replaced_offset = FindOffset(3);
  const auto overwrite = [&](uint64_t block, const std::string& data) {
    expected.replace(block * kBlockSize, data.size(), data);
    ASSERT_TRUE(Write(block, data).ok());
  };
  overwrite(10, MakeBlocks(100, 4));
  overwrite(2, MakeBlocks(200));
  ASSERT_TRUE(GetStore().Zero(kSegment, MakeStamp(), {20, 21}).ok());
  expected.replace(20 * kBlockSize, kBlockSize, MakeBlocks(0));
  ASSERT_TRUE(host.WaitDurable().ok());
  overwrite(25, MakeBlocks(300));  // Read from memory.
  const uint64_t read_count = host.GetDrive().GetCounters().read_count;
  EXPECT_TRUE(host.Read(kSegment, 0, {0, 32}).value() == expected);
  EXPECT_EQ(host.GetDrive().GetCounters().read_count - read_count, 3);

  host.GetDrive().MakeUnreadable(replaced_offset);
  EXPECT_TRUE(host.Read(kSegment, 0, {0, 32}).value() == expected);
  host.GetDrive().MakeUnreadable(FindOffset(101));
  const RecordSet set = host.ReadRecords(kSegment, {0, 32}).value();
  EXPECT_EQ(std::ranges::count(set.records, RecordKind::kDamaged, &BlockRecord::kind), 1);
  EXPECT_EQ(set.records.at(11).kind, RecordKind::kDamaged);
}

TEST_F(BlockStoreTest, FullDeviceAcceptsOverwritesAndRegainsSpace) {
  const uint64_t capacity = GetStore().GetUsage().capacity_bytes / kBlockSize;
  const std::function<void()> free_space[] = {
      [&] { EXPECT_TRUE(GetStore().Zero(kSegment, MakeStamp(), kAllBlocks).ok()); },
      [&] { GetStore().DeleteReplica(kSegment); },
      [&] {
        GetStore().SetLayers(kSegment, {.head = 1, .snapshots = {0}});
        EXPECT_TRUE(GetStore().Zero(kSegment, MakeStamp(1), kAllBlocks).ok());
        EXPECT_EQ(ReadValue(1, 0), 2);
        GetStore().SetLayers(kSegment, {.head = 1});
        ASSERT_TRUE(host.WaitDurable().ok());
        ASSERT_TRUE(host.Restart().ok());
        host.GetSimulation().RunFor(1s);
      }};
  for (const auto& function : free_space) {
    for (uint64_t i = 0; i < capacity; ++i) ASSERT_TRUE(WriteDurably(i, MakeBlocks(i + 1)).ok());
    EXPECT_TRUE(absl::IsResourceExhausted(Write(capacity, MakeBlocks(1))));
    for (uint64_t i = 0; i < 10; ++i) ASSERT_TRUE(WriteDurably(64, MakeBlocks(1, 64)).ok());
    function();
    EXPECT_EQ(GetStore().GetUsage().used_bytes, 0);
  }
  EXPECT_GT(GetCoverageCounts()["blockstore.checkpoint_finished"], 0);
}

TEST_F(BlockStoreTest, DamagedRecordThatKeepsItsBlockFreesNoSpace) {
  uint64_t block_count = 0;
  while (WriteDurably(block_count, MakeBlocks(1)).ok()) ++block_count;
  RecordSet set = host.ReadRecords(kSegment, {0, 1}).value();
  set.records.push_back({0, 1, RecordKind::kData, set.records.at(0).checksum});
  set.records[0].kind = RecordKind::kDamaged;
  EXPECT_TRUE(absl::IsResourceExhausted(
      GetStore().Install(kSegment, {0, 1}, {}, set.records, AsBytes(set.data), false)));
}

TEST_F(BlockStoreTest, BurstOfMutationsLargerThanTheLogBecomesDurable) {
  ASSERT_TRUE(WriteDurably(0, MakeBlocks(1)).ok());
  for (Epoch epoch = 1; epoch <= 100'000; ++epoch) {
    GetStore().SetProgress(kSegment, {.join_epoch = epoch});
  }
  ASSERT_TRUE(host.WaitDurable().ok());
  ASSERT_TRUE(host.Restart().ok());
  EXPECT_EQ(GetStore().GetProgress(kSegment).join_epoch, 100'000);
  EXPECT_EQ(ReadValue(0), 1);
}

TEST_F(BlockStoreTest, FullMetadataSurvivesRestartsAndRegainsSpace) {
  Status status;
  while (status.ok()) status = GetStore().Zero(kSegment, MakeStamp(), {0, 1});
  EXPECT_TRUE(absl::IsResourceExhausted(status));
  EXPECT_TRUE(absl::IsResourceExhausted(Write(0, MakeBlocks(1, 2))));
  const std::deque<Change> changes = GetStore().GetChanges(kSegment);
  // Each checkpoint spans several restarts.
  for (int round = 0; round < 40; ++round) {
    for (int i = 0; i < 200; ++i) GetStore().SetProgress(kSegment, {});
    ASSERT_TRUE(host.WaitDurable().ok());
    ASSERT_TRUE(host.Restart().ok());
  }
  EXPECT_TRUE(GetStore().GetChanges(kSegment) == changes);
  GetStore().SetProgress(kSegment, {.horizon = {1, sequence}});
  host.GetSimulation().RunFor(1s);
  EXPECT_EQ(GetStore().GetUsage().used_bytes, 0);
  EXPECT_TRUE(WriteDurably(0, MakeBlocks(1)).ok());
}

TEST_F(BlockStoreTest, UnadmittedReplicasFailTheStoreAndKeepItsDurableState) {
  ASSERT_TRUE(WriteDurably(0, MakeBlocks(1)).ok());
  for (DiskId disk = 100; disk < 200'000; ++disk) GetStore().SetProgress({disk, 0}, {});
  EXPECT_TRUE(absl::IsResourceExhausted(host.WaitDurable()));
  ASSERT_TRUE(host.Restart().ok());
  EXPECT_EQ(ReadValue(0), 1);
}

TEST_F(BlockStoreTest, ZeroOfAWholeSegmentWithAGapTakesConstantSpace) {
  GetStore().SetLayers(kSegment, {.head = 1, .snapshots = {0}});
  GetStore().SetProgress(kSegment, {.gap = Gap{}});
  ASSERT_TRUE(GetStore().Zero(kSegment, MakeStamp(1), kAllBlocks).ok());
  const uint64_t block = kSegmentBlockLimit - 1;
  ASSERT_TRUE(WriteDurably(block, MakeBlocks(9), 0).ok());
  ASSERT_TRUE(host.Restart().ok());
  EXPECT_LT(GetStore().GetUsage().metadata_used_bytes, kKiB);
  EXPECT_EQ(ReadValue(block, 0), 9);
  EXPECT_EQ(ReadValue(block, 1), 0);
  EXPECT_EQ(GetStore().FindRangeEnd(kSegment, kAllBlocks, Tombstones::kAll, 5000).end, 5000);
}

TEST_F(BlockStoreTest, EachOfManySnapshotsKeepsItsContent) {
  LayerSet layers;
  for (Layer layer = 0; layer < 300; ++layer) {
    ASSERT_TRUE(Write(layer, MakeBlocks(layer + 1, 2), layer).ok());
    EXPECT_EQ(ReadValue(layer + 1, layer), layer + 2);
    layers.snapshots.push_back(layers.head++);
    GetStore().SetLayers(kSegment, layers);
  }
  for (Layer layer = 0; layer < 300; ++layer) {
    EXPECT_EQ(ReadValue(layer, layers.head), layer + 1);
    EXPECT_EQ(ReadValue(layer + 2, layer), 0);
  }
}

TEST_F(BlockStoreTest, LocationIsNotReusedUnderARead) {
  ASSERT_TRUE(WriteDurably(0, MakeBlocks(1)).ok());
  host.GetDrive().GetOptions() = {.min_latency = 8s, .max_latency = 8s};
  std::string data;
  const BlockRange blocks = {0, 1};
  GetStore().ReadRecords(kSegment, {&blocks, 1}, Tombstones::kAll,
                         [&](StatusOr<RecordSet> set) { data = set->data; });
  host.GetDrive().GetOptions() = {};
  Status status;
  while (status.ok()) status = WriteDurably(0, MakeBlocks(2, 64));
  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_GT(GetStore().GetOldestOperationAge(), 1ms);
  host.GetSimulation().RunFor(10s);
  EXPECT_TRUE(data == MakeBlocks(1));
  EXPECT_EQ(GetStore().GetOldestOperationAge(), 0s);
  EXPECT_TRUE(WriteDurably(0, MakeBlocks(2, 64)).ok());
}

TEST_F(BlockStoreTest, DamagedBlocksFailAloneAndCanBeRepaired) {
  ASSERT_TRUE(WriteDurably(0, MakeBlocks(1, 3)).ok());
  const RecordSet intact = host.ReadRecords(kSegment, kAllBlocks).value();
  ASSERT_TRUE(WriteDurably(9, MakeBlocks(9)).ok());
  host.GetDrive().FlipBit(FindOffset(1) + 77);
  host.GetDrive().MakeUnreadable(FindOffset(3));
  ASSERT_TRUE(host.Restart().ok());
  EXPECT_TRUE(absl::IsDataLoss(host.Read(kSegment, 0, {0, 1}).status()));
  EXPECT_TRUE(absl::IsDataLoss(host.Read(kSegment, 0, {2, 3}).status()));
  const RecordSet damaged = host.ReadRecords(kSegment, {0, 3}).value();
  EXPECT_EQ(damaged.records.at(0).kind, RecordKind::kDamaged);
  EXPECT_EQ(damaged.records.at(2).kind, RecordKind::kDamaged);
  EXPECT_TRUE(damaged.data == MakeBlocks(2));

  const auto install = [&](SegmentId segment) {
    return GetStore().Install(segment, {0, 3}, {}, intact.records, AsBytes(intact.data), false);
  };
  EXPECT_TRUE(absl::IsDataLoss(install({7, 4})));
  ASSERT_TRUE(install(kSegment).ok());
  EXPECT_TRUE(host.Read(kSegment, 0, {0, 3}).value() == MakeBlocks(1, 3));
}

TEST_F(BlockStoreTest, ReadErrorsOfTheWholeDeviceAreNoDamage) {
  ASSERT_TRUE(WriteDurably(0, MakeBlocks(1, 64)).ok());
  int damaged_count = 0;
  GetStore().SetDamageHandler([&](uint32_t, uint32_t) { ++damaged_count; });
  host.GetDrive().GetOptions().read_error_probability = 1;
  EXPECT_EQ(host.Read(kSegment, 0, {0, 64}).status().code(), StatusCode::kDataLoss);
  EXPECT_TRUE(host.ReadRecords(kSegment, {0, 64}).value().has_read_error);
  EXPECT_EQ(damaged_count, 0);

  host.GetDrive().GetOptions().read_error_probability = 0;
  for (const uint64_t value : {3, 4, 20}) host.GetDrive().MakeUnreadable(FindOffset(value));
  EXPECT_EQ(host.Read(kSegment, 0, {0, 64}).status().code(), StatusCode::kDataLoss);
  EXPECT_EQ(damaged_count, 3);
}

TEST_F(BlockStoreTest, ReadsThatAResetFailsTogetherAreRepeated) {
  constexpr uint64_t kReadCount = 64;
  ASSERT_TRUE(WriteDurably(0, MakeBlocks(1, kReadCount)).ok());
  int damaged_count = 0;
  GetStore().SetDamageHandler([&](uint32_t, uint32_t) { ++damaged_count; });
  SimulatedDrive& drive = host.GetDrive();
  drive.GetOptions() = {.min_latency = 500ms, .max_latency = 500ms, .read_error_probability = 1};
  uint64_t success_count = 0;
  for (uint64_t block = 0; block < kReadCount; ++block) {
    GetStore().Read(kSegment, 0, {block, block + 1},
                    [&](const Status& status, ByteSpan) { success_count += status.ok() ? 1 : 0; });
  }
  ASSERT_TRUE(host.GetSimulation().RunUntil(
      [&] { return drive.GetCounters().error_count == kReadCount; }, 1s));
  drive.GetOptions() = {};
  host.GetSimulation().RunFor(1s);
  EXPECT_GE(success_count, kReadCount - 1);
  EXPECT_LE(damaged_count, 1);
}

// The kernel merges concurrent reads of adjacent blocks, and they then fail together.
TEST_F(BlockStoreTest, NeighboursOfAnUnreadableBlockAreReadOneAtATime) {
  ASSERT_TRUE(WriteDurably(0, MakeBlocks(1, 8)).ok());
  host.GetDrive().MakeUnreadable(FindOffset(3));
  host.GetDrive().GetOptions() = {.min_latency = 10ms, .max_latency = 10ms};
  const Duration start_time = host.GetSimulation().GetElapsedTime();
  int damaged_count = 0;
  GetStore().SetDamageHandler([&](uint32_t, uint32_t) { ++damaged_count; });
  ASSERT_TRUE(host.ReadRecords(kSegment, {0, 8}).ok());
  EXPECT_EQ(damaged_count, 1);
  EXPECT_GE(host.GetSimulation().GetElapsedTime() - start_time, 90ms);
}

TEST_F(BlockStoreTest, FailedWriteOrFlushFailsTheStoreForGood) {
  for (const DriveOptions& options :
       {DriveOptions{.write_error_probability = 1}, DriveOptions{.flush_error_probability = 1}}) {
    ASSERT_TRUE(WriteDurably(0, MakeBlocks(1)).ok());
    host.GetDrive().GetOptions() = options;
    const Status failure = WriteDurably(1, MakeBlocks(2));
    host.GetDrive().GetOptions() = {};
    EXPECT_FALSE(failure.ok());
    EXPECT_EQ(GetStore().GetHealth(), failure);
    EXPECT_EQ(Write(0, MakeBlocks(3)), failure);
    EXPECT_EQ(host.WaitDurable(), failure);
    EXPECT_EQ(ReadValue(0), 1);
    EXPECT_EQ(host.ReadRecords(kSegment, kAllBlocks).status(), failure);
    ASSERT_TRUE(host.Restart().ok());
    EXPECT_EQ(ReadValue(0), 1);
  }
}

TEST_F(BlockStoreTest, InvalidArgumentsChangeNothing) {
  EXPECT_TRUE(absl::IsInvalidArgument(Write(kSegmentBlockLimit - 1, MakeBlocks(1, 2))));
  EXPECT_TRUE(absl::IsInvalidArgument(Write(0, "partial block")));
  EXPECT_TRUE(absl::IsInvalidArgument(GetStore().Zero(kSegment, MakeStamp(), {2, 1})));
  const BlockRecord duplicates[] = {{0, 0, RecordKind::kZero}, {0, 0, RecordKind::kZero}};
  EXPECT_TRUE(
      absl::IsInvalidArgument(GetStore().Install(kSegment, {0, 1}, {}, duplicates, {}, true)));
  EXPECT_TRUE(absl::IsInvalidArgument(host.Read(kSegment, 0, kAllBlocks).status()));
  EXPECT_TRUE(GetStore().ListReplicas().empty());
}

TEST_F(BlockStoreTest, CallbackMayDestroyTheStore) {
  int callback_count = 0;
  const auto close_store = [&](const Status&, auto...) {
    ++callback_count;
    host.Close();
  };
  ASSERT_TRUE(Write(0, MakeBlocks(1)).ok());
  for (int i = 0; i < 2; ++i) GetStore().WaitDurable(close_store);
  host.GetSimulation().RunFor(1s);
  ASSERT_TRUE(host.Open().ok());
  for (int i = 0; i < 2; ++i) GetStore().Read(kSegment, 0, {0, 1}, close_store);
  host.GetSimulation().RunFor(1s);
  EXPECT_EQ(callback_count, 2);
}

}  // namespace
}  // namespace petal::blockstore
