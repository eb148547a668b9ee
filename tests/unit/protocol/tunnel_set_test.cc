#include "protocol/tunnel_set.h"

#include <gtest/gtest.h>

#include "protocol/channel_listener.h"
#include "simulation/environment/simulated_network.h"
#include "simulation/environment/simulated_process.h"

namespace petal {
namespace {

// gateway-0 opens tunnels through storage-0, which connects only to metadata-0.
class TunnelSetTest : public ::testing::Test {
 protected:
  static constexpr const char* kTargetAddress = "metadata-0:1";
  static constexpr uint32_t kOpen = 1;
  static constexpr uint32_t kData = 2;
  static constexpr uint32_t kCredit = 3;

  struct Host {
    Host(Simulation& simulation, pb::Role role, const std::string& name)
        : process(simulation, name), node{process, process.GetNetwork(), {"cluster"}, role, name} {}

    SimulatedProcess process;
    Node node;
  };

  void SetUp() override {
    ASSERT_TRUE(tunnel_proxy_listener_.Listen("storage-0:1").ok());
    ASSERT_TRUE(target_listener_.Listen(kTargetAddress).ok());
    simulation_.GetNetwork().Partition({"gateway-0"}, {"metadata-0"});
    tunnel_proxy_ = Channel::Connect(gateway_.node, pb::ROLE_STORAGE, "storage-0:1");
  }

  std::shared_ptr<Channel> OpenTunnel(const std::string& address = kTargetAddress) {
    auto tunnel =
        Channel::Connect(gateway_.node, pb::ROLE_METADATA, address, "", tunnel_proxy_.get());
    simulation_.RunFor(10ms);
    return tunnel;
  }

  // Returns whether a new channel with the tunnel 2 stays open after this frame.
  bool AcceptsFrame(uint32_t id, uint32_t operation, ByteSpan payload) {
    const auto channel = Channel::Connect(gateway_.node, pb::ROLE_STORAGE, "storage-0:1");
    channel->SendFrame(FrameType::kTunnel, GetStructBytes(std::array{2U, kOpen}),
                       AsBytes(kTargetAddress));
    channel->SendFrame(FrameType::kTunnel, GetStructBytes(std::array{id, operation}), payload);
    simulation_.RunFor(100ms);
    return channel->IsOpen();
  }

  Simulation simulation_{1};
  Host gateway_{simulation_, pb::ROLE_GATEWAY, "gateway-0"};
  Host storage_{simulation_, pb::ROLE_STORAGE, "storage-0"};
  Host metadata_{simulation_, pb::ROLE_METADATA, "metadata-0"};
  ChannelListener tunnel_proxy_listener_{
      storage_.node,
      [this](Channel&) {
        return Channel::Handlers{.on_tunnel = [this](const std::string& address) {
          return address == kTargetAddress ? storage_.node.network.ConnectTransport(address)
                                           : nullptr;
        }};
      },
      nullptr};
  Channel* accepted_ = nullptr;
  std::string received_;
  ChannelListener target_listener_{
      metadata_.node,
      [this](Channel& channel) {
        accepted_ = &channel;
        return Channel::Handlers{.on_frame = [this](Channel&, FrameType, ByteSpan body) {
          received_ += AsStringView(body);
        }};
      },
      nullptr};
  std::shared_ptr<Channel> tunnel_proxy_;
};

TEST_F(TunnelSetTest, EachEndAuthenticatesTheOtherAndNotTheProxy) {
  const auto tunnel = OpenTunnel();
  ASSERT_TRUE(tunnel->IsEstablished());
  EXPECT_EQ(tunnel->GetPeerSerial(), simulation_.GetNetwork().GetIdentity("metadata-0").serial);
  EXPECT_EQ(accepted_->GetPeerSerial(), simulation_.GetNetwork().GetIdentity("gateway-0").serial);
}

TEST_F(TunnelSetTest, PausedTargetHoldsBackTheSenderButNotTheCarryingChannel) {
  const auto tunnel = OpenTunnel();
  accepted_->SetReadingPaused(true);
  std::string sent;
  for (const char filler : {'a', 'b', 'c', 'd'}) {
    const std::string body(kMiB, filler);
    tunnel->SendFrame(FrameType::kPaxos, AsBytes(body));
    sent += body;
  }
  simulation_.RunFor(1s);
  bool is_answered = false;
  tunnel_proxy_->Call(MakePing(), 10ms,
                      [&](const CallResult& result) { is_answered = result.ok(); });
  simulation_.RunFor(1s);
  EXPECT_TRUE(is_answered);
  EXPECT_GT(tunnel->GetQueuedBytes(), 2 * kMiB);
  accepted_->SetReadingPaused(false);
  simulation_.RunFor(1s);
  EXPECT_TRUE(received_ == sent);
}

TEST_F(TunnelSetTest, RefusalAndLossOfTheProxyProveNoExitOfTheTarget) {
  EXPECT_EQ(OpenTunnel("metadata-0:2")->GetCloseReason().code(), StatusCode::kUnavailable);
  const auto tunnel = OpenTunnel();
  tunnel_proxy_.reset();
  simulation_.RunFor(10ms);
  EXPECT_EQ(tunnel->GetCloseReason().code(), StatusCode::kUnavailable);
  EXPECT_TRUE(target_listener_.ListChannels(pb::ROLE_GATEWAY).empty());
}

TEST_F(TunnelSetTest, GatewayHasALimitedNumberOfTunnels) {
  std::vector<std::shared_ptr<Channel>> tunnels;
  while (tunnels.size() < Channel::kMaxClientTunnelCount) tunnels.push_back(OpenTunnel());
  EXPECT_TRUE(tunnels.back()->IsEstablished());
  EXPECT_FALSE(OpenTunnel()->IsOpen());
  tunnels.pop_back();
  simulation_.RunFor(10ms);
  EXPECT_TRUE(OpenTunnel()->IsEstablished());
}

TEST_F(TunnelSetTest, InvalidFrameClosesTheChannel) {
  EXPECT_TRUE(AcceptsFrame(2, kData, AsBytes("x")));
  EXPECT_FALSE(AcceptsFrame(2, kData, AsBytes(std::string(TunnelSet::kWindowBytes + 1, 'x'))));
  EXPECT_FALSE(AcceptsFrame(2, kCredit, GetStructBytes(uint64_t{TunnelSet::kWindowBytes})));
  EXPECT_FALSE(AcceptsFrame(2, kCredit, AsBytes("x")));
  EXPECT_FALSE(AcceptsFrame(2, kOpen, AsBytes(kTargetAddress)));
  EXPECT_FALSE(AcceptsFrame(3, kOpen, AsBytes(kTargetAddress)));
}

}  // namespace
}  // namespace petal
