#include "simulation/environment/simulated_network.h"

#include <gtest/gtest.h>

#include "simulation/environment/simulated_process.h"

namespace petal {
namespace {

struct Endpoint : StreamHandler {
  void Attach(std::unique_ptr<Stream> new_stream) {
    stream = std::move(new_stream);
    stream->SetHandler(this);
  }
  size_t OnData(ByteSpan data) override {
    ++data_event_count;
    const size_t size = data.size() - data.size() % message_size;
    received += AsStringView(data.first(size));
    return size;
  }
  void OnClosed(const Status& status) override { close_code = status.code(); }
  void OnDrained() override { ++drain_count; }

  std::unique_ptr<Stream> stream;
  size_t message_size = 1;
  std::string received;
  int data_event_count = 0;
  int drain_count = 0;
  StatusCode close_code = StatusCode::kOk;
};

class SimulatedNetworkTest : public ::testing::Test {
 protected:
  SimulatedNetworkTest() {
    server_process_.Adopt(*server_process_.GetNetwork().Listen(
        "server:1", [this](std::unique_ptr<Stream> stream) { server_.Attach(std::move(stream)); }));
    Connect();
  }

  void Connect() {
    client_.Attach(client_process_.GetNetwork().Connect("server:1"));
    simulation_.RunFor(1s);
  }

  void Send(Endpoint& sender, std::string_view text) {
    sender.stream->Write(AsBytes(text));
    simulation_.RunFor(1s);
  }

  Simulation simulation_{1};
  SimulatedNetwork& network_ = simulation_.GetNetwork();
  SimulatedProcess client_process_{simulation_, "client"};
  SimulatedProcess server_process_{simulation_, "server"};
  Endpoint client_;
  Endpoint server_;
};

TEST_F(SimulatedNetworkTest, FragmentsButKeepsOrderAndUnconsumedBytes) {
  network_.GetOptions().fragment_probability = 0.9;
  network_.GetOptions().long_delay_probability = 0.01;
  server_.message_size = 7;
  std::string text;
  for (int index = 100000; index < 101000; ++index) text += std::to_string(index) + ",";
  Send(client_, text);
  EXPECT_EQ(server_.received, text);
  EXPECT_GT(server_.data_event_count, 1);
}

TEST_F(SimulatedNetworkTest, PausedReaderCausesBackpressure) {
  server_.stream->SetReadingPaused(true);
  Send(client_, std::string(kMiB, 'x'));
  EXPECT_EQ(client_.stream->GetQueuedBytes(), kMiB - network_.GetOptions().window_size);
  EXPECT_EQ(client_.drain_count, 0);
  server_.stream->SetReadingPaused(false);
  simulation_.RunFor(1s);
  EXPECT_EQ(server_.received.size(), kMiB);
  EXPECT_EQ(client_.drain_count, 1);
}

TEST_F(SimulatedNetworkTest, KillResetsAndThenRefuses) {
  server_process_.Crash(CrashKind::kKill);
  simulation_.RunFor(1s);
  EXPECT_EQ(client_.close_code, StatusCode::kAborted);
  EXPECT_EQ(server_.close_code, StatusCode::kOk);
  Connect();
  EXPECT_EQ(client_.close_code, StatusCode::kFailedPrecondition);
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilRestart) {
  server_process_.Crash(CrashKind::kPowerLoss);
  Send(client_, "lost");
  EXPECT_EQ(client_.close_code, StatusCode::kOk);
  server_process_.Restart();
  simulation_.RunFor(1s);
  EXPECT_EQ(client_.close_code, StatusCode::kAborted);
  EXPECT_EQ(server_.received, "");
}

TEST_F(SimulatedNetworkTest, PausedProcessAcceptsConnections) {
  server_process_.Pause();
  Connect();
  Send(client_, "held");
  EXPECT_EQ(client_.stream->GetQueuedBytes(), 0);
  EXPECT_EQ(server_.received, "");
  server_process_.Resume();
  simulation_.RunFor(1s);
  EXPECT_EQ(server_.received, "held");
}

TEST_F(SimulatedNetworkTest, OneWayPartitionHoldsDataOfCrashedSender) {
  network_.BlockLink("client", "server");
  Send(client_, "request");
  Send(server_, "reply");
  EXPECT_EQ(server_.received, "");
  EXPECT_EQ(client_.received, "reply");
  client_process_.Crash(CrashKind::kKill);
  network_.Heal();
  simulation_.RunFor(1s);
  EXPECT_EQ(server_.received, "request");
  EXPECT_EQ(server_.close_code, StatusCode::kAborted);
}

TEST_F(SimulatedNetworkTest, ResetClosesBothEnds) {
  network_.GetOptions().reset_probability = 1;
  Send(client_, "lost");
  EXPECT_EQ(client_.close_code, StatusCode::kAborted);
  EXPECT_EQ(server_.close_code, StatusCode::kAborted);
  EXPECT_EQ(server_.received, "");
}

TEST_F(SimulatedNetworkTest, RefusesPortInUse) {
  EXPECT_FALSE(server_process_.GetNetwork().Listen("server:1", [](auto) {}).ok());
}

}  // namespace
}  // namespace petal
