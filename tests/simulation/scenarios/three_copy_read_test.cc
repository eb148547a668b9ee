#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class ThreeCopyHedgeTest : public MirrorScenario {
 protected:
  ThreeCopyHedgeTest() : MirrorScenario({.storage_count = 3}, /*slot_count=*/6) {}
};

// Without metadata servers, no bypass removes the two silent replicas.
TEST_F(ThreeCopyHedgeTest, ReadReachesTheThirdReplicaIfTwoAreSilent) {
  ASSERT_OK(cluster_.CallAdmin("set_disk", "name: 'disk' copy_count: 3"));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  simulation_.RunFor(1s);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  // A single read shows only its first server to be silent, so its hedge may go to the second.
  for (size_t round = 0; round < 30; ++round) {
    const StorageNode& survivor = cluster_.GetStorageNodes()[round / 10];
    ASSERT_OK(WriteDisk());
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      if (&node != &survivor) node.Pause();
    }
    ASSERT_OK(RunRequest(kReadFirstBlock, 100ms));
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      if (&node != &survivor) node.Start();
    }
  }
}

}  // namespace
}  // namespace petal
