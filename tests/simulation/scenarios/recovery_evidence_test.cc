#include <gmock/gmock.h>

#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

using ::testing::HasSubstr;

// Both segments are on the same two servers.
class RecoveryEvidenceTest : public RecoveryScenario {
 protected:
  static constexpr DiskRequest kReadFirstBlock{RequestKind::kRead};

  RecoveryEvidenceTest() : RecoveryScenario({}, /*slot_count=*/2) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RecoveryScenario::SetUp());
    left_ = ListReplicas("current").at(0);
    right_ = ListReplicas("current").at(1);
  }

  Status ReadFirstBlock() { return cluster_.RunRequest(GetGateway(0), "disk", kReadFirstBlock); }

  StorageNode* left_ = nullptr;
  StorageNode* right_ = nullptr;
};

TEST_F(RecoveryEvidenceTest, SpareThatReceivedNoRequestIsNoWitness) {
  left_->Kill();
  ASSERT_OK(WriteDisk());
  StorageNode* spare = ListReplicas("spare").at(0);
  GetGateway(0).Kill();
  spare->Kill();
  simulation_.RunFor(500ms);
  ASSERT_NE(ListReplicas("spare").at(0), spare);
  DestroyMetadata(GetMetadata(0).SaveImage());
  right_->Kill();
  left_->Start();
  GetGateway(0).Start();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_EQ(ReadFirstBlock().code(), StatusCode::kDeadlineExceeded);
}

TEST_F(RecoveryEvidenceTest, StateThatIsOlderThanABypassProvesNothing) {
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  left_->Kill();
  ASSERT_OK(WriteDisk());
  StorageNode* spare = ListReplicas("spare").at(0);
  DestroyMetadata(image);
  RestartServersAndGateways();
  right_->Kill();
  spare->Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_EQ(ReadFirstBlock().code(), StatusCode::kDeadlineExceeded);
}

TEST_F(RecoveryEvidenceTest, ReplicaThatLacksOnlyAnUnacknowledgedWriteServesAlone) {
  DestroyMetadata(GetMetadata(0).SaveImage());
  network_.BlockLink("gateway-0", right_->GetName());
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite}));
  simulation_.RunFor(10ms);
  network_.Isolate("gateway-0");
  ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0)));
  ASSERT_GT(left_->GetStores().front()->GetProgress({.disk = 1}).last,
            right_->GetStores().front()->GetProgress({.disk = 1}).last);
  left_->Kill();
  network_.Heal();
  StartMetadata();
  ASSERT_OK(ReadDisk());
}

TEST_F(RecoveryEvidenceTest, SnapshotThatTheStoresSawAsUnfinishedIsKept) {
  network_.SetLinkLatency("gateway-0", cluster_.FindLeader()->GetName(), 100ms);
  ASSERT_FALSE(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'daily'", 50ms).ok());
  cluster_.PartitionFromMetadata(*left_);
  cluster_.PartitionFromMetadata(*right_);
  simulation_.RunFor(1s);
  ASSERT_THAT(cluster_.CallAdmin("show_disk", "name: 'disk'").value().DebugString(),
              HasSubstr("daily"));
  cluster_.GetAdminProcess().Pause();
  DestroyMetadata();
  RestartServersAndGateways();
  network_.Heal();
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(ReadDisk());
  EXPECT_TRUE(left_->GetStores().front()->GetLayers({.disk = 1}).IsLive(1));
}

TEST_F(RecoveryEvidenceTest, LeaderBehindASlowLinkPreventsTheRecovery) {
  GetMetadata(0).Kill();
  simulation_.RunFor(2s);
  for (const char* name : {"metadata-1", "metadata-2"}) {
    network_.SetLinkLatency(name, "metadata-0", 150ms);
    network_.Partition({name}, {left_->GetName()});
  }
  EXPECT_THAT(
      GetMessage(RunMetadataRecovery(cluster_, GetMetadata(0), {.accepts_data_loss = true})),
      HasSubstr("leads a majority"));
}

}  // namespace
}  // namespace petal
