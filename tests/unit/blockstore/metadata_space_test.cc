// The space that the index and the change logs take, and their compaction.

#include <gtest/gtest-spi.h>

#include <map>

#include "blockstore/device_format.h"
#include "unit/blockstore/log_locations.h"
#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

class MetadataSpaceTest : public StoreFixture {
 protected:
  // Formats the drive with the log share of a 4 TB device.
  void SetUp() override {
    host.GetOptions().log_block_count = host.GetDrive().GetSize() / kBlockSize / 62;
    StoreFixture::SetUp();
    GetStore().EnableIndexCompaction();
  }

  StoreUsage GetUsage() { return GetStore().GetUsage(); }
  void TrimChanges() {
    ReplicaProgress progress = GetStore().GetProgress(kSegment);
    progress.horizon = progress.last;
    GetStore().SetProgress(kSegment, progress);
  }

  // Writes every `stride`-th block until the device is full, and returns their number.
  uint64_t FillDevice(uint64_t stride) {
    for (uint64_t count = 0;; ++count) {
      const Status status = WriteDurably(count * stride, MakeBlocks(count + 1));
      TrimChanges();
      if (status.ok()) continue;
      EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
      EXPECT_EQ(GetStore().GetHealth(), absl::OkStatus());
      return count;
    }
  }

  Random& random = host.GetSimulation().GetRandom();
};

TEST_F(MetadataSpaceTest, DenseDataReservesNothing) {
  EXPECT_EQ(FillDevice(1) * kBlockSize, GetUsage().capacity_bytes);
}

TEST_F(MetadataSpaceTest, DeviceFullOfSparseDataAcceptsOverwritesAndTrims) {
  constexpr uint64_t kStride = 512;
  const uint64_t count = FillDevice(kStride);
  EXPECT_GT(count * kBlockSize, GetUsage().capacity_bytes * 95 / 100);
  EXPECT_GT(GetUsage().log_overflow_bytes, 0);
  for (uint64_t i = 0; i < count; ++i) {
    ASSERT_EQ(WriteDurably(i * kStride, MakeBlocks(i + 2)), absl::OkStatus());
    if (i % 64 == 0) TrimChanges();
  }
  EXPECT_GT(GetCoverageCounts()["blockstore.log_overflow"], 0);
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  for (uint64_t i = 0; i < count; ++i) {
    ASSERT_EQ(ReadValue(i * kStride), i + 2);
    ASSERT_TRUE(GetStore().Zero(kSegment, MakeStamp(), {i * kStride, i * kStride + 1}).ok());
  }
  TrimChanges();
  host.GetSimulation().RunFor(1s);
  EXPECT_EQ(GetUsage().used_bytes, 0);
}

class DamagedOverflowTest : public MetadataSpaceTest {
 protected:
  static constexpr uint64_t kStride = 512;

  void OverwriteBlocks(uint64_t value) {
    for (uint64_t i = 0; i < 100; ++i) {
      ASSERT_EQ(WriteDurably(i * kStride, MakeBlocks(value)), absl::OkStatus());
      TrimChanges();
    }
    ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  }

  Status RestartWithDamagedLogStart() {
    host.GetDrive().FlipBit(ListLogLocations(host).front() * kBlockSize);
    return host.Restart();
  }
};

TEST_F(DamagedOverflowTest, DamagedStartOfAnOverflowingLogIsReconstructed) {
  GetStore().EnableCommitPairs();
  FillDevice(kStride);
  for (uint64_t value = 1; value <= 50; ++value) {
    ASSERT_NO_FATAL_FAILURE(OverwriteBlocks(value));
    ASSERT_EQ(RestartWithDamagedLogStart(), absl::OkStatus());
    ASSERT_EQ(ReadValue(99 * kStride), value);
  }
  EXPECT_GT(GetCoverageCounts()["blockstore.parity_record_used"], 0);
}

TEST_F(DamagedOverflowTest, IdleStoreReplacesItsLogAfterTheUpgrade) {
  FillDevice(kStride);
  for (uint64_t value = 1; value <= 50; ++value) {
    ASSERT_NO_FATAL_FAILURE(OverwriteBlocks(value));
    const DriveImage image = host.GetDrive().CopyImage();
    GetStore().EnableCommitPairs();
    host.GetSimulation().RunFor(1s);
    ASSERT_EQ(RestartWithDamagedLogStart(), absl::OkStatus());
    ASSERT_EQ(ReadValue(99 * kStride), value);
    host.Close();
    host.GetDrive().RestoreImage(image);
    ASSERT_EQ(host.Open(), absl::OkStatus());
  }
}

// Before format version 4.
TEST_F(DamagedOverflowTest, KnownBugDamagedStartOfAnOverflowingLogFailsOpen) {
  FillDevice(kStride);
  Status status;
  for (int round = 0; round < 50 && status.ok(); ++round) {
    ASSERT_NO_FATAL_FAILURE(OverwriteBlocks(1));
    status = RestartWithDamagedLogStart();
  }
  ASSERT_TRUE(status.ok() || absl::IsDataLoss(status)) << status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "the log is damaged");
}

TEST_F(MetadataSpaceTest, FullDeviceAcceptsOverwritesOfADeletedSnapshotsBlocks) {
  FillDevice(1);
  GetStore().SetLayers(kSegment, {.head = 1, .snapshots = {0}});
  EXPECT_TRUE(absl::IsResourceExhausted(Write(0, MakeBlocks(1), 1)));
  GetStore().SetLayers(kSegment, {.head = 1});
  EXPECT_EQ(WriteDurably(0, MakeBlocks(1), 1), absl::OkStatus());
}

TEST_F(MetadataSpaceTest, AdmittedReplicasFillTheDeviceAndCanBeDeleted) {
  ASSERT_TRUE(WriteDurably(0, MakeBlocks(1)).ok());
  DiskId end_disk = 100;
  for (; GetStore().HasSpaceForReplica({end_disk, 0}); ++end_disk) {
    GetStore().SetLayers({end_disk, 0}, {.head = 1});
  }
  for (DiskId disk = 100; disk < end_disk; ++disk)
    GetStore().SetProgress({disk, 0}, {.gap = Gap{}});
  EXPECT_GT(GetUsage().used_bytes, GetUsage().capacity_bytes * 75 / 100);
  EXPECT_LT(GetUsage().used_bytes, GetUsage().capacity_bytes * 90 / 100);
  EXPECT_EQ(WriteDurably(0, MakeBlocks(2)), absl::OkStatus());
  // Several checkpoints of the full device.
  for (int i = 0; i < 30'000; ++i) TrimChanges();
  ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  for (DiskId disk = 100; disk < end_disk; ++disk) GetStore().DeleteReplica({disk, 0});
  host.GetSimulation().RunFor(1s);
  EXPECT_EQ(GetUsage().used_bytes, kBlockSize);
  EXPECT_EQ(ReadValue(0), 2);
  const uint64_t commit_counter = GetStore().GetCommitCounter();
  host.GetSimulation().RunFor(1s);
  EXPECT_EQ(GetStore().GetCommitCounter(), commit_counter);
}

TEST_F(MetadataSpaceTest, TombstonesOfAGapLeaveSpaceForDataAndEndWithTheGap) {
  GetStore().SetProgress(kSegment, {.gap = Gap{}});
  Status status;
  for (uint64_t block = 0; status.ok(); block += 512) {
    status = GetStore().Zero(kSegment, MakeStamp(), {block, block + 1});
    if (sequence % 64 == 0) TrimChanges();
  }
  EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
  EXPECT_LE(GetUsage().used_bytes, GetUsage().capacity_bytes * 85 / 100);
  ASSERT_EQ(host.WaitDurable(), absl::OkStatus());
  EXPECT_EQ(GetStore().Write({8, 0}, MakeStamp(), 0, AsBytes(MakeBlocks(1))), absl::OkStatus());
  GetStore().SetProgress(kSegment, {.horizon = {1, sequence}});
  host.GetSimulation().RunFor(5s);
  EXPECT_EQ(GetUsage().used_bytes, kBlockSize);
  EXPECT_LT(GetUsage().metadata_used_bytes, kKiB);
}

TEST_F(MetadataSpaceTest, SpareOfAFullClusterHasSpaceForTombstones) {
  const uint64_t capacity_bytes = GetUsage().capacity_bytes;
  for (uint64_t block = 0; GetUsage().used_bytes < capacity_bytes * 90 / 100; ++block) {
    ASSERT_EQ(Write(block, MakeBlocks(1)), absl::OkStatus());
  }
  GetStore().SetProgress(kSegment, {.gap = Gap{}});
  Status status;
  for (uint64_t block = 1 << 20; status.ok(); block += 512) {
    status = GetStore().Zero(kSegment, MakeStamp(), {block, block + 1});
    if (sequence % 64 == 0) TrimChanges();
  }
  EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
  // The leader then knows that the device is out of space.
  EXPECT_GT(GetUsage().used_bytes, capacity_bytes * 975 / 1000);
}

TEST_F(MetadataSpaceTest, CompactionKeepsTheTombstonesOfAGap) {
  GetStore().SetProgress(kSegment, {.gap = Gap{}});
  ASSERT_TRUE(GetStore().Zero(kSegment, MakeStamp(1), {0, 1}).ok());
  ASSERT_TRUE(GetStore().Zero(kSegment, MakeStamp(2), {1, 2}).ok());
  GetStore().SetLayers(kSegment, {.head = 3, .snapshots = {0}});
  host.GetSimulation().RunFor(1s);
  EXPECT_EQ(GetCoverageCounts()["blockstore.index_compacted"], 1);
  ASSERT_TRUE(WriteDurably(0, MakeBlocks(1, 2), 0).ok());
  EXPECT_EQ(ReadValue(0, 3), 0);
  EXPECT_EQ(ReadValue(1, 3), 0);
}

TEST_F(MetadataSpaceTest, MetadataFollowsTheLiveSnapshots) {
  const uint64_t block_count = GetUsage().capacity_bytes / kBlockSize * 77 / 100;
  for (uint64_t i = 0; i < block_count; ++i) ASSERT_TRUE(Write(i, MakeBlocks(1)).ok());
  TrimChanges();
  const uint64_t fresh_size = GetUsage().metadata_used_bytes;
  for (Layer head = 1; head <= 1500; ++head) {
    GetStore().SetLayers(kSegment, {.head = head, .snapshots = {head - 1}});
    GetStore().SetLayers(kSegment, {.head = head});
    for (int i = 0; i < 6; ++i) {
      ASSERT_TRUE(WriteDurably(random.DrawBelow(block_count), MakeBlocks(2), head).ok());
    }
    TrimChanges();
    ASSERT_LT(GetUsage().metadata_used_bytes, fresh_size * 11 / 10);
  }
}

TEST_F(MetadataSpaceTest, FrequentSnapshotsDoNotStarveTheCollection) {
  host.GetOptions().collection_slice_size = 1;
  ASSERT_TRUE(host.Restart().ok());
  constexpr SegmentId kLaterSegment = {8, 0};
  for (Layer layer = 0; layer < 2; ++layer) {
    for (uint64_t page = 0; page < 20; ++page) {
      ASSERT_TRUE(Write(page * 512, MakeBlocks(1), layer).ok());
    }
    ASSERT_TRUE(GetStore().Write(kLaterSegment, MakeStamp(layer), 0, AsBytes(MakeBlocks(1))).ok());
  }
  GetStore().SetLayers(kLaterSegment, {.head = 1});
  for (Layer head = 1; head < 30; ++head) {
    GetStore().SetLayers(kSegment, {.head = head});
    host.GetSimulation().RunFor(3ms);
  }
  EXPECT_EQ(GetUsage().used_bytes, 21 * kBlockSize);
}

TEST_F(MetadataSpaceTest, RepairMatchesARecordThatCompactionHasMoved) {
  ASSERT_TRUE(WriteDurably(0, MakeBlocks(1), 0).ok());
  ASSERT_TRUE(WriteDurably(1, MakeBlocks(2), 1).ok());
  const BlockRecord peer_record = GetStore().ListRecords(kSegment, {1, 2}).at(0);
  GetStore().SetLayers(kSegment, {.head = 2});
  host.GetSimulation().RunFor(1s);
  ASSERT_EQ(GetStore().ListRecords(kSegment, {1, 2}).at(0).layer, 0);

  host.GetDrive().FlipBit(FindOffset(2));
  ASSERT_EQ(ReadValue(1, 2), std::nullopt);
  ASSERT_TRUE(GetStore().Restore(kSegment, peer_record, AsBytes(MakeBlocks(2))).ok());
  EXPECT_EQ(ReadValue(1, 2), 2);

  BlockRecord damaged = peer_record;
  damaged.kind = RecordKind::kDamaged;
  ASSERT_TRUE(GetStore().Install(kSegment, {1, 2}, {}, {&damaged, 1}, {}, false).ok());
  ASSERT_TRUE(host.WaitDurable().ok());
  ASSERT_TRUE(host.Restart().ok());
  EXPECT_EQ(ReadValue(1, 2), 2);
}

TEST_F(MetadataSpaceTest, CompactionAndCrashesChangeNoLiveLayer) {
  constexpr uint64_t kStride = 100;
  constexpr uint64_t kBlockCount = 24;
  host.GetOptions().collection_slice_size = 2;
  host.GetOptions().checkpoint_interval_bytes = 0;
  host.GetOptions().image_record_bytes = 1;
  LayerSet layers;
  std::map<Layer, std::vector<uint64_t>> values = {{0, std::vector<uint64_t>(kBlockCount)}};
  for (int step = 0; step < 4000; ++step) {
    const uint64_t choice = random.DrawBelow(20);
    const uint64_t begin = random.DrawBelow(kBlockCount);
    if (choice < 9) {
      values[layers.head][begin] = step + 1;
      ASSERT_TRUE(Write(begin * kStride, MakeBlocks(step + 1), layers.head).ok());
    } else if (choice < 11) {
      const uint64_t end = std::min(kBlockCount, begin + random.DrawOneOf({1, 2, 12}));
      std::fill(&values[layers.head][begin], &values[layers.head][end - 1] + 1, 0);
      ASSERT_TRUE(
          GetStore().Zero(kSegment, MakeStamp(layers.head), {begin * kStride, end * kStride}).ok());
    } else if (choice < 14) {
      values[layers.head + 1] = values[layers.head];
      layers.snapshots.push_back(layers.head++);
    } else if (choice < 18 && !layers.snapshots.empty()) {
      const Layer deleted = random.DrawElement(layers.snapshots);
      values.erase(deleted);
      std::erase(layers.snapshots, deleted);
    } else if (choice == 18) {
      ReplicaProgress progress = {.horizon = {1, sequence}};
      if (random.DrawChance(0.5)) progress.gap = Gap{};
      GetStore().SetProgress(kSegment, progress);
    } else {
      ASSERT_EQ(host.Restart(), absl::OkStatus());
      GetStore().EnableIndexCompaction();
      for (const auto& [layer, expected] : values) {
        for (uint64_t i = 0; i < kBlockCount; ++i) {
          ASSERT_EQ(ReadValue(i * kStride, layer), expected[i]) << "step " << step;
        }
      }
    }
    GetStore().SetLayers(kSegment, layers);
    ASSERT_TRUE(host.WaitDurable().ok());
    host.GetSimulation().RunFor(random.DrawDuration(0ms, 2ms));
  }
  EXPECT_GT(GetCoverageCounts()["blockstore.index_compacted"], 100);
}

}  // namespace
}  // namespace petal::blockstore
