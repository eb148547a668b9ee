// The silence of a session in a tunnel or a relay admits no write with one copy while the direct
// path to the leader works. See journal/bugs/silent-tunnel-hides-server.md.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

enum class SessionRoute { kTunnel, kRelay };

class SilentPathScenario : public MirrorScenario {
 protected:
  explicit SilentPathScenario(const ClusterOptions& options = {}, size_t storage_count = 2)
      : MirrorScenario({.storage_count = storage_count, .cluster = options}) {}

  std::string GetLeaderName() { return cluster_.FindLeader()->GetName(); }

  void OpenIndirectSession(const SimulatedNode& node, SessionRoute route) {
    if (route == SessionRoute::kTunnel) {
      cluster_.BlockMetadataLinks(node);
    } else {
      network_.BlockTunnels(node.GetName());
      network_.Partition({node.GetName()}, {GetLeaderName()});
    }
    simulation_.RunFor(cluster_.GetConfig().cluster.timing.heartbeat_interval + 3s);
    ASSERT_EQ(HasReached("leader_link.tunnel"), route == SessionRoute::kTunnel);
    ASSERT_EQ(HasReached("channel.relay"), route == SessionRoute::kRelay);
  }

  // The session keeps its route for longer than the checker's discovery time of 2 s.
  void HealAndKeepSession() {
    network_.Heal();
    simulation_.RunFor(3s);
    ASSERT_FALSE(HasReached("leader_link.leave_relay"));
  }

  void OpenNeedlessIndirectSession(SessionRoute route) {
    ASSERT_NO_FATAL_FAILURE(OpenIndirectSession(*right_, route));
    ASSERT_NO_FATAL_FAILURE(HealAndKeepSession());
    ASSERT_EQ(GetState(*right_), "current");
  }

  // Keeps only the links from `node` to the leader and to `peer`.
  void CutOtherLinks(const SimulatedNode& node, const SimulatedNode* peer = nullptr) {
    const SimulatedNode* leader = cluster_.FindLeader();
    for (const SimulatedNode* other : cluster_.ListNodes()) {
      if (other != &node && other != leader && other != peer)
        network_.Partition({node.GetName()}, {other->GetName()});
    }
  }

  void ExpectWriteWaitsUntilPartitionEnds() {
    ASSERT_EQ(RunRequest(kWriteFirstBlock, 10s).code(), StatusCode::kDeadlineExceeded);
    network_.Heal();
    ASSERT_OK(WaitForState(*right_, "current"));
    ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize}));
    ASSERT_OK(ReadEachCopy());
  }
};

class SilentPathTest : public SilentPathScenario,
                       public ::testing::WithParamInterface<SessionRoute> {
 protected:
  using SilentPathScenario::SilentPathScenario;
};

TEST_P(SilentPathTest, WriteWaitsWhileTheDirectPathToTheLeaderWorks) {
  ASSERT_NO_FATAL_FAILURE(OpenNeedlessIndirectSession(GetParam()));
  CutOtherLinks(*right_);
  ExpectWriteWaitsUntilPartitionEnds();
}

// The connection and the ping together exceed the probe timeout of 150 ms.
TEST_P(SilentPathTest, WriteWaitsForTheHandshakeOnASlowDirectPath) {
  ASSERT_NO_FATAL_FAILURE(OpenNeedlessIndirectSession(GetParam()));
  network_.SetLinkLatency(GetLeaderName(), right_->GetName(), 100ms);
  CutOtherLinks(*right_);
  ExpectWriteWaitsUntilPartitionEnds();
}

TEST_P(SilentPathTest, WriteContinuesAfterAPowerLossBehindAPartition) {
  ASSERT_NO_FATAL_FAILURE(OpenIndirectSession(*right_, GetParam()));
  right_->PowerOff();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 300ms));
}

TEST_P(SilentPathTest, WriteContinuesAfterAPauseBehindAPartition) {
  ASSERT_NO_FATAL_FAILURE(OpenIndirectSession(*right_, GetParam()));
  right_->Pause();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 300ms));
}

TEST_P(SilentPathTest, WriteContinuesAfterAnExit) {
  ASSERT_NO_FATAL_FAILURE(OpenNeedlessIndirectSession(GetParam()));
  right_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 75ms));
}

// The host accepts the leader's connection, so the verdict waits 2 s for the handshake.
TEST_P(SilentPathTest, WriteContinuesAfterAPauseBesideAWorkingDirectPath) {
  ASSERT_NO_FATAL_FAILURE(OpenNeedlessIndirectSession(GetParam()));
  right_->Pause();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 2300ms));
}

TEST_P(SilentPathTest, GatewayLearnsOfAReturnedServerOnTheDirectPath) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_NO_FATAL_FAILURE(OpenIndirectSession(GetGateway(0), GetParam()));
  ASSERT_NO_FATAL_FAILURE(HealAndKeepSession());
  CutOtherLinks(GetGateway(0), left_);
  // `left_` keeps a relayed session, and the tunnel that it carries becomes silent.
  network_.Partition({left_->GetName()}, {GetLeaderName()});
  network_.BlockTunnels("gateway-0");
  CutOtherLinks(*right_);
  right_->Start();
  simulation_.RunFor(1500ms);
  ExpectWriteWaitsUntilPartitionEnds();
}

using ClosedRelayTest = SilentPathScenario;

// The peer confirms the failure at once, and the relay exits before the direct ping is answered.
TEST_F(ClosedRelayTest, WriteWaitsWhileTheDirectPathToTheLeaderWorks) {
  std::vector<MetadataNode*> followers;
  for (MetadataNode& node : cluster_.GetMetadataNodes()) {
    if (&node != cluster_.FindLeader()) followers.push_back(&node);
  }
  network_.Partition({right_->GetName()}, {followers[1]->GetName()});
  ASSERT_NO_FATAL_FAILURE(OpenNeedlessIndirectSession(SessionRoute::kRelay));
  network_.SetLinkLatency(GetLeaderName(), right_->GetName(), 30ms);
  network_.RefuseConnections(right_->GetName(), left_->GetName());
  CutOtherLinks(*right_, left_);
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite, 2 * kBlockSize}));
  ASSERT_TRUE(simulation_.RunUntil([] { return HasReached("metadata.direct_path_probe"); }, 1s));
  followers[0]->Kill();
  ExpectWriteWaitsUntilPartitionEnds();
}

// The server notices the silence of its session only after the gateway's timeout of 2 s.
class SilentPathWithLongHeartbeatTest : public SilentPathTest {
 protected:
  SilentPathWithLongHeartbeatTest() : SilentPathTest({.timing = {.heartbeat_interval = 3s}}) {}
};

TEST_P(SilentPathWithLongHeartbeatTest, WriteWaitsWhileTheDirectPathToTheLeaderWorks) {
  ASSERT_NO_FATAL_FAILURE(OpenNeedlessIndirectSession(GetParam()));
  CutOtherLinks(*right_);
  ExpectWriteWaitsUntilPartitionEnds();
}

// The server's hello does not declare its tunnel.
class SilentPathDuringUpgradeTest : public SilentPathTest {
 protected:
  SilentPathDuringUpgradeTest() : SilentPathTest({.max_feature_level = kFeatureLevelV06}) {}
};

TEST_P(SilentPathDuringUpgradeTest, WriteWaitsWhileTheDirectPathToTheLeaderWorks) {
  ASSERT_NO_FATAL_FAILURE(OpenNeedlessIndirectSession(GetParam()));
  CutOtherLinks(*right_);
  ExpectWriteWaitsUntilPartitionEnds();
}

// The test calls CheckSafety itself, because it expects a violation.
class ThirdServerDuringUpgradeTest : public SilentPathScenario {
 protected:
  ThirdServerDuringUpgradeTest()
      : SilentPathScenario({.max_feature_level = kFeatureLevelV06}, /*storage_count=*/3) {}
  void TearDown() override {}
};

TEST_F(ThirdServerDuringUpgradeTest, KnownBugUndeclaredTunnelAdmitsAWriteWithOneCopy) {
  ASSERT_NO_FATAL_FAILURE(OpenNeedlessIndirectSession(SessionRoute::kTunnel));
  ASSERT_OK(cluster_.CheckSafety());
  CutOtherLinks(*right_);
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_ && &node != right_) node.PowerOff();
  }
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", kWriteFirstBlock));
  simulation_.RunFor(5s);
  const Status safety = cluster_.CheckSafety();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(safety, absl::OkStatus()),
                          "P1/P7: block 0 was durable on 1 of 2 servers");
}

const auto kSessionRoutes = ::testing::Values(SessionRoute::kTunnel, SessionRoute::kRelay);
INSTANTIATE_TEST_SUITE_P(Routes, SilentPathTest, kSessionRoutes);
INSTANTIATE_TEST_SUITE_P(Routes, SilentPathWithLongHeartbeatTest, kSessionRoutes);
INSTANTIATE_TEST_SUITE_P(Routes, SilentPathDuringUpgradeTest, kSessionRoutes);

}  // namespace
}  // namespace petal
