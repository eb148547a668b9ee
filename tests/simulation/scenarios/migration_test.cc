#include <gtest/gtest-spi.h>

#include "protocol/fill_limits.h"
#include "simulation/scenarios/closed_loop.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using DrainTest = MirrorScenarioWithServers<3>;

class InterruptedMoveTest : public DrainTest, public ::testing::WithParamInterface<std::string> {};

TEST_P(InterruptedMoveTest, DiskAndSnapshotArriveIntact) {
  ASSERT_OK(CreateSnapshot("old"));
  ASSERT_OK(WriteDisk());
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + left_->GetName() + "'"));
  ASSERT_OK(cluster_.WaitForMark("repair.delta"));
  simulation_.RunFor(20ms);
  StorageNode* target = FindReplica("syncing");
  ASSERT_NE(target, nullptr);
  ASSERT_GT(target->GetStores().front()->GetUsage().used_bytes, 0);
  const std::map<std::string, SimulatedNode*> victims = {{"old_home", left_},
                                                         {"other_home", right_},
                                                         {"target", target},
                                                         {"gateway", &GetGateway(0)},
                                                         {"leader", cluster_.FindLeader()}};
  victims.at(GetParam())->PowerOff();
  simulation_.RunFor(2s);
  victims.at(GetParam())->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(WaitForState(*left_, ""));
  ASSERT_OK(cluster_.WaitUntilHealthy());

  left_->Kill();
  right_->Kill();
  ASSERT_OK(ReadDisk());
  ASSERT_OK(ReadDisk(0, "disk@old"));
}

INSTANTIATE_TEST_SUITE_P(, InterruptedMoveTest,
                         ::testing::Values("old_home", "other_home", "target", "gateway", "leader"),
                         [](const auto& info) { return info.param; });

TEST_F(DrainTest, DeadServerWithTheOnlyCopyIsNotRemoved) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  left_->Kill();
  simulation_.RunFor(1s);
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_FALSE(cluster_.CallAdmin("remove_server", "name: '" + left_->GetName() + "'").ok());
  }
  ASSERT_OK(ReadEachCopy());
}

TEST_F(DrainTest, DrainMustLeaveTwoServers) {
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + left_->GetName() + "'"));
  EXPECT_EQ(cluster_.CallAdmin("drain_server", "name: '" + right_->GetName() + "'").status().code(),
            StatusCode::kFailedPrecondition);
}

// Four servers. Every one of the disk's 64 segments gets one stripe.
template <size_t kDriveCount>
class DeviceShareScenario : public Scenario {
 protected:
  static constexpr int kSlotCount = 64;
  static constexpr uint64_t kWideDiskSize = kSlotCount * kStripeSize;
  static constexpr uint64_t kDriveSize = 16 * kMiB;

  DeviceShareScenario()
      : Scenario({.min_drive_count = kDriveCount,
                  .max_drive_count = kDriveCount,
                  .drive_size = kDriveSize,
                  .cluster = {.timing = {.expulsion_timeout = 5s}}},
                 kSlotCount) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Scenario::SetUp());
    ASSERT_OK(cluster_.CallAdmin("resize_disk",
                                 fmt::format("name: 'disk' size_bytes: {}", 8 * kWideDiskSize)));
    simulation_.RunFor(1s);
    for (int index = 0; index < kSlotCount; ++index) ASSERT_OK(WriteStripe(index));
    simulation_.RunFor(30s);
  }

  Status WriteStripe(uint64_t index) {
    return cluster_.RunRequest(GetGateway(0), "disk",
                               {RequestKind::kWrite, index * kStripeSize, kStripeSize});
  }

  uint64_t GetRepairBytes() {
    return cluster_.CallAdmin("get_status")->status().repair_bytes_total();
  }

  // Hangs a device until its data has moved. Returns the copied bytes beyond those that it held.
  int64_t FailDevice(const StorageNode& node, size_t drive_index) {
    const BlockStore& store = *node.GetStores()[drive_index];
    const uint64_t expected_bytes = GetRepairBytes() + store.GetUsage().used_bytes;
    node.GetDrives()[drive_index]->SetHung(true);
    EXPECT_EQ(WriteStripe(store.ListReplicas().front().index), absl::OkStatus());
    EXPECT_EQ(cluster_.WaitForMark("metadata.expel"), absl::OkStatus());
    simulation_.RunFor(1min);
    EXPECT_EQ(cluster_.CallAdmin("get_status")->status().degraded_segment_count(), 0);
    return static_cast<int64_t>(GetRepairBytes() - expected_bytes);
  }

  int64_t FailDeviceOfSlot(uint32_t slot) {
    for (const StorageNode& node : cluster_.GetStorageNodes()) {
      for (size_t index = 0; index < kDriveCount; ++index) {
        const BlockStore& store = *node.GetStores()[index];
        if (store.GetUsedBytes({1, slot}) != 0 &&
            store.GetUsedBytes({1, (slot + kSlotCount - 1) % kSlotCount}) != 0) {
          return FailDevice(node, index);
        }
      }
    }
    ADD_FAILURE() << "no device holds slot " << slot;
    return 0;
  }

  StoreUsage GetUsage(size_t drive_index) {
    return GetStorage(0).GetStores()[drive_index]->GetUsage();
  }

  // Of the first drive of storage-0.
  std::vector<SegmentId> ListSegments() { return GetStorage(0).GetStores()[0]->ListReplicas(); }
};

using DeviceShareTest = DeviceShareScenario<2>;

TEST_F(DeviceShareTest, FailedDeviceMovesOnlyItsShare) { EXPECT_LE(FailDeviceOfSlot(0), 0); }

// With four servers, most slots have only one legal target. Those of this device leave a server
// just outside the tolerance, so one more slot moves.
TEST_F(DeviceShareTest, KnownBugFailedDeviceWithUnevenTargetsMovesMoreThanItsShare) {
  const int64_t excess_bytes = FailDeviceOfSlot(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(excess_bytes, 0), "excess_bytes");
}

class AnyDeviceShareTest : public DeviceShareTest, public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(Devices, AnyDeviceShareTest, testing::Range<size_t>(0, 8));

TEST_P(AnyDeviceShareTest, FailedDeviceMovesAtMostOneSlotBeyondItsShare) {
  EXPECT_LE(FailDevice(GetStorage(GetParam() / 2), GetParam() % 2), int64_t{2 * kStripeSize});
}

using EightDriveShareTest = DeviceShareScenario<8>;

TEST_F(EightDriveShareTest, RemovedDeviceMovesOnlyItsShare) {
  const uint64_t failed_bytes = GetUsage(0).used_bytes;
  const uint64_t start_bytes = GetRepairBytes();
  GetStorage(0).GetDrives()[0]->SetHung(true);
  ASSERT_OK(WriteStripe(ListSegments().front().index));
  // Writes bypass the device before it is down.
  simulation_.RunFor(2 * Timing().device_timeout);
  ASSERT_OK(cluster_.CallAdmin("remove_server", "name: 'storage-0' device: 'drive-0'"));
  simulation_.RunFor(1min);
  EXPECT_EQ(cluster_.CallAdmin("get_status")->status().degraded_segment_count(), 0);
  EXPECT_LE(GetRepairBytes() - start_bytes, failed_bytes);
}

TEST_F(DeviceShareTest, AddedDeviceReceivesOnlyItsShare) {
  const uint64_t start_bytes = GetRepairBytes();
  GetStorage(0).Kill();
  GetStorage(0).AddDrive(kDriveSize);
  GetStorage(0).Start();
  simulation_.RunFor(1min);
  ASSERT_OK(cluster_.WaitUntilHealthy());
  const double share = 2.0 * kWideDiskSize / 9;
  EXPECT_NEAR(GetUsage(2).used_bytes, share, share / 4);
  EXPECT_LE(GetRepairBytes() - start_bytes, 1.1 * share);
}

TEST_F(DeviceShareTest, FillingDeviceShedsSlots) {
  const auto is_filling = [&] {
    return GetUsage(0).used_bytes > kMaxFill * GetUsage(0).capacity_bytes;
  };
  const std::vector<SegmentId> segments = ListSegments();
  for (size_t count = segments.size(); !is_filling(); ++count) {
    ASSERT_OK(WriteStripe(count / segments.size() * kSlotCount +
                          segments[count % segments.size()].index));
  }
  simulation_.RunFor(1min);
  EXPECT_FALSE(is_filling());
}

TEST_F(DeviceShareTest, PersistentlyHotDeviceShedsSlots) {
  const std::vector<SegmentId> segments = ListSegments();
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    for (SimulatedDrive* drive : node.GetDrives()) {
      drive->GetOptions().min_latency = drive->GetOptions().max_latency = 250ms;
    }
  }
  ClosedLoop load(simulation_, cluster_, "disk", 16, kBlockSize, kStripeSize,
                  segments.front().index * kStripeSize);
  simulation_.RunFor(1min);
  EXPECT_EQ(ListSegments(), segments);
  simulation_.RunFor(7min);
  EXPECT_LT(ListSegments().size(), segments.size());
  const uint64_t repair_bytes = GetRepairBytes();
  simulation_.RunFor(8min);
  EXPECT_EQ(GetRepairBytes(), repair_bytes) << "slots keep moving";
  ASSERT_OK(load.Stop());
}

}  // namespace
}  // namespace petal
