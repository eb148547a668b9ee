#include "daemon/device_files.h"

#include <gtest/gtest.h>

#include "blockstore/device_io.h"
#include "daemon/devices.h"
#include "simulation/environment/simulated_process.h"

namespace petal {
namespace {

TEST(DeviceFilesTest, RecognizesDeviceNodesInEverySubdirectoryOfDev) {
  for (const char* path : {"/dev/nvme0n1", "/dev/disk/by-id/ssd", "/dev/mapper/group-volume",
                           "/dev/group/volume", "/dev/md/array"}) {
    EXPECT_TRUE(IsDeviceNodePath(path)) << path;
  }
  for (const char* path : {"/dev/shm/cluster/device-0", "/devices/0", "/srv/dev/device-0"}) {
    EXPECT_FALSE(IsDeviceNodePath(path)) << path;
  }
}

// The recovery of a store reads bad sectors, each for 7 s, and then 1,000 intact blocks.
class SlowRecoveryTest : public testing::Test {
 protected:
  std::optional<StatusCode> RunRecovery(uint64_t bad_sector_count, Duration latency) {
    drive_.GetOptions() = {
        .min_latency = latency, .max_latency = latency, .added_error_latency = 7s - latency};
    for (uint64_t index = 0; index < bad_sector_count; ++index)
      drive_.MakeUnreadable(index * kBlockSize);
    pending_.device = std::make_unique<MeteredDevice>(drive_.Open());
    pending_.task.Spawn(ReadBlocks(bad_sector_count + 1000));
    pending_.task.Spawn(WaitForResult());
    simulation_.RunFor(3min);
    return code_;
  }

 private:
  Task<> ReadBlocks(uint64_t block_count) {
    const blockstore::DeviceIo io = {process_, *pending_.device};
    const blockstore::BlockBuffer buffer(1);
    for (uint64_t location = 0; location < block_count; ++location) {
      const Status status = co_await io.Read(location, buffer.GetBlocks(0));
      status.IgnoreError();
    }
    pending_.result = std::unique_ptr<BlockStore>();
  }

  Task<> WaitForResult() {
    const auto store = co_await WaitForStore(process_, pending_, 10s, 2s);
    code_ = store.status().code();
  }

  Simulation simulation_{1};
  SimulatedProcess process_{simulation_, "storage"};
  SimulatedDrive& drive_ = process_.AddDrive(16 * kMiB);
  PendingStore pending_;
  std::optional<StatusCode> code_;
};

TEST_F(SlowRecoveryTest, SlowDeviceWithABadSectorIsOmitted) {
  EXPECT_EQ(RunRecovery(/*bad_sector_count=*/1, 3s), StatusCode::kDeadlineExceeded);
}

TEST_F(SlowRecoveryTest, FastDeviceWithSixteenBadSectorsOpens) {
  EXPECT_EQ(RunRecovery(/*bad_sector_count=*/16, 1ms), StatusCode::kOk);
}

}  // namespace
}  // namespace petal
