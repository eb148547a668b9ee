#include "simulation/scenarios/clone_scenario.h"

namespace petal {
namespace {

Status HandOverGateway(Simulation& simulation, GatewayNode& gateway) {
  const uint64_t old_count = GetCoverageCounts()["handover.completed"];
  gateway.StartHandover();
  const auto is_complete = [&] { return GetCoverageCounts()["handover.completed"] > old_count; };
  return simulation.RunUntil(is_complete, 1s) ? absl::OkStatus() : absl::AbortedError("refused");
}

class GatewayHandoverTest : public MirrorScenarioWithServers<2> {
 protected:
  Status HandOver() { return HandOverGateway(simulation_, GetGateway(0)); }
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

// The parameters are the kind and the length of a request that waits for the clone's parent.
class OvertakenReadHandoverTest
    : public CloneTest,
      public testing::WithParamInterface<std::tuple<RequestKind, uint64_t>> {
 protected:
  Status PrepareImage() override {
    return RunRequest({RequestKind::kWriteZeroes, kStripeSize + 4 * kBlockSize, 2 * kBlockSize});
  }
};

INSTANTIATE_TEST_SUITE_P(
    Requests, OvertakenReadHandoverTest,
    testing::Combine(testing::Values(RequestKind::kRead, RequestKind::kGetExtents),
                     testing::Values(kStripeSize - 512, 2 * kStripeSize - 512)));

TEST_P(OvertakenReadHandoverTest, ResultExcludesTheLaterWrites) {
  const auto [kind, length] = GetParam();
  // The clone has all of its first stripe. The second has data, whiteouts and the parent's blocks.
  ASSERT_OK(Send({RequestKind::kWrite, 0, kStripeSize + 2 * kBlockSize}));
  ASSERT_OK(Send({RequestKind::kWriteZeroes, kStripeSize + 8 * kBlockSize, 2 * kBlockSize}));
  for (StorageNode* node : {left_, right_}) node->Pause();
  const uint64_t offset = 2 * kStripeSize - length;
  GetGateway(1).SubmitRequest("clone", {kind, offset, length});
  const uint64_t first_block_offset = offset / kBlockSize * kBlockSize;
  ASSERT_OK(Send({RequestKind::kWrite, first_block_offset, 2 * kStripeSize - first_block_offset}));
  ASSERT_TRUE(HasReached("client.overtake"));
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(HandOverGateway(simulation_, GetGateway(1)));
    simulation_.RunFor(3s);
  }
  ASSERT_EQ(GetGateway(1).ListPendingRequests().size(), 1U);
  for (StorageNode* node : {left_, right_}) node->GetProcess().Resume();
  ASSERT_TRUE(
      simulation_.RunUntil([&] { return GetGateway(1).ListPendingRequests().empty(); }, 10s));
  if (kind == RequestKind::kGetExtents) {
    // The History accepts "allocated" for any block. The later write has filled both holes.
    std::vector<std::pair<uint64_t, uint64_t>> holes;
    uint64_t position = offset;
    for (const DiskExtent& extent : GetGateway(1).GetLastExtents()) {
      if (!extent.is_allocated) holes.emplace_back(position, extent.length);
      position += extent.length;
    }
    EXPECT_THAT(holes,
                testing::ElementsAre(testing::Pair(kStripeSize + 4 * kBlockSize, 2 * kBlockSize),
                                     testing::Pair(kStripeSize + 8 * kBlockSize, 2 * kBlockSize)));
  }
  ASSERT_OK(ReadExports());
}

}  // namespace
}  // namespace petal
