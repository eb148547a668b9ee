#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

class CommandConfirmationTest : public RecoveryScenario {
 protected:
  CommandConfirmationTest() : RecoveryScenario({.storage_count = 4}, /*slot_count=*/2) {}

  // Renames the disk `outage_duration` after one of its servers has failed, and then loses the
  // other server and the metadata.
  void RenameAndRecover(Duration outage_duration) {
    ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
    simulation_.RunFor(15s);
    const std::vector<StorageNode*> homes = ListReplicas("current");
    homes[0]->PowerOff();
    simulation_.RunFor(outage_duration);
    ASSERT_OK(cluster_.CallAdmin("rename_disk", "name: 'disk' new_name: 'renamed'"));
    homes[1]->PowerOff();
    DestroyMetadata();
    homes[0]->Start();
    ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0), {.accepts_data_loss = true}));
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  }

  Status ShowRenamedDisk() { return cluster_.CallAdmin("show_disk", "name: 'renamed'").status(); }
};

TEST_F(CommandConfirmationTest, CommandDuringAnOutageSurvivesTheLossOfTheDisksOtherServer) {
  ASSERT_NO_FATAL_FAILURE(RenameAndRecover(5s));
  ASSERT_OK(ShowRenamedDisk());
}

TEST_F(CommandConfirmationTest, CommandBeforeAnOutageIsDetectedSurvivesTheSameLoss) {
  ASSERT_NO_FATAL_FAILURE(RenameAndRecover(0s));
  ASSERT_OK(ShowRenamedDisk());
}

class HungServerConfirmationTest : public RecoveryScenario {
 protected:
  HungServerConfirmationTest()
      : RecoveryScenario({.storage_count = 3, .min_drive_count = 4, .max_drive_count = 4},
                         /*slot_count=*/2) {}
};

TEST_F(HungServerConfirmationTest, BackupWaitsForNoDeviceThatIsDown) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  const StorageNode& home = *ListReplicas("current").front();
  for (SimulatedDrive* drive : home.GetDrives()) drive->SetHung(true);
  simulation_.RunFor(40s);
  ASSERT_OK(cluster_.CallAdmin("rename_disk", "name: 'disk' new_name: 'renamed'", 1s));
}

}  // namespace
}  // namespace petal
