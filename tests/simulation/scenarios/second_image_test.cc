#include <absl/strings/match.h>

#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

// The parameter is whether every member gets a new identity after the backups.
class SecondImageTest : public Scenario, public testing::WithParamInterface<bool> {
 protected:
  struct Backup {
    std::vector<MetadataNode::Image> metadata_images;
    std::vector<StorageNode::Image> storage_images;
  };

  void StopAllNodes() {
    for (SimulatedNode* node : cluster_.ListNodes()) node->Kill();
  }

  void StartAllNodes() {
    for (SimulatedNode* node : cluster_.ListNodes()) node->Start();
    simulation_.RunFor(10s);
  }

  Backup SaveBackup() {
    StopAllNodes();
    Backup backup;
    for (MetadataNode& node : cluster_.GetMetadataNodes())
      backup.metadata_images.push_back(node.SaveImage());
    for (StorageNode& node : cluster_.GetStorageNodes())
      backup.storage_images.push_back(node.SaveImage());
    StartAllNodes();
    return backup;
  }

  void ReplaceIdentities() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) {
      node.Kill();
      node.Wipe();
      node.Start();
      simulation_.RunFor(5s);
    }
  }

  // Only the machines of the metadata servers keep their memory.
  void RestoreBackup(const Backup& backup) {
    StopAllNodes();
    for (GatewayNode& node : cluster_.GetGatewayNodes()) node.PowerOff();
    for (size_t index = 0; index < backup.metadata_images.size(); ++index)
      cluster_.GetMetadataNodes()[index].RestoreImage(backup.metadata_images[index]);
    for (size_t index = 0; index < backup.storage_images.size(); ++index) {
      GetStorage(index).PowerOff();
      GetStorage(index).RestoreImage(backup.storage_images[index]);
    }
    cluster_.GetAgreementChecker().ForgetChosenValues();
    StartAllNodes();
  }
};

INSTANTIATE_TEST_SUITE_P(Identities, SecondImageTest, testing::Bool());

TEST_P(SecondImageTest, RefutedImageDoesNotLowerTheWitnessOfANewerOne) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  std::vector<Backup> backups;
  for (int count = 1; count <= 5; ++count) {
    backups.push_back(SaveBackup());
    for (int index = 0; index < 20; ++index) {
      ASSERT_OK(cluster_.CallAdmin("limit_disk",
                                   fmt::format("name: 'disk' iops: {}", 1000 * count + index)));
    }
  }
  if (GetParam()) ReplaceIdentities();
  for (const Backup* backup : {&backups.front(), &backups.back()}) {
    RestoreBackup(*backup);
    const Status status = cluster_.CallAdmin("list_disks").status();
    EXPECT_TRUE(absl::StrContains(status.message(), "metadata recover")) << status;
  }
}

}  // namespace
}  // namespace petal
