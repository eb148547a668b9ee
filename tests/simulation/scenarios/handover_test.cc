#include "simulation/scenarios/closed_loop.h"

namespace petal {
namespace {

class HandoverTest : public Scenario {
 protected:
  explicit HandoverTest(const ClusterConfig& config = {}) : Scenario(config) {}

  // As SIGTERM does.
  void StopServer(StorageNode& node) {
    bool is_done = false;
    node.GetServer()->HandOver([&] { is_done = true; });
    EXPECT_TRUE(simulation_.RunUntil([&] { return is_done; }, 2s));
    node.Kill();
  }
};

TEST_F(HandoverTest, RollingRestartStallsNoRequest) {
  ClosedLoop load(simulation_, cluster_, "disk", 2, kBlockSize, kDiskSize);
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    StopServer(node);
    simulation_.RunFor(200ms);
    node.Start();
    ASSERT_OK(cluster_.WaitUntilHealthy());
  }
  for (MetadataNode& node : cluster_.GetMetadataNodes()) {
    node.GetServer()->HandOver();
    ASSERT_TRUE(simulation_.RunUntil([&] { return !node.GetServer()->IsLeader(); }, 2s));
    node.Kill();
    node.Start();
    ASSERT_OK(cluster_.WaitUntilHealthy());
  }
  ASSERT_OK(load.Stop());
  RecordProperty("max_latency_us", static_cast<int>(load.GetMaxLatency() / 1us));
  EXPECT_LT(load.GetMaxLatency(), 50ms);
  EXPECT_FALSE(HasReached("storage.stop_with_only_copy"));
}

class MirrorHandoverTest : public HandoverTest {
 protected:
  MirrorHandoverTest() : HandoverTest({.storage_count = 2}) {}
};

TEST_F(MirrorHandoverTest, ServerWithTheOnlyCurrentCopyReportsIt) {
  StopServer(GetStorage(1));
  EXPECT_FALSE(HasReached("storage.stop_with_only_copy"));
  StopServer(GetStorage(0));
  EXPECT_TRUE(HasReached("storage.stop_with_only_copy"));
}

TEST_F(MirrorHandoverTest, ServerWaitsForAPeerThatIsSyncing) {
  StopServer(GetStorage(0));
  ASSERT_OK(WriteDisk());
  GetStorage(0).Start();
  ASSERT_OK(cluster_.WaitForMark("storage.skip_writes"));
  GetStorage(0).GetDrives().front()->GetOptions() = {.min_latency = 20ms, .max_latency = 20ms};
  StopServer(GetStorage(1));
  EXPECT_TRUE(HasReached("storage.stop_with_only_copy"));
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
