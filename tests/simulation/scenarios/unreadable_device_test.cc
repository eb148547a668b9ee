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

TEST_F(UnreadableDeviceTest, ScrubDoesNotReportItsBlocksAsRestored) {
  SetReadErrorProbability(1);
  EXPECT_GT(cluster_.CallAdmin("scrub_disk", "name: 'disk'")->scrub().unrestored_block_count(), 0);
}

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

}  // namespace
}  // namespace petal
