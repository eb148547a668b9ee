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

  std::string GetServerState(const StorageNode& node) {
    const pb::AdminResponse response = cluster_.CallAdmin("list_servers").value();
    return std::ranges::find(response.servers(), node.GetName(), &pb::ServerInfo::name)->state();
  }
};

TEST_F(NewLeaderTest, NoWriteHasOneCopyWhileAPossibleSpareHasYetToRegister) {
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

}  // namespace
}  // namespace petal
