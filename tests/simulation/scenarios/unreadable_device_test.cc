#include <gtest/gtest-spi.h>

#include "blockstore/device_format.h"
#include "simulation/checker/write_pattern.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// The device of left_ accepts writes, and fails every read.
class UnreadableDeviceTest : public MirrorScenarioWithServers<3> {
 protected:
  void SetReadErrorProbability(double probability) {
    left_->GetDrives().front()->GetOptions().read_error_probability = probability;
  }

  // Runs for `duration`, during which every read of the data area fails, except for its first
  // `intact_block_count` blocks.
  void RunWithUnreadableData(Duration duration, uint64_t intact_block_count = 0) {
    SimulatedDrive& drive = *left_->GetDrives().front();
    const auto superblock = LoadStruct<blockstore::Superblock>(*drive.CopyImage().at(0));
    uint64_t write_count = 0;
    const auto damage_data_area = [&] {
      if (std::exchange(write_count, drive.GetCounters().write_count) !=
          drive.GetCounters().write_count) {
        for (const auto& [index, block] : drive.CopyImage()) {
          if (index >= superblock.GetFirstDataLocation() + intact_block_count)
            drive.MakeUnreadable(index * kBlockSize);
        }
      }
      return false;
    };
    EXPECT_FALSE(simulation_.RunUntil(damage_data_area, duration));
  }
};

TEST_F(UnreadableDeviceTest, CountsAsNoCopyUntilItsReadsSucceedAgain) {
  SetReadErrorProbability(1);
  simulation_.RunFor(70s);
  ASSERT_EQ(GetState(*left_), "offline");
  ASSERT_OK(WriteDisk());
  SetReadErrorProbability(0);
  ASSERT_OK(WaitForState(*left_, "current"));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(UnreadableDeviceTest, DeviceThatReturnsOnlyZerosCountsAsNoCopy) {
  SimulatedDrive& drive = *left_->GetDrives().front();
  drive.GetOptions().reads_zeros = true;
  simulation_.RunFor(70s);
  ASSERT_EQ(GetState(*left_), "offline");
  drive.GetOptions().reads_zeros = false;
  ASSERT_OK(WaitForState(*left_, "current"));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(UnreadableDeviceTest, IdleDeviceIsOfflineWithinSeconds) {
  simulation_.RunFor(20s);
  SetReadErrorProbability(1);
  simulation_.RunFor(7s);
  EXPECT_EQ(GetState(*left_), "offline");
}

TEST_F(UnreadableDeviceTest, DeviceThatReturnsOnlyMetadataCountsAsNoCopy) {
  RunWithUnreadableData(65s);
  ASSERT_EQ(GetState(*left_), "offline");
  ASSERT_OK(WriteDisk());
  ASSERT_OK(WaitForState(*left_, "current"));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(UnreadableDeviceTest, DeviceThatReturnsNewDataStaysInUseAndIsRestored) {
  RunWithUnreadableData(1ms);
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(ReadDisk());
    simulation_.RunFor(65s);
  }
  EXPECT_TRUE(HasReached("repair.restore"));
  EXPECT_FALSE(HasReached("storage.device_offline"));
}

TEST_F(UnreadableDeviceTest, DeviceWithIntactDataStaysInUseIfNewDataHitsItsDefect) {
  RunWithUnreadableData(1ms, /*intact_block_count=*/kDiskSize / kBlockSize / 2);
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kRead, 0, kDiskSize}));
  RunWithUnreadableData(5s, /*intact_block_count=*/kDiskSize / kBlockSize / 2);
  EXPECT_TRUE(HasReached("repair.restore"));
  EXPECT_FALSE(HasReached("storage.device_offline"));
}

TEST_F(UnreadableDeviceTest, ScrubDoesNotReportItsBlocksAsRestored) {
  SetReadErrorProbability(1);
  EXPECT_GT(cluster_.CallAdmin("scrub_disk", "name: 'disk'")->scrub().unrestored_block_count(), 0);
}

// The drive of left_ holds the only copy, and fails every write. The parameters are the number of
// servers and the error.
class ReadOnlyDriveTest : public MirrorScenario,
                          public ::testing::WithParamInterface<std::tuple<size_t, StatusCode>> {
 protected:
  ReadOnlyDriveTest() : MirrorScenario({.storage_count = std::get<size_t>(GetParam())}) {}

  void SetUp() override {
    MirrorScenario::SetUp();
    ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'light' ring_of: 'disk' size_bytes: 4096"));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'light' gateway: 'gateway-0'"));
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(WriteDisk());
    left_->GetDrives().front()->GetOptions() = {.write_error_probability = 1,
                                                .error_code = std::get<StatusCode>(GetParam())};
    ASSERT_EQ(RunRequest({RequestKind::kWrite, 0, kStripeSize}, 20s).code(),
              StatusCode::kDeadlineExceeded);
    ASSERT_TRUE(HasReached("storage.device_offline"));
  }

  Status ReadOtherBlocks() {
    return RunRequest({RequestKind::kRead, kStripeSize, kDiskSize - kStripeSize}, 5s);
  }
};

TEST_P(ReadOnlyDriveTest, OnlyCopyStaysReadable) {
  ASSERT_OK(ReadOtherBlocks());
  simulation_.RunFor(90s);
  ASSERT_OK(ReadOtherBlocks());
  EXPECT_EQ(RunRequest(kReadFirstBlock, 5s).code(), StatusCode::kDeadlineExceeded);

  left_->Kill();
  left_->GetDrives().front()->GetOptions() = {};
  left_->Start();
  ASSERT_OK(ReadDisk());
}

TEST_P(ReadOnlyDriveTest, ReadsBesideALightDiskWaitForNoWrite) {
  for (int round = 0; round < 20; ++round) {
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "light", kReadFirstBlock, 5s));
    ASSERT_OK(ReadOtherBlocks());
    simulation_.RunFor(200ms);
  }
}

TEST_P(ReadOnlyDriveTest, ReturningPeerServesNoOlderData) {
  right_->Start();
  simulation_.RunFor(10s);
  ASSERT_OK(ReadOtherBlocks());
  const bool has_spare = std::get<size_t>(GetParam()) > 2;
  EXPECT_EQ(RunRequest(kWriteFirstBlock, 5s).ok(), has_spare);
}

TEST_P(ReadOnlyDriveTest, KnownBugReadOnlyDriveServesNoNewOwner) {
  GetGateway(0).Kill();
  GetGateway(0).Start();
  simulation_.RunFor(10s);
  const Status status = ReadOtherBlocks();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "DEADLINE_EXCEEDED");
}

INSTANTIATE_TEST_SUITE_P(Errors, ReadOnlyDriveTest,
                         ::testing::Combine(::testing::Values<size_t>(2, 3),
                                            ::testing::Values(StatusCode::kInternal,
                                                              StatusCode::kResourceExhausted)));

// A sector of left_ fails only after the drive's own retries, while right_ is away.
class SlowBadSectorTest : public MirrorScenarioWithServers<3> {
 protected:
  static constexpr uint64_t kBadOffset = 2 * kBlockSize;
  static constexpr DiskRequest kReadAcrossSector{RequestKind::kRead, kBlockSize, 4 * kBlockSize};

  void SetUp() override {
    MirrorScenario::SetUp();
    ASSERT_OK(TakeOffline(*right_));
    DriveBlock data;
    FillWritePattern(1, kBadOffset, data);
    SimulatedDrive& drive = *left_->GetDrives().front();
    drive.GetOptions().added_error_latency = 7s;
    for (const auto& [index, block] : drive.CopyImage()) {
      if (*block == data) drive.MakeUnreadable(index * kBlockSize);
    }
  }
};

TEST_F(SlowBadSectorTest, OtherBlocksServeWhileAReadWaitsForThePeer) {
  ASSERT_EQ(RunRequest(kReadAcrossSector, 20s).code(), StatusCode::kDeadlineExceeded);
  for (int second = 0; second < 60; ++second) {
    ASSERT_OK(RunRequest(kWriteFirstBlock, 1s));
    simulation_.RunFor(1s);
  }
  right_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(ReadEachCopy());
}

TEST_F(SlowBadSectorTest, OverwrittenSectorDelaysOnlyOneReadOfItsNeighbours) {
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBadOffset}));
  ASSERT_OK(RunRequest(kReadAcrossSector));
  ASSERT_TRUE(HasReached("blockstore.read_retried_by_block"));
  ASSERT_OK(RunRequest(kReadAcrossSector, 3s));
}

TEST_F(SlowBadSectorTest, ReadSucceedsSoonAfterOneTransientError) {
  DriveOptions& options = left_->GetDrives().front()->GetOptions();
  options.read_error_probability = 1;
  ASSERT_FALSE(RunRequest(kReadFirstBlock, 100ms).ok());
  options.read_error_probability = 0;
  simulation_.RunFor(options.added_error_latency);
  ASSERT_OK(RunRequest(kReadFirstBlock, 5s));
}

using DeepQueueTest = MirrorScenarioWithServers<3>;

TEST_F(DeepQueueTest, QueueOfAHardDriveTakesNoDeviceOffline) {
  for (const StorageNode& node : cluster_.GetStorageNodes()) {
    node.GetDrives().front()->GetOptions() = {
        .min_latency = 30ms, .max_latency = 30ms, .channel_count = 1};
  }
  const Duration start_time = simulation_.GetElapsedTime();
  for (uint64_t offset = 0; offset < kDiskSize; offset += 2 * kBlockSize) {
    GetGateway(0).SubmitRequest("disk", {RequestKind::kRead, offset}, [](const Status&) {});
  }
  ASSERT_OK(WriteDisk());
  EXPECT_GT(simulation_.GetElapsedTime() - start_time, 2s);
  EXPECT_FALSE(HasReached("storage.device_offline"));
}

using MisdirectingDeviceTest = MirrorScenarioWithServers<2>;

TEST_F(MisdirectingDeviceTest, DeviceThatStoresNoWriteIsNoSecondServer) {
  right_->MarkDamaged();
  right_->GetDrives().front()->GetOptions().misdirected_write_probability = 1;
  for (int count = 0; count < 100 && GetState(*right_) != "offline"; ++count) {
    ASSERT_OK(WriteDisk());
    ASSERT_OK(ReadDisk());
    simulation_.RunFor(3s);
  }
  ASSERT_EQ(GetState(*right_), "offline");
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(1);
  ASSERT_OK(WriteDisk());
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
