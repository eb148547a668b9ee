// A removed device that returns with writes which its disk lacks keeps and reports them.

#include "simulation/scenarios/problem_scenario.h"

namespace petal {
namespace {

class RemovedDeviceConflictTest : public ProblemScenario {
 protected:
  RemovedDeviceConflictTest()
      : ProblemScenario({.cluster = {.timing = {.expulsion_timeout = 20s}}}) {}
};

TEST_F(RemovedDeviceConflictTest, ReturningDeviceReportsItsWrites) {
  // Without a leader, no heartbeat records the writes that the image lacks.
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  const StorageNode::Image old_image = right_->SaveImage();
  for (int count = 0; count < 4; ++count) ASSERT_OK(RunRequest(kWriteFirstBlock));
  for (StorageNode* node : {left_, right_}) node->PowerOff();
  CrashOwner();
  right_->RestoreImage(old_image);
  for (SimulatedNode* node : cluster_.ListNodes()) {
    if (node != left_) node->Start();
  }
  simulation_.RunFor(3s);
  ASSERT_OK(TrustServer(*right_));
  simulation_.RunFor(10s);
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize}));

  const std::string device =
      fmt::format("name: '{}' device: '{}'", left_->GetName(), StorageNode::GetDriveLabel(0));
  ASSERT_OK(cluster_.CallAdmin("remove_server", device));
  simulation_.RunFor(40s);
  ASSERT_EQ(CountReplicas("current"), 2);
  left_->Start();
  simulation_.RunFor(30s);
  const pb::ClusterStatus status = GetClusterStatus();
  const int64_t conflict_count =
      std::ranges::count(status.problem_details(), "writes_missing", &pb::ProblemInfo::kind);
  EXPECT_GT(conflict_count, 0);
  EXPECT_NE(GetProgress(*left_).acknowledged, Version());
}

}  // namespace
}  // namespace petal
