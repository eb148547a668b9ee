#include "runtime/tls/credential.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>

#include "base/check.h"

namespace petal {
namespace {

// RFC 5280, section 4.1.2.5, reserves the end value for "no expiration date".
constexpr const char* kValidityStart = "19700102000000Z";
constexpr const char* kValidityEnd = "99991231235959Z";

uint64_t GenerateSerial() {
  uint64_t serial = 0;
  PETAL_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(&serial), sizeof(serial)) == 1);
  return serial | 1;
}

OpenSslPointer<EVP_PKEY> GenerateKey() {
  OpenSslPointer<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  PETAL_CHECK(key != nullptr);
  return key;
}

bool AddSubjectField(X509& certificate, int field, const std::string& value) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), field, MBSTRING_UTF8,
                                    reinterpret_cast<const uint8_t*>(value.data()),
                                    static_cast<int>(value.size()), -1, 0) == 1;
}

std::string ReadSubjectField(const X509& certificate, int field) {
  std::array<char, 256> text{};
  const int length = X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), field,
                                               text.data(), text.size());
  return {text.data(), static_cast<size_t>(std::max(length, 0))};
}

using Extensions = std::vector<std::pair<int, std::string>>;

// A null `issuer` makes the certificate self-signed.
StatusOr<OpenSslPointer<X509>> CreateCertificate(const Identity& identity, EVP_PKEY& key,
                                                 const Extensions& extensions, X509* issuer,
                                                 EVP_PKEY& issuer_key) {
  OpenSslPointer<X509> result(X509_new());
  X509* const certificate = result.get();
  if (issuer == nullptr) issuer = certificate;
  bool is_valid =
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), identity.serial) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), kValidityStart) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), kValidityEnd) == 1 &&
      AddSubjectField(*certificate, NID_organizationalUnitName, identity.role) &&
      AddSubjectField(*certificate, NID_commonName, identity.name) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
      X509_set_pubkey(certificate, &key) == 1;
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [type, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, type, value.c_str()));
    is_valid = is_valid && extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  }
  if (is_valid && X509_sign(certificate, &issuer_key, EVP_sha256()) > 0) return result;
  return absl::InvalidArgumentError("cannot create the certificate: " + TakeOpenSslError());
}

StatusOr<std::string> FormatAlternativeName(const std::string& host) {
  if (in6_addr address{}; inet_pton(AF_INET, host.c_str(), &address) == 1 ||
                          inet_pton(AF_INET6, host.c_str(), &address) == 1) {
    return "IP:" + host;
  }
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-';
  };
  if (!host.empty() && std::ranges::all_of(host, is_allowed)) return "DNS:" + host;
  return absl::InvalidArgumentError(
      fmt::format("invalid host {:?}; use a DNS name or an IP address, without a port", host));
}

template <typename WriteFunction>
std::string WriteToString(WriteFunction write) {
  const OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()));
  PETAL_CHECK(write(output.get()) == 1);
  char* data = nullptr;
  const auto length = static_cast<size_t>(BIO_get_mem_data(output.get(), &data));
  return {data, length};
}

OpenSslPointer<X509> ShareCertificate(const OpenSslPointer<X509>& certificate) {
  X509_up_ref(certificate.get());
  return OpenSslPointer<X509>(certificate.get());
}

}  // namespace

Credential Credential::CreateAuthority() {
  const uint64_t serial = GenerateSerial();
  const Extensions extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                 {NID_key_usage, "critical,keyCertSign"},
                                 {NID_subject_key_identifier, "hash"}};
  Credential result;
  result.key_ = GenerateKey();
  result.certificate_ =
      CreateCertificate({"authority", fmt::format("petal-{:016x}", serial), serial}, *result.key_,
                        extensions, nullptr, *result.key_)
          .value();
  result.authority_ = ShareCertificate(result.certificate_);
  return result;
}

StatusOr<Credential> Credential::ParsePem(const std::string& text) {
  const OpenSslPointer<BIO> input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  // Without a callback, OpenSSL would prompt for the passphrase of an encrypted key.
  pem_password_cb* const refuse_passphrase = [](char*, int, int, void*) { return -1; };
  Credential result;
  result.key_.reset(PEM_read_bio_PrivateKey(input.get(), nullptr, refuse_passphrase, nullptr));
  result.certificate_.reset(PEM_read_bio_X509(input.get(), nullptr, refuse_passphrase, nullptr));
  result.authority_.reset(PEM_read_bio_X509(input.get(), nullptr, refuse_passphrase, nullptr));
  const bool is_valid =
      result.key_ && result.certificate_ && result.authority_ &&
      X509_check_private_key(result.certificate_.get(), result.key_.get()) == 1 &&
      X509_verify(result.certificate_.get(), X509_get0_pubkey(result.authority_.get())) == 1;
  ERR_clear_error();
  if (is_valid) return result;
  return absl::InvalidArgumentError(
      "expected a private key, its certificate and the issuer's certificate in PEM format");
}

StatusOr<Credential> Credential::Issue(const std::string& role, const std::string& name,
                                       const std::vector<std::string>& hosts) const {
  PETAL_CHECK(IsAuthority());
  // QEMU up to 7.2.21 and 10.0.6 refuses a critical key usage without keyEncipherment, which an
  // elliptic curve key must not have.
  Extensions extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                           {NID_key_usage, "digitalSignature"},
                           {NID_ext_key_usage, "serverAuth,clientAuth"},
                           {NID_authority_key_identifier, "keyid"}};
  std::vector<std::string> alternative_names;
  for (const std::string& host : hosts) {
    PETAL_ASSIGN_OR_RETURN(alternative_names.emplace_back(), FormatAlternativeName(host));
  }
  if (!hosts.empty()) {
    extensions.emplace_back(NID_subject_alt_name,
                            fmt::to_string(fmt::join(alternative_names, ",")));
  }
  Credential result;
  result.key_ = GenerateKey();
  result.authority_ = ShareCertificate(certificate_);
  PETAL_ASSIGN_OR_RETURN(result.certificate_,
                         CreateCertificate({role, name, GenerateSerial()}, *result.key_, extensions,
                                           certificate_.get(), *key_));
  return result;
}

std::string Credential::FormatKeyPem() const {
  return WriteToString([this](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key_.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string Credential::FormatCertificatePem() const {
  return WriteToString(
      [this](BIO* output) { return PEM_write_bio_X509(output, certificate_.get()); });
}

std::string Credential::FormatAuthorityPem() const {
  return WriteToString(
      [this](BIO* output) { return PEM_write_bio_X509(output, authority_.get()); });
}

bool Credential::IsValidForHost(const std::string& host) const {
  return X509_check_ip_asc(certificate_.get(), host.c_str(), 0) == 1 ||
         X509_check_host(certificate_.get(), host.data(), host.size(),
                         X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr) == 1;
}

Identity Credential::GetIdentity() const { return ReadIdentity(*certificate_); }

Status Credential::InstallIn(SSL_CTX& context) const {
  if (SSL_CTX_use_certificate(&context, certificate_.get()) == 1 &&
      SSL_CTX_use_PrivateKey(&context, key_.get()) == 1 &&
      X509_STORE_add_cert(SSL_CTX_get_cert_store(&context), authority_.get()) == 1) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError("OpenSSL rejects the credential: " + TakeOpenSslError());
}

Identity ReadIdentity(const X509& certificate) {
  Identity identity{ReadSubjectField(certificate, NID_organizationalUnitName),
                    ReadSubjectField(certificate, NID_commonName)};
  // A credential that could not be revoked gets no role.
  if (ASN1_INTEGER_get_uint64(&identity.serial, X509_get0_serialNumber(&certificate)) != 1) {
    ERR_clear_error();
    identity.role.clear();
  }
  return identity;
}

}  // namespace petal
