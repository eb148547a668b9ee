// Writes below the usable capacity succeed.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ranges>

#include "protocol/geometry.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

struct ClusterShape {
  size_t storage_count;
  size_t drive_count;
  size_t rack_count;
  uint32_t copy_count;
};

class UsableCapacityScenario : public Scenario {
 protected:
  static constexpr uint64_t kLength = 64 * kKiB;

  explicit UsableCapacityScenario(ClusterShape shape, FeatureLevel feature_level = kMaxFeatureLevel)
      : Scenario({.storage_count = shape.storage_count,
                  .min_drive_count = shape.drive_count,
                  .max_drive_count = shape.drive_count,
                  .drive_size = 24 * kMiB,
                  .rack_count = shape.rack_count,
                  .cluster = {.timing = {.expulsion_timeout = 20s},
                              .default_copy_count = shape.copy_count,
                              .max_feature_level = feature_level}}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Scenario::SetUp());
    cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
    cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
    usable_bytes_ = GetClusterStatus().usable_bytes();
  }

  pb::ClusterStatus GetClusterStatus() { return cluster_.CallAdmin("get_status").value().status(); }

  // 0 selects the default count.
  void CreateFiller(int slot_count) {
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk",
        fmt::format("name: 'filler' slot_count: {} size_bytes: {}", slot_count, kTiB)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'filler' gateway: 'gateway-0'"));
  }

  // Writes to one stripe after another until the data takes `fraction` of the initial usable
  // capacity, or until the first error. Returns the fraction that it has reached.
  double FillTo(double fraction) {
    while (true) {
      const double reached = static_cast<double>(kDiskSize + write_count_ * kLength) /
                             static_cast<double>(usable_bytes_);
      if (reached >= fraction) return reached;
      const Status status = cluster_.RunRequest(
          GetGateway(0), "filler", {RequestKind::kWrite, write_count_ * kStripeSize, kLength});
      if (!status.ok()) {
        EXPECT_EQ(status.code(), StatusCode::kResourceExhausted) << status;
        return reached;
      }
      ++write_count_;
    }
  }

  uint64_t usable_bytes_ = 0;
  uint64_t write_count_ = 0;
};

class ClusterFillTest : public UsableCapacityScenario,
                        public testing::WithParamInterface<ClusterShape> {
 protected:
  ClusterFillTest() : UsableCapacityScenario(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Shapes, ClusterFillTest,
                         testing::Values(ClusterShape{3, 3, 0, 2}, ClusterShape{5, 4, 0, 2},
                                         ClusterShape{5, 1, 2, 2}, ClusterShape{16, 1, 4, 2},
                                         ClusterShape{4, 2, 0, 3}, ClusterShape{7, 2, 3, 3}));

TEST_P(ClusterFillTest, FirstRefusalIsAtTheInitialCapacityAndTheReserveSuffices) {
  ASSERT_NO_FATAL_FAILURE(CreateFiller(0));
  EXPECT_THAT(FillTo(2), testing::AllOf(testing::Ge(0.99), testing::Le(1)));
  EXPECT_EQ(GetClusterStatus().usable_bytes(), usable_bytes_);
  GetStorage(0).Kill();
  ASSERT_OK(cluster_.WaitUntilHealthy(2min));
}

TEST_P(ClusterFillTest, FailedServerDoesNotLowerTheCapacity) {
  ASSERT_NO_FATAL_FAILURE(CreateFiller(0));
  ASSERT_GE(FillTo(0.5), 0.5);
  GetStorage(0).Kill();
  EXPECT_THAT(FillTo(2), testing::AllOf(testing::Ge(0.98), testing::Le(1.02)));
  EXPECT_EQ(GetClusterStatus().usable_bytes(), usable_bytes_);
  ASSERT_OK(cluster_.WaitUntilHealthy(2min));
}

// storage-0 has missed more than the free capacity, and has just started its sync of about 3 s.
class SyncingFillTest : public UsableCapacityScenario {
 protected:
  explicit SyncingFillTest(FeatureLevel feature_level = kMaxFeatureLevel)
      : UsableCapacityScenario({3, 3, 0, 2}, feature_level) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(UsableCapacityScenario::SetUp());
    ASSERT_NO_FATAL_FAILURE(CreateFiller(0));
    ASSERT_GE(FillTo(0.1), 0.1);
    GetStorage(0).Kill();
    ASSERT_GE(FillTo(0.88), 0.88);
    for (const auto& drive : GetStorage(0).GetDrives())
      drive->GetOptions().bytes_per_second = 2 * kMiB;
    GetStorage(0).Start();
  }

  // Returns whether writes up to 91% of the usable capacity, spread over 6 s, all succeed.
  bool TryFillSlowly() {
    for (int step = 1; step <= 30; ++step) {
      simulation_.RunFor(200ms);
      const double fraction = 0.88 + step * 0.001;
      if (FillTo(fraction) < fraction) return false;
    }
    return true;
  }
};

TEST_F(SyncingFillTest, KnownBugSyncUsesUpAShareWithoutALeader) {
  simulation_.RunFor(500ms);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  const bool has_filled = TryFillSlowly();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_filled), "has_filled");
}

TEST_F(SyncingFillTest, WritesSucceedBesideALeader) { EXPECT_TRUE(TryFillSlowly()); }

// The gateway cannot ask the leader for space.
class SyncingFillDuringUpgradeTest : public SyncingFillTest {
 protected:
  SyncingFillDuringUpgradeTest() : SyncingFillTest(kFeatureLevelV05) {}
};

TEST_F(SyncingFillDuringUpgradeTest, CopiedBytesDoNotCountAsNewData) {
  EXPECT_TRUE(TryFillSlowly());
}

// storage-0 is up, but misses writes.
class BypassedFillTest : public ClusterFillTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterFillTest::SetUp());
    ASSERT_NO_FATAL_FAILURE(CreateFiller(0));
  }

  void SetWriteLatency(Duration latency) {
    for (const auto& drive : GetStorage(0).GetDrives())
      drive->GetOptions().added_write_latency = latency;
  }

  void BypassSlowServer() {
    SetWriteLatency(100ms);
    for (int count = 0; count < 100 && GetClusterStatus().health() == "ok"; ++count) {
      ASSERT_OK(cluster_.RunRequest(GetGateway(0), "filler",
                                    {RequestKind::kWrite, write_count_++ * kStripeSize, kLength}));
    }
    ASSERT_NE(GetClusterStatus().health(), "ok");
  }

  // Fills the cluster, ends the fault, and checks that the repair of another server fits.
  void CheckFillAndRepair(double max_fraction) {
    EXPECT_THAT(FillTo(2), testing::AllOf(testing::Ge(0.99), testing::Le(max_fraction)));
    EXPECT_LT(simulation_.GetElapsedTime(), 20s) << "the refusal must precede the expulsion";
    SetWriteLatency(0s);
    network_.Heal();
    ASSERT_OK(cluster_.WaitUntilHealthy(5min));
    GetStorage(1).Kill();
    ASSERT_OK(cluster_.WaitUntilHealthy(2min));
  }
};

INSTANTIATE_TEST_SUITE_P(Shapes, BypassedFillTest,
                         testing::Values(ClusterShape{3, 1, 0, 2}, ClusterShape{4, 2, 0, 2},
                                         ClusterShape{6, 1, 0, 3}));

TEST_P(BypassedFillTest, PauseDoesNotChangeTheCapacity) {
  ASSERT_GE(FillTo(0.7), 0.7);
  GetStorage(0).Pause();
  ASSERT_GE(FillTo(0.8), 0.8);
  GetStorage(0).Start();
  CheckFillAndRepair(/*max_fraction=*/1.005);
}

// The estimate of the data lags by up to 1/128 of each device.
TEST_P(BypassedFillTest, SlowServerDoesNotChangeTheCapacity) {
  ASSERT_GE(FillTo(0.6), 0.6);
  ASSERT_NO_FATAL_FAILURE(BypassSlowServer());
  CheckFillAndRepair(/*max_fraction=*/1.015);
}

TEST_P(BypassedFillTest, LongBypassDoesNotChangeTheCapacity) {
  ASSERT_GE(FillTo(0.6), 0.6);
  ASSERT_NO_FATAL_FAILURE(BypassSlowServer());
  simulation_.RunFor(12s);
  CheckFillAndRepair(/*max_fraction=*/1.015);
}

// An estimate that is too high would refuse writes below the usable capacity.
TEST_P(BypassedFillTest, EstimateIsExactForUnevenSegments) {
  ASSERT_NO_FATAL_FAILURE(BypassSlowServer());
  simulation_.RunFor(12s);
  EXPECT_NEAR(GetClusterStatus().data_bytes(), kDiskSize + write_count_ * kLength, kBlockSize);
}

TEST_P(BypassedFillTest, UnreachableServerDoesNotChangeTheCapacity) {
  ASSERT_GE(FillTo(0.6), 0.6);
  network_.Partition({"gateway-0"}, {GetStorage(0).GetName()});
  // No other server can relay.
  for (const StorageNode& node : cluster_.GetStorageNodes() | std::views::drop(1))
    network_.Partition({node.GetName()}, {GetStorage(0).GetName()});
  CheckFillAndRepair(/*max_fraction=*/1.015);
}

class SlotMoveWaitTest : public UsableCapacityScenario {
 protected:
  SlotMoveWaitTest() : UsableCapacityScenario({2, 3, 0, 2}) {}
};

TEST_F(SlotMoveWaitTest, WriteWaitsForTheMoveToAnAddedDevice) {
  ASSERT_NO_FATAL_FAILURE(CreateFiller(0));
  ASSERT_GE(FillTo(2), 0.99);
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    const std::string label = node.InsertDrive(24 * kMiB);
    node.GetDrives().back()->GetOptions().bytes_per_second = 10 * kMiB;
    ASSERT_OK(cluster_.CallAdmin("add_device",
                                 fmt::format("name: '{}' device: '{}'", node.GetName(), label)));
  }
  EXPECT_GE(FillTo(1.25), 1.25);
  EXPECT_TRUE(HasReached("client.write_waits_for_move"));
}

class TwoExpulsionTest : public Scenario {
 protected:
  static constexpr int kSlotCount = 256;

  TwoExpulsionTest()
      : Scenario({.storage_count = 9,
                  .drive_size = 24 * kMiB,
                  .rack_count = 3,
                  .cluster = {.timing = {.expulsion_timeout = 3s}}},
                 kSlotCount) {}

  pb::ClusterStatus GetClusterStatus() { return cluster_.CallAdmin("get_status").value().status(); }

  // Writes `length` bytes at the start of the first stripe that has no data.
  Status WriteNextStripe(uint64_t length) {
    const uint64_t offset = std::exchange(end_offset_, end_offset_ + kStripeSize);
    return cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, offset, length});
  }

  uint64_t end_offset_ = kDiskSize;
};

TEST_F(TwoExpulsionTest, DevicesAcceptNewDataBeyondTheirUsualFill) {
  cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kGiB)));
  // Above 7/8, the seven remaining devices are more than 90% full on average, in any placement.
  const uint64_t usable_bytes = GetClusterStatus().usable_bytes();
  while (end_offset_ < usable_bytes * 90 / 100) ASSERT_OK(WriteNextStripe(kStripeSize));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  GetStorage(1).Kill();
  GetStorage(4).Kill();
  simulation_.RunFor(25s);
  Status status;
  for (int count = 0; count < kSlotCount; ++count) status.Update(WriteNextStripe(kBlockSize));
  ASSERT_LT(GetClusterStatus().data_bytes(), usable_bytes * 95 / 100);
  EXPECT_EQ(status, absl::OkStatus());
}

}  // namespace
}  // namespace petal
