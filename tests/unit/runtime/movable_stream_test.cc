#include "runtime/workers/movable_stream.h"

#include <sys/socket.h>

#include <optional>

#include "runtime/tls/tls_network.h"
#include "runtime/uring/ring.h"
#include "support/uring_fixture.h"

namespace petal {
namespace {

// The parameter is the use of TLS. `server` is movable, and `client` is its peer.
class MovableStreamTest : public UringFixture, public testing::WithParamInterface<bool> {
 protected:
  MovableStreamTest() {
    Network& selected = GetParam() ? static_cast<Network&>(tls_network) : network;
    const std::string address = "unix:" + directory.GetPath("socket");
    const auto listener = *selected.Listen(address, [&](std::unique_ptr<Stream> accepted) {
      auto stream = std::make_unique<MovableStream>(context, std::move(accepted));
      movable = stream.get();
      server.emplace(std::move(stream));
    });
    client.emplace(selected.Connect(address));
    RunUntil([&] { return server && !movable->IsHandshaking(); });
  }

  void MoveToWorker() {
    movable->MoveToWorker(worker);
    ASSERT_EQ(movable->GetWorker(), worker.get());
  }

  const std::shared_ptr<const TlsContext> tls =
      *TlsContext::Create(*Credential::CreateAuthority().Issue("gateway", "gateway-0"),
                          /*key_update_bytes=*/200 * kKiB);
  TlsNetwork tls_network{*loop, tls};
  const std::shared_ptr<WorkerContext> context = std::make_shared<WorkerContext>(
      *loop, [this](UringLoop& target, FileDescriptor socket, const StreamState& state) {
        return TlsNetwork(target, tls).RestoreStream(std::move(socket), state);
      });
  const std::shared_ptr<SocketWorker> worker = *SocketWorker::Start();
  const std::string data = MakeRandomBytes(16'000'000, 1);
  std::optional<RecordingStream> server;
  std::optional<RecordingStream> client;
  MovableStream* movable = nullptr;
};

TEST_P(MovableStreamTest, LosesAndRepeatsNoByteThroughMovesAndPauses) {
  constexpr size_t kMessageBytes = 1000;
  std::mt19937 random(1);
  bool is_paused = false;
  server->on_data = [&](ByteSpan input) {
    EXPECT_FALSE(is_paused);
    const size_t length = input.size() - input.size() % kMessageBytes;
    movable->Write(input.first(length));
    movable->SetReadingPaused(is_paused = random() % 8 == 0);
    return length;
  };
  size_t offset = 0;
  int move_count = 0;
  RunUntil([&] {
    const std::string part = data.substr(offset, random() % (size_t{2} << random() % 19));
    client->stream->Write(AsBytes(part));
    offset += part.size();
    client->stream->SetReadingPaused(random() % 3 == 0);
    movable->SetReadingPaused(is_paused = random() % 3 == 0);
    if (random() % 4 == 0) ++move_count % 2 == 0 ? movable->MoveHome() : MoveToWorker();
    return client->received.size() >= data.size() || client->IsClosed();
  });
  EXPECT_TRUE(client->received == data);
  EXPECT_GT(move_count, 20);
  EXPECT_EQ(movable->GetPeerIdentity() != nullptr, GetParam());
}

TEST_P(MovableStreamTest, ReusesNoBufferBeforeTheWorkerHasReadIt) {
  constexpr size_t kBufferBytes = 200'000;
  size_t offset = 0;
  RunUntil([&] {
    if (offset < data.size()) {
      if (offset % (8 * kBufferBytes) == 0) movable->MoveHome();
      MoveToWorker();
      movable->Write(AsBytes(data).subspan(offset, 1));
      BufferPool::Buffer buffer = loop->GetRing().GetBufferPool().Allocate(kBufferBytes);
      std::copy_n(&data[offset + 1], kBufferBytes - 1, buffer.get());
      movable->WriteBuffer(std::move(buffer), kBufferBytes - 1);
      offset += kBufferBytes;
    }
    return client->received.size() >= data.size();
  });
  EXPECT_TRUE(client->received == data);
}

TEST_P(MovableStreamTest, PausedStreamAppliesBackpressureAndResumes) {
  MoveToWorker();
  movable->SetReadingPaused(true);
  client->stream->Write(AsBytes(data));
  RunFor(100ms);
  EXPECT_TRUE(server->received.empty());
  EXPECT_GT(client->stream->GetQueuedBytes(), data.size() - 3 * kMiB);
  movable->SetReadingPaused(false);
  RunUntil([&] { return server->received.size() == data.size(); });
  EXPECT_TRUE(server->received == data);
}

TEST_P(MovableStreamTest, CountsUnreadOutputAndReportsOneDrain) {
  MoveToWorker();
  movable->Write(AsBytes(data));
  RunUntil([&] {
    // A unix socket acknowledges what its peer has read, of which one receive may be undelivered.
    EXPECT_GE(movable->GetUnacknowledgedBytes() + client->received.size() + 512 * kKiB,
              data.size());
    EXPECT_TRUE(server->drain_count == 0 || movable->GetQueuedBytes() == 0);
    return server->drain_count != 0 && client->received.size() == data.size();
  });
  EXPECT_EQ(server->drain_count, 1);
  EXPECT_EQ(movable->GetUnacknowledgedBytes(), 0U);
}

TEST_P(MovableStreamTest, ReportsADrainThatPrecedesTheMoveHome) {
  MoveToWorker();
  // This much is passed on at once, and fits into the socket.
  movable->Write(AsBytes(data).first(2 * ChunkPool::kChunkBytes));
  const Time deadline = loop->GetTime() + 60s;
  while (movable->GetQueuedBytes() != 0) ASSERT_LT(loop->GetTime(), deadline);
  movable->MoveHome();
  RunUntil([&] { return server->drain_count == 1; });
}

TEST_P(MovableStreamTest, PausedStreamStillSendsAfterThePeerHasEndedItsOutput) {
  MoveToWorker();
  movable->SetReadingPaused(true);
  client->stream->Write(AsBytes("request"));
  RunUntil([&] { return client->stream->GetQueuedBytes() == 0; });
  shutdown(client->stream->GetSocket()->Get(), SHUT_WR);
  RunUntil([&] { return movable->GetWorker() == nullptr; });
  EXPECT_TRUE(movable->IsPeerClosed());
  EXPECT_FALSE(movable->IsDisconnected() || server->IsClosed());
  movable->Write(AsBytes("reply"));
  RunUntil([&] { return client->received == "reply"; });
  movable->SetReadingPaused(false);
  RunUntil([&] { return server->IsClosed(); });
  EXPECT_EQ(server->received, "request");
}

TEST_P(MovableStreamTest, DeliversAllInputBeforeTheClose) {
  MoveToWorker();
  client->stream->Write(AsBytes(data));
  RunUntil([&] { return client->stream->GetQueuedBytes() == 0; });
  client.reset();
  EXPECT_TRUE(movable->IsDisconnected());
  RunUntil([&] { return server->IsClosed(); });
  EXPECT_TRUE(server->received == data);
  EXPECT_TRUE(absl::IsAborted(server->close_status));
}

TEST_P(MovableStreamTest, ReportsAFailedSendWhilePaused) {
  MoveToWorker();
  movable->SetReadingPaused(true);
  movable->Write(AsBytes(data));
  client.reset();
  RunUntil([&] { return server->IsClosed(); });
  EXPECT_TRUE(absl::IsAborted(server->close_status));
  EXPECT_FALSE(movable->SaveState().ok());
}

TEST_P(MovableStreamTest, HandlerMayDestroyTheStreamWhichClosesItsSocketAtOnce) {
  MoveToWorker();
  server->on_data = [&](ByteSpan input) {
    server->stream.reset();
    EXPECT_TRUE(data.starts_with(AsStringView(input)));
    EXPECT_TRUE(client->stream->IsPeerClosed());
    return input.size();
  };
  client->stream->Write(AsBytes(data));
  RunUntil([&] { return client->IsClosed(); });
}

TEST_P(MovableStreamTest, StaysHomeWithoutAFreeDescriptor) {
  // UBSan needs a descriptor the first time that it sees each type.
  MoveToWorker();
  movable->MoveHome();
  RunWithoutDescriptors([&] { movable->MoveToWorker(worker); });
  EXPECT_EQ(movable->GetWorker(), nullptr);
  client->stream->Write(AsBytes("request"));
  RunUntil([&] { return server->received == "request"; });
}

INSTANTIATE_TEST_SUITE_P(, MovableStreamTest, testing::Bool());

}  // namespace
}  // namespace petal
