#include "runtime/tls/tls_context.h"

#include <utility>

#include "base/check.h"
#include "runtime/tls/tls_handshake.h"

namespace petal {
namespace {

// Bounds what an unauthenticated peer can make a node buffer and parse.
constexpr size_t kMaxCertificateListBytes = 8 * kKiB;

}  // namespace

TlsContext::TlsContext(Credential credential, uint64_t key_update_bytes)
    : credential_(std::move(credential)),
      key_update_bytes_(key_update_bytes),
      context_(SSL_CTX_new(TLS_method())) {
  SSL_CTX* const context = context_.get();
  PETAL_CHECK(context != nullptr);
  PETAL_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  PETAL_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  PETAL_CHECK(SSL_CTX_set1_groups_list(context, "X25519:P-256") == 1);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateListBytes);
  // Neither certificate times nor session lifetimes may make a node depend on the wall clock.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_NO_CHECK_TIME);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  // A waiting session holds no record buffer. The peer already has the authority's certificate.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_keylog_callback(context, TlsHandshake::StoreSecret);
}

StatusOr<std::shared_ptr<const TlsContext>> TlsContext::Create(Credential credential,
                                                               uint64_t key_update_bytes) {
  std::shared_ptr<const TlsContext> result(new TlsContext(std::move(credential), key_update_bytes));
  PETAL_RETURN_IF_ERROR(result->credential_.InstallIn(*result->context_));
  return result;
}

OpenSslPointer<SSL> TlsContext::CreateSession() const {
  OpenSslPointer<SSL> session(SSL_new(context_.get()));
  PETAL_CHECK(session != nullptr);
  return session;
}

}  // namespace petal
