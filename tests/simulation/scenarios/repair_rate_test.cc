// The rate of repair, and its effect on latency, in simulated time.

#include "protocol/geometry.h"
#include "simulation/scenarios/closed_loop.h"

namespace petal {
namespace {

class RepairRateTest : public Scenario {
 protected:
  RepairRateTest(const ClusterConfig& config, int slot_count, uint64_t data_size)
      : Scenario(config, slot_count), data_size_(data_size) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Scenario::SetUp());
    ASSERT_OK(
        cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", data_size_)));
    simulation_.RunFor(1s);
    for (uint64_t offset = 0; offset < data_size_; offset += kStripeSize) {
      ASSERT_OK(
          cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, offset, kStripeSize}));
    }
  }

  const uint64_t data_size_;
};

// Each drive works on 16 requests at once, and transfers 100 MiB/s.
class ParallelDriveTest : public RepairRateTest {
 protected:
  static constexpr uint64_t kBytesPerSecond = 100 * kMiB;

  ParallelDriveTest()
      : RepairRateTest({.storage_count = 2, .drive_size = 128 * kMiB}, 2, 48 * kMiB) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RepairRateTest::SetUp());
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      node.GetDrives().front()->GetOptions() = {.min_latency = 400us,
                                                .max_latency = 1200us,
                                                .channel_count = 16,
                                                .bytes_per_second = kBytesPerSecond};
    }
  }
};

TEST_F(ParallelDriveTest, DriveThatIsNeverIdleCopiesAtASeventhOfItsBandwidth) {
  ClosedLoop load(simulation_, cluster_, "disk", 16, kBlockSize, data_size_);
  simulation_.RunFor(1s);
  const Duration p99_before = load.TakeP99();
  GetStorage(0).Kill();
  GetStorage(0).Wipe();
  GetStorage(0).Start();
  ASSERT_OK(cluster_.WaitForMark("metadata.move_slots"));
  load.TakeP99();
  const DriveCounters& target = GetStorage(0).GetDrives().front()->GetCounters();
  const DriveCounters& source = GetStorage(1).GetDrives().front()->GetCounters();
  const uint64_t start_lead = source.written_bytes - target.written_bytes;
  simulation_.RunFor(1s);
  EXPECT_GT(start_lead - (source.written_bytes - target.written_bytes), kBytesPerSecond / 7);
  EXPECT_LT(ToSeconds(load.TakeP99()), 1.5 * ToSeconds(p99_before));
  ASSERT_OK(load.Stop());
}

class SlowDriveRebuildTest : public RepairRateTest {
 protected:
  SlowDriveRebuildTest()
      : RepairRateTest({.drive_size = 128 * kMiB,
                        .drive_rate_limit = {.bytes_per_second = 10 * kMiB},
                        .cluster = {.timing = {.expulsion_timeout = 2s}}},
                       32, 48 * kMiB) {}
};

TEST_F(SlowDriveRebuildTest, RequestsResumeWithinASecondOfTheOnlySourcesReturn) {
  GetStorage(0).Kill();
  ASSERT_OK(cluster_.WaitForMark("metadata.move_slots"));
  simulation_.RunFor(100ms);
  GetStorage(1).Kill();
  ClosedLoop load(simulation_, cluster_, "disk", 64, kBlockSize, data_size_);
  simulation_.RunFor(3s);
  GetStorage(1).Start();
  ASSERT_OK(load.Stop());
  EXPECT_GT(ToSeconds(load.GetMaxLatency()), 3.0);
  EXPECT_LT(ToSeconds(load.GetMaxLatency()), 4.0);
}

}  // namespace
}  // namespace petal
