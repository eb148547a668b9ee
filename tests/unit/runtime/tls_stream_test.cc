#include "runtime/tls/tls_stream.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <deque>
#include <optional>

#include "runtime/tls/tls_network.h"
#include "runtime/uring/ring.h"
#include "support/uring_fixture.h"

namespace petal {
namespace {

using testing::HasSubstr;

// Small, so that a transfer passes through many key updates.
constexpr uint64_t kKeyUpdateBytes = 200 * kKiB;

struct RejectingStream : RecordingStream {
  using RecordingStream::RecordingStream;
  Status CheckPeer(const Identity& peer) const override {
    return absl::UnauthenticatedError(peer.name);
  }
};

class TlsStreamTest : public UringFixture {
 protected:
  static std::shared_ptr<const TlsContext> CreateContext(const Credential& issuer,
                                                         const std::string& role) {
    return TlsContext::Create(issuer.Issue(role, role + "-0").value(), kKeyUpdateBytes).value();
  }

  RecordingStream& WaitForServer() {
    RunUntil([&] { return !servers.empty(); });
    return servers.back();
  }

  const Credential authority = Credential::CreateAuthority();
  const std::string address = "unix:" + directory.GetPath("socket");
  TlsNetwork server_network{*loop, CreateContext(authority, "storage")};
  TlsNetwork client_network{*loop, CreateContext(authority, "gateway")};
  std::deque<RecordingStream> servers;
  std::unique_ptr<Listener> listener = *server_network.Listen(
      address, [this](std::unique_ptr<Stream> stream) { servers.emplace_back(std::move(stream)); });
};

TEST_F(TlsStreamTest, TransfersBothWaysAndIdentifiesPeers) {
  const std::string request = MakeRandomBytes(3 * kMiB + 1, 1);
  const std::string reply = MakeRandomBytes(5 * kMiB, 2);
  RecordingStream client(client_network.Connect(address));
  client.stream->Write(AsBytes(request));
  EXPECT_EQ(client.stream->GetPeerIdentity(), nullptr);
  EXPECT_GE(client.stream->GetQueuedBytes(), request.size());
  RecordingStream& server = WaitForServer();
  RunUntil([&] { return !server.received.empty(); });
  for (size_t offset = 0; offset < reply.size(); offset += 4099) {
    server.stream->Write(AsBytes(std::string_view(reply).substr(offset, 4099)));
  }
  RunUntil([&] {
    return client.received.size() == reply.size() && server.received.size() == request.size();
  });
  EXPECT_TRUE(client.received == reply && server.received == request);
  RunUntil([&] { return client.drain_count != 0 && server.drain_count != 0; });
  EXPECT_EQ(client.stream->GetPeerIdentity()->role, "storage");
  EXPECT_EQ(server.stream->GetPeerIdentity()->name, "gateway-0");
  EXPECT_EQ(server.stream->GetPeerIdentity()->serial,
            client_network.GetCredential().GetIdentity().serial);
}

TEST_F(TlsStreamTest, DeliversPausedInputBeforeTheClose) {
  RecordingStream client(client_network.Connect(address));
  RecordingStream& server = WaitForServer();
  server.on_data = [&](ByteSpan data) {
    server.received += static_cast<char>(data[0]);
    server.stream->SetReadingPaused(true);
    return 1;
  };
  client.stream->Write(AsBytes("abc"));
  RunUntil([&] { return server.received == "a"; });
  client.stream.reset();
  RunUntil([&] {
    server.stream->SetReadingPaused(false);
    return server.IsClosed();
  });
  EXPECT_EQ(server.received, "abc");
  EXPECT_EQ(server.close_status.code(), StatusCode::kAborted);
}

TEST_F(TlsStreamTest, HandlerMayDestroyTheStream) {
  RecordingStream client(client_network.Connect(address));
  RecordingStream& server = WaitForServer();
  server.on_data = [&](ByteSpan data) {
    server.stream.reset();
    server.received = AsStringView(data);
    return data.size();
  };
  client.stream->Write(AsBytes("abc"));
  RunUntil([&] { return client.IsClosed(); });
  EXPECT_EQ(server.received, "abc");
}

TEST_F(TlsStreamTest, KeepsTheCodesOfRefusalAndOfResetDuringTheHandshake) {
  auto [plain_listener, plain_address] =
      ListenOnFreePort("127.0.0.1", [](std::unique_ptr<Stream>) {});
  RecordingStream reset(client_network.Connect(plain_address));
  RunUntil([&] { return reset.IsClosed(); });
  EXPECT_EQ(reset.close_status.code(), StatusCode::kAborted);
  plain_listener.reset();
  RecordingStream refused(client_network.Connect(plain_address));
  RunUntil([&] { return refused.IsClosed(); });
  EXPECT_EQ(refused.close_status.code(), StatusCode::kFailedPrecondition);
}

TEST_F(TlsStreamTest, HalfOpenHandshakeEndsSoonAndAnUnansweredOneIsKept) {
  auto [plain_listener, plain_address] = ListenOnFreePort(
      "127.0.0.1",
      [this](std::unique_ptr<Stream> stream) { servers.emplace_back(std::move(stream)); });
  RecordingStream client(client_network.Connect(plain_address));
  RecordingStream& server = WaitForServer();
  RunFor(3s);
  ASSERT_FALSE(client.IsClosed());

  // The server's socket ends with an RST, which the client drops.
  const int client_socket = client.stream->GetSocket()->Get();
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_all};
  ASSERT_EQ(setsockopt(client_socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
  const linger no_linger{.l_onoff = 1, .l_linger = 0};
  ASSERT_EQ(setsockopt(server.stream->GetSocket()->Get(), SOL_SOCKET, SO_LINGER, &no_linger,
                       sizeof(no_linger)),
            0);
  server.stream.reset();
  RunFor(2s);
  ASSERT_FALSE(client.IsClosed());
  const int unused = 0;
  ASSERT_EQ(setsockopt(client_socket, SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof(unused)), 0);

  const Time start_time = loop->GetTime();
  RunUntil([&] { return client.IsClosed(); });
  // The keepalive of an established connection starts after 30 s.
  EXPECT_LT(loop->GetTime() - start_time, 15s);
}

TEST_F(TlsStreamTest, EstablishedConnectionHasTheNormalKeepalive) {
  auto [plain_listener, plain_address] =
      ListenOnFreePort("127.0.0.1", [this](std::unique_ptr<Stream> stream) {
        servers.emplace_back(server_network.AcceptTls(std::move(stream)));
      });
  RecordingStream client(client_network.Connect(plain_address));
  RunUntil([&] { return client.stream->GetPeerIdentity() != nullptr; });
  int idle_seconds = 0;
  socklen_t length = sizeof(idle_seconds);
  ASSERT_EQ(getsockopt(client.stream->GetSocket()->Get(), IPPROTO_TCP, TCP_KEEPIDLE, &idle_seconds,
                       &length),
            0);
  EXPECT_EQ(idle_seconds, 30);
}

TEST_F(TlsStreamTest, BothEndsReportAnotherAuthority) {
  TlsNetwork foreign_network(*loop, CreateContext(Credential::CreateAuthority(), "admin"));
  RecordingStream client(foreign_network.Connect(address));
  client.stream->Write(AsBytes("secret"));
  RecordingStream& server = WaitForServer();
  RunUntil([&] { return client.IsClosed() && server.IsClosed(); });
  for (const RecordingStream* end : {&client, &server}) {
    EXPECT_EQ(end->close_status.code(), StatusCode::kUnauthenticated);
    EXPECT_THAT(GetMessage(end->close_status), HasSubstr("another cluster"));
    EXPECT_EQ(end->received, "");
  }
}

TEST_F(TlsStreamTest, SendsNothingToARejectedPeer) {
  RejectingStream client(client_network.Connect(address));
  client.stream->Write(AsBytes("secret"));
  RecordingStream& server = WaitForServer();
  RunUntil([&] { return client.IsClosed(); });
  EXPECT_EQ(client.close_status, absl::UnauthenticatedError("storage-0"));
  client.stream.reset();
  RunUntil([&] { return server.IsClosed(); });
  EXPECT_EQ(server.received, "");
}

TEST_F(TlsStreamTest, RefusesPlaintext) {
  RecordingStream client(network.Connect(address));
  client.stream->Write(AsBytes("this is not a TLS record"));
  RecordingStream& server = WaitForServer();
  RunUntil([&] { return server.IsClosed(); });
  EXPECT_EQ(server.close_status.code(), StatusCode::kUnauthenticated);
  EXPECT_EQ(server.received, "");
}

TEST_F(TlsStreamTest, RefusesAnInsertedRecord) {
  std::unique_ptr<Stream> transport = network.Connect(address);
  Stream& socket = *transport;
  RecordingStream client(std::make_unique<TlsStream>(*loop, loop->GetRing().GetBufferPool(),
                                                     *CreateContext(authority, "gateway"),
                                                     TlsSide::kClient, std::move(transport)));
  client.stream->Write(AsBytes("abc"));
  RecordingStream& server = WaitForServer();
  RunUntil([&] { return server.received == "abc"; });
  socket.Write(AsBytes(std::string("\x17\x03\x03\x00\x20", 5) + std::string(32, 'x')));
  RunUntil([&] { return server.IsClosed(); });
  EXPECT_EQ(server.close_status.code(), StatusCode::kDataLoss);
  EXPECT_EQ(server.received, "abc");
}

TEST_F(TlsStreamTest, IsHandshakingFromTheConnectionUntilTheAuthentication) {
  RecordingStream client(client_network.Connect(address));
  EXPECT_FALSE(client.stream->IsHandshaking());
  EXPECT_EQ(client.stream->GetQueuedBytes(), 0U);
  // A handshake can end between two polls, unless the client leaves the server's reply unread.
  client.stream->SetReadingPaused(true);
  RunUntil([&] { return client.stream->IsHandshaking(); });
  EXPECT_EQ(client.stream->GetPeerIdentity(), nullptr);
  client.stream->SetReadingPaused(false);
  RunUntil([&] { return client.stream->GetPeerIdentity() != nullptr; });
  EXPECT_FALSE(client.stream->IsHandshaking());
}

TEST_F(TlsStreamTest, CompletesABurstOfHandshakes) {
  std::deque<RecordingStream> clients;
  for (int index = 0; index < 50; ++index) {
    clients.emplace_back(client_network.Connect(address)).stream->Write(AsBytes("x"));
  }
  RunUntil([&] { return std::ranges::count(servers, "x", &RecordingStream::received) == 50; });
  EXPECT_EQ(servers.size(), clients.size());
}

TEST_F(TlsStreamTest, WorkersCompleteABurstBesideRefusedAndDestroyedStreams) {
  server_network.AddHandshakeWorkers(3);
  const std::string second_address = address + "2";
  listener = *server_network.Listen(second_address, [this](std::unique_ptr<Stream> stream) {
    servers.emplace_back(std::move(stream));
  });
  TlsNetwork foreign_network(*loop, CreateContext(Credential::CreateAuthority(), "admin"));
  RecordingStream abandoned(client_network.Connect(second_address));
  WaitForServer().stream.reset();
  RecordingStream foreign(foreign_network.Connect(second_address));
  std::deque<RecordingStream> clients;
  for (int index = 0; index < 50; ++index) {
    clients.emplace_back(client_network.Connect(second_address)).stream->Write(AsBytes("x"));
  }
  RunUntil([&] {
    return std::ranges::count(servers, "x", &RecordingStream::received) == 50 &&
           foreign.IsClosed() && abandoned.IsClosed();
  });
  EXPECT_EQ(foreign.close_status.code(), StatusCode::kUnauthenticated);
}

TEST_F(TlsStreamTest, FinishesFewHandshakesPerIterationWhenAllClientsAnswerAtOnce) {
  constexpr ptrdiff_t kClientCount = 60;
  std::deque<RecordingStream> clients;
  for (int index = 0; index < kClientCount; ++index) {
    Stream& stream = *clients.emplace_back(client_network.Connect(address)).stream;
    stream.SetReadingPaused(true);
    stream.Write(AsBytes("x"));
  }
  RunUntil([&] { return servers.size() == clients.size(); });
  for (RecordingStream& client : clients) client.stream->SetReadingPaused(false);
  for (ptrdiff_t finished_count = 0; finished_count < kClientCount;) {
    loop->Stop();
    loop->Run();
    const ptrdiff_t count = std::ranges::count(servers, "x", &RecordingStream::received);
    ASSERT_LE(count - std::exchange(finished_count, count), 32);
  }
}

TEST(CredentialTest, SurvivesFormattingAndRefusesMismatchedParts) {
  const Credential authority = Credential::CreateAuthority();
  const Credential first = *authority.Issue("gateway", "first", {"host.example", "::1"});
  const Credential second = *authority.Issue("gateway", "second");
  const StatusOr<Credential> parsed = Credential::ParsePem(first.FormatPem());
  ASSERT_TRUE(parsed.ok());
  EXPECT_EQ(parsed->GetIdentity().name, "first");
  EXPECT_TRUE(parsed->IsValidForHost("host.example") && parsed->IsValidForHost("::1"));
  EXPECT_FALSE(parsed->IsValidForHost("first") || parsed->IsAuthority());
  EXPECT_FALSE(Credential::ParsePem(second.FormatKeyPem() + first.FormatCertificatePem() +
                                    first.FormatAuthorityPem())
                   .ok());
  EXPECT_FALSE(Credential::ParsePem(first.FormatKeyPem() + first.FormatCertificatePem() +
                                    Credential::CreateAuthority().FormatAuthorityPem())
                   .ok());
  EXPECT_FALSE(Credential::ParsePem("").ok());
  EXPECT_FALSE(authority.Issue("gateway", "third", {"a,DNS:b"}).ok());
}

}  // namespace
}  // namespace petal
