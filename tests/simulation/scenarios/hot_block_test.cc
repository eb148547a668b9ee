#include "simulation/scenarios/closed_loop.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class HotBlockTest : public MirrorScenarioWithServers<2> {
 protected:
  Duration MeasureMaxLatency(int depth) {
    ClosedLoop load(simulation_, cluster_, "disk", depth, kBlockSize, /*range_size=*/kBlockSize);
    simulation_.RunFor(200ms);
    EXPECT_EQ(load.Stop(), absl::OkStatus());
    return load.GetMaxLatency();
  }
};

TEST_F(HotBlockTest, RequestsForOneBlockShareTheirRoundTrips) {
  const Duration serial_latency = MeasureMaxLatency(1);
  EXPECT_LT(MeasureMaxLatency(32), 5 * serial_latency);
  EXPECT_TRUE(HasReached("client.coalesce_writes"));
  EXPECT_TRUE(HasReached("client.forward_to_read"));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(HotBlockTest, ReadDoesNotReturnTheDataOfAWriteThatFails) {
  // The first read holds the block, so that the second one is waiting when the write is issued.
  std::vector<Status> results;
  for (const DiskRequest& request : {kReadFirstBlock, kWriteFirstBlock, kReadFirstBlock}) {
    GetGateway(0).SubmitRequest("disk", request,
                                [&](const Status& status) { results.push_back(status); });
  }
  ASSERT_OK(cluster_.WaitForMark("client.forward_to_read"));
  for (StorageNode* node : {left_, right_}) {
    network_.BlockLink(GetGateway(0).GetName(), node->GetName());
  }
  ASSERT_OK(ForceTakeover());
  ASSERT_TRUE(simulation_.RunUntil([&] { return results.size() == 3; }, 30s));
  EXPECT_EQ(results[1].code(), StatusCode::kAborted);
  EXPECT_EQ(results[2].code(), StatusCode::kAborted);
  ASSERT_OK(ReadEachCopy(1));
}

TEST_F(HotBlockTest, ReadBetweenTwoWritesThatFailDoesNotSeeTheLaterOne) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  ASSERT_OK(WriteDisk());
  std::vector<Status> results;
  for (const DiskRequest& request :
       {kReadFirstBlock, kWriteFirstBlock, kReadFirstBlock, kWriteFirstBlock, kReadFirstBlock}) {
    GetGateway(0).SubmitRequest("disk", request,
                                [&](const Status& status) { results.push_back(status); });
  }
  ASSERT_OK(cluster_.WaitForMark("client.coalesce_writes"));
  // The write reaches the replicas, but gateway-0 learns of the takeover before any reply.
  const auto block_replies = [&] {
    for (StorageNode* node : {left_, right_}) {
      network_.BlockLink(node->GetName(), GetGateway(0).GetName());
    }
  };
  block_replies();
  cluster_.PartitionFromMetadata(GetGateway(0));
  ASSERT_OK(ReadDisk(1));
  // Without this, gateway-0 could still acknowledge the writes.
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'"));
  network_.Heal();
  block_replies();
  ASSERT_OK(cluster_.WaitForMark("client.deposed"));
  network_.Heal();
  ASSERT_TRUE(simulation_.RunUntil([&] { return results.size() == 5; }, 30s));
  EXPECT_EQ(std::ranges::count(results, StatusCode::kAborted, &Status::code), 3);
}

using HotBlockTailTest = MirrorScenarioWithServers<3>;

// A replayed write gets the source's present record, which is its data only if no later write of
// the tail overlaps it.
TEST_F(HotBlockTailTest, InterruptedReplayLeavesEqualReplicas) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize}));
  StorageNode& spare = *FindReplica("spare");
  network_.Partition({left_->GetName()}, {right_->GetName(), spare.GetName()});
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "syncing"));
  ASSERT_OK(RunRequest({RequestKind::kWrite, 2 * kBlockSize}));

  // `right_` receives nothing, `left_` one write, and the spare all of them.
  const Version start_version = GetProgress(*left_).last;
  network_.BlockLink(GetGateway(0).GetName(), right_->GetName());
  const size_t window_size = std::exchange(network_.GetOptions().window_size, kKiB);
  for (const DiskRequest& request : {kReadFirstBlock, kWriteFirstBlock, kWriteFirstBlock}) {
    GetGateway(0).SubmitRequest("disk", request);
  }
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetProgress(*left_).last > start_version; }, 1s));
  network_.BlockLink(GetGateway(0).GetName(), left_->GetName());
  network_.GetOptions().window_size = window_size;
  simulation_.RunFor(10ms);
  CrashOwner();

  network_.Partition({left_->GetName()}, {spare.GetName()});
  // Starts the takeover without waiting for it.
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true", 1ms)
      .IgnoreError();
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetProgress(*right_).last > start_version; }, 10s));
  spare.Kill();
  network_.Heal();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadEachCopy(1));
  ASSERT_OK(ReadEachCopy(1));
}

}  // namespace
}  // namespace petal
