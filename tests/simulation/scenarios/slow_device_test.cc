#include <gtest/gtest-spi.h>

#include "simulation/scenarios/closed_loop.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// Only two of the servers have load, so a gateway can compare only those.
template <size_t kStorageCount>
class SlowDeviceScenario : public MirrorScenario {
 protected:
  SlowDeviceScenario() : MirrorScenario({.storage_count = kStorageCount}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    load_.emplace(simulation_, cluster_, "disk", 4, kBlockSize, kDiskSize);
    simulation_.RunFor(1s);
  }

  void TearDown() override {
    EXPECT_EQ(StopLoad(), absl::OkStatus());
    MirrorScenario::TearDown();
  }

  static void SetLatency(StorageNode& node, Duration latency) {
    DriveOptions& drive = node.GetDrives().front()->GetOptions();
    drive.min_latency = drive.max_latency = latency;
  }

  void SetAllLatencies(Duration latency) {
    for (StorageNode& node : cluster_.GetStorageNodes()) SetLatency(node, latency);
  }

  Status SlowDownUntilBypassed(StorageNode& node) {
    SetLatency(node, 100ms);
    PETAL_RETURN_IF_ERROR(cluster_.WaitForMark("metadata.bypass_slow_store", 1s));
    return WaitForState(node, "offline");
  }

  Status StopLoad() { return load_ ? load_->Stop() : Status(); }
  Duration GetMaxLatency() const { return load_ ? load_->GetMaxLatency() : Duration(); }

 private:
  std::optional<ClosedLoop> load_;
};

using SlowDeviceTest = SlowDeviceScenario<8>;

TEST_F(SlowDeviceTest, SlowDeviceIsBypassedWithinASecondUntilItRecovers) {
  ASSERT_OK(SlowDownUntilBypassed(*left_));
  simulation_.RunFor(3s);
  EXPECT_EQ(GetState(*left_), "offline");
  SetLatency(*left_, 200us);
  ASSERT_OK(cluster_.WaitUntilHealthy(15s));
}

TEST_F(SlowDeviceTest, ChangeOfOwnerDoesNotWaitForABypassedSlowDevice) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  ASSERT_OK(SlowDownUntilBypassed(*left_));
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kWriteFirstBlock, 50ms));
}

TEST_F(SlowDeviceTest, SlowDeviceDoesNotReplaceASurvivorThatServesTheOwner) {
  ASSERT_OK(SlowDownUntilBypassed(*left_));
  cluster_.PartitionFromMetadata(*right_);
  simulation_.RunFor(18s);
  EXPECT_EQ(GetState(*right_), "current");
  EXPECT_FALSE(HasReached("repair.merge"));
}

TEST_F(SlowDeviceTest, DevicesThatSlowDownTogetherAreNotBypassed) {
  SetAllLatencies(100ms);
  simulation_.RunFor(10s);
  EXPECT_GE(GetMaxLatency(), 100ms);
  EXPECT_FALSE(HasReached("metadata.bypass_slow_store"));
}

TEST_F(SlowDeviceTest, StallOfASharedDiskBypassesNoDevice) {
  for (const bool is_hung : {true, false}) {
    for (StorageNode& node : cluster_.GetStorageNodes()) node.GetDrives().front()->SetHung(is_hung);
    simulation_.RunFor(1s);
  }
  EXPECT_GT(GetMaxLatency(), 990ms);
  EXPECT_FALSE(HasReached("metadata.bypass_slow_store"));
}

TEST_F(SlowDeviceTest, ReportedDeviceStaysIfMostOthersAreAsSlow) {
  SetAllLatencies(100ms);
  SetLatency(*right_, 200us);
  simulation_.RunFor(10s);
  EXPECT_TRUE(HasReached("metadata.slowness_unconfirmed"));
  EXPECT_FALSE(HasReached("metadata.bypass_slow_store"));
}

TEST_F(SlowDeviceTest, ReportedDeviceStaysIfMostOthersStallToo) {
  for (const bool is_hung : {true, false}) {
    for (StorageNode& node : cluster_.GetStorageNodes())
      node.GetDrives().front()->SetHung(is_hung && &node != right_);
    simulation_.RunFor(1s);
  }
  EXPECT_TRUE(HasReached("metadata.slowness_unconfirmed"));
  EXPECT_FALSE(HasReached("metadata.bypass_slow_store"));
}

TEST_F(SlowDeviceTest, BypassEndsWhenTheOtherDevicesAreNoFaster) {
  ASSERT_OK(SlowDownUntilBypassed(*left_));
  SetAllLatencies(20ms);
  ASSERT_OK(cluster_.WaitUntilHealthy(30s));
}

TEST_F(SlowDeviceTest, PauseOfTheProcessTakesNoDeviceOffline) {
  SetAllLatencies(120ms);
  for (int round = 0; round < 5; ++round) {
    simulation_.RunFor(1s);
    for (SimulatedNode* node : cluster_.ListNodes()) node->Pause();
    simulation_.RunFor(3s);
    for (SimulatedNode* node : cluster_.ListNodes()) node->Start();
  }
  EXPECT_FALSE(HasReached("storage.device_offline"));
}

class BypassBudgetTest : public SlowDeviceTest {
 protected:
  // Each bypass takes one of the leader's four tokens, because the servers alternate.
  void BypassAndRestoreDevices(int bypass_count) {
    for (int index = 0; index < bypass_count; ++index) {
      StorageNode& node = index % 2 == 0 ? *left_ : *right_;
      ASSERT_OK(SlowDownUntilBypassed(node));
      SetLatency(node, 200us);
      ASSERT_OK(cluster_.WaitUntilHealthy(15s));
      simulation_.RunFor(1s);
    }
    ASSERT_OK(StopLoad());
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  }

  // The device of `left_` slows down, and both gateways write. Returns the status of the write that
  // needs a change of owner.
  Status WriteSharedDisk(Duration timeout) {
    SetLatency(*left_, 900ms);
    EXPECT_TRUE(GetGateway(0).SubmitRequest("disk", kWriteFirstBlock, [](const Status&) {}));
    return cluster_.RunRequest(GetGateway(1), "disk", kWriteFirstBlock, timeout);
  }
};

TEST_F(BypassBudgetTest, LastTokenBypassesTheSlowDevice) {
  ASSERT_NO_FATAL_FAILURE(BypassAndRestoreDevices(3));
  ASSERT_OK(WriteSharedDisk(1s));
}

TEST_F(BypassBudgetTest, KnownBugSlowDeviceStaysInUseAfterFourBypasses) {
  ASSERT_NO_FATAL_FAILURE(BypassAndRestoreDevices(4));
  const Status status = WriteSharedDisk(6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  EXPECT_TRUE(HasReached("metadata.bypass_over_budget"));
  ASSERT_OK(WaitForState(*left_, "offline"));
  ASSERT_OK(ReadDisk(1));
}

using ThreeServerSlowDeviceTest = SlowDeviceScenario<3>;

TEST_F(ThreeServerSlowDeviceTest, BypassEndsWhenAnotherServerDies) {
  ASSERT_OK(SlowDownUntilBypassed(*left_));
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  FindReplica("spare")->Kill();
  ASSERT_OK(WaitForState(*left_, "current"));
}

using TwoServerSlowDeviceTest = SlowDeviceScenario<2>;

TEST_F(TwoServerSlowDeviceTest, SlowDeviceKeepsItsCopyWhenNoSpareExists) {
  SetLatency(*left_, 100ms);
  simulation_.RunFor(3s);
  EXPECT_TRUE(HasReached("client.slow_store"));
  EXPECT_FALSE(HasReached("metadata.bypass_slow_store"));
  EXPECT_EQ(cluster_.CallAdmin("get_status")->status().health(), "ok");
}

}  // namespace
}  // namespace petal
