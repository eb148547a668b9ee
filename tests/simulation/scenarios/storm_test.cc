// A failure in a large cluster must cause a bounded number of connections and messages.

#include <gmock/gmock.h>

#include "metadata/paxos_transport.h"
#include "protocol/channel.h"
#include "protocol/geometry.h"
#include "simulation/scenarios/closed_loop.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

// `bytes` are those of one write. A channel writes each frame's header separately.
bool HasFrameHeader(const std::string& bytes, FrameType type) {
  return bytes.size() == sizeof(FrameHeader) &&
         LoadStruct<FrameHeader>(AsBytes(bytes)).type == type;
}

class StormTest : public Scenario {
 protected:
  static constexpr size_t kServerCount = 120;

  StormTest()
      : Scenario({.storage_count = kServerCount, .gateway_count = 1, .drive_size = 32 * kMiB},
                 /*slot_count=*/32) {}

  uint64_t CountConnectionsDuring(Duration duration) {
    const uint64_t earlier_count = network_.GetCounters().connection_count;
    simulation_.RunFor(duration);
    return network_.GetCounters().connection_count - earlier_count;
  }

  // Counts the pings, probes and other control requests of gateway-0.
  uint64_t CountGatewayRequestsDuring(Duration duration) {
    uint64_t request_count = 0;
    auto& filter = network_.GetOptions().filter_output;
    filter = [&](const std::string& host, std::string& bytes) {
      if (host == GetGateway(0).GetName() && HasFrameHeader(bytes, FrameType::kRequest))
        ++request_count;
      return std::exchange(bytes, {});
    };
    simulation_.RunFor(duration);
    filter = nullptr;
    return request_count;
  }

  // Returns at the instant at which the next leader starts.
  void PauseLeader() {
    MetadataNode& leader = *cluster_.FindLeader();
    leader.Pause();
    ASSERT_TRUE(simulation_.RunUntil([&] { return FindSuccessor(leader) != nullptr; }, 5s));
    leader_ = FindSuccessor(leader);
  }

  MetadataNode* FindSuccessor(const MetadataNode& old_leader) {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) {
      if (&node != &old_leader && node.GetServer()->IsLeader()) return &node;
    }
    return nullptr;
  }

  // The gateway then renews leases on every connection once a second.
  void ConnectGatewayToAllServers() {
    for (int index = 0; index < 12; ++index) {
      ASSERT_OK(cluster_.CallAdmin(
          "create_disk", fmt::format("name: 'disk-{}' size_bytes: {}", index, kDiskSize)));
      ASSERT_OK(cluster_.CallAdmin("attach_disk",
                                   fmt::format("name: 'disk-{}' gateway: 'gateway-0'", index)));
    }
    simulation_.RunFor(2s);
  }

  // Registers a further gateway with `leader`.
  std::shared_ptr<Channel> RegisterGateway(const MetadataNode& leader) {
    auto channel = Channel::Connect(node_, pb::ROLE_METADATA, leader.GetAddress());
    pb::Request request;
    request.mutable_register_gateway()->set_name(node_.name);
    request.mutable_register_gateway()->set_instance(2);
    request.mutable_register_gateway()->set_shard_count(1);
    channel->Notify(request);
    simulation_.RunFor(20ms);
    return channel;
  }

  void ReportAllServers(Channel& channel) {
    pb::Request request;
    for (const StorageNode& server : cluster_.GetStorageNodes()) {
      request.mutable_suspect()->add_others()->set_address(server.GetAddress());
    }
    channel.Notify(request);
  }

  MetadataNode* leader_ = nullptr;
  SimulatedProcess process_{simulation_, "reporter"};
  Node node_{process_, process_.GetNetwork(), cluster_.GetConfig().cluster, pb::ROLE_GATEWAY,
             "reporter"};
};

TEST_F(StormTest, NodesFollowANewLeaderAtOnceOnTheirKeptConnections) {
  // Past the first refresh of the connections to the followers.
  simulation_.RunFor(20s);
  PauseLeader();
  // Each node replaces only its connection to the former leader.
  EXPECT_LT(CountConnectionsDuring(100ms), kServerCount + 10);
  GetStorage(0).Kill();
  ClosedLoop load(simulation_, cluster_, "disk", /*depth=*/8, 256 * kKiB, kDiskSize);
  simulation_.RunFor(100ms);
  ASSERT_OK(load.Stop());
  EXPECT_LT(load.GetMaxLatency(), 200ms);
  EXPECT_EQ(GetCoverageCounts()["leader_finder.announcement"], kServerCount + 1);
}

TEST_F(StormTest, PaxosConnectionWaitsBehindAQueueOfHandshakes) {
  SimulatedProcess busy_process{simulation_, "busy"};
  const ClusterOptions& options = cluster_.GetConfig().cluster;
  Node sender{process_, process_.GetNetwork(), options, pb::ROLE_METADATA, "reporter:1"};
  Node receiver{busy_process, busy_process.GetNetwork(), options, pb::ROLE_METADATA, "busy:1"};
  network_.GetIdentity("reporter") = {"metadata", sender.name};
  network_.GetIdentity("busy") = {"metadata", receiver.name};
  bool has_received = false;
  std::vector<std::shared_ptr<Channel>> channels;
  const auto listener = receiver.network.Listen("busy:1", [&](std::unique_ptr<Stream> stream) {
    const auto channel = channels.emplace_back(Channel::Accept(receiver, std::move(stream)));
    channel->SetHandlers({.on_frame = [&](Channel&, FrameType, ByteSpan) { has_received = true; }});
    channel->SetReadingPaused(true);
    busy_process.StartTimer(3s, [queued = channel.get()] { queued->SetReadingPaused(false); });
  });
  ASSERT_OK(listener.status());
  const ChangeWitness witness{};
  PaxosTransport transport(
      sender, witness, [](const std::string&) {}, [] { return 1; });
  for (int tick = 0; tick < 80; ++tick) {
    transport.SendMessage("busy:1", "heartbeat");
    simulation_.RunFor(50ms);
  }
  EXPECT_TRUE(has_received);
  EXPECT_EQ(channels.size(), 1);
}

TEST_F(StormTest, SparesNeedNoNewConnectionOfTheGateway) {
  const auto list_servers = [&] {
    std::set<std::string> servers;
    const auto response = cluster_.CallAdmin("show_disk", "name: 'disk'");
    for (const pb::SegmentInfo& segment : response->disks(0).segments()) {
      for (const pb::ReplicaInfo& replica : segment.replicas()) servers.insert(replica.server());
    }
    return servers;
  };
  const std::set<std::string> ring = list_servers();
  std::ranges::find(cluster_.GetStorageNodes(), *ring.begin(), &StorageNode::GetName)->Kill();
  simulation_.RunFor(1s);
  EXPECT_THAT(cluster_.CallAdmin("show_disk", "name: 'disk'")->DebugString(),
              ::testing::HasSubstr("offline"));
  EXPECT_EQ(list_servers(), ring);
}

TEST_F(StormTest, NodeLeavesARelayOnceItReachesTheLeader) {
  network_.BlockTunnels(GetGateway(0).GetName());
  network_.Partition({GetGateway(0).GetName()}, {cluster_.FindLeader()->GetName()});
  ASSERT_OK(cluster_.WaitForMark("leader_finder.second_round"));
  simulation_.RunFor(21s);
  EXPECT_FALSE(HasReached("leader_link.leave_relay"));
  network_.Heal();
  ASSERT_OK(cluster_.WaitForMark("leader_link.leave_relay"));
  ASSERT_OK(cluster_.WaitUntilHealthy());
}

TEST_F(StormTest, NewLeaderProbesALimitedNumberOfUnregisteredServers) {
  GetGateway(0).Kill();
  for (StorageNode& server : cluster_.GetStorageNodes()) server.Pause();
  PauseLeader();
  EXPECT_EQ(GetCoverageCounts()["metadata.probe"], 32U);
  const std::shared_ptr<Channel> channel = RegisterGateway(*leader_);
  ReportAllServers(*channel);
  simulation_.RunFor(20ms);
  EXPECT_EQ(GetCoverageCounts()["metadata.probe"], 32U);
}

TEST_F(StormTest, RepeatedReportsOfLiveServersCauseFewProbes) {
  const std::shared_ptr<Channel> channel = RegisterGateway(*cluster_.FindLeader());
  for (int round = 0; round < 100; ++round) {
    ReportAllServers(*channel);
    simulation_.RunFor(10ms);
  }
  EXPECT_GE(GetCoverageCounts()["metadata.probe"], kServerCount);
  EXPECT_LT(GetCoverageCounts()["metadata.probe"], 3 * kServerCount);
}

TEST_F(StormTest, ProbesWaitLongerWhileSeveralServersAnswerSlowly) {
  const std::shared_ptr<Channel> channel = RegisterGateway(*cluster_.FindLeader());
  GetGateway(0).Kill();
  const auto pause_servers = [&](size_t server_count, Duration duration) {
    pb::Request request;
    for (size_t index = 0; index < server_count; ++index) {
      GetStorage(index).Pause();
      request.mutable_suspect()->add_others()->set_address(GetStorage(index).GetAddress());
    }
    channel->Notify(request);
    simulation_.RunFor(duration);
    for (size_t index = 0; index < server_count; ++index) GetStorage(index).Start();
    simulation_.RunFor(20ms);
  };
  pause_servers(15, 120ms);
  const uint64_t connection_count = network_.GetCounters().connection_count;
  pause_servers(15, 400ms);
  EXPECT_FALSE(HasReached("metadata.silent_failure"));
  // No peer was asked.
  EXPECT_EQ(network_.GetCounters().connection_count, connection_count);
  pause_servers(1, 800ms);
  EXPECT_EQ(GetCoverageCounts()["metadata.silent_failure"], 1U);

  simulation_.RunFor(5s);
  // Fewer than a tenth of the servers.
  pause_servers(6, 120ms);
  pause_servers(6, 200ms);
  EXPECT_EQ(GetCoverageCounts()["metadata.silent_failure"], 7U);
}

TEST_F(StormTest, GatewayWithoutServersSendsFewReportsAndConnections) {
  for (StorageNode& server : cluster_.GetStorageNodes()) server.Kill();
  ClosedLoop load(simulation_, cluster_, "disk", /*depth=*/8, 4 * kKiB, kDiskSize);
  simulation_.RunFor(10s);
  GetCoverageCounts().clear();
  // Each of its 32 servers is tried about every 1.5 s.
  EXPECT_LT(CountConnectionsDuring(10s), 400U);
  EXPECT_GT(GetCoverageCounts()["metadata.suspect_message"], 0U);
  EXPECT_LT(GetCoverageCounts()["metadata.suspect_message"], 40U);
  for (StorageNode& server : cluster_.GetStorageNodes()) server.Start();
  ASSERT_OK(load.Stop());
}

TEST_F(StormTest, GatewayWhoseNetworkStallsReplacesNoConnection) {
  ConnectGatewayToAllServers();
  for (const StorageNode& server : cluster_.GetStorageNodes()) {
    network_.Partition({GetGateway(0).GetName()}, {server.GetName()});
  }
  simulation_.RunFor(3s);
  EXPECT_GT(GetCoverageCounts()["client.path_search"], 32U);
  EXPECT_FALSE(HasReached("client.replace_connection"));
  network_.Heal();
  ASSERT_OK(WriteDisk());
}

TEST_F(StormTest, SilentRackAddsLittleTrafficWhileTheLeaderIsLate) {
  ConnectGatewayToAllServers();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Pause();
  for (size_t index = 0; index < kServerCount / 3; ++index) GetStorage(index).Pause();
  size_t pending_count = 0;
  for (int index = 0; index < 12; ++index, ++pending_count) {
    ASSERT_TRUE(GetGateway(0).SubmitRequest(fmt::format("disk-{}", index),
                                            {RequestKind::kWrite, 0, kDiskSize},
                                            [&](const Status& status) {
                                              EXPECT_TRUE(status.ok()) << status;
                                              --pending_count;
                                            }));
  }
  // Fewer than one a second for each server, which is the rate of the lease renewals.
  EXPECT_LT(CountGatewayRequestsDuring(10s), 10 * kServerCount);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  for (StorageNode& server : cluster_.GetStorageNodes()) server.Start();
  ASSERT_TRUE(simulation_.RunUntil([&] { return pending_count == 0; }, 30s));
}

TEST_F(StormTest, RetriesOfALongOutageShareTheirPackets) {
  ConnectGatewayToAllServers();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  for (StorageNode& server : cluster_.GetStorageNodes()) server.Kill();
  for (StorageNode& server : cluster_.GetStorageNodes()) server.Start();
  // The servers refuse every lease renewal until they have registered.
  simulation_.RunFor(10s);
  std::set<Duration> send_times;
  network_.GetOptions().filter_output = [&](const std::string&, std::string& bytes) {
    if (HasFrameHeader(bytes, FrameType::kIoRequest))
      send_times.insert(simulation_.GetElapsedTime());
    return std::exchange(bytes, {});
  };
  simulation_.RunFor(10s);
  network_.GetOptions().filter_output = nullptr;
  EXPECT_THAT(send_times,
              ::testing::SizeIs(::testing::AllOf(::testing::Ge(10), ::testing::Le(30))));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_OK(WriteDisk());
}

TEST_F(StormTest, GatewayRelaysToManyServersAtOnce) {
  ConnectGatewayToAllServers();
  uint64_t cut_count = 0;
  for (size_t index = 0; index < kServerCount / 2; ++index) {
    cut_count += network_.CountConnections("gateway-0", GetStorage(index).GetName());
    network_.Partition({GetGateway(0).GetName()}, {GetStorage(index).GetName()});
  }
  simulation_.RunFor(3s);
  EXPECT_GE(cut_count, 50U);
  EXPECT_EQ(GetCoverageCounts()["channel.relay"], cut_count);
}

TEST_F(StormTest, GatewayKeepsConnectionsWhoseRepliesAreSlow) {
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  const auto write_slowly = [&] {
    for (StorageNode& server : cluster_.GetStorageNodes()) server.Pause();
    ASSERT_FALSE(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite}, 1200ms).ok());
    for (StorageNode& server : cluster_.GetStorageNodes()) server.Start();
    simulation_.RunFor(5ms);
  };
  for (int round = 0; round < 11; ++round) write_slowly();
  EXPECT_TRUE(HasReached("client.path_search"));
  for (const StorageNode& server : cluster_.GetStorageNodes())
    EXPECT_LE(network_.CountConnections("gateway-0", server.GetName()), 1U);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_OK(WriteDisk());
}

TEST_F(StormTest, WaitingRequestIsDescribedWithItsSegmentAndConnections) {
  for (StorageNode& server : cluster_.GetStorageNodes()) server.Kill();
  const DiskRequest write{RequestKind::kWrite, /*offset=*/kStripeBlocks * kBlockSize};
  ASSERT_FALSE(cluster_.RunRequest(GetGateway(0), "disk", write, 5s).ok());
  EXPECT_THAT(
      GetGateway(0).ListDisks().front()->DescribeWait(write.offset),
      ::testing::MatchesRegex("waits for segment 1 at epoch [0-9]+(; the current replica grants no "
                              "lease, .* is closed after [0-9]+ failures){2}"));
}

TEST_F(StormTest, GatewayDoesNotCountItsOwnPauseAsSilence) {
  for (StorageNode& server : cluster_.GetStorageNodes()) server.Pause();
  ClosedLoop load(simulation_, cluster_, "disk", /*depth=*/8, 4 * kKiB, kDiskSize);
  // The gateway has sent its pings, and is paused before it would report a suspect.
  simulation_.RunFor(12ms);
  GetGateway(0).Pause();
  simulation_.RunFor(600ms);
  GetGateway(0).Start();
  EXPECT_EQ(CountConnectionsDuring(10ms), 0U);
  for (StorageNode& server : cluster_.GetStorageNodes()) server.Start();
  ASSERT_OK(load.Stop());
  EXPECT_FALSE(HasReached("client.path_search"));
}

class SlowLeaderTest : public Scenario {
 protected:
  // Each leader runs for at most 1 ms at a time, and then stalls for `stall_time`.
  void StallLeadersUntil(absl::FunctionRef<bool()> predicate, Duration stall_time,
                         Duration timeout) {
    const Duration end_time = simulation_.GetElapsedTime() + timeout;
    while (!predicate() && simulation_.GetElapsedTime() < end_time) {
      simulation_.RunFor(1ms);
      const Duration now = simulation_.GetElapsedTime();
      for (MetadataNode& node : cluster_.GetMetadataNodes()) {
        if (node.GetProcess().IsPaused()) {
          if (now >= resume_times_[&node]) node.Start();
        } else if (node.GetServer()->IsLeader()) {
          node.Pause();
          resume_times_[&node] = now + stall_time;
        }
      }
    }
  }

  std::map<const MetadataNode*, Duration> resume_times_;
};

TEST_F(SlowLeaderTest, ServerIsBypassedWhileEveryLeaderStalls) {
  constexpr Duration kStallTime = 4s;
  StallLeadersUntil([] { return false; }, kStallTime, 1min);
  GetStorage(0).Pause();
  std::optional<Status> result;
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite, 0, kDiskSize},
                                          [&](const Status& status) { result = status; }));
  StallLeadersUntil([&] { return result.has_value(); }, kStallTime, 1min);
  EXPECT_EQ(result, absl::OkStatus());
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  GetStorage(0).Start();
  ASSERT_TRUE(simulation_.RunUntil([&] { return result.has_value(); }, 30s));
}

class ManyGatewaysTest : public Scenario {
 protected:
  static constexpr size_t kGatewayCount = 100;

  ManyGatewaysTest() : Scenario({.storage_count = 4, .gateway_count = kGatewayCount}) {}
};

TEST_F(ManyGatewaysTest, ReturningServerGetsItsConnectionsGradually) {
  for (size_t index = 1; index < kGatewayCount; ++index) {
    const std::string name = fmt::format("name: 'disk-{}' ", index);
    ASSERT_OK(cluster_.CallAdmin("create_disk", name + "slot_count: 4 size_bytes: 1048576"));
    ASSERT_OK(
        cluster_.CallAdmin("attach_disk", fmt::format("{} gateway: 'gateway-{}'", name, index)));
  }
  ASSERT_OK(cluster_.WaitUntilHealthy());
  GetStorage(0).Kill();
  simulation_.RunFor(2s);
  GetStorage(0).Start();
  const uint64_t start_count = network_.GetCounters().connection_count;
  for (int step = 0; step < 10; ++step) {
    const uint64_t earlier_count = network_.GetCounters().connection_count;
    simulation_.RunFor(100ms);
    EXPECT_LT(network_.GetCounters().connection_count - earlier_count, kGatewayCount / 2);
  }
  EXPECT_GE(network_.GetCounters().connection_count - start_count, kGatewayCount);
  ASSERT_OK(cluster_.WaitUntilHealthy(1s));
}

}  // namespace
}  // namespace petal
