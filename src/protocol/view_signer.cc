#include "protocol/view_signer.h"

#include <openssl/core_names.h>
#include <openssl/sha.h>

#include <array>

#include "base/bytes.h"
#include "runtime/tls/openssl.h"

namespace petal {
namespace {

constexpr size_t kKeyBytes = 32;
constexpr size_t kSignatureBytes = 16;

}  // namespace

std::string ViewSigner::GenerateKey(EventLoop& loop) {
  std::string key;
  while (key.size() < kKeyBytes) key += AsStringView(GetStructBytes(loop.GetSecretRandom()));
  return key;
}

void ViewSigner::SetKey(const std::string& key) {
  if (key == key_) return;
  key_ = key;
  context_.reset();
  if (key.empty()) return;
  const OpenSslPointer<EVP_MAC> algorithm(EVP_MAC_fetch(nullptr, "HMAC", nullptr));
  context_ = OpenSslPointer<EVP_MAC_CTX>(EVP_MAC_CTX_new(algorithm.get()));
  std::string digest = "SHA256";
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_end()};
  PETAL_CHECK(EVP_MAC_init(context_.get(), AsBytes(key).data(), key.size(), parameters.data()) ==
              1);
}

pb::SegmentView ViewSigner::Sign(pb::SegmentView view) {
  SignInPlace(view);
  return view;
}

void ViewSigner::SignInPlace(pb::SegmentView& view) {
  view.clear_signature();
  if (!context_) return;
  const std::string bytes = view.SerializeAsString();
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  size_t length = 0;
  PETAL_CHECK(EVP_MAC_init(context_.get(), nullptr, 0, nullptr) == 1 &&
              EVP_MAC_update(context_.get(), AsBytes(bytes).data(), bytes.size()) == 1 &&
              EVP_MAC_final(context_.get(), digest.data(), &length, digest.size()) == 1);
  view.set_signature(digest.data(), kSignatureBytes);
}

bool ViewSigner::IsAuthentic(const pb::SegmentView& view) {
  return context_ && view.signature().size() == kSignatureBytes &&
         CRYPTO_memcmp(Sign(view).signature().data(), view.signature().data(), kSignatureBytes) ==
             0;
}

}  // namespace petal
