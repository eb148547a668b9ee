#include "protocol/geometry.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class BulkChangeTest : public Scenario {
 protected:
  static constexpr int kDiskCount = 400;
  static constexpr uint64_t kSlotCount = 32;

  BulkChangeTest() : Scenario({.gateway_count = 1, .drive_size = 256 * kMiB}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Scenario::SetUp());
    for (int index = 0; index < kDiskCount; ++index) {
      ASSERT_OK(cluster_.CallAdmin("create_disk", fmt::format("name: 'disk-{}' size_bytes: {}",
                                                              index, kSlotCount * kStripeSize)));
      ASSERT_OK(cluster_.CallAdmin("attach_disk",
                                   fmt::format("name: 'disk-{}' gateway: 'gateway-0'", index)));
    }
  }
};

TEST_F(BulkChangeTest, SegmentsWithWaitingWritesAreBypassedFirst) {
  ASSERT_OK(cluster_.WaitUntilHealthy());
  const uint64_t replica_count =
      cluster_.CallAdmin("list_servers").value().servers(0).devices(0).replica_count();
  GetCoverageCounts().clear();
  GetStorage(0).Kill();
  // The queue's order would reach this disk last.
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), fmt::format("disk-{}", kDiskCount - 2),
                                {RequestKind::kWriteZeroes, 0, 4 * kStripeSize}));
  const uint64_t early_count = GetCoverageCounts()["metadata.planned_bypass"];
  simulation_.RunFor(200ms);
  const uint64_t total_count = GetCoverageCounts()["metadata.planned_bypass"];
  EXPECT_EQ(total_count, replica_count);
  EXPECT_LT(early_count, total_count / 2);
}

}  // namespace
}  // namespace petal
