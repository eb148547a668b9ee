// A server or device that is slow is bypassed and named, and noise bypasses few.

#include <gtest/gtest-spi.h>

#include "runtime/future.h"
#include "simulation/scenarios/closed_loop.h"
#include "simulation/scenarios/loaded_scenario.h"

namespace petal {
namespace {

class StragglerTest : public LoadedScenario {
 protected:
  using LoadedScenario::LoadedScenario;
  using DrawDuration = std::function<Duration()>;

  // Pauses and resumes `nodes` together, until `faults_` is cancelled.
  Task<> Stutter(std::vector<SimulatedNode*> nodes, DrawDuration draw_run_time,
                 DrawDuration draw_pause_time) {
    while (true) {
      co_await Sleep(cluster_.GetAdminProcess(), draw_run_time());
      for (SimulatedNode* node : nodes) node->GetProcess().Pause();
      co_await Sleep(cluster_.GetAdminProcess(), draw_pause_time());
      for (SimulatedNode* node : nodes) node->GetProcess().Resume();
    }
  }

  DrawDuration DrawBetween(Duration minimum, Duration maximum) {
    return [=, this] { return simulation_.GetRandom().DrawDuration(minimum, maximum); };
  }

  // Expects that, from `delay` after the call of `inject_fault` on, the worst disk's p99 is under
  // twice its steady value, and that status names storage-0.
  void ExpectBypassWithin(Duration delay, const std::function<void()>& inject_fault) {
    const double steady_p99_ms = GetLoad().GetWorstLatencyMs(0.99);
    inject_fault();
    simulation_.RunFor(delay);
    first_stall_ms_ = GetLoad().GetWorstLatencyMs();
    RecordProperty("stall_ms", fmt::format("{:.1f}", first_stall_ms_));
    GetLoad().ResetLatencies();
    simulation_.RunFor(1s);
    EXPECT_LT(GetLoad().GetWorstLatencyMs(0.99), 2 * steady_p99_ms);
    EXPECT_TRUE(HasProblem("storage-0"));
    EXPECT_EQ(CountEvents(" is bypassed"), CountEvents("storage-0 is bypassed"));
  }

  double first_stall_ms_ = 0;
  TaskScope faults_;
};

TEST_F(StragglerTest, StutteringServerStaysBypassedUntilItRecovers) {
  StartLoad(/*requests_per_second=*/10000);
  ExpectBypassWithin(500ms, [&] {
    faults_.Spawn(Stutter({&GetStorage(0)}, DrawBetween(50ms, 50ms), DrawBetween(150ms, 150ms)));
  });
  EXPECT_LT(first_stall_ms_, 60);
  ASSERT_OK(GetLoad().Stop());
  simulation_.RunFor(1min);
  EXPECT_EQ(CountEvents("is used again"), 0);
  faults_.CancelAll();
  GetStorage(0).Start();
  ASSERT_OK(cluster_.WaitUntilHealthy(3s));
}

TEST_F(StragglerTest, ServerStarvedOfCpuTime) {
  StartLoad();
  ExpectBypassWithin(2s, [&] {
    faults_.Spawn(Stutter({&GetStorage(0)}, DrawBetween(1ms, 6ms), DrawBetween(10ms, 60ms)));
  });
}

TEST_F(StragglerTest, ServerWithAddedDelay) {
  StartLoad();
  ExpectBypassWithin(2s, [&] {
    for (const SimulatedNode* node : cluster_.ListNodes())
      network_.SetLinkLatency("storage-0", node->GetName(), 25ms);
  });
}

// The server's network carries 80% of its requests, so their backlog grows by 0.2 s each second.
// Replies keep arriving, and the leader's idle connection has no backlog.
TEST_F(StragglerTest, KnownBugServerWithASaturatedNetworkStaysInUse) {
  StartLoad();
  for (Duration backlog = 0ms; backlog < 2s; backlog += 1ms) {
    network_.SetLinkLatency("gateway-0", "storage-0", backlog);
    simulation_.RunFor(5ms);
  }
  const double stall_ms = MeasureStallMs(0s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(stall_ms, 1000), "stall_ms");
}

TEST_F(StragglerTest, ServerWithPacketLoss) {
  StartLoad(/*requests_per_second=*/500);
  const double steady_p99_ms = GetLoad().GetWorstLatencyMs(0.99);
  network_.SetPacketLoss("storage-0", 0.05);
  simulation_.RunFor(2s);
  GetLoad().ResetLatencies();
  simulation_.RunFor(20s);
  EXPECT_LT(GetLoad().GetWorstLatencyMs(0.99), 2 * steady_p99_ms);
  EXPECT_TRUE(HasProblem("storage-0"));
}

// The link of test_lossy_link_to_the_leader_demotes_no_server, with the default timers.
TEST_F(StragglerTest, LossyLinkToTheLeaderBypassesNoServer) {
  StartLoad();
  Random& random = simulation_.GetRandom();
  for (int long_delay_count = 0; long_delay_count < 3;) {
    network_.Partition({GetStorage(0).GetName()}, {cluster_.FindLeader()->GetName()});
    int loss_count = 0;
    while (loss_count < 4 && random.DrawChance(0.7))
      simulation_.RunFor(200ms * (1 << loss_count++));
    if (loss_count == 4) ++long_delay_count;
    network_.Heal();
    simulation_.RunFor(random.DrawDuration(0ms, 200ms));
  }
  EXPECT_EQ(CountEvents(" is bypassed") + CountEvents(" is down"), 0);
}

TEST_F(StragglerTest, DeviceThatIsSlowFromItsStart) {
  StartLoad();
  ExpectBypassWithin(0s, [&] {
    GetStorage(0).Kill();
    DriveOptions& drive = GetStorage(0).GetDrives().front()->GetOptions();
    drive.min_latency = drive.max_latency = 30ms;
    GetStorage(0).Start();
    ASSERT_OK(cluster_.WaitForMark("client.slow_store"));
    simulation_.RunFor(2s);
  });
}

TEST_F(StragglerTest, DeviceThatIsSlowOnlyForWrites) {
  StartLoad();
  ExpectBypassWithin(
      2s, [&] { GetStorage(0).GetDrives().front()->GetOptions().added_write_latency = 40ms; });
}

TEST_F(StragglerTest, StallsOfTheWholeMachineBypassNoServer) {
  StartLoad(/*requests_per_second=*/300);
  faults_.Spawn(Stutter(cluster_.ListNodes(), DrawBetween(1ms, 100ms), DrawBetween(1ms, 300ms)));
  simulation_.RunFor(1min);
  EXPECT_EQ(CountEvents(" is bypassed") + CountEvents(" is down"), 0);
}

TEST_F(StragglerTest, FrequentStallsOfEveryProcessLengthenTheTimeout) {
  StartLoad(/*requests_per_second=*/100);
  for (SimulatedNode* node : cluster_.ListNodes())
    faults_.Spawn(Stutter({node}, DrawBetween(1ms, 400ms), DrawBetween(1ms, 100ms)));
  simulation_.RunFor(5s);
  const int64_t bypass_count = CountEvents(" is bypassed");
  EXPECT_LE(bypass_count, 4);
  simulation_.RunFor(1min);
  EXPECT_EQ(CountEvents(" is bypassed"), bypass_count);
  EXPECT_EQ(CountEvents(" is down"), 0);
}

TEST_F(StragglerTest, RareStallsOfEveryServerStayWithinTheBudget) {
  StartLoad(/*requests_per_second=*/200);
  for (StorageNode& node : cluster_.GetStorageNodes())
    faults_.Spawn(Stutter({&node}, DrawBetween(1s, 80s), DrawBetween(120ms, 140ms)));
  simulation_.RunFor(1min);
  EXPECT_TRUE(HasReached("metadata.bypass_over_budget"));
  EXPECT_LE(CountEvents(" is bypassed"), 4 + 2);
}

TEST_F(StragglerTest, AtMostTwoOfTwelveLiveServersAreBypassed) {
  StartLoad(/*requests_per_second=*/300);
  for (size_t index = 0; index < 3; ++index) {
    GetStorage(4 * index).GetDrives().front()->GetOptions().added_write_latency = 100ms;
    // Long enough for the timeout to forget this device.
    simulation_.RunFor(6s);
  }
  EXPECT_EQ(CountEvents(" is bypassed") - CountEvents(" is used again"), 2);
}

class RateLimitedStragglerTest : public StragglerTest {
 protected:
  RateLimitedStragglerTest()
      : StragglerTest({.storage_count = 8, .drive_rate_limit = {.bytes_per_second = 4 * kMiB}}) {}

  static constexpr uint64_t kHotDiskSize = 8 * kMiB;

  // Creates "hot", which uses only two servers.
  void CreateHotDisk() {
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk", fmt::format("name: 'hot' slot_count: 2 size_bytes: {}", kHotDiskSize)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'hot' gateway: 'gateway-0'"));
  }

  void ExpectOnlyFalseSuspicions() {
    EXPECT_GT(std::exchange(GetCoverageCounts()["metadata.slowness_unconfirmed"], 0), 0U);
    EXPECT_EQ(CountEvents(" is bypassed"), 0);
  }
};

TEST_F(RateLimitedStragglerTest, SmallRequestsOverloadDevicesWithoutABypass) {
  StartLoad(/*requests_per_second=*/200);
  CreateHotDisk();
  for (const uint64_t length : {uint64_t{kBlockSize}, 64 * kKiB}) {
    ClosedLoop overload(simulation_, cluster_, "hot", /*depth=*/64, length, kHotDiskSize);
    simulation_.RunFor(3s);
    ASSERT_OK(overload.Stop());
    ExpectOnlyFalseSuspicions();
  }
}

TEST_F(RateLimitedStragglerTest, LargeWritesAndReadsOverloadDevicesWithoutABypass) {
  StartLoad(/*requests_per_second=*/200);
  CreateHotDisk();
  for (const RequestKind kind : {RequestKind::kWrite, RequestKind::kRead}) {
    // Each is 16 requests of 256 KiB at once.
    for (int round = 0; round < 4; ++round)
      ASSERT_OK(cluster_.RunRequest(GetGateway(0), "hot", {kind, 0, 4 * kMiB}));
    ExpectOnlyFalseSuspicions();
  }
}

TEST_F(RateLimitedStragglerTest, OverloadAndABadLinkFromTheLeaderCauseNoBypass) {
  StartLoad(/*requests_per_second=*/200);
  CreateHotDisk();
  const auto response = cluster_.CallAdmin("show_disk", "name: 'hot'");
  network_.BlockLink(cluster_.FindLeader()->GetName(),
                     response->disks(0).segments(0).replicas(0).server());
  ClosedLoop overload(simulation_, cluster_, "hot", /*depth=*/64, kBlockSize, kHotDiskSize);
  simulation_.RunFor(3s);
  ASSERT_OK(overload.Stop());
  ExpectOnlyFalseSuspicions();
}

TEST_F(RateLimitedStragglerTest, RequestsWaitBehindRepairWithoutABypass) {
  CreateHotDisk();
  const auto response = cluster_.CallAdmin("show_disk", "name: 'hot'");
  const auto get_home = [&](int index) -> StorageNode& {
    const std::string& name = response->disks(0).segments(0).replicas(index).server();
    return *std::ranges::find(cluster_.GetStorageNodes(), name, &StorageNode::GetName);
  };
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "hot", {RequestKind::kWrite, 0, kMiB}));
  get_home(0).Kill();
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "hot", {RequestKind::kWrite, 0, kHotDiskSize}));
  simulation_.RunFor(5s);
  GetCoverageCounts().clear();

  // After a change of owner the merge runs under a seal, and takes all of the spares' devices.
  OpenLoop load(simulation_, cluster_, {"disk"}, kDiskSize, /*requests_per_second=*/500);
  get_home(1).Kill();
  cluster_.CallAdmin("attach_disk", "name: 'hot' gateway: 'gateway-1' force: true", 100ms)
      .IgnoreError();
  get_home(0).Start();
  simulation_.RunFor(5s);
  ASSERT_OK(load.Stop());
  EXPECT_TRUE(HasReached("repair.merge"));
  ExpectOnlyFalseSuspicions();
}

// Devices that serve one block at a time, at 1,000 a second.
class SerialDeviceTest : public LoadedScenario {
 protected:
  SerialDeviceTest()
      : LoadedScenario({.storage_count = 12,
                        .drive_rate_limit = {.bytes_per_second = 1000 * kBlockSize,
                                             .get_slowdown = [this] { return GetSlowdown(); }}}) {}

  int64_t GetSlowdown() const { return simulation_.GetCurrentProcess() == slow_process_ ? 20 : 1; }

  const SimulatedProcess* slow_process_ = nullptr;
};

TEST_F(SerialDeviceTest, LoadedDeviceThatBecomesSlowIsBypassedBeforeItsQueueGrowsLong) {
  StartLoad(/*requests_per_second=*/4500);
  simulation_.RunFor(3s);
  slow_process_ = &GetStorage(0).GetProcess();
  EXPECT_LT(MeasureStallMs(6s), 600);
  EXPECT_EQ(CountEvents(" is bypassed"), 1);
  EXPECT_EQ(CountEvents(" is used again"), 0);
}

}  // namespace
}  // namespace petal
