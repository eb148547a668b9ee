#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/loaded_scenario.h"
#include "simulation/scenarios/problem_scenario.h"

namespace petal {
namespace {

constexpr const char* kFirstDevice = "name: 'storage-0' device: 'drive-0'";

// The parameter is the copy count. There are just as many servers, so only a sibling can take over.
class DeviceChangeTest : public LoadedScenario, public testing::WithParamInterface<uint32_t> {
 protected:
  DeviceChangeTest()
      : LoadedScenario({.storage_count = GetParam(),
                        .min_drive_count = 2,
                        .max_drive_count = 2,
                        .cluster = {.default_copy_count = GetParam()}}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(LoadedScenario::SetUp());
    ASSERT_NO_FATAL_FAILURE(StartLoad(/*requests_per_second=*/200));
  }

  // Returns an empty message if storage-0 has no such device.
  pb::DeviceInfo DescribeDevice(const std::string& label) {
    const pb::AdminResponse listing = cluster_.CallAdmin("list_servers").value();
    const auto& devices =
        std::ranges::find(listing.servers(), "storage-0", &pb::ServerInfo::name)->devices();
    const auto device = std::ranges::find(devices, label, &pb::DeviceInfo::label);
    return device == devices.end() ? pb::DeviceInfo() : *device;
  }

  Status AddDevice(const std::string& label) {
    return cluster_.CallAdmin("add_device", "name: 'storage-0' device: '" + label + "'").status();
  }

  // Fails if a segment lacks a copy meanwhile.
  void WaitUntilDrained() {
    for (int count = 0; DescribeDevice("drive-0").state() != "drained"; ++count) {
      ASSERT_EQ(cluster_.CallAdmin("get_status")->status().degraded_segment_count(), 0);
      ASSERT_LT(count, 2000);
      simulation_.RunFor(5ms);
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Copies, DeviceChangeTest, testing::Values(2, 3));

TEST_P(DeviceChangeTest, DeviceIsReplacedWithoutGivingUpACopy) {
  const std::string label = GetStorage(0).InsertDrive(64 * kMiB);
  EXPECT_EQ(cluster_.CallAdmin("remove_server", kFirstDevice).status().code(),
            StatusCode::kFailedPrecondition);
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(AddDevice(label));
    ASSERT_OK(cluster_.CallAdmin("drain_device", kFirstDevice));
  }
  ASSERT_NO_FATAL_FAILURE(WaitUntilDrained());
  EXPECT_TRUE(HasProblem("Device drive-0 of storage-0 is drained"));
  ASSERT_OK(cluster_.CallAdmin("remove_server", kFirstDevice));
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
  EXPECT_LT(MeasureStallMs(1s), 60);
  EXPECT_FALSE(GetStorage(0).GetDrives()[0]->IsOpen());
  EXPECT_NE(DescribeDevice(label).replica_count(), 0);
  EXPECT_FALSE(HasProblem(""));
  EXPECT_EQ(CountEvents("is down"), 0);

  EXPECT_THAT(GetMessage(AddDevice("drive-0")), testing::HasSubstr("removed from the cluster"));
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
  EXPECT_EQ(DescribeDevice("drive-0").state(), "");
}

TEST_P(DeviceChangeTest, DrainedDeviceIsClosedWhenItsRemovalReturns) {
  ASSERT_OK(cluster_.CallAdmin("drain_device", kFirstDevice));
  ASSERT_NO_FATAL_FAILURE(WaitUntilDrained());
  ASSERT_OK(cluster_.CallAdmin("remove_server", kFirstDevice));
  EXPECT_FALSE(GetStorage(0).GetDrives()[0]->IsOpen());
}

TEST_P(DeviceChangeTest, RemovalOfAHungDrainedDeviceReturns) {
  ASSERT_OK(cluster_.CallAdmin("drain_device", kFirstDevice));
  ASSERT_NO_FATAL_FAILURE(WaitUntilDrained());
  GetStorage(0).GetDrives()[0]->SetHung(true);
  ASSERT_OK(cluster_.WaitForMark("storage.device_offline"));
  ASSERT_OK(cluster_.CallAdmin("remove_server", kFirstDevice));
  EXPECT_EQ(DescribeDevice("drive-0").state(), "");
}

TEST_P(DeviceChangeTest, RemovalReturnsIfTheDeviceHangsOnlyThen) {
  ASSERT_OK(cluster_.CallAdmin("drain_device", kFirstDevice));
  ASSERT_NO_FATAL_FAILURE(WaitUntilDrained());
  GetStorage(0).GetDrives()[0]->SetHung(true);
  ASSERT_OK(cluster_.CallAdmin("remove_server", kFirstDevice, 10s));
  EXPECT_EQ(DescribeDevice("drive-0").state(), "");
}

TEST_P(DeviceChangeTest, KnownBugDeviceThatIsRemovedWhileItsServerIsDownRejoins) {
  ASSERT_OK(GetLoad().Stop());
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(GetParam() - 1);
  GetStorage(0).Kill();
  simulation_.RunFor(2s);
  ASSERT_OK(cluster_.CallAdmin("remove_server", kFirstDevice));
  GetStorage(0).Start();
  simulation_.RunFor(25s);
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(DescribeDevice("drive-0").state(), ""), "\"up\"");
}

TEST_P(DeviceChangeTest, DrainOfTheLastDeviceIsRefusedAndACancelledOneTakesData) {
  ASSERT_OK(cluster_.CallAdmin("drain_device", kFirstDevice));
  EXPECT_THAT(
      GetMessage(
          cluster_.CallAdmin("drain_device", "name: 'storage-0' device: 'drive-1'").status()),
      testing::HasSubstr("too few servers"));
  cluster_.FindLeader()->Kill();
  simulation_.RunFor(5s);
  ASSERT_NO_FATAL_FAILURE(WaitUntilDrained());
  ASSERT_OK(cluster_.CallAdmin("drain_device", std::string(kFirstDevice) + " cancel: true"));
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
  EXPECT_EQ(DescribeDevice("drive-0").state(), "up");
  EXPECT_NE(DescribeDevice("drive-0").replica_count(), 0);
}

TEST_P(DeviceChangeTest, BlankDriveAtThePathOfADeadOneIsFilledAtOnce) {
  SimulatedDrive& drive = *GetStorage(0).GetDrives()[0];
  drive.GetOptions().read_error_probability = drive.GetOptions().write_error_probability = 1;
  ASSERT_OK(cluster_.WaitForMark("storage.device_offline"));
  simulation_.RunFor(1s);
  ASSERT_NE(AddDevice("drive-0"), absl::OkStatus());
  ASSERT_FALSE(drive.IsOpen());
  drive.GetOptions() = {};
  drive.RestoreImage({});
  ASSERT_OK(AddDevice("drive-0"));
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
  EXPECT_FALSE(HasProblem(""));
}

TEST_P(DeviceChangeTest, ReseatedDriveKeepsItsData) {
  SimulatedDrive& drive = *GetStorage(0).GetDrives()[0];
  drive.GetOptions().write_error_probability = 1;
  ASSERT_OK(cluster_.WaitForMark("storage.device_offline"));
  simulation_.RunFor(1s);
  drive.GetOptions() = {};
  ASSERT_OK(AddDevice("drive-0"));
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
  EXPECT_EQ(CountEvents("was replaced") + CountEvents("older data"), 0);
}

TEST_P(DeviceChangeTest, RetiredStoreKeepsItsDataOnTheDrive) {
  ASSERT_OK(GetLoad().Stop());
  const uint64_t repair_bytes = cluster_.CallAdmin("get_status")->status().repair_bytes_total();
  SimulatedDrive& drive = *GetStorage(0).GetDrives()[0];
  drive.SetHung(true);
  ASSERT_OK(cluster_.WaitForMark("storage.device_offline"));
  simulation_.RunFor(1s);
  ASSERT_NE(AddDevice("drive-0"), absl::OkStatus());
  ASSERT_TRUE(HasReached("storage.retire_store"));
  drive.SetHung(false);
  ASSERT_TRUE(simulation_.RunUntil([&] { return !drive.IsOpen(); }, 5s));
  ASSERT_OK(AddDevice("drive-0"));
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
  EXPECT_EQ(cluster_.CallAdmin("get_status")->status().repair_bytes_total(), repair_bytes);
}

TEST_P(DeviceChangeTest, RestartWithAnotherDriveStartsTheRepairAtOnce) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(GetParam() - 1);
  GetStorage(0).Kill();
  GetStorage(0).UnlistDrive("drive-0");
  GetStorage(0).AddDrive(64 * kMiB);
  GetStorage(0).Start();
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
  EXPECT_FALSE(HasProblem(""));
}

class FailingDeviceTest : public ProblemScenario, public testing::WithParamInterface<uint32_t> {
 protected:
  FailingDeviceTest()
      : ProblemScenario({.storage_count = 5, .cluster = {.default_copy_count = GetParam()}},
                        /*slot_count=*/4) {}

  // Damages blocks of the first write on `left_`, and scrubs the disk.
  void DamageBlocks(uint64_t block_count) {
    for (uint64_t block = 0; block < block_count; ++block)
      CorruptBlock(*left_, /*write=*/1, block * kBlockSize);
    ASSERT_OK(cluster_.CallAdmin("scrub_disk", "name: 'disk'"));
    simulation_.RunFor(5s);
  }
};

INSTANTIATE_TEST_SUITE_P(Copies, FailingDeviceTest, testing::Values(2, 3));

TEST_P(FailingDeviceTest, IsDrainedOnceItHasDamagedManyBlocks) {
  const uint64_t usable_bytes = GetClusterStatus().usable_bytes();
  DamageBlocks(40);
  EXPECT_EQ(GetState(*left_), "current");
  DamageBlocks(40);
  ExpectProblem({.kind = ProblemKind::kDeviceFailing,
                 .node = left_->GetName(),
                 .device = "drive-0",
                 .detail = "drained"});
  EXPECT_EQ(GetState(*left_), "");
  EXPECT_EQ(GetClusterStatus().usable_bytes(), usable_bytes);
  ASSERT_OK(ReadDisk());

  ASSERT_OK(cluster_.CallAdmin("drain_device",
                               "name: '" + left_->GetName() + "' device: 'drive-0' cancel: true"));
  simulation_.RunFor(10s);
  EXPECT_EQ(GetCoverageCounts()["metadata.drain_failing_device"], 1);
}

TEST_P(FailingDeviceTest, RepeatedReadsOfALostBlockDrainNothing) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  const pb::SegmentInfo segment = DescribeSegment();
  for (const pb::ReplicaInfo& replica : segment.replicas())
    CorruptFirstBlock(*FindStorage(replica.server()));
  for (int count = 0; count < 200; ++count)
    ASSERT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDataLoss);
  simulation_.RunFor(5s);
  EXPECT_FALSE(HasReached("metadata.drain_failing_device"));
}

}  // namespace
}  // namespace petal
