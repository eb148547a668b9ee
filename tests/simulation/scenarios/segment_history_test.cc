// A gateway refuses a proxy's abandoned write only if its SegmentHistory shows the other gateway's
// later write.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class SegmentHistoryTest : public MirrorScenarioWithServers<3> {
 protected:
  SegmentHistory GetHistory() { return GetGateway(0).ListDisks().front()->GetSegmentHistory(0); }
};

TEST_F(SegmentHistoryTest, ShowsAnotherGatewaysTrimOfAHoleDuringAnOutage) {
  constexpr DiskRequest kTrim{RequestKind::kWriteZeroes};
  ASSERT_OK(RunRequest(kTrim));
  const uint32_t verified_generation = GetHistory().settled_generation;
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  ASSERT_OK(ReadDisk(1));
  ASSERT_OK(TakeOffline(*right_));
  // Only the first of these needs to be sent.
  for (int i = 0; i < 2; ++i) ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kTrim));
  EXPECT_EQ(GetCoverageCounts()["client.skip_zero_of_hole"], 1);
  ASSERT_OK(ReadDisk(0));
  EXPECT_GT(GetHistory().foreign_write_generation, verified_generation);
}

}  // namespace
}  // namespace petal
