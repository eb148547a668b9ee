#include <gtest/gtest-spi.h>

#include "simulation/scenarios/recovery_scenario.h"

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

class BackupAfterRollbackTest : public RecoveryScenario {
 protected:
  // A device returns from an old image, and the metadata is lost 36 s after its repair.
  Status RecoverAfterRollback(bool changes_leader) {
    PETAL_RETURN_IF_ERROR(cluster_.WaitForMark("metadata.backup_written"));
    StorageNode& server = *ListReplicas("current").front();
    const StorageNode::Image image = server.SaveImage();
    PETAL_RETURN_IF_ERROR(WriteDisk());
    server.Kill();
    server.RestoreImage(image);
    server.Start();
    PETAL_RETURN_IF_ERROR(cluster_.WaitForMark("metadata.store_rolled_back"));
    PETAL_RETURN_IF_ERROR(cluster_.WaitUntilHealthy());
    for (int term = 0; term < 6; ++term) {
      MetadataNode& leader = *cluster_.FindLeader();
      if (changes_leader) leader.Kill();
      simulation_.RunFor(3s);
      leader.Start();
      simulation_.RunFor(3s);
    }
    DestroyMetadata();
    return RunMetadataRecovery(cluster_, GetMetadata(0), {});
  }
};

TEST_F(BackupAfterRollbackTest, RecoveryAcceptsTheRepairedDevice) {
  ASSERT_OK(RecoverAfterRollback(/*changes_leader=*/false));
  StartMetadata();
  ASSERT_OK(ReadDisk());
}

TEST_F(BackupAfterRollbackTest, KnownBugShortTermsLeaveTheRollbackOutOfTheBackup) {
  const Status status = RecoverAfterRollback(/*changes_leader=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "older data than it acknowledged");
}

}  // namespace
}  // namespace petal
