#include "simulation/scenarios/loaded_scenario.h"

namespace petal {
namespace {

constexpr size_t kCloneCount = 500;
// As in a fleet with 3,000 VMs on 400 hosts.
constexpr size_t kGatewayCount = 67;
constexpr uint64_t kBootReadSize = 32 * kKiB;

// The clones share gateway-0 and every device with the other disks. No defragmentation runs,
// because its moves of 256 KiB would determine the usual p99.
class BootStormTest : public LoadedScenario {
 protected:
  BootStormTest()
      : LoadedScenario(
            {.storage_count = 12,
             .gateway_count = kGatewayCount,
             .drive_rate_limit = {.operations_per_second = 10000, .bytes_per_second = 50 * kMiB},
             .block_store = {.idle_time = 1h}}) {}

  static std::string GetCloneName(size_t index) { return fmt::format("vm-{}", index); }

  void CreateClones() {
    ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'image'"));
    for (size_t index = 0; index < kCloneCount; ++index) {
      const std::string name_field = fmt::format("name: '{}' ", GetCloneName(index));
      ASSERT_OK(cluster_.CallAdmin("create_disk", name_field + "parent: 'disk@image'"));
      ASSERT_OK(cluster_.CallAdmin(
          "attach_disk", name_field + fmt::format("gateway: 'gateway-{}'", index % kGatewayCount)));
    }
  }

  // Reads the clone from `offset` to its end, one request after another.
  void ContinueBoot(size_t index, uint64_t offset) {
    if (offset == kDiskSize) {
      ++booted_count_;
      return;
    }
    const auto on_done = [this, index, offset](const Status&) {
      ContinueBoot(index, offset + kBootReadSize);
    };
    GetGateway(index % kGatewayCount)
        .SubmitRequest(GetCloneName(index), {RequestKind::kRead, offset, kBootReadSize}, on_done);
  }

  size_t booted_count_ = 0;
};

TEST_F(BootStormTest, OtherDisksKeepTheirLatencyWhileAServerDies) {
  ASSERT_NO_FATAL_FAILURE(CreateClones());
  std::vector<std::string> names;
  for (const std::string name : {"other-1", "other-2"}) {
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk", fmt::format("name: '{}' slot_count: 12 size_bytes: {}", name, kDiskSize)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "gateway: 'gateway-0' name: '" + name + "'"));
    names.push_back(name);
  }
  OpenLoop load(simulation_, cluster_, names, kDiskSize, 1000);
  simulation_.RunFor(3s);
  const double usual_p99_ms = load.GetWorstLatencyMs(0.99);
  load.ResetLatencies();

  const Duration start_time = simulation_.GetElapsedTime();
  for (size_t index = 0; index < kCloneCount; ++index) ContinueBoot(index, 0);
  simulation_.RunFor(20ms);
  GetStorage(0).Kill();
  ASSERT_TRUE(simulation_.RunUntil([&] { return booted_count_ == kCloneCount; }, 1min));
  RecordProperty("boot_ms", (simulation_.GetElapsedTime() - start_time) / 1ms);
  ASSERT_OK(load.Stop());
  RecordProperty("p99_ms",
                 fmt::format("{:.2f}, usually {:.2f}", load.GetWorstLatencyMs(0.99), usual_p99_ms));
  EXPECT_LE(load.GetWorstLatencyMs(0.99), 2 * usual_p99_ms);
}

}  // namespace
}  // namespace petal
