#include "protocol/channel.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/channel_listener.h"
#include "simulation/environment/simulated_network.h"
#include "simulation/environment/simulated_process.h"

namespace petal {
namespace {

using ::testing::HasSubstr;

class ChannelTest : public ::testing::Test, private StreamHandler {
 protected:
  static constexpr const char* kAddress = "server:1";

  void SetUp() override {
    simulation_.GetNetwork().GetIdentity("server").role = "storage";
    simulation_.GetNetwork().GetIdentity("client").role = "gateway";
    ASSERT_TRUE(listener_.Listen(kAddress).ok());
  }

  Status CallServer(const pb::Request& request) {
    const auto channel = Channel::Connect(client_, pb::ROLE_STORAGE, kAddress);
    Status status = absl::UnknownError("no result");
    channel->Call(request, 1s, [&](const CallResult& result) { status = result.status(); });
    simulation_.RunFor(2s);
    return status;
  }

  // Sends the first frame of a connection, and returns the reason in the server's goodbye.
  std::string GetRefusal(FrameHeader header, const std::string& body) {
    const std::unique_ptr<Stream> stream = client_.network.Connect(kAddress);
    stream->SetHandler(this);
    stream->Write(GetStructBytes(header));
    stream->Write(AsBytes(body));
    simulation_.RunFor(2s);
    EXPECT_TRUE(is_closed_);
    EXPECT_EQ(LoadStruct<FrameHeader>(AsBytes(received_)).type, FrameType::kGoodbye);
    pb::Error error;
    EXPECT_TRUE(error.ParseFromString(received_.substr(sizeof(FrameHeader))));
    return error.message();
  }

  Simulation simulation_{1};
  SimulatedProcess server_process_{simulation_, "server"};
  SimulatedProcess client_process_{simulation_, "client"};
  Node server_{
      server_process_, server_process_.GetNetwork(), {"cluster"}, pb::ROLE_STORAGE, "server"};
  Node client_{
      client_process_, client_process_.GetNetwork(), {"cluster"}, pb::ROLE_GATEWAY, "client"};
  std::vector<std::string> frames_;
  ChannelListener listener_{
      server_,
      [this](Channel&) {
        return Channel::Handlers{.on_frame = [this](Channel&, FrameType, ByteSpan body) {
          frames_.emplace_back(AsStringView(body));
        }};
      },
      [](const std::string&) { return false; }};

 private:
  size_t OnData(ByteSpan data) override {
    received_ += AsStringView(data);
    return data.size();
  }
  void OnClosed(const Status&) override { is_closed_ = true; }
  void OnDrained() override {}

  std::string received_;
  bool is_closed_ = false;
};

TEST_F(ChannelTest, ReassemblesFragmentedFramesInOrder) {
  simulation_.GetNetwork().GetOptions().fragment_probability = 0.9;
  const std::vector<std::string> bodies = {"a", "", std::string(kMiB, 'b'), "cd"};
  const auto channel = Channel::Connect(client_, pb::ROLE_STORAGE, kAddress);
  for (const std::string& body : bodies) channel->SendFrame(FrameType::kIoRequest, AsBytes(body));
  simulation_.RunFor(1s);
  EXPECT_TRUE(frames_ == bodies);
}

TEST_F(ChannelTest, AnswersAPingAndTimesOutAnUnansweredCall) {
  EXPECT_EQ(CallServer(MakePing()), absl::OkStatus());
  EXPECT_EQ(CallServer(pb::Request()).code(), StatusCode::kDeadlineExceeded);
}

TEST_F(ChannelTest, RefusesAnotherCluster) {
  client_.cluster.cluster_id = "other";
  EXPECT_THAT(GetMessage(CallServer(MakePing())), HasSubstr("another cluster"));
}

TEST_F(ChannelTest, RefusesAnUnknownProtocolVersion) {
  pb::Hello hello;
  hello.set_protocol_version(kProtocolVersion + 1);
  hello.set_feature_level(kMaxFeatureLevel);
  hello.set_cluster_id("cluster");
  const std::string body = hello.SerializeAsString();
  EXPECT_THAT(GetRefusal({static_cast<uint32_t>(body.size())}, body),
              HasSubstr("upgrade the older node"));
}

TEST_F(ChannelTest, RefusesALargeHelloWithoutWaitingForItsBody) {
  EXPECT_THAT(GetRefusal({kMiB}, ""), HasSubstr("too large"));
}

TEST_F(ChannelTest, RefusesAFrameBeforeTheHello) {
  EXPECT_THAT(GetRefusal({1, FrameType::kIoRequest}, "x"), HasSubstr("malformed"));
  EXPECT_TRUE(frames_.empty());
}

}  // namespace
}  // namespace petal
