#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using DiskUsageTest = MirrorScenarioWithServers<3>;

TEST_F(DiskUsageTest, DiskKeepsItsUsedBytesWhileNoReplicaReports) {
  simulation_.RunFor(15s);
  left_->Kill();
  right_->Kill();
  simulation_.RunFor(1s);
  EXPECT_EQ(cluster_.CallAdmin("list_disks").value().disks(0).used_bytes(), kDiskSize);
}

// Each server holds two of the four segments.
class UnevenDiskUsageTest : public MirrorScenario {
 protected:
  UnevenDiskUsageTest() : MirrorScenario({.storage_count = 4}, /*slot_count=*/4) {}

  uint64_t GetUsedBytes() { return cluster_.CallAdmin("list_disks").value().disks(0).used_bytes(); }
};

TEST_F(UnevenDiskUsageTest, KnownBugUsedBytesChangeWhileAServerIsDown) {
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, kStripeSize, kDiskSize - kStripeSize}));
  simulation_.RunFor(15s);
  ASSERT_EQ(GetUsedBytes(), kStripeSize);
  left_->Kill();
  simulation_.RunFor(15s);
  const uint64_t used_bytes = GetUsedBytes();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(used_bytes, kStripeSize), "used_bytes");
}

}  // namespace
}  // namespace petal
