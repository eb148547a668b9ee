#include "runtime/tls/record_cipher.h"

#include <openssl/core_names.h>

#include <algorithm>
#include <string>

#include "runtime/tls/openssl.h"

namespace petal {
namespace {

constexpr std::array<uint8_t, 3> kHeaderPrefix = {
    static_cast<uint8_t>(RecordType::kApplicationData), 3, 3};

// HKDF-Expand-Label with an empty context.
template <typename Output>
Output ExpandSecret(TrafficSecret& secret, std::string label) {
  static EVP_KDF* const algorithm = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256";
  std::string prefix = "tls13 ";
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  const OpenSslPointer<EVP_KDF_CTX> context(EVP_KDF_CTX_new(algorithm));
  Output output{};
  PETAL_CHECK(EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1);
  return output;
}

}  // namespace

RecordCipher::RecordCipher(const TrafficSecret& secret, uint64_t sequence) : secret_(secret) {
  DeriveKey();
  sequence_ = sequence;
}

RecordCipher::~RecordCipher() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void RecordCipher::UpdateKey() {
  secret_ = ExpandSecret<TrafficSecret>(secret_, "traffic upd");
  DeriveKey();
}

void RecordCipher::DeriveKey() {
  cipher_ = AesGcm::Create(ExpandSecret<AesGcm::Key>(secret_, "key"));
  initialization_vector_ = ExpandSecret<AesGcm::Nonce>(secret_, "iv");
  sequence_ = 0;
}

AesGcm::Nonce RecordCipher::TakeNonce() {
  AesGcm::Nonce nonce = initialization_vector_;
  for (size_t index = 0; index < sizeof(sequence_); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(sequence_ >> (8 * index));
  }
  ++sequence_;
  return nonce;
}

std::optional<size_t> RecordCipher::ParseRecordSize(ByteSpan header) {
  const size_t size = kHeaderBytes + (header[3] << 8 | header[4]);
  if (header[0] != kHeaderPrefix[0] || size < kOverheadBytes ||
      size > kMaxContentBytes + kOverheadBytes) {
    return std::nullopt;
  }
  return size;
}

void RecordCipher::Encrypt(RecordType type, MutableByteSpan record) {
  const MutableByteSpan body = record.subspan(kHeaderBytes);
  std::ranges::copy(kHeaderPrefix, record.begin());
  record[3] = static_cast<uint8_t>(body.size() >> 8);
  record[4] = static_cast<uint8_t>(body.size());
  const MutableByteSpan plaintext = body.first(body.size() - sizeof(AesGcm::Tag));
  plaintext.back() = static_cast<uint8_t>(type);
  const AesGcm::Tag tag = cipher_->Encrypt(TakeNonce(), record.first(kHeaderBytes), plaintext);
  std::ranges::copy(tag, body.last(tag.size()).begin());
}

std::optional<RecordCipher::Content> RecordCipher::Decrypt(ByteSpan record,
                                                           MutableByteSpan output) {
  size_t length = record.size() - kHeaderBytes - sizeof(AesGcm::Tag);
  if (!cipher_->Decrypt(TakeNonce(), record.first(kHeaderBytes),
                        record.subspan(kHeaderBytes, length),
                        LoadStruct<AesGcm::Tag>(record.last(sizeof(AesGcm::Tag))), output.data())) {
    return std::nullopt;
  }
  // The type is the last byte before any zero padding.
  while (length-- > 0) {
    if (output[length] != 0) return Content{RecordType{output[length]}, output.first(length)};
  }
  return std::nullopt;
}

}  // namespace petal
