#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

// The leader writes to the stores in the order of their registration.
TEST(BackupWriterTest, ServerIsRemovedBetweenTwoCopiesOfABackup) {
  Simulation simulation(1);
  SimulatedCluster cluster(simulation, {.storage_count = 1});
  ASSERT_OK(cluster.WaitUntilHealthy());
  for (int count = 0; count < 3; ++count) {
    cluster.AddStorageNode();
    ASSERT_OK(cluster.WaitUntilHealthy());
  }
  ASSERT_OK(cluster.WaitForMark("metadata.backup_written"));
  // The new server causes the next backup, 10 s after the last.
  cluster.AddStorageNode();
  simulation.RunFor(9900ms);
  cluster.GetStorageNodes()[1].Pause();
  simulation.RunFor(300ms);
  ASSERT_OK(cluster.CallAdmin("remove_server", "name: 'storage-0'"));
  cluster.GetStorageNodes()[1].Start();
  ASSERT_OK(cluster.WaitForMark("metadata.backup_written", 1s));
}

}  // namespace
}  // namespace petal
