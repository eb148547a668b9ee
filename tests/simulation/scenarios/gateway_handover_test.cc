#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class GatewayHandoverTest : public MirrorScenarioWithServers<2> {
 protected:
  Status HandOver() {
    const uint64_t old_count = GetCoverageCounts()["handover.completed"];
    GetGateway(0).StartHandover();
    const auto is_complete = [&] { return GetCoverageCounts()["handover.completed"] > old_count; };
    return simulation_.RunUntil(is_complete, 1s) ? absl::OkStatus() : absl::AbortedError("refused");
  }
};

TEST_F(GatewayHandoverTest, WriteOnOneReplicaKeepsItsSequenceNumber) {
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Pause();
  network_.Partition({left_->GetName()}, {right_->GetName()});
  ASSERT_OK(WriteToOneReplica(*left_, *right_));
  ASSERT_OK(HandOver());
  ASSERT_TRUE(HasReached("handover.issued_write"));
  network_.Heal();
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize}));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  EXPECT_TRUE(GetGateway(0).ListPendingRequests().empty());
  ASSERT_OK(ReadEachCopy());
}

TEST_F(GatewayHandoverTest, LastServerKeepsAcknowledgingWithoutALeader) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  ASSERT_OK(HandOver());
  ASSERT_OK(RunRequest(kWriteFirstBlock, 100ms));
}

TEST_F(GatewayHandoverTest, ReturnedReplicaOfAnIdleDiskHearsFromTheSuccessor) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  simulation_.RunFor(2min);
  network_.Partition({"gateway-0"}, {left_->GetName(), right_->GetName()});
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "syncing"));
  ASSERT_OK(HandOver());
  network_.Heal();
  ASSERT_OK(cluster_.WaitUntilHealthy());
}

TEST_F(GatewayHandoverTest, RequestsOnSlowDrivesFinishDuringBackToBackHandovers) {
  for (const StorageNode* node : {left_, right_})
    node->GetDrives().front()->GetOptions() = {.min_latency = 70ms, .max_latency = 70ms};
  GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite, 512, 2 * kBlockSize});
  GetGateway(0).SubmitRequest("disk", kReadFirstBlock);
  for (int count = 0; count < 2; ++count) ASSERT_OK(HandOver());
  EXPECT_TRUE(GetGateway(0).ListPendingRequests().empty());
}

TEST_F(GatewayHandoverTest, ThrottledRequestsKeepTheirOrder) {
  ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'disk' iops: 10"));
  simulation_.RunFor(1s);
  for (int count = 0; count < 10; ++count) {
    for (const RequestKind kind : {RequestKind::kWrite, RequestKind::kGetExtents,
                                   RequestKind::kRead, RequestKind::kWriteZeroes}) {
      GetGateway(0).SubmitRequest("disk", {kind});
    }
  }
  ASSERT_OK(HandOver());
  ASSERT_GT(GetGateway(0).ListPendingRequests().size(), 20U);
  simulation_.RunFor(5s);
  EXPECT_TRUE(GetGateway(0).ListPendingRequests().empty());
}

}  // namespace
}  // namespace petal
