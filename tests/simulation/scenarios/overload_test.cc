// Saturated and slow devices.

#include <absl/strings/match.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class OverloadTest : public Scenario {
 protected:
  static constexpr uint64_t kLoadDiskSize = 8 * kMiB;

  explicit OverloadTest(const ClusterConfig& config = {.storage_count = 4,
                                                       .gateway_count = 4,
                                                       .drive_size = 128 * kMiB,
                                                       .drive_rate_limit = {0, 10 * kMiB}})
      : Scenario(config) {}

  static std::string GetDiskName(size_t index) { return fmt::format("disk-{}", index); }
  GatewayNode& GetOwner(size_t index) {
    return GetGateway(index % cluster_.GetConfig().gateway_count);
  }

  Status CreateDisk(size_t index, uint64_t size, int slot_count) {
    const std::string name = GetDiskName(index);
    PETAL_RETURN_IF_ERROR(GetStatus(cluster_.CallAdmin(
        "create_disk",
        fmt::format("name: '{}' slot_count: {} size_bytes: {}", name, slot_count, size))));
    return GetStatus(cluster_.CallAdmin(
        "attach_disk", fmt::format("name: '{}' gateway: '{}'", name, GetOwner(index).GetName())));
  }

  // Writes eight disks, and then keeps `depth` reads of 1 MiB in flight on each.
  void StartReads(int slot_count, int depth) {
    constexpr size_t kDiskCount = 8;
    for (size_t index = 0; index < kDiskCount; ++index) {
      ASSERT_OK(CreateDisk(index, kLoadDiskSize, slot_count));
      for (uint64_t offset = 0; offset < kLoadDiskSize; offset += kMiB) {
        ASSERT_OK(cluster_.RunRequest(GetOwner(index), GetDiskName(index),
                                      {RequestKind::kWrite, offset, kMiB}));
      }
    }
    ASSERT_OK(cluster_.WaitUntilHealthy());
    for (size_t count = 0; count < kDiskCount * depth; ++count) SubmitRead(count % kDiskCount);
  }

  void SubmitRead(size_t index) {
    const uint64_t offset = simulation_.GetRandom().DrawBelow(kLoadDiskSize / kMiB) * kMiB;
    GetOwner(index).SubmitRequest(GetDiskName(index), {RequestKind::kRead, offset, kMiB},
                                  [this, index](const Status& status) {
                                    if (!status.ok()) return;
                                    read_bytes_ += kMiB;
                                    SubmitRead(index);
                                  });
  }

  pb::ClusterStatus GetClusterStatus() { return cluster_.CallAdmin("get_status").value().status(); }

  int64_t CountUnreachableEvents() {
    const pb::AdminResponse response = cluster_.CallAdmin("list_events").value();
    return std::ranges::count_if(response.events(), [](const pb::Event& event) {
      return absl::StrContains(event.text(), "cannot reach it") ||
             absl::StrContains(event.text(), "reaches at most one");
    });
  }

  // Removes a server beside 64 reads in flight. Returns the bytes that are read and written for the
  // segments that are re-mirrored within 30 s, divided by the bytes that the clients read.
  double MeasureRemirroringShare(int slot_count) {
    StartReads(slot_count, /*depth=*/8);
    simulation_.RunFor(3s);
    GetStorage(1).Kill();
    simulation_.RunFor(2s);
    const uint64_t degraded_count = GetClusterStatus().degraded_segment_count();
    read_bytes_ = 0;
    cluster_.CallAdmin("remove_server", "name: 'storage-1'", 3s).IgnoreError();
    simulation_.RunFor(30s);
    const uint64_t repaired_count = degraded_count - GetClusterStatus().degraded_segment_count();
    const uint64_t repair_bytes = 2 * repaired_count * (kLoadDiskSize / slot_count);
    return static_cast<double>(repair_bytes) / static_cast<double>(read_bytes_);
  }

  uint64_t read_bytes_ = 0;
};

TEST_F(OverloadTest, LargeReadsMakeNoHealthyServerUnreachable) {
  ASSERT_NO_FATAL_FAILURE(StartReads(/*slot_count=*/2, /*depth=*/16));
  simulation_.RunFor(15s);
  EXPECT_EQ(CountUnreachableEvents(), 0);
}

// Only writes stop the reading of a connection, and so need the keepalives.
TEST_F(OverloadTest, LargeWritesMakeNoHealthyServerUnreachable) {
  constexpr size_t kDiskCount = 8;
  constexpr uint64_t kSize = 16 * kMiB;
  for (size_t index = 0; index < kDiskCount; ++index) ASSERT_OK(CreateDisk(index, kSize, 2));
  size_t pending_count = 0;
  for (size_t index = 0; index < kDiskCount; ++index) {
    pending_count += GetOwner(index).SubmitRequest(
        GetDiskName(index), {RequestKind::kWrite, 0, kSize}, [&](const Status& status) {
          EXPECT_EQ(status, absl::OkStatus());
          --pending_count;
        });
  }
  ASSERT_TRUE(simulation_.RunUntil([&] { return pending_count == 0; }, 60s));
  EXPECT_EQ(CountUnreachableEvents(), 0);
}

TEST_F(OverloadTest, RepairKeepsItsShareBesideLargeReads) {
  ASSERT_NO_FATAL_FAILURE(StartReads(/*slot_count=*/8, /*depth=*/4));
  GetStorage(1).Kill();
  simulation_.RunFor(2s);
  cluster_.CallAdmin("remove_server", "name: 'storage-1'", 3s).IgnoreError();
  const uint64_t old_repair_bytes = GetClusterStatus().repair_bytes_total();
  read_bytes_ = 0;
  simulation_.RunFor(10s);
  const pb::ClusterStatus status = GetClusterStatus();
  ASSERT_GT(status.degraded_segment_count(), 0);
  // A copied byte is read and written.
  const uint64_t repair_bytes = 2 * (status.repair_bytes_total() - old_repair_bytes);
  EXPECT_GE(repair_bytes, read_bytes_ / 20);
}

TEST_F(OverloadTest, RemirroringKeepsItsShareBehindALongQueue) {
  EXPECT_GE(MeasureRemirroringShare(/*slot_count=*/8), 0.05);
}

TEST_F(OverloadTest, KnownBugSmallSegmentsGetLessThanTheirShareBehindALongQueue) {
  const double share = MeasureRemirroringShare(/*slot_count=*/32);
  EXPECT_GT(share, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(share, 0.05), "share");
}

class HardDiskOverloadTest : public OverloadTest {
 protected:
  HardDiskOverloadTest()
      : OverloadTest(
            {.storage_count = 5, .drive_size = 128 * kMiB, .drive_rate_limit = {200, 150 * kMiB}}) {
  }
};

TEST_F(HardDiskOverloadTest, LargeReadOfScatteredBlocksFinishes) {
  constexpr uint64_t kSize = 24 * kMiB;
  constexpr uint64_t kBlockCount = kSize / kBlockSize;
  ASSERT_OK(CreateDisk(0, kSize, /*slot_count=*/2));
  size_t pending_count = 0;
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    // The stride is coprime to kBlockCount.
    const DiskRequest write{RequestKind::kWrite, index * 1031 % kBlockCount * kBlockSize};
    pending_count +=
        GetOwner(0).SubmitRequest(GetDiskName(0), write, [&](const Status&) { --pending_count; });
    ASSERT_TRUE(simulation_.RunUntil([&] { return pending_count < 64; }, 30s));
  }
  ASSERT_TRUE(simulation_.RunUntil([&] { return pending_count == 0; }, 30s));
  ASSERT_OK(cluster_.RunRequest(GetOwner(0), GetDiskName(0), {RequestKind::kRead, 0, kSize}, 60s));
}

class CompetingGatewaysTest : public OverloadTest {
 protected:
  CompetingGatewaysTest()
      : OverloadTest({.storage_count = 6,
                      .gateway_count = 16,
                      .drive_size = 128 * kMiB,
                      .drive_rate_limit = {0, 10 * kMiB}}) {}
};

TEST_F(CompetingGatewaysTest, WritesGetSpaceBelowTheUsableCapacity) {
  constexpr size_t kDiskCount = 16;
  const uint64_t size = GetClusterStatus().usable_bytes() * 8 / 10 / kDiskCount / kMiB * kMiB;
  for (size_t index = 0; index < kDiskCount; ++index) ASSERT_OK(CreateDisk(index, size, 0));
  cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  Status write_status;
  size_t pending_count = 0;
  for (uint64_t offset = 0; offset < size; offset += kMiB) {
    for (size_t index = 0; index < kDiskCount; ++index) {
      pending_count += GetOwner(index).SubmitRequest(
          GetDiskName(index), {RequestKind::kWrite, offset, kMiB}, [&](const Status& status) {
            write_status.Update(status);
            --pending_count;
          });
    }
  }
  ASSERT_TRUE(simulation_.RunUntil([&] { return pending_count == 0; }, 10min));
  ASSERT_OK(write_status);
}

class SlowOfflineReplicaTest : public Scenario {
 protected:
  SlowOfflineReplicaTest() : Scenario({.cluster = {.default_copy_count = 3}}, 8) {}
};

TEST_F(SlowOfflineReplicaTest, ChangeOfOwnerDoesNotWaitForItsDevice) {
  // The flapping server rejoins only after 16 s.
  for (int count = 0; count < 7; ++count) {
    GetStorage(0).Kill();
    ASSERT_OK(WriteDisk());
    GetStorage(0).Start();
    simulation_.RunFor(500ms);
  }
  DriveOptions& options = GetStorage(0).GetDrives().front()->GetOptions();
  options.min_latency = options.max_latency = 600ms;
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  const Duration start_time = simulation_.GetElapsedTime();
  ASSERT_OK(WriteDisk(1));
  const double write_seconds = ToSeconds(simulation_.GetElapsedTime() - start_time);
  EXPECT_LT(write_seconds, 0.5);
}

}  // namespace
}  // namespace petal
