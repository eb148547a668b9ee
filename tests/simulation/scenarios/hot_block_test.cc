#include "simulation/scenarios/closed_loop.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class HotBlockTest : public MirrorScenarioWithServers<2> {
 protected:
  Duration MeasureMaxLatency(int depth) {
    ClosedLoop load(simulation_, cluster_, "disk", depth, kBlockSize, /*disk_size=*/kBlockSize);
    simulation_.RunFor(200ms);
    EXPECT_EQ(load.Stop(), absl::OkStatus());
    return load.GetMaxLatency();
  }
};

TEST_F(HotBlockTest, RequestsForOneBlockShareTheirRoundTrips) {
  const Duration serial_latency = MeasureMaxLatency(1);
  EXPECT_LT(MeasureMaxLatency(32), 5 * serial_latency);
  EXPECT_TRUE(HasReached("client.pipeline_writes"));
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

}  // namespace
}  // namespace petal
