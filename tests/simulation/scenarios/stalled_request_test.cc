// A request that cannot finish delays no request whose copies are reachable, on any gateway.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"
#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Property;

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
    return time < close_time ? State::kOpen : later_state;
  }

  bool MayFollowOtherConnections(uint64_t /*offset*/, uint64_t /*length*/) const override {
    return !is_behind_proxy;
  }

  bool is_behind_proxy = false;
  Time close_time = Time::max();
  State later_state = State::kClosed;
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

  void HideRequesterBehindProxy() { requester_.is_behind_proxy = true; }

  void SilenceRequester() {
    CloseRequester();
    requester_.later_state = Requester::State::kUnknown;
  }
  // The requester proves that it was open `delay` ago.
  void ConfirmRequester(Duration delay) {
    requester_.close_time = GetGateway(0).GetProcess().GetTime() - delay;
  }
  void EndRequesterSilence(Requester::State state) { requester_.later_state = state; }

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

TEST_F(OverlapTest, PartialWriteToASlowSegmentIsNotOvertakenWithoutEnd) {
  // No server is bypassed for its latency.
  const std::vector<StorageNode*> servers = ListServersOfSecondSegment();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  for (const StorageNode* server : servers) {
    for (const SimulatedNode* node : cluster_.ListNodes())
      network_.SetLinkLatency(server->GetName(), node->GetName(), 2s);
  }
  const Result result =
      StartRequest(GetGateway(0), {RequestKind::kWrite, kStripeSize + 512, 2 * kStripeSize});
  for (int count = 0; count < 1000 && !result->has_value(); ++count) {
    ASSERT_OK(RunRequest({RequestKind::kRead, 3 * kStripeSize}, 10s));
    simulation_.RunFor(50ms);
  }
  EXPECT_TRUE(HasReached("client.overtake"));
  EXPECT_EQ(*result, StatusCode::kOk);
}

TEST_F(OverlapTest, DetachOfTheWaitingGatewayLetsTheOwnerServeReachableBlocks) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  KillSecondSegment();
  const Result write = StartRequest(GetGateway(0), {RequestKind::kWrite, kStripeSize});
  StartRequest(GetGateway(1), kReadBlock);
  simulation_.RunFor(1s);
  const Result deferred_read = StartRequest(GetGateway(0), kReadBlock);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-1'"));
  for (int count = 0; count < 10; ++count) {
    ASSERT_OK(RunRequest(kWriteBlock));
    simulation_.RunFor(1s);
  }
  EXPECT_EQ(*deferred_read, StatusCode::kOk);
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  StartServers();
  EXPECT_EQ(WaitForResult(write), StatusCode::kOk);
  ASSERT_OK(ReadDisk(1));
}

TEST_F(OverlapTest, BothGatewaysKeepAcquiringASharedDiskBesideAnUnavailableSegment) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  KillSecondSegment();
  // This read keeps gateway-1 waiting for the disk, until gateway-0 restarts.
  StartRequest(GetGateway(0), {RequestKind::kRead, kStripeSize});
  const Result read = StartRequest(GetGateway(1), kReadBlock);
  simulation_.RunFor(8s);
  GetGateway(0).Kill();
  GetGateway(0).Start();
  ASSERT_EQ(WaitForResult(read), StatusCode::kOk);
  for (size_t count = 0; count < 40; ++count) {
    ASSERT_OK(cluster_.RunRequest(GetGateway(count % 2), "disk", kWriteBlock, 2s));
    simulation_.RunFor(count < 2 ? 0ms : 300ms);
  }
  StartServers();
  ASSERT_OK(ReadDisk(1));
}

TEST_F(OverlapTest, KnownBugReachableBlockWaitsForTheReleaseOfASharedDisk) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  KillSecondSegment();
  StartRequest(GetGateway(0), {RequestKind::kWrite, kStripeSize});
  const Status status = cluster_.RunRequest(GetGateway(1), "disk", kReadBlock, 15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  StartServers();
  ASSERT_OK(ReadDisk(1));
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

TEST_F(OverlapTest, WriteBehindAProxyDoesNotFollowTheWriteThatOvertookIt) {
  KillSecondSegment();
  simulation_.RunFor(5s);
  const Result result = StartUnrecordedTrim(2 * kBlockSize);
  HideRequesterBehindProxy();
  ASSERT_OK(RunRequest(kWriteBlock));
  StartServers();
  EXPECT_EQ(WaitForResult(result), StatusCode::kCancelled);
  ASSERT_OK(ReadDisk());
}

// A trim of a hole, whose client is silent, has been overtaken by a read.
class SilentClientTest : public OverlapTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(OverlapTest::SetUp());
    ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, kOffset, 2 * kBlockSize}));
    KillSecondSegment();
    simulation_.RunFor(5s);
    trim_ = StartUnrecordedTrim(2 * kBlockSize);
    SilenceRequester();
    ASSERT_OK(RunRequest(kReadBlock));
    StartServers();
    simulation_.RunFor(2min);
    ASSERT_OK(RunRequest({RequestKind::kRead, 0, kDiskSize}, 100ms));
    ASSERT_FALSE(trim_->has_value());
  }

  Result trim_;
};

TEST_F(SilentClientTest, WriteSucceedsOnceItsClientAnswers) {
  EndRequesterSilence(Requester::State::kOpen);
  EXPECT_EQ(WaitForResult(trim_), StatusCode::kOk);
}

TEST_F(SilentClientTest, StatusReportsTheWriteUntilItsClientAnswers) {
  const auto list_problems = [this] {
    return cluster_.CallAdmin("get_status").value().status().problem_details();
  };
  EXPECT_THAT(
      list_problems(),
      ElementsAre(AllOf(Property(&pb::ProblemInfo::kind, "disk_stalled"),
                        Property(&pb::ProblemInfo::description, HasSubstr("client's host")))));
  EndRequesterSilence(Requester::State::kOpen);
  simulation_.RunFor(2s);
  EXPECT_THAT(list_problems(), testing::IsEmpty());
}

TEST_F(SilentClientTest, KnownBugWriteWaitsForItsSilentClient) {
  simulation_.RunFor(15s);
  const StatusCode code = trim_->value_or(StatusCode::kDeadlineExceeded);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, StatusCode::kOk), "DEADLINE_EXCEEDED");
  EndRequesterSilence(Requester::State::kOpen);
  EXPECT_EQ(WaitForResult(trim_), StatusCode::kOk);
}

TEST_F(SilentClientTest, WriteIsCancelledAfterTheLongestTcpBackoff) {
  simulation_.RunFor(40s);
  EXPECT_EQ(*trim_, StatusCode::kCancelled);
}

TEST_F(SilentClientTest, DetachAbortsTheWrite) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'", 1s));
  EXPECT_EQ(WaitForResult(trim_), StatusCode::kAborted);
}

// The parameter tells whether a snapshot begins before the zeroing has ended.
class LongZeroingOverlapTest : public OverlapTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Snapshots, LongZeroingOverlapTest, testing::Bool());

TEST_P(LongZeroingOverlapTest, ReachableBlocksDoNotWaitAndKeepTheirLaterWrites) {
  constexpr uint64_t kSize = 16 * kMiB + kStripeSize;
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kSize)));
  simulation_.RunFor(1s);
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kSize}));
  const Result zeroing =
      StartRequest(GetGateway(0), {RequestKind::kWriteAllocatedZeroes, 1, kSize - 2});
  const uint64_t sent_bytes = network_.GetCounters().sent_bytes;
  simulation_.RunUntil([&] { return network_.GetCounters().sent_bytes > sent_bytes + kStripeSize; },
                       1s);
  KillSecondSegment();
  ASSERT_OK(RunRequest(kReadBlock));
  // The zeroing proceeds in steps of 4 MiB. Segment 0 has the first stripe of each MiB.
  for (const uint64_t offset : {kMiB, 4 * kMiB, 6 * kMiB + 512, 8 * kMiB, 16 * kMiB}) {
    ASSERT_OK(RunRequest({RequestKind::kWrite, offset, 2 * kBlockSize}, 100ms));
    ASSERT_OK(RunRequest({RequestKind::kRead, offset, 4 * kBlockSize}, 100ms));
  }
  ASSERT_OK(RunRequest({RequestKind::kRead, 10 * kMiB}, 100ms));
  for (const StorageNode& node : cluster_.GetStorageNodes()) {
    DriveOptions& drive = node.GetDrives().front()->GetOptions();
    drive.min_latency = drive.max_latency = 10ms;
  }
  StartServers();
  if (GetParam()) {
    while (!zeroing->has_value() && !CreateSnapshot("during").ok()) simulation_.RunFor(1ms);
    ASSERT_TRUE(HasReached("client.cut_during_repeated_zeros"));
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk@during", {RequestKind::kRead, 0, kSize}));
  }
  EXPECT_EQ(WaitForResult(zeroing), StatusCode::kOk);
  ASSERT_OK(RunRequest({RequestKind::kRead, 0, kSize}));
}

// gateway-0 owns a disk that it shares with gateway-1.
class SharedOwnerTest : public StalledRequestTest {
 protected:
  SharedOwnerTest() : StalledRequestTest({.storage_count = 4, .gateway_count = 3}) {}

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

TEST_F(SharedOwnerTest, WriteWaitsIfItsPeerCannotCopyIt) {
  const std::vector<StorageNode*> servers = ListServersOfSecondSegment();
  IsolateOwner({servers[0]});
  const Result result = StartRequest(GetGateway(0), {RequestKind::kWrite, kStripeSize});
  simulation_.RunFor(10ms);
  for (const StorageNode* peer : ListServers()) {
    network_.Partition({servers[0]->GetName()}, {peer->GetName()});
  }
  StartRequest(GetGateway(1), kReadBlock);
  // Relays and tunnels need new connections.
  for (const SimulatedNode* node : cluster_.ListNodes())
    network_.RefuseConnections(servers[0]->GetName(), node->GetName());
  simulation_.RunFor(10s);
  for (const SimulatedNode* node : cluster_.ListNodes()) {
    network_.UnblockLink("gateway-0", node->GetName());
    network_.UnblockLink(node->GetName(), "gateway-0");
  }
  EXPECT_EQ(WaitForResult(result), StatusCode::kDeadlineExceeded);
  network_.Heal();
  EXPECT_EQ(WaitForResult(result), StatusCode::kOk);
  ASSERT_OK(ReadDisk());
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

TEST_F(SharedOwnerTest, KnownBugWriteFailsIfItsOwnerHasMissedTheOutcome) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-2' shared: true"));
  IsolateOwner(ListServers());
  const Result result = StartRequest(GetGateway(0), kWriteBlock);
  ASSERT_OK(ReadDisk(1));
  ASSERT_OK(WriteDisk(1));
  ASSERT_OK(ReadDisk(2));
  network_.ResetConnections("gateway-0");
  network_.Heal();
  const StatusCode code = WaitForResult(result);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, StatusCode::kOk), "ABORTED");
  ASSERT_OK(ReadDisk());
}

using UnreplicatedWriteTest = SharedOwnerTest;

TEST_F(UnreplicatedWriteTest, SucceedsOnlyAfterARepairAndTheNextWriteIsStored) {
  const std::vector<StorageNode*> servers = ListServersOfSecondSegment();
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  IsolateOwner({servers[0]});
  const Result result = StartRequest(GetGateway(0), {RequestKind::kWrite, kStripeSize});
  servers[1]->Kill();
  ASSERT_OK(ReadDisk(1));
  network_.Heal();
  ASSERT_OK(
      cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, kStripeSize + kBlockSize}));
  EXPECT_EQ(WaitForResult(result), StatusCode::kOk);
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

TEST_F(SharedOwnerTest, OverlappingWritesOfASilentClientShareOneTimeout) {
  SilenceRequester();
  ASSERT_OK(ReadDisk(1));
  std::vector<Result> results(10);
  for (Result& result : results) result = StartUnrecordedTrim(kBlockSize);
  simulation_.RunFor(100ms);
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kReadBlock, 4s));
  ASSERT_OK(WriteDisk(1));
  EndRequesterSilence(Requester::State::kClosed);
  for (const Result& result : results) EXPECT_EQ(WaitForResult(result), StatusCode::kCancelled);
  ASSERT_OK(ReadDisk());
}

// The client's proofs are late, as behind a long queue of replies.
class SlowClientTest : public SharedOwnerTest {
 protected:
  // Trims a hole after a change of owner, while `read` is repeated.
  std::optional<StatusCode> RunTrim(Duration proof_delay, const DiskRequest& read) {
    EXPECT_TRUE(
        cluster_.RunRequest(GetGateway(1), "disk", {RequestKind::kWriteZeroes, kOffset}).ok());
    SilenceRequester();
    const Result trim = StartUnrecordedTrim(kBlockSize);
    for (int count = 0; count < 250 && !trim->has_value(); ++count) {
      simulation_.RunFor(100ms);
      ConfirmRequester(proof_delay);
      if (count % 20 == 0) StartRequest(GetGateway(0), read);
    }
    return *trim;
  }
};

TEST_F(SlowClientTest, WriteThatNoRequestHasPassedNeedsOneProof) {
  EXPECT_EQ(RunTrim(20s, {RequestKind::kRead}), StatusCode::kOk);
}

TEST_F(SlowClientTest, WriteThatRequestsKeepPassingGetsALongerTimeout) {
  EXPECT_EQ(RunTrim(5s, kReadBlock), StatusCode::kOk);
}

TEST_F(SlowClientTest, LateProofDoesNotLetAnAbandonedWriteFollowANewerOne) {
  ASSERT_OK(ReadDisk(1));
  SilenceRequester();
  const Result trim = StartUnrecordedTrim(kBlockSize);
  simulation_.RunFor(5s);
  ASSERT_OK(WriteDisk());
  ConfirmRequester(1s);
  EndRequesterSilence(Requester::State::kClosed);
  EXPECT_EQ(WaitForResult(trim), StatusCode::kCancelled);
  ASSERT_OK(ReadDisk());
}

TEST_F(SharedOwnerTest, GatewayThatWasIsolatedDuringAHandoverSearchesForNewPaths) {
  ASSERT_OK(ReadDisk(1));
  ASSERT_OK(WriteDisk());
  GetGateway(0).Pause();
  StartRequest(GetGateway(1), kReadBlock);
  simulation_.RunFor(1500ms);
  network_.Isolate("gateway-1");
  GetGateway(0).Start();
  simulation_.RunFor(1s);
  ASSERT_OK(WriteDisk());
  simulation_.RunFor(1min);
  network_.Heal();
  // These connections stay silent, as they do during TCP's backoff.
  cluster_.BlockMetadataLinks(GetGateway(1));
  for (const StorageNode* server : ListServersOfSecondSegment())
    network_.BlockLink("gateway-1", server->GetName());
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kReadBlock, 10s));
}

// The parameters tell whether the silent owner's write is stored, whether the other gateway takes
// the disk before the recovery, and whether a metadata server has the state before that takeover.
class RecoveredOutcomeTest : public RecoveryScenario,
                             public testing::WithParamInterface<std::tuple<bool, bool, bool>> {};

INSTANTIATE_TEST_SUITE_P(Histories, RecoveredOutcomeTest,
                         testing::Combine(testing::Bool(), testing::Bool(), testing::Bool()));

TEST_P(RecoveredOutcomeTest, WriteOfASilentOwnerTakesEffectAtMostOnce) {
  const auto [is_stored, is_takeover_first, has_image] = GetParam();
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'starts-backup' size_bytes: 4096"));
  simulation_.RunFor(15s);
  ASSERT_OK(WriteDisk());
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  network_.Isolate("gateway-0");
  for (const StorageNode& node : cluster_.GetStorageNodes()) {
    if (is_stored) network_.UnblockLink("gateway-0", node.GetName());
  }
  const Result result = StartRequest(GetGateway(0), {RequestKind::kWrite, 0, 2 * kStripeSize});
  simulation_.RunFor(10ms);
  for (const bool is_takeover : {is_takeover_first, !is_takeover_first}) {
    network_.Isolate("gateway-0");
    if (is_takeover) {
      ASSERT_OK(ReadDisk(1));
      ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", {RequestKind::kWrite}));
    } else {
      DestroyMetadata(has_image ? image : MetadataNode::Image());
      ASSERT_OK(RecoverAndStart());
    }
  }
  network_.ResetConnections("gateway-0");
  network_.Heal();
  ASSERT_OK(ReadDisk());
  EXPECT_TRUE(*result == StatusCode::kOk || *result == StatusCode::kAborted);
  ASSERT_OK(ReadDisk(1));
}

// gateway-0 reaches only `left_`, which reaches no other storage server.
template <size_t kStorageCount>
class OneReachableServerScenario : public MirrorScenario {
 protected:
  OneReachableServerScenario() : MirrorScenario({.storage_count = kStorageCount}) {}

  void PartitionOtherServers() {
    for (const StorageNode& node : cluster_.GetStorageNodes()) {
      if (&node != left_) network_.Partition({"gateway-0", left_->GetName()}, {node.GetName()});
    }
  }

  // Starts `write_` on gateway-0, which then yields the disk to gateway-1.
  void YieldDisk() {
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
    PartitionOtherServers();
    network_.BlockLink("gateway-0", left_->GetName());
    write_ = StartRequest(GetGateway(0), kWriteFirstBlock);
    ASSERT_OK(ReadDisk(1));
    network_.UnblockLink("gateway-0", left_->GetName());
  }

  Result write_;
};

using OneOfTwoServersTest = OneReachableServerScenario<2>;
using OneOfThreeServersTest = OneReachableServerScenario<3>;

TEST_F(OneOfTwoServersTest, GatewayThatHasYieldedReturns) {
  ASSERT_NO_FATAL_FAILURE(YieldDisk());
  simulation_.RunFor(20s);
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kWriteFirstBlock, 100ms));
  right_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 8s));
}

TEST_F(OneOfTwoServersTest, OwnerWhoseWriteWaitsForASecondServerYields) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  PartitionOtherServers();
  write_ = StartRequest(GetGateway(0), kWriteFirstBlock);
  ASSERT_OK(WaitForState(*right_, "offline"));
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kWriteFirstBlock, 8s));
  network_.Heal();
  ASSERT_OK(ReadDisk());
  EXPECT_EQ(*write_, StatusCode::kOk);
}

TEST_F(OneOfThreeServersTest, GatewayThatHasYieldedReturnsOnlyOnceItCanServe) {
  ASSERT_NO_FATAL_FAILURE(YieldDisk());
  for (int count = 0; count < 40; ++count) {
    simulation_.RunFor(1s);
    ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kWriteFirstBlock, 100ms));
  }
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_) node.Kill();
  }
  ASSERT_OK(RunRequest(kWriteFirstBlock, 8s));
  EXPECT_EQ(*write_, StatusCode::kOk);
}

TEST_F(OneOfThreeServersTest, KnownBugReadWaitsForASecondServer) {
  PartitionOtherServers();
  simulation_.RunFor(5s);
  const Status status = RunRequest(kReadFirstBlock, 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  network_.Heal();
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

// The parameter is `force`.
class UnusedDiskTest : public Scenario, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, UnusedDiskTest, testing::Bool());

TEST_P(UnusedDiskTest, ServesIfTheMetadataServersFailDirectlyAfterTheAttach) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  for (const MetadataNode& node : cluster_.GetMetadataNodes())
    network_.SetLinkLatency("storage-0", node.GetName(), 20ms);
  ASSERT_OK(cluster_.CallAdmin(
      "attach_disk", fmt::format("name: 'disk' gateway: 'gateway-1' force: {}", GetParam())));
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

TEST_F(DamagedReadTest, WritesDoNotWaitBehindAReadThatWaitsForAnIntactCopy) {
  ASSERT_OK(TakeOffline(*left_));
  CorruptFirstBlock(*right_);
  const Result first = StartRequest(GetGateway(0), {RequestKind::kRead, 0, kDiskSize});
  const Result second = StartRequest(GetGateway(0), {RequestKind::kRead, 0, 2 * kBlockSize});
  for (const uint64_t offset : {kStripeSize, kBlockSize, kBlockSize + 512})
    ASSERT_OK(RunRequest({RequestKind::kWrite, offset}, 1100ms));
  ASSERT_FALSE(first->has_value());
  ASSERT_OK(RunRequest(kWriteFirstBlock, 100ms));
  simulation_.RunFor(100ms);
  EXPECT_EQ(*first, StatusCode::kOk);
  EXPECT_EQ(*second, StatusCode::kOk);
}

TEST_F(DamagedReadTest, KnownBugReachableBlockWaitsBehindAPartialWriteOfADamagedOne) {
  ASSERT_OK(TakeOffline(*left_));
  CorruptFirstBlock(*right_);
  StartRequest(GetGateway(0), {RequestKind::kWrite, 512});
  const Status status = RunRequest({RequestKind::kRead, kBlockSize}, 15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  left_->Start();
  ASSERT_OK(ReadDisk());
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
