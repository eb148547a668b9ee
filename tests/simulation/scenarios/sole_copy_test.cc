// A write is acknowledged with one copy only if neither the leader nor the gateway reaches a second
// server.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/channel.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// The parameter is the kind of the requests that modify the disk.
class SoleCopyTest : public MirrorScenarioWithServers<2>,
                     public ::testing::WithParamInterface<RequestKind> {
 protected:
  bool SubmitRequest() {
    return GetGateway(0).SubmitRequest("disk", {GetParam()},
                                       [this](const Status& status) { result_ = status; });
  }

  // Leaves a request pending, and checks that reads of other blocks pass it.
  void StartWaitingRequest() {
    ASSERT_TRUE(SubmitRequest());
    simulation_.RunFor(20s);
    ASSERT_EQ(result_, std::nullopt);
    ASSERT_EQ(GetState(*right_), "offline");
    ASSERT_OK(RunRequest({RequestKind::kRead, kBlockSize, kDiskSize - kBlockSize}, 50ms));
  }

  bool WaitForSuccess(Duration timeout) {
    return simulation_.RunUntil([&] { return result_ == absl::OkStatus(); }, timeout);
  }

  void ExpectProblem(const std::string& text) {
    EXPECT_THAT(cluster_.CallAdmin("get_status").value().status().problems(),
                testing::Contains(testing::HasSubstr(text)));
  }

  void CutSecondServerFromGateway() {
    network_.Partition({right_->GetName()}, {"gateway-0", left_->GetName()});
  }

  void RestartSecondServerWithoutLeader() {
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(RunRequest({GetParam(), kBlockSize}));
    simulation_.RunFor(30s);
    cluster_.BlockMetadataLinks(*right_);
    network_.BlockTunnels(right_->GetName());
    right_->Start();
    simulation_.RunFor(200ms);
  }

  // Leaves the gateway and `left_` without a path to the leader, and `right_` stopped.
  void CutLastServerFromLeader() {
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(RunRequest({GetParam()}));
    cluster_.SplitNetwork({&GetGateway(0), left_});
  }

  const SimulatedNode& CutLastServerAndFollowerFromLeader() {
    EXPECT_EQ(TakeOffline(*right_), absl::OkStatus());
    EXPECT_EQ(RunRequest({GetParam()}), absl::OkStatus());
    auto& members = cluster_.GetMetadataNodes();
    MetadataNode& follower = members[cluster_.FindLeader() == &members[0] ? 1 : 0];
    cluster_.SplitNetwork({&GetGateway(0), left_, &follower});
    return follower;
  }

  // Returns the number of `watch_server` requests that all nodes send in the next 2 s.
  size_t CountForwardedAnnouncements() {
    const auto request_count = std::make_shared<size_t>(0);
    network_.GetOptions().filter_output = [request_count](const std::string&, std::string& bytes) {
      if (bytes.size() < sizeof(FrameHeader)) return std::string();
      const auto header = LoadStruct<FrameHeader>(AsBytes(bytes));
      const ByteSpan body = AsBytes(bytes).subspan(sizeof(header));
      if (body.size() < header.body_size) return std::string();
      pb::Request request;
      if (header.type == FrameType::kRequest && ParseMessage(body, request) &&
          request.has_watch_server())
        ++*request_count;
      return std::exchange(bytes, {});
    };
    simulation_.RunFor(2s);
    return *request_count;
  }

  // Expects two copies during the partition, and no forwarding after it.
  void AddServerAndExpectForwarding() {
    cluster_.AddStorageNode();
    simulation_.RunFor(3s);
    ASSERT_NE(network_.CountConnections("gateway-0", "storage-2"), 0U);
    EXPECT_GT(CountForwardedAnnouncements(), 0U);
    cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
    ASSERT_OK(RunRequest({GetParam()}, 20s));
    network_.Heal();
    right_->Start();
    simulation_.RunFor(30s);
    EXPECT_EQ(CountForwardedAnnouncements(), 0U);
  }

  // Then starts gateway-1 if it is stopped, and expects two copies of a request.
  void AddServersWithoutLinkToLastServer(int server_count) {
    simulation_.RunFor(10s);
    for (int index = 2; index < 2 + server_count; ++index) {
      network_.Partition({"storage-" + std::to_string(index)}, {left_->GetName()});
      cluster_.AddStorageNode();
    }
    simulation_.RunFor(1s);
    GetGateway(1).Start();
    simulation_.RunFor(1s);
    cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
    ASSERT_OK(RunRequest({GetParam()}, 20s));
  }

  std::optional<Status> result_;
};

TEST_P(SoleCopyTest, LastServerAcknowledgesAloneAndStatusSaysSo) {
  right_->Kill();
  ASSERT_OK(RunRequest({GetParam()}, 20ms));
  simulation_.RunFor(10s);
  ASSERT_OK(RunRequest({GetParam()}, 5ms));
  ExpectProblem("even for new writes");
}

TEST_P(SoleCopyTest, LastServerNeverStallsAfterTheFailover) {
  right_->PowerOff();
  ASSERT_OK(RunRequest({GetParam()}, 250ms));
  for (int count = 0; count < 100; ++count) {
    if (count == 40) cluster_.FindLeader()->Kill();
    if (count == 70) cluster_.FindLeader()->Kill();
    simulation_.RunFor(100ms);
    ASSERT_OK(RunRequest({GetParam()}, 5ms));
  }
}

TEST_P(SoleCopyTest, WaitsForAServerThatOnlyTheLeaderReaches) {
  CutSecondServerFromGateway();
  ASSERT_NO_FATAL_FAILURE(StartWaitingRequest());
  ExpectProblem("the leader reaches " + right_->GetName());
  network_.Heal();
  ASSERT_TRUE(WaitForSuccess(6s));
  EXPECT_EQ(GetProgress(*right_).last, GetProgress(*left_).last);
  ASSERT_OK(ReadEachCopy());
}

TEST_P(SoleCopyTest, KnownBugWriteWaitsForAnUnusableSecondServer) {
  CutSecondServerFromGateway();
  const Status status = RunRequest({GetParam()}, 20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
}

TEST_P(SoleCopyTest, ContinuesOnceTheLeaderLosesThatServer) {
  CutSecondServerFromGateway();
  ASSERT_NO_FATAL_FAILURE(StartWaitingRequest());
  right_->Kill();
  ASSERT_TRUE(WaitForSuccess(1s));
}

TEST_P(SoleCopyTest, WaitsForAServerThatOnlyTheGatewayReaches) {
  ASSERT_NO_FATAL_FAILURE(RestartSecondServerWithoutLeader());
  ASSERT_NO_FATAL_FAILURE(StartWaitingRequest());
  ExpectProblem(right_->GetName() + " answers the gateway");
  network_.Heal();
  ASSERT_TRUE(WaitForSuccess(6s));
  EXPECT_EQ(GetProgress(*right_).last, GetProgress(*left_).last);
  ASSERT_OK(ReadEachCopy());
}

TEST_P(SoleCopyTest, ContinuesOnceTheGatewayLosesThatServer) {
  ASSERT_NO_FATAL_FAILURE(RestartSecondServerWithoutLeader());
  ASSERT_NO_FATAL_FAILURE(StartWaitingRequest());
  right_->PowerOff();
  ASSERT_TRUE(WaitForSuccess(3s));
}

TEST_P(SoleCopyTest, ServerThatOnlySendsDoesNotCount) {
  ASSERT_NO_FATAL_FAILURE(RestartSecondServerWithoutLeader());
  ASSERT_NO_FATAL_FAILURE(StartWaitingRequest());
  for (const SimulatedNode* node : cluster_.ListNodes()) {
    network_.BlockLink(node->GetName(), right_->GetName());
  }
  ASSERT_TRUE(WaitForSuccess(3s));
}

TEST_P(SoleCopyTest, TriesTheDirectPathAfterItsRelayFails) {
  network_.Partition({right_->GetName()}, {"gateway-0"});
  ASSERT_OK(RunRequest({GetParam(), kBlockSize}));
  network_.Heal();
  // The gateway keeps its relay for 5 s.
  simulation_.RunFor(3s);
  cluster_.BlockMetadataLinks(*right_);
  network_.Partition({right_->GetName()}, {left_->GetName()});
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  ASSERT_OK(RunRequest({GetParam()}));
  EXPECT_EQ(GetProgress(*right_).last, GetProgress(*left_).last);
}

TEST_P(SoleCopyTest, NeitherAPauseOfTheGatewayNorANewLeaderEndsTheWait) {
  ASSERT_NO_FATAL_FAILURE(RestartSecondServerWithoutLeader());
  network_.SetLinkLatency(right_->GetName(), "gateway-0", 200ms);
  ASSERT_NO_FATAL_FAILURE(StartWaitingRequest());
  GetGateway(0).Pause();
  simulation_.RunFor(5s);
  GetGateway(0).Start();
  ASSERT_FALSE(WaitForSuccess(5s));
  cluster_.FindLeader()->Kill();
  ASSERT_FALSE(WaitForSuccess(30s));
  network_.Heal();
  ASSERT_TRUE(WaitForSuccess(6s));
}

TEST_P(SoleCopyTest, ServerCountsOnlyWhileItsDeviceWorksAlsoWithoutALeader) {
  right_->GetDrives().front()->SetHung(true);
  ASSERT_OK(RunRequest({GetParam()}, 3s));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  simulation_.RunFor(10s);
  ASSERT_OK(RunRequest({GetParam()}, 5ms));
  right_->GetDrives().front()->SetHung(false);
  simulation_.RunFor(1s);
  ASSERT_EQ(RunRequest({GetParam()}, 10s).code(), StatusCode::kDeadlineExceeded);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_OK(ReadEachCopy());
}

TEST_P(SoleCopyTest, ConnectionResetDoesNotConfirmTheLeadersVerdict) {
  ASSERT_OK(TakeOffline(*right_));
  cluster_.BlockMetadataLinks(*right_);
  network_.BlockTunnels(right_->GetName());
  right_->Start();
  simulation_.RunFor(200ms);
  ASSERT_TRUE(SubmitRequest());
  for (int count = 0; count < 20; ++count) {
    simulation_.RunFor(50ms);
    network_.ResetConnections(right_->GetName());
  }
  ASSERT_EQ(result_, std::nullopt);
  network_.Heal();
  EXPECT_TRUE(WaitForSuccess(5s));
}

// The filter has the effect of a reset between the answers to each ping and to check_devices.
TEST_P(SoleCopyTest, AnsweredPingRefutesTheLeadersVerdict) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest({GetParam(), kBlockSize}));
  network_.GetOptions().filter_output = [](const std::string&, std::string& bytes) {
    if (bytes.size() < sizeof(FrameHeader)) return std::string();
    const auto header = LoadStruct<FrameHeader>(AsBytes(bytes));
    if (bytes.size() < sizeof(header) + header.body_size) return std::string();
    pb::Response response;
    if (header.type == FrameType::kResponse &&
        response.ParseFromString(bytes.substr(sizeof(header))) && response.has_working_device()) {
      bytes.clear();
    }
    return std::exchange(bytes, {});
  };
  cluster_.BlockMetadataLinks(*right_);
  network_.BlockTunnels(right_->GetName());
  right_->Start();
  simulation_.RunFor(500ms);
  ASSERT_TRUE(SubmitRequest());
  ASSERT_FALSE(WaitForSuccess(1s));
  network_.Heal();
  EXPECT_TRUE(WaitForSuccess(5s));
}

TEST_P(SoleCopyTest, IsolatedGatewayUsesAnAddedServerThatItReaches) {
  ASSERT_NO_FATAL_FAILURE(CutLastServerFromLeader());
  cluster_.FindLeader()->Kill();
  simulation_.RunFor(20s);
  ASSERT_OK(RunRequest({GetParam()}, 5ms));
  cluster_.AddStorageNode();
  simulation_.RunFor(1s);
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  ASSERT_OK(RunRequest({GetParam()}, 10s));
  EXPECT_TRUE(HasReached("client.announced_server"));
}

TEST_P(SoleCopyTest, IsolatedGatewayUsesAnAddedServerOnceItsLastServerCanRelay) {
  ASSERT_NO_FATAL_FAILURE(CutLastServerFromLeader());
  StorageNode& added_server = cluster_.AddStorageNode();
  network_.Partition({added_server.GetName()}, {"gateway-0", left_->GetName()});
  simulation_.RunFor(10s);
  added_server.Kill();
  added_server.Start();
  simulation_.RunFor(10s);
  network_.UnblockLink(added_server.GetName(), left_->GetName());
  network_.UnblockLink(left_->GetName(), added_server.GetName());
  simulation_.RunFor(2s);
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  ASSERT_OK(RunRequest({GetParam()}, 10s));
}

TEST_P(SoleCopyTest, WaitsForAServerThatRegisteredJustBeforeTheLeaderFailed) {
  ASSERT_NO_FATAL_FAILURE(CutLastServerFromLeader());
  cluster_.AddStorageNode();
  simulation_.RunFor(100ms);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  simulation_.RunFor(2s);
  ASSERT_TRUE(SubmitRequest());
  ASSERT_FALSE(WaitForSuccess(10s));
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_TRUE(WaitForSuccess(10s));
}

TEST_P(SoleCopyTest, WaitsForAnAddedServerThatRestartedWithoutALeader) {
  ASSERT_NO_FATAL_FAILURE(CutLastServerFromLeader());
  network_.Partition({"storage-2"}, {left_->GetName()});
  StorageNode& added_server = cluster_.AddStorageNode();
  simulation_.RunFor(1s);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  added_server.PowerOff();
  network_.UnblockLink(added_server.GetName(), left_->GetName());
  network_.UnblockLink(left_->GetName(), added_server.GetName());
  simulation_.RunFor(10s);
  ASSERT_OK(RunRequest({GetParam()}, 5ms));
  added_server.Start();
  simulation_.RunFor(2s);
  ASSERT_TRUE(SubmitRequest());
  ASSERT_FALSE(WaitForSuccess(10s));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_TRUE(WaitForSuccess(10s));
}

TEST_P(SoleCopyTest, MetadataServerWithoutALeaderTellsTheGateway) {
  const SimulatedNode& follower = CutLastServerAndFollowerFromLeader();
  network_.Partition({follower.GetName()}, {left_->GetName()});
  AddServersWithoutLinkToLastServer(1);
}

TEST_P(SoleCopyTest, MetadataServerWithoutALeaderTellsTheLastServer) {
  const SimulatedNode& follower = CutLastServerAndFollowerFromLeader();
  network_.Partition({follower.GetName()}, {"gateway-0"});
  AddServersWithoutLinkToLastServer(1);
}

TEST_P(SoleCopyTest, SecondGatewayCarriesTheTunnelOfTheLastServer) {
  ASSERT_NO_FATAL_FAILURE(CutLastServerFromLeader());
  GetGateway(1).Kill();
  network_.UnblockLink("gateway-1", left_->GetName());
  network_.UnblockLink(left_->GetName(), "gateway-1");
  AddServersWithoutLinkToLastServer(3);
}

// The only path leads through a metadata server, gateway-1 and the last server.
TEST_P(SoleCopyTest, GatewayWithoutALeaderForwardsAnAnnouncement) {
  const SimulatedNode& follower = CutLastServerAndFollowerFromLeader();
  network_.Heal();
  cluster_.SplitNetwork({&GetGateway(0), &GetGateway(1), left_, &follower});
  network_.Partition({follower.GetName()}, {"gateway-0", left_->GetName()});
  network_.Partition({"storage-2"}, {"gateway-1", left_->GetName()});
  AddServerAndExpectForwarding();
}

// The only path leads through the leader, gateway-1 and a metadata server without a leader.
TEST_P(SoleCopyTest, GatewayWithALeaderForwardsAnAnnouncement) {
  const SimulatedNode& follower = CutLastServerAndFollowerFromLeader();
  network_.UnblockLink("gateway-1", follower.GetName());
  network_.UnblockLink(follower.GetName(), "gateway-1");
  network_.Partition({"storage-2"}, {"gateway-1", left_->GetName(), follower.GetName()});
  AddServerAndExpectForwarding();
}

// See journal/bugs/isolated-gateway-misses-added-server.md.
TEST_P(SoleCopyTest, IsolatedGatewayServesAndUsesAnAddedServerAfterThePartition) {
  ASSERT_NO_FATAL_FAILURE(CutLastServerFromLeader());
  const StorageNode& added_server = cluster_.AddStorageNode();
  network_.Partition({added_server.GetName()}, {"gateway-0", left_->GetName()});
  simulation_.RunFor(5s);
  const pb::AdminResponse listing = cluster_.CallAdmin("list_servers").value();
  ASSERT_EQ(listing.servers(2).state(), "up");
  ASSERT_OK(RunRequest({GetParam()}, 5s));
  network_.Heal();
  simulation_.RunFor(2s);
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  ASSERT_OK(RunRequest({GetParam()}));
}

INSTANTIATE_TEST_SUITE_P(Kinds, SoleCopyTest,
                         ::testing::Values(RequestKind::kWrite, RequestKind::kWriteZeroes));

}  // namespace
}  // namespace petal
