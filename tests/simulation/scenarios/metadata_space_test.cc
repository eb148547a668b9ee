// Replicas, snapshots and trims take metadata space, which must not stop other disks.

#include <gtest/gtest-spi.h>

#include "protocol/geometry.h"
#include "protocol/io_messages.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class MetadataSpaceTest : public Scenario {
 protected:
  explicit MetadataSpaceTest(const ClusterConfig& config = {.storage_count = 3,
                                                            .drive_size = 16 * kMiB})
      : Scenario(config) {}

  Status CreateDisk(const std::string& name, uint64_t size, int slot_count) {
    return GetStatus(cluster_.CallAdmin(
        "create_disk",
        fmt::format("name: '{}' size_bytes: {} slot_count: {}", name, size, slot_count)));
  }

  Status CallSnapshotAction(const std::string& action, const std::string& disk, int index) {
    return GetStatus(
        cluster_.CallAdmin(action, fmt::format("disk: '{}' snapshot: 's{}'", disk, index)));
  }

  // Of the running servers.
  uint64_t GetMaxMetadataSize() {
    uint64_t size = 0;
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      for (const BlockStore* store : node.GetStores()) {
        size = std::max(size, store->GetUsage().metadata_used_bytes);
      }
    }
    return size;
  }

  // Kills a server of the disk "thin", and returns it once its spares have joined.
  StorageNode& KillServerOfThinDisk() {
    const auto details = cluster_.CallAdmin("show_disk", "name: 'thin'");
    StorageNode& node = *std::ranges::find(cluster_.GetStorageNodes(),
                                           details->disks(0).segments(0).replicas(0).server(),
                                           &StorageNode::GetName);
    node.Kill();
    EXPECT_EQ(cluster_.RunRequest(GetGateway(0), "thin", {RequestKind::kWrite, 0, kMiB}),
              absl::OkStatus());
    return node;
  }

  Status WriteBlock(uint64_t block) {
    return cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, block * kBlockSize});
  }
};

TEST_F(MetadataSpaceTest, EmptyDisksAndSnapshotsAreRefusedBeforeTheyStopOtherDisks) {
  Status status;
  int disk_count = 0;
  while ((status = CreateDisk(fmt::format("empty{}", disk_count), kGiB, 1024)).ok()) {
    ASSERT_LT(++disk_count, 10);
  }
  EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
  int snapshot_count = 0;
  while ((status = CallSnapshotAction("create_snapshot", "empty0", snapshot_count)).ok()) {
    ASSERT_LT(++snapshot_count, 50);
  }
  EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
  ASSERT_OK(WriteDisk());
  GetStorage(0).Kill();
  ASSERT_OK(WriteDisk());
  GetStorage(0).Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(cluster_.CallAdmin("delete_disk", "name: 'empty1'"));
  ASSERT_OK(CallSnapshotAction("create_snapshot", "empty0", snapshot_count + 1));
  ASSERT_OK(CreateDisk("new", kGiB, 32));
  ASSERT_OK(ReadDisk());
  EXPECT_FALSE(HasReached("storage.out_of_space"));
}

TEST_F(MetadataSpaceTest, DeletedSnapshotsLeaveNoMetadata) {
  const auto settle = [&] {
    // A sweep trims the changes that a later acknowledged write has covered.
    for (int sweep = 0; sweep < 3; ++sweep) {
      for (int i = 0; i < 8; ++i) ASSERT_OK(WriteBlock(i * kStripeBlocks));
      simulation_.RunFor(6s);
    }
  };
  settle();
  const uint64_t fresh_size = GetMaxMetadataSize();
  for (int round = 0; round < 250; ++round) {
    ASSERT_OK(CallSnapshotAction("create_snapshot", "disk", round));
    ASSERT_OK(CallSnapshotAction("delete_snapshot", "disk", round));
    ASSERT_OK(WriteBlock(round));
  }
  settle();
  EXPECT_LT(GetMaxMetadataSize(), fresh_size * 11 / 10);
  ASSERT_OK(ReadDisk());
}

TEST_F(MetadataSpaceTest, TrimsOfHolesTakeNoSpaceOnSpares) {
  ASSERT_OK(CreateDisk("thin", kTiB, 4));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'thin' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "thin", {RequestKind::kWrite, 0, kMiB}));
  KillServerOfThinDisk();
  const uint64_t initial_size = GetMaxMetadataSize();
  for (uint64_t i = 0; i < 4000; ++i) {
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "thin",
                                  {RequestKind::kWriteZeroes, i * (8 * kMiB + kStripeSize)}));
  }
  // The segments that have both replicas log each trim, until the next sweep.
  EXPECT_LT(GetMaxMetadataSize(), initial_size + 2000 * 33 + kKiB);
  EXPECT_GE(GetCoverageCounts()["client.skip_zero_of_hole"], 1999);
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "thin", {RequestKind::kRead, 0, kMiB}));
}

class SmallLogTest : public MetadataSpaceTest {
 protected:
  SmallLogTest()
      : MetadataSpaceTest(
            {.storage_count = 3, .drive_size = 6 * kMiB, .block_store = {.log_block_count = 24}}) {}
};

class RefusedTombstoneTest : public SmallLogTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SmallLogTest::SetUp());
    ASSERT_OK(CreateDisk("thin", 16 * kTiB, 2));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'thin' gateway: 'gateway-0'"));
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "thin", {RequestKind::kWrite, 0, kMiB}));
  }

  // The last trim stays pending.
  void TrimUntilRefusal() {
    constexpr uint64_t kTrimSize = 2 * (kMaxExtentQueryBlocks + kStripeBlocks) * kBlockSize;
    const std::shared_ptr<Disk> disk = GetGateway(0).ListDisks().back();
    while (!HasReached("blockstore.tombstones_refused")) {
      trim_result_.reset();
      disk->WriteZeroes(2 * ++trim_count_ * kTrimSize + kBlockSize, kTrimSize,
                        [this](const Status& result) { trim_result_ = result; });
      ASSERT_TRUE(simulation_.RunUntil(
          [&] {
            return trim_result_ == absl::OkStatus() || HasReached("blockstore.tombstones_refused");
          },
          5s));
    }
  }

  uint64_t trim_count_ = 0;
  std::optional<Status> trim_result_;
};

TEST_F(RefusedTombstoneTest, KnownBugTrimsDuringAnOutageMakeOverwritesFail) {
  cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  constexpr DiskRequest kOverwrite{RequestKind::kWrite, 0, kMiB};
  constexpr SegmentId kFiller{.disk = 1000};
  KillServerOfThinDisk();
  // The filler stands for the other spares of a full cluster.
  const std::vector<uint8_t> data(kBlockSize, 1);
  for (const StorageNode& node : cluster_.GetStorageNodes()) {
    for (const BlockStore* store : node.GetStores()) {
      for (uint64_t block = 1;
           store->GetUsage().used_bytes < store->GetUsage().capacity_bytes * 88 / 100; ++block) {
        ASSERT_OK(
            const_cast<BlockStore*>(store)->Write(kFiller, {.version = {1, block}}, block, data));
        simulation_.RunFor(10us);
      }
    }
  }
  simulation_.RunFor(3s);
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "thin", kOverwrite));
  ASSERT_NO_FATAL_FAILURE(TrimUntilRefusal());
  simulation_.RunFor(3s);
  const Status status = cluster_.RunRequest(GetGateway(0), "thin", kOverwrite);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "RESOURCE_EXHAUSTED");
}

TEST_F(RefusedTombstoneTest, RefusedTrimAndLaterWritesWaitForASecondCopy) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  // A trim reaches the spare of segment 1 last, so that part is always refused. A write of segment
  // 0 could add a block to the log of the same device, in which the trim would fit.
  constexpr DiskRequest kOverwrite{RequestKind::kWrite, kStripeSize, kBlockSize};
  StorageNode& killed = KillServerOfThinDisk();
  // The spare first gains space by trimming its change log.
  do {
    GetCoverageCounts().erase("blockstore.tombstones_refused");
    ASSERT_NO_FATAL_FAILURE(TrimUntilRefusal());
    simulation_.RunFor(10s);
  } while (trim_result_.has_value());
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "thin", {RequestKind::kRead, 0, kMiB}, 1s));
  ASSERT_EQ(cluster_.RunRequest(GetGateway(0), "thin", kOverwrite, 3s).code(),
            StatusCode::kDeadlineExceeded);
  ASSERT_EQ(trim_result_, std::nullopt);
  killed.Start();
  ASSERT_TRUE(simulation_.RunUntil([&] { return trim_result_ == absl::OkStatus(); }, 5s));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "thin",
                                {RequestKind::kWrite, kStripeSize - kBlockSize, 2 * kBlockSize}));
}

// The gateway does not ask for the extents of a trim of this size.
TEST_F(SmallLogTest, SparesRefuseLargeScatteredTrimsBeforeTheDeviceIsFull) {
  constexpr uint64_t kTrimSize = 4 * (kMaxExtentQueryBlocks + kStripeBlocks) * kBlockSize;
  ASSERT_OK(CreateDisk("thin", 16 * kTiB, 4));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'thin' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "thin", {RequestKind::kWrite}));
  StorageNode& killed = KillServerOfThinDisk();
  // The History would record each block of a trim, so these bypass it.
  const std::shared_ptr<Disk> disk = GetGateway(0).ListDisks().back();
  for (uint64_t i = 1; i <= 16000; ++i) {
    std::optional<Status> status;
    disk->WriteZeroes(2 * i * kTrimSize + kBlockSize, kTrimSize,
                      [&](const Status& result) { status = result; });
    if (!simulation_.RunUntil([&] { return status.has_value(); }, 5s)) {
      ASSERT_TRUE(HasReached("blockstore.tombstones_refused") && !killed.IsRunning());
      ASSERT_OK(WriteBlock(0));
      killed.Start();
    }
    ASSERT_TRUE(simulation_.RunUntil([&] { return status.has_value(); }, 5s));
    ASSERT_OK(*status);
  }
  EXPECT_TRUE(HasReached("blockstore.tombstones_refused"));
  ASSERT_OK(WriteBlock(0));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "thin", {RequestKind::kWrite, kMiB}));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  simulation_.RunFor(10s);
  EXPECT_LT(GetMaxMetadataSize(), 64 * kKiB);
  ASSERT_OK(ReadDisk());
}

class CompactionTest : public MetadataSpaceTest {
 protected:
  CompactionTest() : MetadataSpaceTest({.storage_count = 2}) {}
};

TEST_F(CompactionTest, SyncKeepsANewerWriteThatCompactionHasMovedDown) {
  GetStorage(1).Kill();
  ASSERT_OK(WriteBlock(1));
  ASSERT_OK(CallSnapshotAction("create_snapshot", "disk", 0));
  GetStorage(1).Start();
  ASSERT_OK(cluster_.WaitForMark("repair.delta"));
  network_.BlockLink("storage-0", "storage-1");
  simulation_.RunFor(5ms);
  ASSERT_OK(WriteBlock(1));
  ASSERT_OK(CallSnapshotAction("create_snapshot", "disk", 1));
  ASSERT_OK(CallSnapshotAction("delete_snapshot", "disk", 0));
  simulation_.RunFor(20ms);
  EXPECT_TRUE(HasReached("blockstore.index_compacted"));
  network_.Heal();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  GetStorage(0).Kill();
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
