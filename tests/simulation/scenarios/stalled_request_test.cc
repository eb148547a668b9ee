// A request that cannot finish delays no request whose copies are reachable, on any gateway.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using Result = std::shared_ptr<std::optional<StatusCode>>;

Result StartRequest(GatewayNode& gateway, const DiskRequest& request,
                    const std::string& name = "disk") {
  auto result = std::make_shared<std::optional<StatusCode>>();
  gateway.SubmitRequest(name, request, [result](const Status& status) { *result = status.code(); });
  return result;
}

class ClosableRequester final : public Requester {
 public:
  State CheckOpenSince(Time time) override {
    return time < close_time ? State::kOpen : State::kClosed;
  }

  Time close_time = Time::max();
};

class StalledRequestTest : public Scenario {
 protected:
  // The last block of segment 0's first stripe. The next block is in segment 1.
  static constexpr uint64_t kOffset = kStripeSize - kBlockSize;
  static constexpr DiskRequest kReadBlock{RequestKind::kRead, kOffset};
  static constexpr DiskRequest kWriteBlock{RequestKind::kWrite, kOffset};
  static constexpr DiskRequest kWriteBothSegments{RequestKind::kWrite, kOffset, 2 * kBlockSize};

  using Scenario::Scenario;

  std::vector<StorageNode*> ListServersOfSecondSegment() {
    const pb::AdminResponse response = cluster_.CallAdmin("show_disk", "name: 'disk'").value();
    std::vector<StorageNode*> servers;
    for (const pb::ReplicaInfo& replica : response.disks(0).segments(1).replicas()) {
      servers.push_back(
          &*std::ranges::find(cluster_.GetStorageNodes(), replica.server(), &StorageNode::GetName));
    }
    return servers;
  }

  StatusCode WaitForResult(const Result& result) {
    simulation_.RunUntil([&] { return result->has_value(); }, SimulatedCluster::kRequestTimeout);
    return result->value_or(StatusCode::kDeadlineExceeded);
  }

  // The History does not know this request, and so rejects any effect of it.
  Result StartUnrecordedTrim(uint64_t length) {
    auto result = std::make_shared<std::optional<StatusCode>>();
    GetGateway(0).ListDisks().front()->WriteZeroes(
        kOffset, length, [result](const Status& status) { *result = status.code(); }, &requester_);
    return result;
  }

  void CloseRequester() { requester_.close_time = GetGateway(0).GetProcess().GetTime(); }

 private:
  ClosableRequester requester_;
};

class OverlapTest : public StalledRequestTest {
 protected:
  void KillSecondSegment() {
    for (StorageNode* server : ListServersOfSecondSegment()) server->Kill();
  }

  void StartServers() {
    for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
  }

  Status RunRequest(const DiskRequest& request, Duration timeout = 2s) {
    return cluster_.RunRequest(GetGateway(0), "disk", request, timeout);
  }
};

// The parameters are the stalled request's kind, its misalignment, and its delay in seconds after
// the failure. A write is issued only until the lease ends.
class OverlapKindTest : public OverlapTest,
                        public testing::WithParamInterface<std::tuple<RequestKind, int, int>> {};

TEST_P(OverlapKindTest, ReachableBlockDoesNotWaitBehindARequestForAnUnavailableSegment) {
  const auto [kind, misalignment, delay_seconds] = GetParam();
  KillSecondSegment();
  simulation_.RunFor(delay_seconds * 1s);
  const DiskRequest request{kind, kOffset + misalignment, 2 * kBlockSize};
  const Result first = StartRequest(GetGateway(0), request);
  const Result second = StartRequest(GetGateway(0), kWriteBothSegments);
  ASSERT_OK(RunRequest(kReadBlock));
  for (int count = 0; count < 5; ++count) {
    ASSERT_OK(RunRequest(kWriteBlock, 100ms));
    ASSERT_OK(RunRequest(kReadBlock, 100ms));
  }
  ASSERT_FALSE(first->has_value());
  StartServers();
  EXPECT_EQ(WaitForResult(first), StatusCode::kOk);
  EXPECT_EQ(WaitForResult(second), StatusCode::kOk);
  ASSERT_OK(ReadDisk());
}

INSTANTIATE_TEST_SUITE_P(Requests, OverlapKindTest,
                         testing::Combine(testing::Values(RequestKind::kRead, RequestKind::kWrite,
                                                          RequestKind::kWriteZeroes),
                                          testing::Values(0, 512), testing::Values(0, 5)));

TEST_F(OverlapTest, OvertakenPartialWriteReadsItsBlockAgain) {
  KillSecondSegment();
  const Result result = StartRequest(GetGateway(0), {RequestKind::kWrite, kOffset + 512});
  ASSERT_OK(RunRequest(kWriteBlock));
  StartServers();
  EXPECT_EQ(WaitForResult(result), StatusCode::kOk);
  ASSERT_OK(ReadDisk());
}

TEST_F(OverlapTest, AbandonedWriteDoesNotFollowTheWriteThatOvertookIt) {
  KillSecondSegment();
  simulation_.RunFor(5s);
  const Result result = StartUnrecordedTrim(2 * kBlockSize);
  CloseRequester();
  ASSERT_OK(RunRequest(kWriteBlock));
  StartServers();
  EXPECT_EQ(WaitForResult(result), StatusCode::kCancelled);
  ASSERT_OK(ReadDisk());
}

TEST_F(OverlapTest, KnownBugReachableBlockWaitsBehindLongAllocatedZeros) {
  ASSERT_OK(
      cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", 5 * kMiB)));
  StartRequest(GetGateway(0), {RequestKind::kWriteAllocatedZeroes, 0, 5 * kMiB});
  const uint64_t sent_bytes = network_.GetCounters().sent_bytes;
  simulation_.RunUntil([&] { return network_.GetCounters().sent_bytes > sent_bytes + kStripeSize; },
                       1s);
  KillSecondSegment();
  const Status status = RunRequest(kReadBlock);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  StartServers();
  ASSERT_OK(ReadDisk());
}

// gateway-0 owns a disk that it shares with gateway-1.
class SharedOwnerTest : public StalledRequestTest {
 protected:
  explicit SharedOwnerTest(FeatureLevel feature_level = kMaxFeatureLevel)
      : StalledRequestTest({.storage_count = 4,
                            .gateway_count = 3,
                            .cluster = {.max_feature_level = feature_level}}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Scenario::SetUp());
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
    ASSERT_OK(WriteDisk());
  }

  // The owner's next requests reach only `receivers`, and it gets no reply.
  void IsolateOwner(const std::vector<StorageNode*>& receivers) {
    network_.Isolate("gateway-0");
    for (const StorageNode* server : receivers)
      network_.UnblockLink("gateway-0", server->GetName());
  }

  std::vector<StorageNode*> ListServers() {
    std::vector<StorageNode*> servers;
    for (StorageNode& server : cluster_.GetStorageNodes()) servers.push_back(&server);
    return servers;
  }

  // The History rejects a write that takes effect both before and after these requests, or never.
  void TakeOverAndHeal(size_t gateway_index = 1) {
    simulation_.RunFor(10ms);
    network_.Isolate("gateway-0");
    ASSERT_OK(ReadDisk(gateway_index));
    ASSERT_OK(WriteDisk(gateway_index));
    ASSERT_OK(ReadDisk(gateway_index));
    network_.Heal();
  }
};

TEST_F(SharedOwnerTest, OwnerWithoutAPathToOneSegmentYieldsTheDisk) {
  const std::vector<StorageNode*> servers = ListServersOfSecondSegment();
  for (const StorageNode* server : servers) {
    network_.Partition({server->GetName()}, {"gateway-0"});
    for (StorageNode* peer : ListServers()) {
      if (std::ranges::count(servers, peer) == 0)
        network_.Partition({server->GetName()}, {peer->GetName()});
    }
  }
  const Result result = StartRequest(GetGateway(0), kWriteBothSegments);
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kWriteBothSegments, 8s));
  for (int count = 0; count < 20; ++count) {
    simulation_.RunFor(1s);
    ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kWriteBothSegments, 8s));
  }
  network_.Heal();
  EXPECT_NE(WaitForResult(result), StatusCode::kDeadlineExceeded);
  ASSERT_OK(ReadDisk());
}

TEST_F(SharedOwnerTest, OwnerThatReachesOneServerYieldsTheDiskUntilItReachesMore) {
  network_.Partition({"gateway-0", "storage-0"}, {"storage-1", "storage-2", "storage-3"});
  const Result result = StartRequest(GetGateway(0), {RequestKind::kWrite, 0, kDiskSize});
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kWriteBothSegments, 10s));
  for (int count = 0; count < 20; ++count) {
    simulation_.RunFor(1s);
    ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kWriteBothSegments, 100ms));
  }
  network_.Heal();
  EXPECT_EQ(WaitForResult(result), StatusCode::kOk);
  ASSERT_OK(ReadDisk());
}

TEST_F(SharedOwnerTest, OwnerKeepsTheDiskIfNoGatewayCanUseASegment) {
  const std::vector<StorageNode*> servers = ListServersOfSecondSegment();
  for (StorageNode* server : servers) server->Pause();
  const Result write = StartRequest(GetGateway(0), kWriteBothSegments);
  cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'", 2s).IgnoreError();
  const Result read = StartRequest(GetGateway(1), kReadBlock);
  simulation_.RunFor(15s);
  for (StorageNode* server : servers) server->GetProcess().Resume();
  EXPECT_EQ(WaitForResult(write), StatusCode::kOk);
  EXPECT_EQ(WaitForResult(read), StatusCode::kOk);
}

TEST_F(SharedOwnerTest, ReattachedOwnerAllowsASnapshotWithoutARequest) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-2' shared: true"));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  simulation_.RunFor(3s);
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0' shared: true"));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'", 5s));
}

TEST_F(SharedOwnerTest, StoredWritesOfASilentOwnerSucceedWithoutBeingRepeated) {
  IsolateOwner(ListServers());
  std::vector<Result> results;
  for (const DiskRequest& request : {kWriteBothSegments, DiskRequest{RequestKind::kWriteZeroes}})
    results.push_back(StartRequest(GetGateway(0), request));
  TakeOverAndHeal();
  for (const Result& result : results) EXPECT_EQ(WaitForResult(result), StatusCode::kOk);
  ASSERT_OK(ReadDisk());
}

TEST_F(SharedOwnerTest, LostWritesOfASilentOwnerAreRepeated) {
  std::vector<Result> results;
  // The requests behind this one are merged.
  GetGateway(0).SubmitRequest("disk", kWriteBlock, [this](const Status&) { IsolateOwner({}); });
  for (const DiskRequest& request : {kWriteBlock, kReadBlock, kWriteBlock, kReadBlock})
    results.push_back(StartRequest(GetGateway(0), request));
  TakeOverAndHeal();
  ASSERT_TRUE(HasReached("client.coalesce_writes"));
  for (const Result& result : results) EXPECT_EQ(WaitForResult(result), StatusCode::kOk);
  ASSERT_OK(ReadDisk());
}

TEST_F(SharedOwnerTest, ReadBetweenTwoStoredWritesSeesTheEarlierOne) {
  std::vector<Result> results;
  GetGateway(0).SubmitRequest("disk", kReadBlock,
                              [this](const Status&) { IsolateOwner(ListServers()); });
  for (const DiskRequest& request : {kWriteBlock, kReadBlock, kWriteBlock, kReadBlock})
    results.push_back(StartRequest(GetGateway(0), request));
  TakeOverAndHeal();
  ASSERT_TRUE(HasReached("client.coalesce_writes"));
  for (const Result& result : results) EXPECT_EQ(WaitForResult(result), StatusCode::kOk);
  ASSERT_OK(ReadDisk());
}

TEST_F(SharedOwnerTest, WriteFailsIfItsPeerCannotCopyIt) {
  const std::vector<StorageNode*> servers = ListServersOfSecondSegment();
  IsolateOwner({servers[0]});
  const Result result = StartRequest(GetGateway(0), {RequestKind::kWrite, kStripeSize});
  simulation_.RunFor(10ms);
  for (const StorageNode* peer : ListServers()) {
    network_.Partition({servers[0]->GetName()}, {peer->GetName()});
  }
  StartRequest(GetGateway(1), kReadBlock);
  // Relays and tunnels need new connections.
  network_.RefuseConnections(servers[0]->GetName());
  simulation_.RunFor(10s);
  for (const SimulatedNode* node : cluster_.ListNodes()) {
    network_.UnblockLink("gateway-0", node->GetName());
    network_.UnblockLink(node->GetName(), "gateway-0");
  }
  EXPECT_EQ(WaitForResult(result), StatusCode::kAborted);
}

TEST_F(SharedOwnerTest, OnlyTheLostPartsOfAWriteAreRepeated) {
  IsolateOwner({&GetStorage(0)});
  const Result result = StartRequest(GetGateway(0), {RequestKind::kWrite, 0, kDiskSize});
  TakeOverAndHeal();
  EXPECT_EQ(WaitForResult(result), StatusCode::kOk);
  ASSERT_OK(ReadDisk());
}

TEST_F(SharedOwnerTest, WriteFailsIfASnapshotHoldsAPartOfIt) {
  IsolateOwner({&GetStorage(0)});
  const Result result = StartRequest(GetGateway(0), {RequestKind::kWrite, 0, kDiskSize});
  ASSERT_OK(ReadDisk(1));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'"));
  network_.Heal();
  EXPECT_EQ(WaitForResult(result), StatusCode::kAborted);
  ASSERT_OK(ReadDisk());
}

TEST_F(SharedOwnerTest, WriteFailsIfItsOwnerHasMissedTheOutcome) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-2' shared: true"));
  IsolateOwner(ListServers());
  const Result result = StartRequest(GetGateway(0), kWriteBlock);
  ASSERT_OK(ReadDisk(1));
  ASSERT_OK(WriteDisk(1));
  ASSERT_OK(ReadDisk(2));
  network_.ResetConnections("gateway-0");
  network_.Heal();
  EXPECT_EQ(WaitForResult(result), StatusCode::kAborted);
  ASSERT_OK(ReadDisk());
}

class UnreplicatedWriteTest : public SharedOwnerTest,
                              public testing::WithParamInterface<FeatureLevel> {
 protected:
  UnreplicatedWriteTest() : SharedOwnerTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Levels, UnreplicatedWriteTest,
                         testing::Values(kFeatureLevelV04, kMaxFeatureLevel));

TEST_P(UnreplicatedWriteTest, SucceedsOnlyAfterARepairAndTheNextWriteIsStored) {
  const std::vector<StorageNode*> servers = ListServersOfSecondSegment();
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  IsolateOwner({servers[0]});
  const Result result = StartRequest(GetGateway(0), {RequestKind::kWrite, kStripeSize});
  servers[1]->Kill();
  ASSERT_OK(ReadDisk(1));
  network_.Heal();
  ASSERT_OK(
      cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, kStripeSize + kBlockSize}));
  // Below this level, the spare does not copy directly after a takeover.
  const bool is_repaired = GetParam() >= kFeatureLevelV05;
  EXPECT_EQ(WaitForResult(result), is_repaired ? StatusCode::kOk : StatusCode::kAborted);
  ASSERT_OK(ReadDisk());
}

TEST_F(SharedOwnerTest, IdleGatewayDoesNotTakeADiskThatIsRevokedForRepair) {
  GetStorage(0).Kill();
  ASSERT_OK(WriteDisk());
  IsolateOwner({});
  const Result result = StartRequest(GetGateway(0), kWriteBothSegments);
  GetStorage(0).Start();
  ASSERT_OK(cluster_.WaitForMark("metadata.revoke_owner"));
  simulation_.RunFor(10s);
  EXPECT_EQ(cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0).owner(), "");
  network_.Heal();
  EXPECT_EQ(WaitForResult(result), StatusCode::kOk);
}

TEST_F(SharedOwnerTest, AbandonedWriteIsNotRepeated) {
  IsolateOwner({});
  const Result result = StartUnrecordedTrim(kBlockSize);
  CloseRequester();
  TakeOverAndHeal();
  EXPECT_EQ(WaitForResult(result), StatusCode::kCancelled);
  ASSERT_OK(ReadDisk());
}

using SharedMirrorTest = MirrorScenarioWithServers<4>;

TEST_F(SharedMirrorTest, GatewayThatHasYieldedReturnsWithOneHomeAndASpare) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  std::vector<std::string> nodes{"storage-0", "storage-1", "storage-2", "storage-3"};
  network_.Partition({"gateway-0"}, nodes);
  StartRequest(GetGateway(0), kReadFirstBlock);
  ASSERT_OK(ReadDisk(1));
  network_.Heal();
  std::ranges::replace(nodes, left_->GetName(), "gateway-0");
  network_.Partition({left_->GetName()}, nodes);
  ASSERT_OK(RunRequest(kWriteFirstBlock, 8s));
}

using UnusedDiskTest = Scenario;

TEST_F(UnusedDiskTest, ServesIfTheMetadataServersFailDirectlyAfterTheAttach) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  for (const MetadataNode& node : cluster_.GetMetadataNodes())
    network_.SetLinkLatency("storage-0", node.GetName(), 20ms);
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1'"));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
  simulation_.RunFor(2min);
  ASSERT_OK(ReadDisk(1));
  ASSERT_OK(WriteDisk(1));
}

using DamagedReadTest = MirrorScenarioWithServers<2>;

TEST_F(DamagedReadTest, ReadThatWaitsForAnIntactCopyLeavesTheDeviceIdle) {
  ASSERT_OK(TakeOffline(*left_));
  CorruptFirstBlock(*right_);
  const Result result = StartRequest(GetGateway(0), kReadFirstBlock);
  simulation_.RunFor(30s);
  EXPECT_LT(GetCoverageCounts()["client.damaged_replica"], 50U);
  left_->Start();
  simulation_.RunFor(2s);
  EXPECT_EQ(*result, StatusCode::kOk);
}

using HedgedReadTest = MirrorScenarioWithServers<2>;

TEST_F(HedgedReadTest, LostHedgeIsRepeatedWhileTheFirstReplicaIsSilent) {
  ASSERT_OK(CreateSnapshot("first"));
  ASSERT_OK(ReadDisk(0, "disk@first"));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  left_->Pause();
  network_.Isolate(right_->GetName());
  const Result result = StartRequest(GetGateway(0), kReadFirstBlock, "disk@first");
  simulation_.RunFor(200ms);
  network_.ResetConnections(right_->GetName());
  network_.Heal();
  simulation_.RunFor(2s);
  EXPECT_EQ(*result, StatusCode::kOk);
}

}  // namespace
}  // namespace petal
