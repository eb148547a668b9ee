// An operator's command gives up only data that is lost, and only while the command runs.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/admin_client.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using ::testing::HasSubstr;

constexpr char kAttachment[] = "name: 'disk' gateway: 'gateway-0'";

// Segment 0 has lost both copies, and survivor_ holds the only copy of segment 1.
class PartialLossTest : public Scenario {
 protected:
  static constexpr DiskRequest kReadSegment1{RequestKind::kRead, 256 * kKiB, 256 * kKiB};

  PartialLossTest() : Scenario({.storage_count = 6}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Scenario::SetUp());
    const pb::DiskInfo disk = cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0);
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      const auto holds_segment = [&](int index) {
        return std::ranges::count(disk.segments(index).replicas(), node.GetName(),
                                  &pb::ReplicaInfo::server) != 0;
      };
      if (holds_segment(0)) {
        node.Kill();
      } else if (holds_segment(1)) {
        survivor_ = &node;
      }
    }
    ASSERT_NE(survivor_, nullptr);
    simulation_.RunFor(2s);
    ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
    simulation_.RunFor(10s);
  }

  Status ReadSurvivingSegment() {
    PETAL_RETURN_IF_ERROR(cluster_.CallAdmin("attach_disk", kAttachment).status());
    return cluster_.RunRequest(GetGateway(0), "disk", kReadSegment1);
  }

  StorageNode* survivor_ = nullptr;
};

TEST_F(PartialLossTest, ServerThatRestartsAsTheCommandStartsKeepsItsSegments) {
  survivor_->Kill();
  simulation_.RunFor(500ms);
  cluster_.CallAdmin("recover_disk", "name: 'disk'", 3s).IgnoreError();
  survivor_->Start();
  simulation_.RunFor(10s);
  EXPECT_NE(cluster_.CallAdmin("show_disk", "name: 'disk'")->disks(0).health(), "unavailable");
  ASSERT_OK(ReadSurvivingSegment());
}

TEST_F(PartialLossTest, ImportDoesNotPublishARecoveredDisk) {
  const uint64_t size = cluster_.CallAdmin("show_disk", "name: 'disk'")->disks(0).size_bytes();
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  const std::string fields = fmt::format("temporary_name: 'disk' name: 'vm' size_bytes: {}", size);
  EXPECT_THAT(GetMessage(cluster_.CallAdmin("publish_disk", fields).status()),
              HasSubstr("repeat the import"));
}

TEST_F(PartialLossTest, ServerThatFailsDuringTheCommandKeepsItsSegments) {
  survivor_->Pause();
  cluster_.CallAdmin("recover_disk", "name: 'disk'", 1min).IgnoreError();
  survivor_->Start();
  simulation_.RunFor(10s);
  ASSERT_OK(ReadSurvivingSegment());
}

class LossAcceptanceTest : public MirrorScenarioWithServers<3> {
 protected:
  std::string GetAdminError(const std::string& action, const std::string& fields) {
    return std::string(cluster_.CallAdmin(action, fields).status().message());
  }

  std::string FormatDeviceFields() const {
    return fmt::format("name: '{}' device: 'drive-0'", right_->GetName());
  }

  // Unlike SimulatedCluster::CallAdmin, it stops retrying at its timeout.
  Task<> RunRecoverCommand(Duration timeout, Status& result) {
    SimulatedProcess& process = cluster_.GetAdminProcess();
    const pb::AdminRequest request =
        MakeAdminRequest("recover_disk", "name: 'disk' is_gateway_stopped: true");
    const auto response = co_await CallAdmin(process, process.GetNetwork(),
                                             cluster_.GetConfig().cluster, request, timeout);
    result = response.status();
  }

  // The command fails because no server is left.
  void FailRecovery() {
    GetGateway(0).Kill();
    for (StorageNode& node : cluster_.GetStorageNodes()) node.Kill();
    simulation_.RunFor(10s);
    cluster_.CallAdmin("detach_disk", kAttachment, 10s).IgnoreError();
    Status result;
    TaskScope command;
    command.Spawn(RunRecoverCommand(10s, result));
    simulation_.RunFor(12s);
    ASSERT_EQ(result.code(), StatusCode::kDeadlineExceeded);
  }

  void ExpectIntactDiskAfterReturn() {
    left_->Start();
    right_->Start();
    simulation_.RunFor(10s);
    GetGateway(0).Start();
    ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
    ASSERT_OK(ReadDisk());
  }
};

TEST_F(LossAcceptanceTest, ServersThatReturnAfterAFailedCommandKeepTheirData) {
  ASSERT_NO_FATAL_FAILURE(FailRecovery());
  ExpectIntactDiskAfterReturn();
}

TEST_F(LossAcceptanceTest, FailedCommandErasesNothingWhenServersJoinUnderALaterLeader) {
  ASSERT_NO_FATAL_FAILURE(FailRecovery());
  cluster_.FindLeader()->Kill();
  cluster_.AddStorageNode();
  cluster_.AddStorageNode();
  simulation_.RunFor(1min);
  ExpectIntactDiskAfterReturn();
}

TEST_F(LossAcceptanceTest, RecoveryIsRefusedWhileASnapshotIsAttached) {
  ASSERT_OK(CreateSnapshot("backup"));
  left_->Kill();
  right_->Kill();
  cluster_.AddStorageNode();
  simulation_.RunFor(10s);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
  EXPECT_THAT(GetAdminError("recover_disk", "name: 'disk'"),
              HasSubstr("petal disk detach disk@backup --gateway gateway-0"));
  left_->Start();
  ASSERT_OK(ReadDisk(0, "disk@backup"));
}

TEST_F(LossAcceptanceTest, RecoveryIsRefusedWhileTheFormerOwnerMayRun) {
  cluster_.AddStorageNode();
  cluster_.SplitNetwork({&GetGateway(0), left_, right_});
  simulation_.RunFor(10s);
  ASSERT_FALSE(cluster_.CallAdmin("detach_disk", kAttachment, 5s).ok());
  EXPECT_THAT(GetAdminError("recover_disk", "name: 'disk'"),
              ::testing::AllOf(HasSubstr("gateway-0"), HasSubstr("--gateway-stopped")));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  network_.Heal();
  simulation_.RunFor(10s);
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  ASSERT_OK(ReadDisk());
}

TEST_F(LossAcceptanceTest, GatewayOnARebootedMachineCannotConfirmForItsPredecessor) {
  GetGateway(0).SetProvesExits(false);
  cluster_.AddStorageNode();
  for (SimulatedNode* node : std::initializer_list<SimulatedNode*>{&GetGateway(0), left_, right_}) {
    node->PowerOff();
  }
  GetGateway(0).Start();
  simulation_.RunFor(10s);
  ASSERT_FALSE(cluster_.CallAdmin("detach_disk", kAttachment, 5s).ok());
  EXPECT_THAT(GetAdminError("recover_disk", "name: 'disk'"), HasSubstr("--gateway-stopped"));
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk' is_gateway_stopped: true"));
}

TEST_F(LossAcceptanceTest, RemovalOfADeviceWithTheOnlyIntactCopyOfABlockIsRefused) {
  CorruptFirstBlock(*left_);
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(cluster_.CallAdmin("scrub_disk", "name: 'disk'"));
  simulation_.RunFor(5s);
  EXPECT_THAT(GetAdminError("remove_server", FormatDeviceFields()),
              ::testing::AllOf(HasSubstr("the only copy"), HasSubstr("is expelled")));
  simulation_.RunFor(30s);
  EXPECT_THAT(GetAdminError("remove_server", "name: '" + right_->GetName() + "'"),
              HasSubstr("is expelled"));
  right_->Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(LossAcceptanceTest, RemovedDeviceRestoresABlockWhoseDamageIsFoundLater) {
  CorruptFirstBlock(*left_);
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(cluster_.CallAdmin("remove_server", FormatDeviceFields()));
  simulation_.RunFor(30s);
  right_->Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(LossAcceptanceTest, RemovalOfADeadDrainingServerWithTheOnlyCopyIsRefused) {
  cluster_.AddStorageNode();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  left_->Kill();
  right_->Kill();
  simulation_.RunFor(5s);
  const std::string fields = "name: '" + right_->GetName() + "'";
  ASSERT_OK(cluster_.CallAdmin("drain_server", fields));
  EXPECT_THAT(GetAdminError("remove_server", fields), HasSubstr("the only copy"));
}

class RecoveryDuringUpgradeTest : public MirrorScenario {
 protected:
  RecoveryDuringUpgradeTest()
      : MirrorScenario({.cluster = {.max_feature_level = kMinFeatureLevel}}) {}

  void RestartNode(MetadataNode& node) {
    node.Kill();
    simulation_.RunFor(2s);
    node.Start();
    simulation_.RunFor(2s);
  }
};

TEST_F(RecoveryDuringUpgradeTest, IsRefusedWhileAnEarlierReleaseCanBecomeTheLeader) {
  auto& nodes = cluster_.GetMetadataNodes();
  MetadataNode& old_node = *cluster_.FindLeader();
  for (MetadataNode& node : nodes) {
    if (&node == &old_node) continue;
    node.SetMaxFeatureLevel(kMaxFeatureLevel);
    RestartNode(node);
  }
  RestartNode(old_node);
  ASSERT_NE(cluster_.FindLeader(), &old_node);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
  left_->Kill();
  right_->Kill();
  simulation_.RunFor(10s);
  EXPECT_THAT(GetMessage(cluster_.CallAdmin("recover_disk", "name: 'disk'").status()),
              HasSubstr("upgrade or replace metadata server " + old_node.GetAddress()));
  old_node.SetMaxFeatureLevel(kMaxFeatureLevel);
  RestartNode(old_node);
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
}

}  // namespace
}  // namespace petal
