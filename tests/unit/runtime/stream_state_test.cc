#include "runtime/stream_state.h"

#include <fcntl.h>

#include <optional>
#include <tuple>

#include "runtime/tls/tls_network.h"
#include "support/uring_fixture.h"

namespace petal {
namespace {

// The parameters are the use of TLS, and whether the saved stream is replaced by a restored one.
class StreamStateTest : public UringFixture,
                        public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  // Like a process that exits, the old stream sends no close_notify.
  void ReplaceStream(RecordingStream& end, const StreamState& state) {
    FileDescriptor socket(dup(state.socket));
    ASSERT_GE(dup2(FileDescriptor(open("/dev/null", O_RDONLY)).Get(), state.socket), 0);
    end.stream = tls_network.RestoreStream(std::move(socket), state);
    end.stream->SetHandler(&end);
  }

  TlsNetwork tls_network{
      *loop, *TlsContext::Create(*Credential::CreateAuthority().Issue("gateway", "gateway-0"),
                                 /*key_update_bytes=*/200 * kKiB)};
};

TEST_P(StreamStateTest, LosesAndRepeatsNoByte) {
  const auto [uses_tls, restores_stream] = GetParam();
  constexpr size_t kMessageBytes = 1000;
  const std::string data = MakeRandomBytes(20'000 * kMessageBytes, 1);
  const std::string address = "unix:" + directory.GetPath("socket");
  std::optional<RecordingStream> server;
  const auto listener =
      *(uses_tls ? tls_network : tls_network.GetTransport()).Listen(address, [&](auto stream) {
        server.emplace(std::move(stream));
      });
  RecordingStream client(uses_tls ? tls_network.Connect(address) : network.Connect(address));
  RunUntil([&] { return server && !server->stream->IsHandshaking(); });
  // It echoes whole messages, so that both of its buffers hold data.
  server->on_data = [&](ByteSpan input) {
    input = input.first(input.size() / kMessageBytes * kMessageBytes);
    server->stream->Write(input);
    return input.size();
  };

  std::mt19937 random(1);
  for (std::string_view unsent = data; client.received.size() < data.size();) {
    const std::string_view part = unsent.substr(0, random() % (size_t{2} << random() % 20));
    client.stream->Write(AsBytes(part));
    unsent.remove_prefix(part.size());
    client.stream->SetReadingPaused(random() % 3 == 0);
    loop->Stop();
    loop->Run();
    const StatusOr<StreamState> state = server->stream->SaveState();
    ASSERT_TRUE(state.ok() && !client.IsClosed());
    if (restores_stream && random() % 4 == 0) ReplaceStream(*server, *state);
  }
  EXPECT_TRUE(client.received == data);
  EXPECT_EQ(server->stream->GetPeerIdentity() != nullptr, uses_tls);
}

INSTANTIATE_TEST_SUITE_P(, StreamStateTest, testing::Combine(testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace petal
