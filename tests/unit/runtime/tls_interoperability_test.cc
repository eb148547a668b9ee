// TlsStream protects its records itself, so these tests put OpenSSL's record layer at the other
// end.

#include <optional>

#include "runtime/tls/tls_network.h"
#include "support/uring_fixture.h"

namespace petal {
namespace {

class TlsInteroperabilityTest : public UringFixture {
 protected:
  TlsInteroperabilityTest() {
    PETAL_CHECK(authority.Issue("gateway", "client")->InstallIn(*client_context).ok());
    client.reset(SSL_new(client_context.get()));
    SSL_set_bio(client.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_connect_state(client.get());
    SSL_set_msg_callback_arg(client.get(), &received_key_update_count);
    SSL_set_msg_callback(client.get(), [](int is_sent, int, int type, const void* message, size_t,
                                          SSL*, void* count) {
      *static_cast<int*>(count) +=
          static_cast<int>(is_sent == 0 && type == SSL3_RT_HANDSHAKE &&
                           *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE);
    });
  }

  // Moves the client's bytes in pieces that end within records, until `condition` holds.
  void ExchangeUntil(const std::function<bool()>& condition) {
    RunUntil([&] {
      const std::string input = std::exchange(socket.received, {});
      BIO_write(SSL_get_rbio(client.get()), input.data(), static_cast<int>(input.size()));
      std::array<char, 5003> buffer{};
      size_t length = 0;
      while (SSL_read_ex(client.get(), buffer.data(), buffer.size(), &length) == 1) {
        client_received.append(buffer.data(), length);
      }
      if (BIO_read_ex(SSL_get_wbio(client.get()), buffer.data(), buffer.size(), &length) == 1) {
        socket.stream->Write(AsBytes({buffer.data(), length}));
      }
      return condition();
    });
  }

  void ExpectTransfer(size_t size) {
    ExchangeUntil([&] { return SSL_is_init_finished(client.get()) == 1; });
    const std::string data = MakeRandomBytes(size, size);
    ASSERT_EQ(SSL_write(client.get(), data.data(), static_cast<int>(size)), size);
    ExchangeUntil([&] { return server->received.size() >= size || server->IsClosed(); });
    ASSERT_TRUE(std::exchange(server->received, {}) == data) << server->close_status;
    server->stream->Write(AsBytes(data));
    ExchangeUntil([&] { return client_received.size() >= size || ERR_peek_error() != 0; });
    ASSERT_TRUE(std::exchange(client_received, {}) == data) << TakeOpenSslError();
  }

  const Credential authority = Credential::CreateAuthority();
  const std::string address = "unix:" + directory.GetPath("socket");
  TlsNetwork server_network{*loop,
                            *TlsContext::Create(*authority.Issue("storage", "server"), 100 * kKiB)};
  std::unique_ptr<RecordingStream> server;
  std::unique_ptr<Listener> listener =
      *server_network.Listen(address, [this](std::unique_ptr<Stream> stream) {
        server = std::make_unique<RecordingStream>(std::move(stream));
      });
  RecordingStream socket{network.Connect(address)};
  OpenSslPointer<SSL_CTX> client_context{SSL_CTX_new(TLS_client_method())};
  OpenSslPointer<SSL> client;
  std::string client_received;
  int received_key_update_count = 0;
};

TEST_F(TlsInteroperabilityTest, TransfersAcrossTheServersKeyUpdates) {
  ExpectTransfer(350 * kKiB);
  EXPECT_EQ(received_key_update_count, 3);
}

TEST_F(TlsInteroperabilityTest, FollowsAndAnswersTheClientsKeyUpdates) {
  ExpectTransfer(1);
  ASSERT_EQ(SSL_key_update(client.get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
  ExpectTransfer(2);
  EXPECT_EQ(received_key_update_count, 0);
  ASSERT_EQ(SSL_key_update(client.get(), SSL_KEY_UPDATE_REQUESTED), 1);
  ExpectTransfer(3);
  EXPECT_EQ(received_key_update_count, 1);
}

TEST_F(TlsInteroperabilityTest, RemovesPaddingAndKeepsToARequestedRecordSize) {
  ASSERT_EQ(SSL_set_block_padding(client.get(), 256), 1);
  ASSERT_EQ(SSL_set_tlsext_max_fragment_length(client.get(), TLSEXT_max_fragment_length_512), 1);
  ExpectTransfer(1);
  ExpectTransfer(5000);
}

TEST_F(TlsInteroperabilityTest, ReportsACloseNotification) {
  ExpectTransfer(1);
  SSL_shutdown(client.get());
  ExchangeUntil([&] { return server->IsClosed(); });
  EXPECT_EQ(server->close_status, absl::AbortedError("the peer closed the TLS session"));
}

TEST_F(TlsInteroperabilityTest, SendsACloseNotificationOnDestruction) {
  ExpectTransfer(1);
  server.reset();
  ExchangeUntil([&] { return socket.IsClosed(); });
  EXPECT_EQ(SSL_get_shutdown(client.get()), SSL_RECEIVED_SHUTDOWN);
}

TEST_F(TlsInteroperabilityTest, AnswersACloseNotification) {
  ExpectTransfer(1);
  SSL_shutdown(client.get());
  ExchangeUntil([&] { return server->IsClosed(); });
  server.reset();
  ExchangeUntil([&] { return socket.IsClosed(); });
  EXPECT_EQ(SSL_get_shutdown(client.get()), SSL_SENT_SHUTDOWN | SSL_RECEIVED_SHUTDOWN);
}

TEST_F(TlsInteroperabilityTest, SendsNoCloseNotificationAfterDroppingOutput) {
  ExpectTransfer(1);
  server->stream->Write(AsBytes("dropped"));
  server.reset();
  ExchangeUntil([&] { return socket.IsClosed(); });
  EXPECT_EQ(SSL_get_shutdown(client.get()), 0);
}

}  // namespace
}  // namespace petal
