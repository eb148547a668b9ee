#pragma once

#include <memory>

#include "base/status.h"
#include "base/units.h"
#include "runtime/tls/credential.h"

namespace petal {

// The TLS 1.3 settings of one credential, for both ends of a connection. The peer must present a
// certificate of the same authority. Threads may share it.
class TlsContext {
 public:
  // Well below the limit of RFC 8446, section 5.5, for one AES-GCM key.
  static constexpr uint64_t kDefaultKeyUpdateBytes = 64 * kGiB;

  static StatusOr<std::shared_ptr<const TlsContext>> Create(
      Credential credential, uint64_t key_update_bytes = kDefaultKeyUpdateBytes);

  const Credential& GetCredential() const { return credential_; }
  // A stream changes its sending key after this many bytes.
  uint64_t GetKeyUpdateBytes() const { return key_update_bytes_; }

  // Only for TlsHandshake. The result may outlive this object.
  OpenSslPointer<SSL> CreateSession() const;

 private:
  TlsContext(Credential credential, uint64_t key_update_bytes);

  Credential credential_;
  uint64_t key_update_bytes_;
  OpenSslPointer<SSL_CTX> context_;
};

}  // namespace petal
