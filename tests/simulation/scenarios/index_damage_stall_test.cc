// The effect of a device's damaged index and background work on requests.

#include "blockstore/device_format.h"
#include "simulation/checker/stored_leaves.h"
#include "simulation/scenarios/open_loop.h"

namespace petal {
namespace {

// Every index is paged. "large" has two slots, which are on storage-0 and storage-1.
class PagedIndexDamageTest : public Scenario {
 protected:
  static constexpr uint64_t kLargeDiskSize = 32 * kMiB;

  explicit PagedIndexDamageTest(uint64_t max_leaf_bytes = kBlockSize)
      : Scenario({.storage_count = 2,
                  .drive_size = 128 * kMiB,
                  .storage = {.memory_budget = std::make_shared<MemoryBudget>(kTiB, 1)},
                  .block_store = {.max_leaf_bytes = max_leaf_bytes}}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Scenario::SetUp());
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk", fmt::format("name: 'large' slot_count: 2 size_bytes: {}", kLargeDiskSize)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'large' gateway: 'gateway-0'"));
  }

  Status WriteLargeDisk(uint64_t offset, uint64_t length = kBlockSize,
                        Duration timeout = SimulatedCluster::kRequestTimeout) {
    return cluster_.RunRequest(GetGateway(0), "large", {RequestKind::kWrite, offset, length},
                               timeout);
  }

  // Empties the cache of leaves, and restarts the period of the metadata scrub.
  Status RestartFirstServer() {
    simulation_.RunFor(3s);
    GetStorage(0).Kill();
    GetStorage(0).Start();
    simulation_.RunFor(1s);
    return cluster_.WaitUntilHealthy();
  }

  SimulatedDrive& drive_ = *GetStorage(0).GetDrives().front();
};

TEST_F(PagedIndexDamageTest, ErasedDeviceDoesNotStallWrites) {
  cluster_.AddStorageNode();
  for (uint64_t offset = 0; offset < kLargeDiskSize; offset += kMiB)
    ASSERT_OK(WriteLargeDisk(offset, kMiB));
  ASSERT_OK(RestartFirstServer());
  // The first use of the intent log rewrites the superblocks, which would end the fault.
  for (int count = 0; count < 100; ++count) ASSERT_OK(WriteLargeDisk(0));
  simulation_.RunFor(1s);
  drive_.Wipe();
  Status status;
  // The odd stride visits every block, and spreads consecutive writes over the leaves.
  for (uint64_t index = 0; index < kLargeDiskSize / kBlockSize && status.ok(); ++index)
    status = WriteLargeDisk(index * 1237 * kBlockSize % kLargeDiskSize, kBlockSize, 15s);
  EXPECT_EQ(status, absl::OkStatus());
}

// Each copied batch is new damage, whose futile restoration is more urgent than the copy.
TEST_F(PagedIndexDamageTest, LostLeavesDoNotSlowTheRemirroringOfAnIdleDevice) {
  for (uint64_t offset = 0; offset < kLargeDiskSize; offset += kMiB)
    ASSERT_OK(WriteLargeDisk(offset, kMiB));
  ASSERT_OK(RestartFirstServer());
  for (StorageNode& node : cluster_.GetStorageNodes()) node.Kill();
  for (const blockstore::StoredLeaf& leaf : blockstore::FindStoredLeaves(drive_))
    blockstore::DestroyLeaf(drive_, leaf);
  GetStorage(1).Wipe();
  for (const auto& [source, destination] : {std::pair(0, 1), std::pair(1, 0)})
    network_.SetLinkLatency(GetStorage(source).GetName(), GetStorage(destination).GetName(), 10ms);
  for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
  // Transfers of the smallest size need 27 s.
  simulation_.RunFor(6s);
  const pb::AdminResponse response = cluster_.CallAdmin("show_disk", "name: 'large'").value();
  for (const pb::SegmentInfo& segment : response.disks(0).segments()) {
    const auto is_current = [](const auto& replica) { return replica.state() == "current"; };
    EXPECT_EQ(std::ranges::count_if(segment.replicas(), is_current), 2);
  }
  EXPECT_TRUE(HasReached("repair.unrestored"));
  EXPECT_TRUE(HasReached("blockstore.leaf_lost"));
}

// A few writes fill a leaf.
class SparseLeafTest : public PagedIndexDamageTest {
 protected:
  SparseLeafTest() : PagedIndexDamageTest(/*max_leaf_bytes=*/200) {}
};

// The simulator has no CPU time, so the round trips measure the number of steps.
TEST_F(SparseLeafTest, LostLeafBelowManySnapshotsIsRestoredInFewSteps) {
  constexpr uint64_t kWriteStride = 17 * kBlockSize;
  constexpr uint64_t kLastOffset = 63 * kWriteStride;
  for (int index = 0; index < 128; ++index) {
    ASSERT_OK(
        cluster_.CallAdmin("create_snapshot", fmt::format("disk: 'large' snapshot: 's{}'", index)));
  }
  for (uint64_t offset = 0; offset <= kLastOffset; offset += kWriteStride)
    ASSERT_OK(WriteLargeDisk(offset));
  ASSERT_OK(RestartFirstServer());
  for (const blockstore::StoredLeaf& leaf : blockstore::FindStoredLeaves(drive_))
    blockstore::DestroyLeaf(drive_, leaf);
  for (const auto& [source, destination] : {std::pair(0, 1), std::pair(1, 0)})
    network_.SetLinkLatency(GetStorage(source).GetName(), GetStorage(destination).GetName(), 10ms);
  ASSERT_OK(cluster_.CallAdmin("scrub_disk", "name: 'large'"));
  ASSERT_TRUE(HasReached("blockstore.leaf_lost"));
  // With one snapshot, the restoration takes about 50 round trips.
  simulation_.RunFor(2s);
  GetStorage(1).Kill();
  const Status status =
      cluster_.RunRequest(GetGateway(0), "large", {RequestKind::kRead, kLastOffset}, 1s);
  EXPECT_EQ(status, absl::OkStatus());
}

TEST_F(SparseLeafTest, DiffSearchesOnlyAFewTimesForALeafThatEveryReplicaHasLost) {
  constexpr uint64_t kSize = kGiB;
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'large' size_bytes: {}", kSize)));
  simulation_.RunFor(1s);
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'large' snapshot: 'old'"));
  for (uint64_t offset = 0; offset < kSize; offset += 8 * kMiB) ASSERT_OK(WriteLargeDisk(offset));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'large' snapshot: 'new'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'large@new' gateway: 'gateway-1'"));
  simulation_.RunFor(3s);
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    node.Kill();
    SimulatedDrive& drive = *node.GetDrives().front();
    for (const blockstore::StoredLeaf& leaf : blockstore::FindStoredLeaves(drive))
      blockstore::DestroyLeaf(drive, leaf);
    node.Start();
  }
  simulation_.RunFor(3s);
  const std::shared_ptr<Disk> snapshot = GetGateway(1).ListDisks().at(0);
  const Duration deadline = simulation_.GetElapsedTime() + 30s;
  for (uint64_t offset = 0; offset < kSize;) {
    std::optional<uint64_t> length;
    snapshot->GetChanges(/*base_layer=*/1, offset, kSize - offset,
                         [&](const StatusOr<std::vector<DiskExtent>>& extents) {
                           length = 0;
                           for (const DiskExtent& extent : extents.value())
                             *length += extent.length;
                         });
    ASSERT_TRUE(simulation_.RunUntil([&] { return length.has_value(); },
                                     deadline - simulation_.GetElapsedTime()))
        << offset;
    offset += *length;
  }
  EXPECT_TRUE(HasReached("repair.unrestored"));
}

// storage-0 has lost leaves with millions of lost records, nearly all of which were holes.
class LostRunRepairTest : public PagedIndexDamageTest {
 protected:
  static constexpr uint64_t kSize = kGiB;
  // Odd, so that both segments have data.
  static constexpr uint64_t kWriteStride = 2049 * kBlockSize;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(PagedIndexDamageTest::SetUp());
    ASSERT_OK(
        cluster_.CallAdmin("resize_disk", fmt::format("name: 'large' size_bytes: {}", kSize)));
    simulation_.RunFor(1s);
    for (uint64_t offset = 0; offset < kSize; offset += kWriteStride) {
      ASSERT_OK(WriteLargeDisk(offset));
      if (offset / kWriteStride % 2 == 0) continue;
      ASSERT_OK(cluster_.CallAdmin("create_snapshot",
                                   fmt::format("disk: 'large' snapshot: 's{}'", offset)));
    }
    ASSERT_OK(RestartFirstServer());
    for (const blockstore::StoredLeaf& leaf : blockstore::FindStoredLeaves(drive_))
      blockstore::DestroyLeaf(drive_, leaf);
  }

  // Reads each written block and its neighbors from storage-0.
  void ExpectRestoredContent() {
    GetStorage(1).Kill();
    for (uint64_t offset = 0; offset < kSize; offset += kWriteStride) {
      const DiskRequest read{RequestKind::kRead, offset - std::min(offset, kBlockSize),
                             3 * kBlockSize};
      ASSERT_OK(cluster_.RunRequest(GetGateway(0), "large", read, 1s));
    }
  }
};

TEST_F(LostRunRepairTest, HolesAreRestoredByRanges) {
  for (const auto& [source, destination] : {std::pair(0, 1), std::pair(1, 0)})
    network_.SetLinkLatency(GetStorage(source).GetName(), GetStorage(destination).GetName(), 10ms);
  ASSERT_OK(cluster_.CallAdmin("scrub_disk", "name: 'large'"));
  ASSERT_TRUE(HasReached("blockstore.leaf_lost"));
  simulation_.RunFor(3s);
  ExpectRestoredContent();
}

TEST_F(LostRunRepairTest, HolesAreNotListedWhileThePeerIsDown) {
  GetStorage(1).Kill();
  simulation_.RunFor(1s);
  ASSERT_TRUE(GetGateway(0).SubmitRequest("large", {RequestKind::kRead, 0}));
  // The scrub of the metadata finds the other leaves.
  simulation_.RunFor(65s);
  EXPECT_TRUE(HasReached("repair.lost_run_skipped"));
  GetStorage(1).Start();
  simulation_.RunFor(5s);
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ExpectRestoredContent();
}

class SlowDeviceLoadTest : public Scenario {
 protected:
  // Defragmentation starts no step before `idle_time`.
  explicit SlowDeviceLoadTest(Duration idle_time = BlockStoreOptions().idle_time)
      : Scenario({.storage_count = 2,
                  .drive_size = 80 * kMiB,
                  .drive_rate_limit = {700, 700 * kBlockSize},
                  .block_store = {.idle_time = idle_time}}) {}
};

TEST_F(SlowDeviceLoadTest, DefragmentationDoesNotStallRequests) {
  OpenLoop load(simulation_, cluster_, {"disk"}, kDiskSize, /*requests_per_second=*/100);
  const auto has_moved_stripes = [] {
    return GetCoverageCounts()["blockstore.stripe_defragmented"] >= 4;
  };
  ASSERT_TRUE(simulation_.RunUntil(has_moved_stripes, 10min));
  ASSERT_OK(load.Stop());
  EXPECT_LT(load.GetWorstLatencyMs(), 40);
}

class MetadataScrubLoadTest : public SlowDeviceLoadTest {
 protected:
  MetadataScrubLoadTest() : SlowDeviceLoadTest(/*idle_time=*/1h) {}
};

TEST_F(MetadataScrubLoadTest, RequestsDoNotStallOnASlowDevice) {
  OpenLoop load(simulation_, cluster_, {"disk"}, kDiskSize, /*requests_per_second=*/300);
  // The first metadata scrub runs a minute after the start. Otherwise the maximum is about 15 ms.
  simulation_.RunFor(55s - simulation_.GetElapsedTime());
  load.ResetLatencies();
  simulation_.RunFor(10s);
  ASSERT_OK(load.Stop());
  EXPECT_LT(load.GetWorstLatencyMs(), 40);
}

TEST_F(MetadataScrubLoadTest, SlowPassDoesNotPostponeTheNextOne) {
  OpenLoop load(simulation_, cluster_, {"disk"}, kDiskSize, /*requests_per_second=*/400);
  simulation_.RunFor(70s - simulation_.GetElapsedTime());
  SimulatedDrive& drive = *GetStorage(0).GetDrives().front();
  drive.FlipBit(/*offset=*/100);
  simulation_.RunFor(55s);
  ASSERT_OK(load.Stop());
  EXPECT_TRUE(blockstore::DecodeSuperblock(*drive.CopyImage().at(0)).has_value());
}

}  // namespace
}  // namespace petal
