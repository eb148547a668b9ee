#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

// The parameter is the disk's slot count.
class DataLossRecoveryTest : public Scenario, public ::testing::WithParamInterface<int> {
 protected:
  DataLossRecoveryTest()
      : Scenario({.storage_count = 4, .min_drive_count = 2, .max_drive_count = 2}, GetParam()) {}
};

// Only some devices of the lost servers hold both copies of a segment. If the others stayed in the
// placement, slots could move onto them, and the first removal would wait for their expulsion.
TEST_P(DataLossRecoveryTest, LostServersCanBeRemovedOneAfterTheOther) {
  const auto response = cluster_.CallAdmin("show_disk", "name: 'disk'");
  ASSERT_OK(response);
  std::vector<std::string> lost_servers;
  for (const auto& replica : response->disks(0).segments(0).replicas()) {
    lost_servers.push_back(replica.server());
  }
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (std::ranges::count(lost_servers, node.GetName()) != 0) node.Kill();
  }
  simulation_.RunFor(5s);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  for (const std::string& name : lost_servers) {
    ASSERT_OK(cluster_.CallAdmin("remove_server", "name: '" + name + "'"));
  }
  ASSERT_OK(cluster_.WaitUntilHealthy(30s));
  ASSERT_OK(WriteDisk());
  ASSERT_OK(ReadDisk());
}

INSTANTIATE_TEST_SUITE_P(SlotCounts, DataLossRecoveryTest, ::testing::Values(8, 12, 32));

}  // namespace
}  // namespace petal
