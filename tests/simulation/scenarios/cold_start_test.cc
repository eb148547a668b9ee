// After a restart of all servers, the leader readmits whole batches of segments.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class ColdStartTest : public MirrorScenario {
 protected:
  ColdStartTest() : MirrorScenario({.storage_count = 2}) {}

  void PowerOffServers() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
    for (StorageNode* node : {left_, right_}) node->PowerOff();
  }

  void StartServers() {
    for (StorageNode* node : {left_, right_}) node->Start();
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
    simulation_.RunFor(10s);
  }
};

TEST_F(ColdStartTest, IntactReplicasNeedNoChangeOfTheirOwn) {
  PowerOffServers();
  StartServers();
  EXPECT_TRUE(HasReached("metadata.batch_readmission"));
  EXPECT_FALSE(HasReached("metadata.readmission_refused"));
  EXPECT_FALSE(HasReached("metadata.owner_sealed"));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(ColdStartTest, OldImageOfAnIdleSegmentIsNotReadmitted) {
  const StorageNode::Image image = right_->SaveImage();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  CrashOwner();
  PowerOffServers();
  right_->RestoreImage(image);
  StartServers();
  EXPECT_TRUE(HasReached("metadata.readmission_refused"));
  EXPECT_EQ(GetProgress(*right_).last, GetProgress(*left_).last);
  GetGateway(0).Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(ReadEachCopy());
}

TEST_F(ColdStartTest, OwnerRevealsEqualOldImagesOfAllReplicas) {
  const StorageNode::Image left_image = left_->SaveImage();
  const StorageNode::Image right_image = right_->SaveImage();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  PowerOffServers();
  left_->RestoreImage(left_image);
  right_->RestoreImage(right_image);
  StartServers();
  EXPECT_TRUE(HasReached("metadata.readmission_refused"));
  EXPECT_EQ(cluster_.CallAdmin("get_status").value().status().unavailable_segment_count(), 1);
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
}

}  // namespace
}  // namespace petal
