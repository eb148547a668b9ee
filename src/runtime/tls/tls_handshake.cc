#include "runtime/tls/tls_handshake.h"

#include <fmt/format.h>

#include <algorithm>
#include <string_view>

namespace petal {
namespace {

bool IsCertificateAlert(int description) {
  return description >= SSL_AD_BAD_CERTIFICATE && description <= SSL_AD_UNKNOWN_CA;
}

Status MakeForeignClusterError(std::string_view reason) {
  return absl::UnauthenticatedError(
      fmt::format("the node belongs to another cluster (TLS: {}); check the addresses in the "
                  "configuration file, and that this cluster issued the credential",
                  reason));
}

}  // namespace

// OpenSSL reads from the transport's receive buffer, and writes to `output_`.
const BIO_METHOD* TlsHandshake::GetBioMethod() {
  static const BIO_METHOD* const shared_method = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "petal stream");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* data, size_t capacity, size_t* length) {
      ByteSpan& input = static_cast<TlsHandshake*>(BIO_get_data(bio))->input_;
      *length = std::min(capacity, input.size());
      std::copy_n(input.data(), *length, reinterpret_cast<uint8_t*>(data));
      input = input.subspan(*length);
      BIO_clear_retry_flags(bio);
      if (*length == 0) BIO_set_retry_read(bio);
      return *length == 0 ? 0 : 1;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, size_t size, size_t* length) {
      static_cast<TlsHandshake*>(BIO_get_data(bio))->output_.append(data, size);
      *length = size;
      return 1;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, auto, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return shared_method;
}

TlsHandshake::TlsHandshake(const TlsContext& context, TlsSide side, Stream& transport)
    : transport_(transport), session_(context.CreateSession()) {
  BIO* const bio = BIO_new(GetBioMethod());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  if (side == TlsSide::kServer) {
    SSL_set_accept_state(session_.get());
  } else {
    SSL_set_connect_state(session_.get());
    if (!transport.IsConnecting()) SendClientHello();
  }
}

void TlsHandshake::SendClientHello() {
  ByteSpan no_input;
  PETAL_CHECK(Continue(no_input).ok());
}

TlsHandshake::~TlsHandshake() {
  OPENSSL_cleanse(&result_.send_secret, sizeof(TrafficSecret));
  OPENSSL_cleanse(&result_.receive_secret, sizeof(TrafficSecret));
}

// `line` has a label, the client's random value and a secret; the last two are hexadecimal.
void TlsHandshake::StoreSecret(const SSL* session, const char* line) {
  const std::string_view text = line;
  const bool is_server_secret = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_server_secret && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  auto& self = *static_cast<TlsHandshake*>(BIO_get_data(SSL_get_rbio(session)));
  const bool is_own = is_server_secret == (SSL_is_server(session) == 1);
  TrafficSecret& secret = is_own ? self.result_.send_secret : self.result_.receive_secret;
  size_t length = 0;
  OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &length, line + text.rfind(' ') + 1, '\0');
  PETAL_CHECK(length == secret.size());
  ++self.secret_count_;
}

StatusOr<const TlsHandshake::Result*> TlsHandshake::Continue(ByteSpan& input) {
  StepResult step;
  // More input may have arrived since Precompute.
  do {
    step = precomputed_ ? *std::exchange(precomputed_, std::nullopt) : RunStep(input);
    input = input.subspan(step.read_bytes);
  } while (step.result.ok() && *step.result == nullptr && step.read_bytes != 0 && !input.empty());
  if (!output_.empty()) transport_.Write(AsBytes(std::exchange(output_, {})));
  return step.result;
}

TlsHandshake::StepResult TlsHandshake::RunStep(ByteSpan input) {
  input_ = input;
  StatusOr<const Result*> result = ProcessInput();
  return {input.size() - std::exchange(input_, {}).size(), std::move(result)};
}

StatusOr<const TlsHandshake::Result*> TlsHandshake::ProcessInput() {
  if (SSL_do_handshake(session_.get()) != 1) {
    PETAL_RETURN_IF_ERROR(GetError());
    return nullptr;
  }
  PETAL_CHECK(secret_count_ == 2 && SSL_has_pending(session_.get()) == 0);
  result_.peer = ReadIdentity(*SSL_get0_peer_certificate(session_.get()));
  const int length_code = SSL_SESSION_get_max_fragment_length(SSL_get_session(session_.get()));
  if (length_code >= TLSEXT_max_fragment_length_512 &&
      length_code <= TLSEXT_max_fragment_length_4096) {
    result_.max_content_bytes = size_t{256} << length_code;
  }
  return &result_;
}

Status TlsHandshake::GetError() const {
  if (ERR_peek_error() == 0) {
    const bool needs_input = SSL_want_read(session_.get()) && SSL_get_shutdown(session_.get()) == 0;
    return needs_input ? absl::OkStatus() : DescribeAlert(SSL_AD_CLOSE_NOTIFY);
  }
  const int alert = ERR_GET_REASON(ERR_peek_error()) - SSL_AD_REASON_OFFSET;
  const std::string reason = TakeOpenSslError();
  if (IsCertificateAlert(alert) || SSL_get_verify_result(session_.get()) != X509_V_OK) {
    return MakeForeignClusterError(reason);
  }
  return absl::UnauthenticatedError(fmt::format(
      "the TLS handshake failed ({}); check that the address is that of a petal node", reason));
}

Status TlsHandshake::DescribeAlert(int description) {
  if (description == SSL_AD_CLOSE_NOTIFY || description == SSL_AD_USER_CANCELLED) {
    return absl::AbortedError("the peer closed the TLS session");
  }
  // In TLS 1.3 a client learns of its rejection only after its own handshake is complete.
  const char* const reason = SSL_alert_desc_string_long(description);
  if (IsCertificateAlert(description)) return MakeForeignClusterError(reason);
  return absl::DataLossError(fmt::format("the peer sent TLS alert {} ({})", description, reason));
}

}  // namespace petal
