#include "protocol/geometry.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

using BlockedSnapshotTest = Scenario;

TEST_F(BlockedSnapshotTest, CutBehindAnUnavailableSegmentHoldsNoOtherWrite) {
  const pb::AdminResponse details = cluster_.CallAdmin("show_disk", "name: 'disk'").value();
  for (const auto& replica : details.disks(0).segments(0).replicas()) {
    std::ranges::find(cluster_.GetStorageNodes(), replica.server(), &StorageNode::GetName)->Pause();
  }
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite}));
  EXPECT_FALSE(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'", 10ms).ok());
  const DiskRequest other_write{RequestKind::kWrite, 2 * kStripeSize};
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", other_write, 1s));
  EXPECT_TRUE(HasReached("metadata.abort_snapshot"));
  // The command retries meanwhile.
  simulation_.RunFor(2s);
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", other_write, 20ms));

  for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  simulation_.RunFor(2s);
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk@first' gateway: 'gateway-0'"));
  ASSERT_OK(ReadDisk(0, "disk@first"));
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
