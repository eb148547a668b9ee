#include "gateway/nbd/reply_stream.h"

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

}  // namespace
}  // namespace petal
