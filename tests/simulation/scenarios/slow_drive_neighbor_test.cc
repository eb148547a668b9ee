// Large reads on a slow drive, which shares a gateway's connection with a healthy drive.

#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class SlowDriveNeighborTest : public Scenario {
 protected:
  static constexpr uint64_t kLoadDiskSize = 8 * kMiB;

  SlowDriveNeighborTest()
      : Scenario({.min_drive_count = 2, .max_drive_count = 2, .drive_size = 128 * kMiB}) {}

  // Creates and writes disks until one has a replica on the drive `drive_index` of storage-0.
  StatusOr<std::string> CreateDiskOnDrive(size_t drive_index) {
    const DriveCounters& counters = GetStorage(0).GetDrives()[drive_index]->GetCounters();
    while (true) {
      std::string name = fmt::format("disk-{}", disk_count_++);
      PETAL_RETURN_IF_ERROR(GetStatus(cluster_.CallAdmin(
          "create_disk",
          fmt::format("name: '{}' slot_count: 2 size_bytes: {}", name, kLoadDiskSize))));
      PETAL_RETURN_IF_ERROR(GetStatus(
          cluster_.CallAdmin("attach_disk", fmt::format("name: '{}' gateway: 'gateway-0'", name))));
      const uint64_t old_written_bytes = counters.written_bytes;
      PETAL_RETURN_IF_ERROR(
          cluster_.RunRequest(GetGateway(0), name, {RequestKind::kWrite, 0, kLoadDiskSize}));
      if (counters.written_bytes - old_written_bytes >= kLoadDiskSize) return name;
    }
  }

  // Rewrites `disk` so that each block needs a device read of its own.
  void ScatterBlocks(const std::string& disk) {
    constexpr uint64_t kBlockCount = kLoadDiskSize / kBlockSize;
    for (uint64_t index = 0; index < kBlockCount; ++index) {
      // The stride is coprime to kBlockCount.
      const DiskRequest write{RequestKind::kWrite, index * 1031 % kBlockCount * kBlockSize};
      pending_count_ +=
          GetGateway(0).SubmitRequest(disk, write, [this](const Status&) { --pending_count_; });
      ASSERT_TRUE(simulation_.RunUntil([&] { return pending_count_ < 64; }, 30s));
    }
    ASSERT_TRUE(simulation_.RunUntil([&] { return pending_count_ == 0; }, 30s));
  }

  // Repeats `request` within 5 ms of each completion, and raises `max_seconds` to its latency.
  void RepeatRequest(const std::string& disk, DiskRequest request, double& max_seconds) {
    ++pending_count_;
    const Duration start_time = simulation_.GetElapsedTime();
    GetGateway(0).SubmitRequest(disk, request, [=, this, &max_seconds](const Status& status) {
      EXPECT_EQ(status, absl::OkStatus());
      max_seconds = std::max(max_seconds, ToSeconds(simulation_.GetElapsedTime() - start_time));
      --pending_count_;
      repetitions_.push_back(
          [=, this, &max_seconds] { RepeatRequest(disk, request, max_seconds); });
    });
  }

  // Returns whether every request has finished afterwards.
  bool RunRequestsFor(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 5ms) {
      for (const auto& repeat : std::exchange(repetitions_, {})) repeat();
      simulation_.RunFor(5ms);
    }
    return simulation_.RunUntil([&] { return pending_count_ == 0; }, 60s);
  }

 private:
  size_t disk_count_ = 0;
  size_t pending_count_ = 0;
  std::vector<std::function<void()>> repetitions_;
};

TEST_F(SlowDriveNeighborTest, LargeReadsDelayNoRequestOfTheHealthyDrive) {
  const StatusOr<std::string> slow_disks[] = {CreateDiskOnDrive(0), CreateDiskOnDrive(0)};
  const StatusOr<std::string> healthy_disk = CreateDiskOnDrive(1);
  ASSERT_OK(healthy_disk);
  for (const StatusOr<std::string>& disk : slow_disks) {
    ASSERT_OK(disk);
    ASSERT_NO_FATAL_FAILURE(ScatterBlocks(*disk));
  }
  ASSERT_OK(cluster_.WaitUntilHealthy());
  // The leader can take seconds to bypass a drive with a long queue.
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  DriveOptions& options = GetStorage(0).GetDrives()[0]->GetOptions();
  options.min_latency = options.max_latency = 50ms;
  options.channel_count = 32;

  double large_read_seconds = 0;
  for (const StatusOr<std::string>& disk : slow_disks) {
    for (uint64_t index = 0; index < 16; ++index) {
      RepeatRequest(*disk, {RequestKind::kRead, index * kMiB % kLoadDiskSize, kMiB},
                    large_read_seconds);
    }
  }
  double write_seconds = 0;
  RepeatRequest(*healthy_disk, {RequestKind::kWrite, 0}, write_seconds);
  ASSERT_TRUE(RunRequestsFor(500ms));
  EXPECT_LT(write_seconds, 0.1);
  EXPECT_LT(large_read_seconds, 0.5);
}

}  // namespace
}  // namespace petal
