// A host with a valid credential sends messages that the shipping client never would.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/channel_listener.h"
#include "protocol/io_messages.h"
#include "simulation/environment/simulated_network.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

using testing::HasSubstr;

class AuthorizationTest : public Scenario {
 protected:
  using Scenario::Scenario;

  static constexpr uint64_t kSerial = 1000;
  static constexpr uint64_t kSegmentBlockCount = kDiskSize / kBlockSize / 4;

  struct Reply {
    IoResult result = IoResult::kOk;
    std::string payload;
  };

  void SetCredential(const std::string& role, const std::string& name) {
    simulation_.GetNetwork().GetIdentity("peer") = {role, name, kSerial};
  }

  std::shared_ptr<Channel> Connect(pb::Role peer_role, const std::string& address,
                                   const std::string& relay_address = "") {
    return Channel::Connect(node_, peer_role, address, relay_address);
  }

  std::shared_ptr<Channel> ConnectAsGateway(const std::string& name, pb::Role peer_role,
                                            const std::string& address) {
    SetCredential("gateway", name);
    node_.name = name;
    return Connect(peer_role, address);
  }

  Status Call(Channel& channel, const pb::Request& request = MakePing()) {
    Status status;
    channel.Call(request, 1s, [&](const CallResult& result) { status = result.status(); });
    simulation_.RunFor(2s);
    return status;
  }

  // Sends a request for the first block of `request.blocks`, and returns the reply.
  Reply SendIo(const std::string& gateway, const std::string& address, IoRequest request,
               const pb::SegmentView* view = nullptr) {
    const auto channel = ConnectAsGateway(gateway, pb::ROLE_STORAGE, address);
    Reply reply{.result = IoResult::kRetry};
    channel->SetHandlers({.on_frame = [&](Channel&, FrameType, ByteSpan body) {
      reply = {LoadStruct<IoReply>(body).result,
               std::string(AsStringView(body.subspan(sizeof(IoReply))))};
    }});
    if (view != nullptr) channel->SendMessage(FrameType::kSegmentView, *view);
    request.blocks.end = request.blocks.begin + 1;
    const std::string data(request.tag.operation == IoOperation::kWrite ? kBlockSize : 0, 'x');
    channel->SendFrame(FrameType::kIoRequest, GetStructBytes(request), AsBytes(data));
    simulation_.RunFor(1s);
    return reply;
  }

  // Returns the view of segment 0 of "disk", from a stale-epoch reply to its owner.
  pb::SegmentView FetchView() {
    pb::SegmentView view;
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      for (StoreId store = 1; store <= cluster_.GetStorageNodes().size(); ++store) {
        const Reply reply =
            SendIo("gateway-0", node.GetAddress(), {.tag = {{1, 0}, store}, .layer = kTopLayer});
        if (reply.result == IoResult::kStaleEpoch) view.ParseFromString(reply.payload);
      }
    }
    PETAL_CHECK(view.has_config());
    return view;
  }

  static IoRequest MakeRequest(const pb::SegmentView& view, IoOperation operation,
                               Layer layer = kTopLayer) {
    return {.tag = {{1, 0}, view.config().replicas(0).store(), operation, view.config().epoch()},
            .layer = layer};
  }

  // Sends the owner's next write to a replica of segment 0, and returns whether it is applied.
  bool IsWriteApplied(IoOperation operation, uint64_t block, Layer layer) {
    const pb::SegmentView view = FetchView();
    const BlockStore& store =
        *std::ranges::find(cluster_.GetStorageNodes(), view.addresses(0), &StorageNode::GetAddress)
             ->GetStores()
             .front();
    IoRequest request = MakeRequest(view, operation, layer);
    request.tag.sequence = store.GetProgress(request.tag.segment).last.sequence + 1;
    request.blocks.begin = block;
    SendIo("gateway-0", view.addresses(0), request);
    return store.GetProgress(request.tag.segment).last.sequence == request.tag.sequence;
  }

  // Returns the refusal of a hand-made hello, or an empty string.
  std::string SendRelayedHello(pb::Role role, const std::string& role_name,
                               const std::string& address) {
    pb::Hello hello;
    hello.set_protocol_version(kProtocolVersion);
    hello.set_feature_level(kMaxFeatureLevel);
    hello.set_cluster_id(node_.cluster.cluster_id);
    hello.set_role(role);
    hello.set_name("gateway-0");
    hello.mutable_relayed_credential()->set_role(role_name);
    hello.mutable_relayed_credential()->set_name("gateway-0");
    // As an acceptor, the channel sends no hello of its own first.
    const auto channel = Channel::Accept(node_, node_.network.Connect(address));
    channel->SendMessage(FrameType::kHello, hello);
    simulation_.RunFor(1s);
    return channel->IsEstablished() ? "" : GetMessage(channel->GetCloseReason());
  }

  std::string GetLeaderAddress() { return cluster_.FindLeader()->GetAddress(); }

  SimulatedProcess process_{simulation_, "peer"};
  Node node_{process_, process_.GetNetwork(), cluster_.GetConfig().cluster, pb::ROLE_GATEWAY};
};

TEST_F(AuthorizationTest, HelloMustMatchTheCredential) {
  SetCredential("gateway", "gateway-1");
  node_.name = "gateway-0";
  for (const pb::Role role :
       {pb::ROLE_GATEWAY, pb::ROLE_ADMIN, pb::ROLE_STORAGE, pb::ROLE_METADATA, pb::ROLE_UNKNOWN}) {
    node_.role = role;
    EXPECT_THAT(GetMessage(Call(*Connect(pb::ROLE_METADATA, GetLeaderAddress()))),
                HasSubstr("cannot act as"));
  }
}

TEST_F(AuthorizationTest, ConnectingNodeChecksThePeerRole) {
  EXPECT_THAT(
      GetMessage(Call(*ConnectAsGateway("peer", pb::ROLE_METADATA, GetStorage(0).GetAddress()))),
      HasSubstr("not a metadata server"));
  EXPECT_FALSE(
      Call(*Connect(pb::ROLE_METADATA, GetStorage(0).GetAddress(), GetLeaderAddress())).ok());
  ASSERT_OK(Call(*Connect(pb::ROLE_STORAGE, GetStorage(0).GetAddress(), GetLeaderAddress())));
}

TEST_F(AuthorizationTest, RelayCannotVouchAboveItsRights) {
  const std::string server = GetStorage(0).GetAddress();
  SetCredential("gateway", "gateway-1");
  EXPECT_THAT(SendRelayedHello(pb::ROLE_GATEWAY, "gateway", server), HasSubstr("cannot relay"));
  SetCredential("storage", "storage-9");
  EXPECT_THAT(SendRelayedHello(pb::ROLE_ADMIN, "admin", GetLeaderAddress()),
              HasSubstr("cannot relay"));
  EXPECT_THAT(SendRelayedHello(pb::ROLE_GATEWAY, "gateway", GetLeaderAddress()),
              HasSubstr("cannot relay"));
  EXPECT_THAT(SendRelayedHello(pb::ROLE_METADATA, "metadata", server), HasSubstr("cannot relay"));
  EXPECT_EQ(SendRelayedHello(pb::ROLE_GATEWAY, "gateway", server), "");
}

TEST_F(AuthorizationTest, GatewayCannotAdministerOrTakeOtherDisks) {
  const auto channel = ConnectAsGateway("peer", pb::ROLE_METADATA, GetLeaderAddress());
  pb::Request request;
  pb::RegisterGateway registration;
  registration.set_name("gateway-0");
  registration.set_instance(77);
  registration.set_shard_count(1);
  *request.mutable_register_gateway() = registration;
  EXPECT_EQ(Call(*channel, request).code(), StatusCode::kPermissionDenied);
  request.mutable_register_gateway()->set_name("peer");
  request.mutable_register_gateway()->set_highest_epoch(uint64_t{1} << 60);
  EXPECT_EQ(Call(*channel, request).code(), StatusCode::kFailedPrecondition);
  request.mutable_register_gateway()->clear_highest_epoch();
  ASSERT_OK(Call(*channel, request));

  request.mutable_register_gateway()->set_name("second");
  EXPECT_THAT(
      GetMessage(Call(*ConnectAsGateway("second", pb::ROLE_METADATA, GetLeaderAddress()), request)),
      HasSubstr("belongs to another gateway"));
  request.mutable_owner_request()->set_disk(1);
  EXPECT_EQ(Call(*channel, request).code(), StatusCode::kPermissionDenied);
  *request.mutable_admin() = MakeAdminRequest("list_disks");
  EXPECT_EQ(Call(*channel, request).code(), StatusCode::kPermissionDenied);
  request.mutable_suspect()->set_address(GetStorage(0).GetAddress());
  request.mutable_suspect()->set_is_persistent(true);
  const uint64_t epoch =
      cluster_.CallAdmin("show_disk", "name: 'disk'")->disks(0).segments(0).epoch();
  ASSERT_OK(Call(*channel, request));
  EXPECT_EQ(cluster_.CallAdmin("show_disk", "name: 'disk'")->disks(0).segments(0).epoch(), epoch);
  EXPECT_EQ(cluster_.CallAdmin("get_status")->status().up_server_count(), 4);
}

TEST_F(AuthorizationTest, GatewayCannotReachAnotherDiskEvenWithAForgedView) {
  pb::SegmentView view = FetchView();
  const std::string server = view.addresses(0);
  IoRequest read = MakeRequest(view, IoOperation::kRead);
  EXPECT_EQ(SendIo("gateway-0", server, read).payload.size(), kBlockSize);
  EXPECT_EQ(SendIo("gateway-1", server, read).payload, "");
  read.tag.epoch = 0;
  EXPECT_EQ(SendIo("gateway-1", server, read).payload, "");

  view.set_owner("gateway-1");
  view.mutable_config()->set_epoch(1'000'000);
  EXPECT_EQ(SendIo("gateway-1", server, MakeRequest(view, IoOperation::kRead), &view).payload, "");
  view.clear_signature();
  EXPECT_EQ(SendIo("gateway-1", server, MakeRequest(view, IoOperation::kRead), &view).payload, "");
  ASSERT_OK(WriteDisk());
}

TEST_F(AuthorizationTest, SnapshotReaderReadsOnlyItsSnapshot) {
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'"));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'second'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk@first' gateway: 'gateway-1'"));
  const pb::SegmentView view = FetchView();
  for (const Layer layer : {1U, 2U, 3U, kTopLayer}) {
    IoRequest read = MakeRequest(view, IoOperation::kRead, layer);
    read.flags = IoRequest::kSnapshotFlag;
    EXPECT_EQ(SendIo("gateway-1", view.addresses(0), read).payload.empty(), layer != 1) << layer;
  }
  EXPECT_EQ(
      SendIo("gateway-0", view.addresses(0), MakeRequest(view, IoOperation::kRead, 1)).payload, "");
}

TEST_F(AuthorizationTest, OwnerCannotChangeAFinishedSnapshot) {
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk@first' gateway: 'gateway-1'"));
  const pb::SegmentView view = FetchView();
  IoRequest zero = MakeRequest(view, IoOperation::kZero, 1);
  // One of these is the replica's next sequence.
  for (zero.tag.sequence = 1; zero.tag.sequence < 20; ++zero.tag.sequence)
    SendIo("gateway-0", view.addresses(0), zero);
  IoRequest read = MakeRequest(view, IoOperation::kRead, 1);
  read.flags = IoRequest::kSnapshotFlag;
  const std::string data = SendIo("gateway-1", view.addresses(0), read).payload;
  ASSERT_EQ(data.size(), kBlockSize);
  EXPECT_NE(data, std::string(kBlockSize, '\0'));
}

TEST_F(AuthorizationTest, ReplicaRefusesAWriteThatSkipsASequence) {
  const pb::SegmentView view = FetchView();
  IoRequest zero = MakeRequest(view, IoOperation::kZero, 1);
  zero.tag.sequence = 1000;
  EXPECT_EQ(SendIo("gateway-0", view.addresses(0), zero).result, IoResult::kRetry);
  const Reply read = SendIo("gateway-0", view.addresses(0), MakeRequest(view, IoOperation::kRead));
  ASSERT_EQ(read.payload.size(), kBlockSize);
  EXPECT_NE(read.payload, std::string(kBlockSize, '\0'));
}

TEST_F(AuthorizationTest, RevocationClosesDirectAndRelayedChannelsAndSurvivesRestarts) {
  const std::string server = GetStorage(0).GetAddress();
  const std::vector channels = {ConnectAsGateway("peer", pb::ROLE_STORAGE, server),
                                Connect(pb::ROLE_STORAGE, server, GetLeaderAddress()),
                                Connect(pb::ROLE_METADATA, GetLeaderAddress())};
  for (const auto& channel : channels) ASSERT_OK(Call(*channel));
  ASSERT_OK(cluster_.CallAdmin("revoke_credentials", fmt::format("serials: {}", kSerial)));
  simulation_.RunFor(1s);
  for (const auto& channel : channels)
    EXPECT_THAT(GetMessage(channel->GetCloseReason()), HasSubstr("is revoked"));

  for (SimulatedNode* node : cluster_.ListNodes()) node->PowerOff();
  for (SimulatedNode* node : cluster_.ListNodes()) node->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_THAT(GetMessage(Call(*Connect(pb::ROLE_STORAGE, server))), HasSubstr("is revoked"));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) {
    EXPECT_THAT(GetMessage(Call(*Connect(pb::ROLE_METADATA, node.GetAddress()))),
                HasSubstr("is revoked"));
  }
  ASSERT_OK(ReadDisk());
}

TEST_F(AuthorizationTest, SealThatNamesAnUnknownConfigDeletesNoReplica) {
  const pb::SegmentView view = FetchView();
  SetCredential("metadata", "metadata-9");
  node_.role = pb::ROLE_METADATA;
  node_.name = "metadata-9";
  for (int index = 0; index < view.addresses_size(); ++index) {
    pb::Request request;
    request.mutable_seal()->set_store(view.config().replicas(index).store());
    pb::Seal::Segment& segment = *request.mutable_seal()->add_segments();
    *segment.mutable_view()->mutable_id() = view.id();
    segment.mutable_view()->mutable_config()->set_epoch(view.config().epoch() + 1000);
    segment.set_epoch(view.config().epoch() + 1001);
    ASSERT_OK(Call(*Connect(pb::ROLE_STORAGE, view.addresses(index)), request));
  }
  ASSERT_OK(ReadDisk());
}

TEST_F(AuthorizationTest, RestartedStorageServerKnowsARevocationWithoutALeader) {
  ASSERT_OK(cluster_.CallAdmin("revoke_credentials", fmt::format("serials: {}", kSerial)));
  simulation_.RunFor(1s);
  for (SimulatedNode* node : cluster_.ListNodes()) node->PowerOff();
  GetStorage(0).Start();
  simulation_.RunFor(1s);
  const auto channel = ConnectAsGateway("peer", pb::ROLE_STORAGE, GetStorage(0).GetAddress());
  EXPECT_THAT(GetMessage(Call(*channel)), HasSubstr("is revoked"));
}

TEST_F(AuthorizationTest, RevokedStorageServerIsBypassed) {
  const uint64_t serial = simulation_.GetNetwork().GetIdentity("storage-0").serial;
  ASSERT_OK(cluster_.CallAdmin("revoke_credentials", fmt::format("serials: {}", serial)));
  simulation_.RunFor(5s);
  EXPECT_EQ(cluster_.CallAdmin("get_status")->status().up_server_count(), 3);
  ASSERT_OK(WriteDisk());
  ASSERT_OK(ReadDisk());
}

TEST_F(AuthorizationTest, OwnerCannotWriteBeyondTheEndOfTheDisk) {
  EXPECT_FALSE(IsWriteApplied(IoOperation::kWrite, kSegmentBlockCount, 1));
  EXPECT_FALSE(IsWriteApplied(IoOperation::kZero, kSegmentBlockCount, 1));
  ASSERT_OK(cluster_.CallAdmin("resize_disk",
                               fmt::format("name: 'disk' size_bytes: {}", kDiskSize + 512)));
  EXPECT_FALSE(IsWriteApplied(IoOperation::kWrite, kSegmentBlockCount + 1, 1));
  EXPECT_TRUE(IsWriteApplied(IoOperation::kWrite, kSegmentBlockCount, 1));
}

TEST_F(AuthorizationTest, OwnerCannotWriteToALayerOfNoSnapshot) {
  EXPECT_FALSE(IsWriteApplied(IoOperation::kWrite, 0, 3));
}

TEST_F(AuthorizationTest, ServerThatReachesOnlyStorageServersLearnsOfARevocation) {
  for (GatewayNode& gateway : cluster_.GetGatewayNodes()) gateway.Kill();
  cluster_.BlockMetadataLinks(GetStorage(0));
  const auto channel = ConnectAsGateway("peer", pb::ROLE_STORAGE, GetStorage(0).GetAddress());
  ASSERT_OK(Call(*channel));
  ASSERT_OK(cluster_.CallAdmin("revoke_credentials", fmt::format("serials: {}", kSerial)));
  simulation_.RunFor(1min);
  EXPECT_THAT(GetMessage(channel->GetCloseReason()), HasSubstr("is revoked"));
  GetStorage(0).PowerOff();
  GetStorage(0).Start();
  simulation_.RunFor(1s);
  EXPECT_THAT(GetMessage(Call(*Connect(pb::ROLE_STORAGE, GetStorage(0).GetAddress()))),
              HasSubstr("is revoked"));
}

// The credential of a metadata server is revoked while storage-0 and gateway-0 are down. A process
// with that credential then claims to lead, and answers sooner than the other members.
class MissedRevocationTest : public Scenario {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Scenario::SetUp());
    MetadataNode& member = cluster_.GetMetadataNodes()[0];
    member.Kill();
    for (SimulatedNode* node : absent_nodes_) {
      node->Kill();
      for (const char* host : {"metadata-1", "metadata-2"})
        network_.SetLinkLatency(host, node->GetName(), 5ms);
    }
    simulation_.RunFor(5s);
    const uint64_t serial = network_.GetIdentity(member.GetName()).serial;
    ASSERT_OK(cluster_.CallAdmin("revoke_credentials", fmt::format("serials: {}", serial)));
    SimulatedProcess& process = member.GetProcess();
    process.Restart();
    Node& node = process.Emplace<Node>(process, process.GetNetwork(), cluster_.GetConfig().cluster,
                                       pb::ROLE_METADATA, member.GetAddress());
    const auto on_request = [this](Channel& channel, const pb::Request& request) {
      if (request.has_register_server() || request.has_register_gateway()) ++registration_count_;
      if (!request.has_find_leader()) return;
      pb::Response response;
      response.mutable_leader_hint()->set_is_leader(true);
      channel.Respond(request.id(), std::move(response));
    };
    auto& listener = process.Emplace<ChannelListener>(
        node, [on_request](Channel&) { return Channel::Handlers{.on_request = on_request}; },
        [](const std::string&) { return false; });
    ASSERT_OK(listener.Listen(member.GetAddress()));
  }

  void StartAbsentNodes() {
    for (SimulatedNode* node : absent_nodes_) node->Start();
    simulation_.RunFor(5s);
  }

  void StartAbsentNodesWithoutOtherMembers() {
    for (size_t index = 1; index < 3; ++index) cluster_.GetMetadataNodes()[index].Kill();
    StartAbsentNodes();
  }

  const std::array<SimulatedNode*, 2> absent_nodes_ = {&GetStorage(0), &GetGateway(0)};
  size_t registration_count_ = 0;
};

TEST_F(MissedRevocationTest, NodesLearnOfItFromAnotherMemberBeforeTheyRegister) {
  StartAbsentNodes();
  EXPECT_EQ(registration_count_, 0);
  ASSERT_OK(ReadDisk());
}

TEST_F(MissedRevocationTest, NodesLeaveTheRevokedServerOnceAnotherMemberAnswers) {
  StartAbsentNodesWithoutOtherMembers();
  for (size_t index = 1; index < 3; ++index) cluster_.GetMetadataNodes()[index].Start();
  simulation_.RunFor(1min);
  ASSERT_OK(ReadDisk());
}

TEST_F(MissedRevocationTest, KnownBugNodeThatReachesOnlyTheRevokedServerFollowsIt) {
  StartAbsentNodesWithoutOtherMembers();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(registration_count_, 0), "registration_count_");
}

class LastServerAuthorizationTest : public AuthorizationTest {
 protected:
  LastServerAuthorizationTest() : AuthorizationTest({.storage_count = 2}) {}
};

TEST_F(LastServerAuthorizationTest, KnownBugFalseAnnouncementHoldsWrites) {
  GetStorage(1).Kill();
  ASSERT_OK(WriteDisk());
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  simulation_.RunFor(20s);
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite}, 100ms));
  pb::Request request;
  request.mutable_watch_server()->set_server("storage-9");
  request.mutable_watch_server()->set_address("storage-9:7000");
  const auto channel = ConnectAsGateway("peer", pb::ROLE_STORAGE, GetStorage(0).GetAddress());
  channel->Call(request, 1s, [](const CallResult&) {});
  simulation_.RunFor(500ms);
  const Status status = cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite}, 100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
}

}  // namespace
}  // namespace petal
