#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "runtime/identity.h"
#include "runtime/tls/openssl.h"

namespace petal {

// An ECDSA P-256 key, its certificate, and the certificate of the authority that issued it. No
// certificate expires. The authority is a Credential whose two certificates are the same.
class Credential {
 public:
  static Credential CreateAuthority();

  // Parses the result of FormatPem.
  static StatusOr<Credential> ParsePem(const std::string& text);

  // Requires IsAuthority(). `hosts` are DNS names or IP addresses, which only NBD clients check.
  StatusOr<Credential> Issue(const std::string& role, const std::string& name,
                             const std::vector<std::string>& hosts = {}) const;

  std::string FormatPem() const {
    return FormatKeyPem() + FormatCertificatePem() + FormatAuthorityPem();
  }
  std::string FormatKeyPem() const;
  std::string FormatCertificatePem() const;
  std::string FormatAuthorityPem() const;

  bool IsAuthority() const { return X509_cmp(certificate_.get(), authority_.get()) == 0; }
  bool IsValidForHost(const std::string& host) const;
  Identity GetIdentity() const;

  // Makes `context` present this credential, and trust its authority and no other.
  Status InstallIn(SSL_CTX& context) const;

 private:
  Credential() = default;

  OpenSslPointer<EVP_PKEY> key_;
  OpenSslPointer<X509> certificate_;
  OpenSslPointer<X509> authority_;
};

// The role is the subject's organizational unit, and the name is its common name.
Identity ReadIdentity(const X509& certificate);

}  // namespace petal
