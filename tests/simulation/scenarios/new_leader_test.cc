// A new leader waits for the facts that it lacks, or finds them in the global state.

#include <gmock/gmock.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using ::testing::HasSubstr;

class NewLeaderTest : public MirrorScenario {
 protected:
  static constexpr Duration kExpulsionTimeout = 1min;

  NewLeaderTest()
      : MirrorScenario({.storage_count = 3,
                        .cluster = {.timing = {.expulsion_timeout = kExpulsionTimeout}}}) {}

  // Returns at the start of the next term.
  void RestartLeader() {
    MetadataNode& leader = *cluster_.FindLeader();
    leader.Kill();
    ASSERT_TRUE(simulation_.RunUntil([&] { return cluster_.FindLeader() != nullptr; }, 10s));
    leader.Start();
  }

  StorageNode& GetThirdServer() {
    return *std::ranges::find_if(cluster_.GetStorageNodes(), [&](const StorageNode& node) {
      return &node != left_ && &node != right_;
    });
  }

  void ExpectSpareToCoverAFailureDuringTheElection() {
    cluster_.PartitionFromMetadata(GetThirdServer());
    right_->Kill();
    ASSERT_NO_FATAL_FAILURE(RestartLeader());
    RunRequest(kWriteFirstBlock, 1s).IgnoreError();
    network_.Heal();
    ASSERT_OK(WaitForState(GetThirdServer(), "spare"));
    ASSERT_OK(ReadDisk());
    left_->Kill();
    right_->Start();
    ASSERT_OK(ReadDisk());
  }

  std::string GetServerState(const StorageNode& node) {
    const pb::AdminResponse response = cluster_.CallAdmin("list_servers").value();
    return std::ranges::find(response.servers(), node.GetName(), &pb::ServerInfo::name)->state();
  }
};

TEST_F(NewLeaderTest, NoWriteHasOneCopyWhileAPossibleSpareHasYetToRegister) {
  ExpectSpareToCoverAFailureDuringTheElection();
}

TEST_F(NewLeaderTest, NoWriteHasOneCopyWhileAServerThatHasJustReturnedHasYetToRegister) {
  GetThirdServer().Kill();
  simulation_.RunFor(10s);
  GetThirdServer().Start();
  ExpectSpareToCoverAFailureDuringTheElection();
}

TEST_F(NewLeaderTest, WritesWaitOnlyBrieflyForAServerThatTheLastLeaderKnewToBeDown) {
  network_.BlockTunnels(GetThirdServer().GetName());
  network_.Partition({GetThirdServer().GetName()}, {"gateway-0", left_->GetName()});
  for (const MetadataNode& node : cluster_.GetMetadataNodes()) {
    network_.BlockLink(GetThirdServer().GetName(), node.GetName());
  }
  simulation_.RunFor(25s);
  ASSERT_EQ(GetServerState(GetThirdServer()), "down");
  ASSERT_NO_FATAL_FAILURE(RestartLeader());
  right_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 4s));
}

TEST_F(NewLeaderTest, WritesWaitForAServerThatOnlyTheGatewayReaches) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  cluster_.PartitionFromMetadata(GetThirdServer());
  simulation_.RunFor(25s);
  ASSERT_NO_FATAL_FAILURE(RestartLeader());
  simulation_.RunFor(3500ms);
  right_->Kill();
  RunRequest(kWriteFirstBlock, 20s).IgnoreError();
  network_.Heal();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 4s));
}

TEST_F(NewLeaderTest, DeviceWithAnOnlyCopyIsNotRemovedBeforeItsPeerIsKnownToBeDown) {
  right_->Kill();
  left_->Pause();
  GetThirdServer().Pause();
  ASSERT_NO_FATAL_FAILURE(RestartLeader());
  simulation_.RunFor(100ms);
  const auto fields = fmt::format("name: '{}' device: 'drive-0'", right_->GetName());
  EXPECT_THAT(GetMessage(cluster_.CallAdmin("remove_server", fields).status()),
              HasSubstr("may hold the only copy"));
}

TEST_F(NewLeaderTest, DrainThatDoesNotFitIsRefusedBeforeTheServersReport) {
  StorageNode& fourth_server = cluster_.AddStorageNode();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'large' slot_count: 32 size_bytes: 67108864"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'large' gateway: 'gateway-0'"));
  for (uint64_t offset = 0; offset < 60 * kMiB; offset += kMiB) {
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "large", {RequestKind::kWrite, offset, kMiB}));
  }
  simulation_.RunFor(10s);
  const std::string fields = "name: '" + fourth_server.GetName() + "'";
  ASSERT_THAT(GetMessage(cluster_.CallAdmin("drain_server", fields).status()),
              HasSubstr("have no room"));
  for (const StorageNode& node : cluster_.GetStorageNodes()) cluster_.PartitionFromMetadata(node);
  ASSERT_NO_FATAL_FAILURE(RestartLeader());
  EXPECT_FALSE(cluster_.CallAdmin("drain_server", fields, 1s).ok());
  network_.Heal();
  simulation_.RunFor(10s);
  EXPECT_EQ(GetServerState(fourth_server), "up");
}

TEST_F(NewLeaderTest, CredentialOfAnOnlyCopyIsNotRevokedWhileItsServerHasNoSession) {
  ASSERT_OK(TakeOffline(*right_));
  left_->Pause();
  ASSERT_NO_FATAL_FAILURE(RestartLeader());
  const auto fields = fmt::format("serials: {} server_names: '{}'",
                                  network_.GetIdentity(left_->GetName()).serial, left_->GetName());
  EXPECT_THAT(GetMessage(cluster_.CallAdmin("revoke_credentials", fields).status()),
              HasSubstr("no other available copy"));
  left_->Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(NewLeaderTest, ExpulsionTimeoutSpansTerms) {
  ASSERT_OK(TakeOffline(*right_));
  for (int term = 0; term < 8; ++term) {
    if (term == 5) {
      EXPECT_EQ(GetServerState(*right_), "down");
    }
    simulation_.RunFor(kExpulsionTimeout / 6);
    ASSERT_NO_FATAL_FAILURE(RestartLeader());
  }
  simulation_.RunFor(5s);
  EXPECT_EQ(GetServerState(*right_), "expelled");
  EXPECT_EQ(CountReplicas("current"), 2);
}

TEST_F(NewLeaderTest, DeadGatewayStaysReported) {
  GetGateway(0).Kill();
  simulation_.RunFor(5s);
  ASSERT_NO_FATAL_FAILURE(RestartLeader());
  for (int count = 0; count < 30; ++count, simulation_.RunFor(100ms)) {
    const pb::ClusterStatus status = cluster_.CallAdmin("get_status").value().status();
    ASSERT_EQ(std::ranges::count(status.problem_details(), "gateway_down", &pb::ProblemInfo::kind),
              1);
  }
}

class LoweredReadLeaseTest : public NewLeaderTest {
 protected:
  static constexpr Duration kShortLease = 300ms;

  // Only the leader keeps the default lease, until its restart.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(NewLeaderTest::SetUp());
    for (MetadataNode& node : cluster_.GetMetadataNodes()) {
      node.SetReadLease(kShortLease);
      if (&node == cluster_.FindLeader()) continue;
      node.Kill();
      node.Start();
      ASSERT_OK(cluster_.WaitUntilHealthy());
    }
    ASSERT_OK(WriteDisk());
  }
};

TEST_F(LoweredReadLeaseTest, TakeoverWaitsForTheLeaseThatAnEarlierLeaderGranted) {
  cluster_.SplitNetwork({&GetGateway(0), left_});
  ASSERT_NO_FATAL_FAILURE(RestartLeader());
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kWriteFirstBlock));
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
}

TEST_F(LoweredReadLeaseTest, ShorterLeaseAppliesOnceEveryOwnerHasLearnedIt) {
  ASSERT_NO_FATAL_FAILURE(RestartLeader());
  simulation_.RunFor(10s);
  ASSERT_OK(WriteDisk());
  cluster_.SplitNetwork({&GetGateway(0)});
  const Duration start_time = simulation_.GetElapsedTime();
  ASSERT_OK(ForceTakeover());
  EXPECT_LT(simulation_.GetElapsedTime() - start_time, 3 * kShortLease);
}

}  // namespace
}  // namespace petal
