#include "gateway/nbd/reply_stream.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/environment/simulated_process.h"

namespace petal {
namespace {

struct FakeTcpStream final : Stream {
  void SetHandler(StreamHandler* /*handler*/) override {}
  void Write(ByteSpan data) override { unacknowledged_bytes += data.size(); }
  size_t GetQueuedBytes() const override { return unacknowledged_bytes; }
  void SetReadingPaused(bool /*paused*/) override {}
  std::string GetPeerHost() const override { return "127.0.0.1"; }

  size_t unacknowledged_bytes = 0;
};

TEST(ReplyStreamTest, ManyHandoversWithinARoundTripDoNotExhaustTheProbes) {
  Simulation simulation(1);
  SimulatedProcess process(simulation, "gateway");
  FakeTcpStream stream;
  ReplyStream replies(process, stream, {});
  std::vector<Time> times;
  while (times.size() < 20) {
    simulation.RunFor(1ms);
    ASSERT_EQ(replies.CheckOpenSince(times.emplace_back(process.GetTime())),
              Requester::State::kUnknown);
  }
  stream.unacknowledged_bytes = 0;
  EXPECT_EQ(replies.CheckOpenSince(times.front()), Requester::State::kOpen);
  EXPECT_EQ(replies.CheckOpenSince(times.back()), Requester::State::kUnknown);
  stream.unacknowledged_bytes = 0;
  EXPECT_EQ(replies.CheckOpenSince(times.back()), Requester::State::kOpen);
}

// Each probe has confirmed one write, and none of those writes has its reply yet.
class ExhaustedProbesTest : public testing::Test {
 protected:
  static constexpr int kProbeCount = 5;

  void SetUp() override {
    for (int index = 0; index < kProbeCount; ++index) {
      simulation.RunFor(1ms);
      ASSERT_EQ(replies.CheckOpenSince(process.GetTime()), Requester::State::kUnknown);
      stream.unacknowledged_bytes = 0;
      ASSERT_EQ(replies.CheckOpenSince(process.GetTime()), Requester::State::kOpen);
    }
    simulation.RunFor(1ms);
    handover_time = process.GetTime();
  }

  Simulation simulation{1};
  SimulatedProcess process{simulation, "gateway"};
  FakeTcpStream stream;
  ReplyStream replies{process, stream, {.has_structured_replies = true}};
  Time handover_time;
};

TEST_F(ExhaustedProbesTest, NextReplyConfirmsAFurtherWrite) {
  simulation.RunFor(8s);
  EXPECT_EQ(replies.CheckOpenSince(handover_time), Requester::State::kUnknown);
  EXPECT_EQ(replies.GetWrittenBytes(), kProbeCount);
  replies.Write(GetStructBytes(nbd::ChunkHeader{}));
  EXPECT_EQ(replies.CheckOpenSince(handover_time), Requester::State::kUnknown);
  stream.unacknowledged_bytes = 0;
  EXPECT_EQ(replies.CheckOpenSince(handover_time), Requester::State::kOpen);
}

TEST_F(ExhaustedProbesTest, KnownBugConnectionClosesIfNoReplyFollows) {
  simulation.RunFor(20s);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_NE(replies.CheckOpenSince(handover_time), Requester::State::kClosed), "kClosed");
}

}  // namespace
}  // namespace petal
