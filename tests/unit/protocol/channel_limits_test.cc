#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "protocol/channel_listener.h"
#include "simulation/environment/simulated_process.h"

namespace petal {
namespace {

using testing::HasSubstr;

constexpr const char* kAddress = "metadata-0:7000";

// A server that answers requests only when the test tells it to, and a gateway.
class ChannelLimitsTest : public testing::Test {
 protected:
  ChannelLimitsTest() { PETAL_CHECK(listener.Listen(kAddress).ok()); }

  Channel::Handlers AcceptChannel(Channel& channel) {
    accepted = channel.shared_from_this();
    return {.on_request = [this](Channel& self, const pb::Request& request) {
      ++request_count;
      responders.emplace_back(self, request);
      if (immediate_response_size == 0) return;
      pb::Response response;
      response.mutable_admin()->set_uri(std::string(immediate_response_size, 'x'));
      responders.back().Send(std::move(response));
    }};
  }

  std::shared_ptr<Channel> Connect() {
    return Channel::Connect(client, pb::ROLE_METADATA, kAddress);
  }

  static pb::Request MakeRequest(size_t size = 0) {
    pb::Request request;
    request.set_id(1);
    request.mutable_suspect()->set_address(std::string(size, 'x'));
    return request;
  }

  Simulation simulation{1};
  SimulatedProcess server_process{simulation, "metadata-0"};
  SimulatedProcess client_process{simulation, "gateway-0"};
  Node server{server_process, server_process.GetNetwork(), {}, pb::ROLE_METADATA, kAddress};
  Node client{client_process, client_process.GetNetwork(), {}, pb::ROLE_GATEWAY, "gateway-0"};
  ChannelListener listener{server, [this](Channel& channel) { return AcceptChannel(channel); },
                           [](const std::string&) { return false; }};
  std::shared_ptr<Channel> accepted;
  std::deque<Responder> responders;
  size_t request_count = 0;
  size_t immediate_response_size = 0;
};

TEST_F(ChannelLimitsTest, StopsReadingWhileTooManyRequestsAreUnanswered) {
  const auto channel = Connect();
  for (int i = 0; i < 1000; ++i) channel->Notify(MakeRequest());
  simulation.RunFor(1s);
  EXPECT_EQ(request_count, Channel::kMaxClientRequestCount);
  responders.pop_front();
  simulation.RunFor(1s);
  EXPECT_EQ(request_count, Channel::kMaxClientRequestCount + 1);
}

TEST_F(ChannelLimitsTest, StopsReadingWhileResponsesAreUnread) {
  immediate_response_size = kMiB;
  const auto channel = Connect();
  channel->SetReadingPaused(true);
  for (int i = 0; i < 40; ++i) channel->Notify(MakeRequest());
  simulation.RunFor(1s);
  EXPECT_LT(accepted->GetQueuedBytes(), Channel::kMaxUnsentResponseBytes + 2 * kMiB);
  channel->SetReadingPaused(false);
  simulation.RunFor(10s);
  EXPECT_EQ(request_count, 40);
}

TEST_F(ChannelLimitsTest, ClosesAPeerThatReadsNoNotifications) {
  const auto channel = Connect();
  channel->SetReadingPaused(true);
  simulation.RunFor(1s);
  const pb::Request notification = MakeRequest(16 * kMiB);
  for (int i = 0; i < 20 && accepted->IsOpen(); ++i) accepted->Notify(notification);
  simulation.RunFor(1s);
  EXPECT_TRUE(absl::IsResourceExhausted(accepted->GetCloseReason()));
  EXPECT_EQ(accepted->GetQueuedBytes(), 0);
}

TEST_F(ChannelLimitsTest, RefusesALargeRequestFromAClient) {
  const auto channel = Connect();
  channel->Notify(MakeRequest(Channel::kMaxClientRequestSize));
  simulation.RunFor(1s);
  EXPECT_EQ(request_count, 0);
  EXPECT_THAT(GetMessage(channel->GetCloseReason()), HasSubstr("too large"));
}

TEST_F(ChannelLimitsTest, LimitsTheConnectionsOfOnePeer) {
  std::deque<std::shared_ptr<Channel>> channels(ChannelListener::kMaxChannelCountPerPeer + 5);
  std::ranges::generate(channels, [this] { return Connect(); });
  simulation.RunFor(2s);
  EXPECT_EQ(std::ranges::count_if(channels, &Channel::IsOpen),
            ChannelListener::kMaxChannelCountPerPeer);
  channels.clear();
  simulation.RunFor(1s);
  const auto channel = Connect();
  simulation.RunFor(1s);
  EXPECT_TRUE(channel->IsEstablished());
}

TEST_F(ChannelLimitsTest, BoundsTheUnreadResponsesOfOneCredential) {
  SimulatedProcess other_process(simulation, "gateway-1");
  Node other{other_process, other_process.GetNetwork(), {}, pb::ROLE_GATEWAY, "gateway-1"};
  immediate_response_size = 4 * kMiB;
  std::deque<std::shared_ptr<Channel>> channels(16);
  std::ranges::generate(channels, [this] { return Connect(); });
  channels.push_front(Channel::Connect(other, pb::ROLE_METADATA, kAddress));
  for (const auto& channel : channels) {
    channel->SetReadingPaused(true);
    for (int i = 0; i < 5; ++i) channel->Notify(MakeRequest());
  }
  simulation.RunFor(1s);
  std::map<std::string, size_t> queued_bytes;
  for (const auto& channel : listener.ListChannels(pb::ROLE_GATEWAY))
    queued_bytes[channel->GetPeer().name()] += channel->GetQueuedBytes();
  EXPECT_GT(queued_bytes["gateway-0"], 100 * kMiB);
  EXPECT_LT(queued_bytes["gateway-0"], 160 * kMiB);
  EXPECT_GT(queued_bytes["gateway-1"], 8 * kMiB);
}

TEST_F(ChannelLimitsTest, BoundsTheUnansweredRequestsOfOneCredential) {
  std::deque<std::shared_ptr<Channel>> channels(50);
  std::ranges::generate(channels, [this] { return Connect(); });
  for (const auto& channel : channels) {
    for (size_t i = 0; i < Channel::kMaxClientRequestCount; ++i)
      channel->Notify(MakeRequest(63 * kKiB));
    simulation.RunFor(1s);
  }
  EXPECT_THAT(listener.ListChannels(pb::ROLE_GATEWAY).size(), testing::AnyOf(33, 34));
}

TEST_F(ChannelLimitsTest, BoundsTheIncompleteFramesOfOneCredential) {
  pb::Hello hello;
  hello.set_protocol_version(kProtocolVersion);
  hello.set_feature_level(kMaxFeatureLevel);
  hello.set_cluster_id(client.cluster.cluster_id);
  hello.set_role(client.role);
  hello.set_name(client.name);
  const FrameHeader header{2 * kMiB, FrameType::kIoRequest};
  std::deque<std::shared_ptr<Channel>> channels(100);
  for (auto& channel : channels) {
    std::unique_ptr<Stream> owned_stream = client.network.Connect(kAddress);
    Stream& stream = *owned_stream;
    channel = std::make_shared<Channel>(client, std::move(owned_stream), /*is_acceptor=*/true);
    channel->SetReadingPaused(true);
    channel->SendMessage(FrameType::kHello, hello);
    stream.Write(GetStructBytes(header));
    stream.Write(AsBytes(std::string(header.body_size - 1, 'x')));
    simulation.RunFor(1s);
  }
  EXPECT_THAT(listener.ListChannels(pb::ROLE_GATEWAY).size(), testing::AnyOf(64, 65, 66));
}

TEST_F(ChannelLimitsTest, ClosesAServerThatReadsNoResponses) {
  const auto channel = Connect();
  simulation.RunFor(1s);
  accepted->SetReadingPaused(true);
  pb::Request ping = MakePing(16 * kMiB);
  ping.set_id(1);
  for (int i = 0; i < 20; ++i) {
    accepted->Notify(ping);
    simulation.RunFor(1s);
  }
  EXPECT_TRUE(absl::IsResourceExhausted(channel->GetCloseReason()));
}

// Connections that never send a hello.
class IdlePeer final : private StreamHandler {
 public:
  explicit IdlePeer(Simulation& simulation) : process_(simulation, "idle") {}

  void Connect(size_t count) {
    for (size_t i = 0; i < count; ++i) {
      streams_.emplace_back(process_.GetNetwork().Connect(kAddress))->SetHandler(this);
    }
  }

  size_t CountOpenConnections() const { return streams_.size() - closed_count_; }

 private:
  size_t OnData(ByteSpan data) override { return data.size(); }
  void OnClosed(const Status&) override { ++closed_count_; }

  SimulatedProcess process_;
  std::vector<std::unique_ptr<Stream>> streams_;
  size_t closed_count_ = 0;
};

TEST_F(ChannelLimitsTest, UnauthenticatedPeersDisplaceNoNode) {
  const auto established = Connect();
  const auto slow =
      std::make_shared<Channel>(client, client.network.Connect(kAddress), /*is_acceptor=*/false);
  simulation.RunFor(1s);
  IdlePeer idle_peer(simulation);
  idle_peer.Connect(ChannelListener::kMaxChannelCount);
  simulation.RunFor(1s);
  EXPECT_EQ(idle_peer.CountOpenConnections(), ChannelListener::kMaxHandshakeCount - 1);
  const auto channel = Connect();
  simulation.RunFor(1s);
  EXPECT_TRUE(channel->IsEstablished());
  EXPECT_TRUE(established->IsOpen());
  EXPECT_TRUE(slow->IsOpen());
}

TEST_F(ChannelLimitsTest, RefusesAnUnknownProtocolVersion) {
  const auto channel = std::make_shared<Channel>(client, client.network.Connect(kAddress),
                                                 /*is_acceptor=*/false);
  pb::Hello hello;
  hello.set_protocol_version(99);
  hello.set_feature_level(kMaxFeatureLevel);
  hello.set_role(client.role);
  hello.set_name(client.name);
  channel->SendMessage(FrameType::kHello, hello);
  simulation.RunFor(1s);
  EXPECT_EQ(GetMessage(channel->GetCloseReason()),
            "protocol versions 99 and 1 are incompatible; upgrade the older node");
}

}  // namespace
}  // namespace petal
