#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using MembershipTest = MirrorScenarioWithServers<3>;

TEST_F(MembershipTest, DiskServesWhileTheMetadataServersAreDownDuringAMigration) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + left_->GetName() + "'"));
  ASSERT_OK(cluster_.WaitForMark("repair.delta"));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
  simulation_.RunFor(10s);
  ASSERT_OK(WriteDisk());
  ASSERT_OK(ReadDisk());
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_OK(WaitForState(*left_, ""));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  left_->Kill();
  right_->Kill();
  ASSERT_OK(ReadDisk());
}

TEST_F(MembershipTest, ExpelledServerCompletesNoWriteOfAGatewayWithTheOldMap) {
  cluster_.SplitNetwork({&GetGateway(0), left_});
  // A gateway issues a write only while it has a lease. This one arrives after the expulsion.
  network_.BlockLink("gateway-0", left_->GetName());
  const auto result = std::make_shared<std::optional<Status>>();
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", kWriteFirstBlock,
                                          [result](const Status& status) { *result = status; }));
  ASSERT_OK(cluster_.WaitForMark("metadata.expel", 15min));
  ASSERT_OK(WaitForState(*left_, ""));
  const Version version = GetProgress(*left_).last;
  network_.UnblockLink("gateway-0", left_->GetName());
  simulation_.RunFor(SimulatedCluster::kRequestTimeout);
  EXPECT_FALSE(result->has_value());
  EXPECT_GT(GetProgress(*left_).last, version);
  network_.Heal();
  ASSERT_OK(ReadDisk());
}

TEST_F(MembershipTest, RemovedDeadDeviceStaysRemovedWhenItsServerReconnects) {
  left_->GetDrives().front()->GetOptions().write_error_probability = 1;
  ASSERT_OK(WriteDisk());
  const auto find_device = [&]() -> std::string {
    const pb::AdminResponse response = cluster_.CallAdmin("list_servers").value();
    for (const pb::ServerInfo& server : response.servers()) {
      if (server.name() == left_->GetName() && !server.devices().empty()) {
        return server.devices(0).label();
      }
    }
    return "";
  };
  ASSERT_OK(cluster_.CallAdmin(
      "remove_server", fmt::format("name: '{}' device: '{}'", left_->GetName(), find_device())));
  simulation_.RunFor(2min);
  ASSERT_EQ(find_device(), "");
  network_.ResetConnections(left_->GetName());
  simulation_.RunFor(5s);
  EXPECT_EQ(find_device(), "");
}

TEST_F(MembershipTest, ReplacementOfADeadMetadataServerRestoresTheFaultTolerance) {
  MetadataNode& old_node = *cluster_.FindLeader();
  old_node.PowerOff();
  MetadataNode& new_node = cluster_.AddMetadataNode();
  ASSERT_OK(cluster_.ReplaceMetadataNode(old_node, new_node));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_NE(cluster_.FindLeader(), &new_node);
  cluster_.FindLeader()->PowerOff();
  // A failover needs a majority, and so the new member's vote.
  left_->Kill();
  ASSERT_OK(WriteDisk());
}

// All metadata servers lose the record of the disk "newer".
class MetadataRollbackTest : public MirrorScenarioWithServers<2> {
 protected:
  std::vector<MetadataNode::Image> SaveImages() {
    std::vector<MetadataNode::Image> images;
    for (const MetadataNode& node : cluster_.GetMetadataNodes()) images.push_back(node.SaveImage());
    return images;
  }

  // Powers all nodes off and starts the metadata servers. Returns the images that were replaced.
  std::vector<MetadataNode::Image> RestartFrom(const std::vector<MetadataNode::Image>& images) {
    auto& nodes = cluster_.GetMetadataNodes();
    for (SimulatedNode* node : cluster_.ListNodes()) node->PowerOff();
    cluster_.GetAgreementChecker().ForgetChosenValues();
    std::vector<MetadataNode::Image> replaced_images = SaveImages();
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index].RestoreImage(images[index]);
      nodes[index].Start();
    }
    return replaced_images;
  }

  // The old state applies `command_count` commands before the other nodes start.
  void ExpectNoDeletion(const std::vector<MetadataNode::Image>& old_images, int command_count) {
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk", fmt::format("name: 'newer' slot_count: 2 size_bytes: {}", kDiskSize)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'newer' gateway: 'gateway-0'"));
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "newer", {RequestKind::kWrite, 0, kDiskSize}));
    const std::vector<MetadataNode::Image> newest_images = RestartFrom(old_images);
    for (int count = 0; count < command_count; ++count) {
      // It advances the epoch, although no store confirms it.
      const Epoch epoch = cluster_.CallAdmin("get_status").value().status().epoch();
      cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kDiskSize), 50ms)
          .IgnoreError();
      ASSERT_GT(cluster_.CallAdmin("get_status").value().status().epoch(), epoch);
    }
    for (SimulatedNode* node : cluster_.ListNodes()) node->Start();
    simulation_.RunFor(30s);
    cluster_.FindLeader()->GetServer()->HandOver();
    simulation_.RunFor(30s);
    for (const StorageNode* node : {left_, right_}) {
      ASSERT_EQ(node->GetStores().front()->GetUsage().used_bytes, 2 * kDiskSize);
    }
    EXPECT_FALSE(cluster_.CallAdmin("create_disk", "name: 'refused' size_bytes: 4096").ok());

    RestartFrom(newest_images);
    GetGateway(0).Start();
    ASSERT_OK(ReadEachCopy(0, "newer"));
  }
};

TEST_F(MetadataRollbackTest, LeaderWithAnOldStateRefusesToAct) {
  ExpectNoDeletion(SaveImages(), /*command_count=*/0);
  EXPECT_TRUE(HasReached("metadata.leader_behind"));
}

TEST_F(MetadataRollbackTest, LeaderWithAnOldStateRefusesToActAfterItsEpochHasAdvanced) {
  ExpectNoDeletion(SaveImages(), /*command_count=*/100);
  EXPECT_TRUE(HasReached("metadata.leader_behind"));
}

TEST_F(MetadataRollbackTest, LeaderWithAnEmptyStateRefusesToAct) {
  ExpectNoDeletion(std::vector<MetadataNode::Image>(3), /*command_count=*/0);
}

}  // namespace
}  // namespace petal
