#include <algorithm>
#include <deque>
#include <thread>

#include "support/uring_fixture.h"

namespace petal {
namespace {

// The parameter is a host, or "unix".
class UringStreamTest : public UringFixture, public testing::WithParamInterface<std::string> {
 protected:
  UringStreamTest() {
    const auto on_accept = [this](std::unique_ptr<Stream> stream) {
      servers.emplace_back(std::move(stream));
    };
    if (GetParam() == "unix") {
      address = "unix:" + directory.GetPath("socket");
      listener = network.Listen(address, on_accept).value();
    } else {
      std::tie(listener, address) = ListenOnFreePort(GetParam(), on_accept);
    }
  }

  // Returns the connecting and the accepted end.
  std::pair<RecordingStream&, RecordingStream&> Connect() {
    clients.emplace_back(network.Connect(address));
    RunUntil([&] { return servers.size() == clients.size(); });
    return {clients.back(), servers.back()};
  }

  std::string address;
  std::unique_ptr<Listener> listener;
  std::deque<RecordingStream> clients;
  std::deque<RecordingStream> servers;
};

TEST_P(UringStreamTest, SendsBytesWrittenWhileConnecting) {
  RecordingStream client(network.Connect(address));
  client.stream->Write(AsBytes("hello"));
  EXPECT_EQ(client.stream->GetQueuedBytes(), 5);
  RunUntil([&] { return !servers.empty() && servers[0].received == "hello"; });
  EXPECT_EQ(client.stream->GetQueuedBytes(), 0);
  EXPECT_EQ(client.drain_count, 1);
}

TEST_P(UringStreamTest, ALongWriteIsSentAtOnceAndStillReportsTheDrain) {
  RecordingStream& client = Connect().first;
  RunFor(1ms);
  const std::string sent = MakeRandomBytes(128 * kKiB, 1);
  servers[0].stream->Write(AsBytes(sent).first(10));
  servers[0].stream->Write(AsBytes(sent).subspan(10));
  EXPECT_LT(servers[0].stream->GetQueuedBytes(), sent.size());
  EXPECT_EQ(servers[0].drain_count, 0);
  RunUntil([&] { return client.received == sent && servers[0].drain_count == 1; });
}

TEST_P(UringStreamTest, PreservesBytesUnderRandomFramingAndPauses) {
  RecordingStream& client = Connect().first;
  RecordingStream& server = servers.back();
  const std::string sent = MakeRandomBytes(24 * kMiB, 1);
  std::mt19937_64 random(2);
  const auto draw_length = [&](size_t offset) {
    return std::min<size_t>(1 + random() % (size_t{2} << random() % 21), sent.size() - offset);
  };
  size_t frame_length = 1;
  Timer resume_timer(*loop);
  server.on_data = [&](ByteSpan data) {
    EXPECT_FALSE(resume_timer.IsPending());
    size_t consumed = 0;
    while (frame_length != 0 && data.size() - consumed >= frame_length) {
      server.received.append(AsStringView(data.subspan(consumed, frame_length)));
      consumed += frame_length;
      frame_length = draw_length(server.received.size());
      if (random() % 4 != 0) continue;
      server.stream->SetReadingPaused(true);
      resume_timer.Start(random() % 2 * 100us, [&] { server.stream->SetReadingPaused(false); });
      break;
    }
    return consumed;
  };
  for (size_t offset = 0; offset < sent.size();) {
    const size_t length = draw_length(offset);
    client.stream->Write(AsBytes(sent).subspan(offset, length));
    offset += length;
    if (random() % 2 == 0) RunFor(0s);
  }
  RunUntil([&] { return server.received.size() == sent.size(); });
  EXPECT_TRUE(server.received == sent);
}

TEST_P(UringStreamTest, PausingAppliesBackpressure) {
  RecordingStream& client = Connect().first;
  servers[0].stream->SetReadingPaused(true);
  client.stream->Write(AsBytes(std::string(32 * kMiB, 'x')));
  RunFor(30ms);
  EXPECT_EQ(servers[0].received.size(), 0);
  EXPECT_GT(client.stream->GetQueuedBytes(), 16 * kMiB);
  servers[0].stream->SetReadingPaused(false);
  RunUntil([&] { return servers[0].received.size() == 32 * kMiB; });
}

TEST_P(UringStreamTest, DeliversDataBeforeTheClose) {
  RecordingStream& client = Connect().first;
  servers[0].stream->SetReadingPaused(true);
  client.stream->Write(AsBytes("last"));
  RunUntil([&] { return client.drain_count == 1; });
  EXPECT_FALSE(servers[0].stream->IsPeerClosed());
  client.stream.reset();
  RunUntil([&] { return servers[0].stream->IsPeerClosed(); });
  EXPECT_FALSE(servers[0].IsClosed());
  servers[0].stream->SetReadingPaused(false);
  RunUntil([&] { return servers[0].IsClosed(); });
  EXPECT_EQ(servers[0].received, "last");
  EXPECT_EQ(servers[0].close_status.code(), StatusCode::kAborted);
}

TEST_P(UringStreamTest, ReportsAFailedSendWhilePaused) {
  RecordingStream& client = Connect().first;
  client.stream->SetReadingPaused(true);
  client.stream->Write(AsBytes(std::string(32 * kMiB, 'x')));
  servers[0].stream.reset();
  RunUntil([&] { return client.IsClosed(); });
  EXPECT_EQ(client.close_status.code(), StatusCode::kAborted);
  client.stream->Write(AsBytes("ignored"));
  EXPECT_EQ(client.stream->GetQueuedBytes(), 0);
}

TEST_P(UringStreamTest, AHandlerMayDestroyStreamsThatHaveEventsReady) {
  for (int index = 0; index < 2; ++index) Connect();
  const std::string sent = MakeRandomBytes(100 * kKiB, 3);
  int call_count = 0;
  for (RecordingStream& server : servers) {
    server.on_data = [&](ByteSpan data) {
      if (data.size() < sent.size()) return 0;
      ++call_count;
      for (RecordingStream& other : servers) other.stream.reset();
      EXPECT_TRUE(AsStringView(data) == sent);
      return 0;
    };
  }
  for (RecordingStream& client : clients) client.stream->Write(AsBytes(sent));
  RunUntil([&] { return clients[0].IsClosed() && clients[1].IsClosed(); });
  EXPECT_EQ(call_count, 1);
}

// There are more streams than provided buffers, and more completions than queue entries.
TEST_P(UringStreamTest, DeliversAllReadyDataBeforeATimerThatExpiredDuringAStall) {
  constexpr size_t kStreamCount = 600;
  for (size_t index = 0; index < kStreamCount; ++index) {
    clients.emplace_back(network.Connect(address));
    RunFor(0s);
  }
  RunUntil([&] { return servers.size() == kStreamCount; });
  RunFor(1ms);
  for (RecordingStream& client : clients) client.stream->Write(AsBytes("reply"));
  size_t received_count = 0;
  loop->StartTimer(1ms, [&] {
    received_count = std::ranges::count(servers, "reply", &RecordingStream::received);
    loop->Stop();
  });
  std::this_thread::sleep_for(2ms);
  loop->Run();
  // TCP may defer loopback delivery to a kernel thread, in which case the data was not ready.
  if (GetParam() == "unix") {
    EXPECT_EQ(received_count, kStreamCount);
  }
  RunUntil([&] { return std::ranges::count(servers, "", &RecordingStream::received) == 0; });
}

TEST_P(UringStreamTest, ABulkTransferDoesNotStarveAnotherStream) {
  for (int index = 0; index < 2; ++index) Connect();
  size_t bulk_bytes_before_message = SIZE_MAX;
  servers[1].on_data = [&](ByteSpan data) {
    bulk_bytes_before_message = servers[0].received.size();
    return data.size();
  };
  clients[0].stream->Write(AsBytes(std::string(32 * kMiB, 'x')));
  clients[1].stream->Write(AsBytes("small"));
  RunUntil([&] { return bulk_bytes_before_message != SIZE_MAX; });
  EXPECT_LT(bulk_bytes_before_message, 16 * kMiB);
}

TEST_P(UringStreamTest, ReportsRefusalOnceTheListenerIsDestroyed) {
  listener.reset();
  RecordingStream client(network.Connect(address));
  network.Connect(address).reset();
  EXPECT_FALSE(client.IsClosed());
  RunUntil([&] { return client.IsClosed(); });
  EXPECT_EQ(client.close_status.code(), StatusCode::kFailedPrecondition) << client.close_status;
}

INSTANTIATE_TEST_SUITE_P(Transports, UringStreamTest,
                         testing::Values("unix", "127.0.0.1", "localhost"));

}  // namespace
}  // namespace petal
