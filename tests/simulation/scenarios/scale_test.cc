#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class ScaleTest : public Scenario {
 protected:
  ScaleTest() : Scenario({.cluster = {.timing = {.election_timeout = 3s}}}) {}
};

TEST_F(ScaleTest, ConcurrentCreationsSurviveDuplicateNamesInTheirBatch) {
  constexpr int kNameCount = 30;
  for (int index = 0; index < 2 * kNameCount; ++index) {
    // The requests continue in the background. Every second one repeats a name, and is refused.
    const std::string fields =
        fmt::format("name: 'new-{}' slot_count: 4 size_bytes: 4096", index / 2);
    cluster_.CallAdmin("create_disk", fields, 0s).IgnoreError();
  }
  simulation_.RunFor(10s);
  EXPECT_EQ(cluster_.CallAdmin("list_disks")->disks_size(), kNameCount + 1);
  ASSERT_OK(cluster_.WaitUntilHealthy());
}

TEST_F(ScaleTest, PauseBelowTheElectionTimeoutCostsNoConnection) {
  MetadataNode& leader = *cluster_.FindLeader();
  const uint64_t connection_count = network_.GetCounters().connection_count;
  leader.Pause();
  simulation_.RunFor(1200ms);
  leader.Start();
  simulation_.RunFor(5s);
  EXPECT_EQ(cluster_.FindLeader(), &leader);
  EXPECT_EQ(network_.GetCounters().connection_count, connection_count);
}

using ReconnectionTest = MirrorScenarioWithServers<3>;

TEST_F(ReconnectionTest, PausedServerIsUsedAgainWithoutAHandshake) {
  left_->Pause();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  simulation_.RunFor(2s);
  left_->Start();
  ASSERT_TRUE(HasReached("client.abandon_link"));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  const uint64_t connection_count = network_.GetCounters().connection_count;
  ASSERT_OK(WriteDisk());
  EXPECT_EQ(network_.GetCounters().connection_count, connection_count);
  EXPECT_EQ(network_.CountConnections("gateway-0", left_->GetName()), 1U);
  ASSERT_OK(ReadEachCopy());
}

TEST_F(ReconnectionTest, RunningServerThatRefusesConnectionsIsBypassed) {
  simulation_.RunFor(5s);
  network_.RefuseConnections(left_->GetName());
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_) network_.ResetConnections(node.GetName());
  }
  network_.ResetConnections(GetGateway(0).GetName());
  ASSERT_OK(RunRequest(kWriteFirstBlock, 10s));
}

}  // namespace
}  // namespace petal
