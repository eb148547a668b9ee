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
// No serialized view starts with a field number of 0, so the kinds of message cannot be confused.
constexpr char kRequestPrefix[] = "\x01";
constexpr char kResponsePrefix[] = "\x02";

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

std::string ViewSigner::ComputeSignature(std::string_view prefix, std::string_view body) {
  if (!context_) return "";
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  size_t length = 0;
  PETAL_CHECK(EVP_MAC_init(context_.get(), nullptr, 0, nullptr) == 1 &&
              EVP_MAC_update(context_.get(), AsBytes(prefix).data(), prefix.size()) == 1 &&
              EVP_MAC_update(context_.get(), AsBytes(body).data(), body.size()) == 1 &&
              EVP_MAC_final(context_.get(), digest.data(), &length, digest.size()) == 1);
  return std::string(AsStringView(ByteSpan(digest).first(kSignatureBytes)));
}

bool ViewSigner::IsSignatureValid(std::string_view prefix, std::string_view body,
                                  std::string_view signature) {
  return context_ && signature.size() == kSignatureBytes &&
         CRYPTO_memcmp(ComputeSignature(prefix, body).data(), signature.data(), kSignatureBytes) ==
             0;
}

void ViewSigner::SignInPlace(pb::SegmentView& view) {
  view.clear_signature();
  view.set_signature(ComputeSignature("", view.SerializeAsString()));
}

bool ViewSigner::IsAuthentic(const pb::SegmentView& view) {
  pb::SegmentView body = view;
  body.clear_signature();
  return IsSignatureValid("", body.SerializeAsString(), view.signature());
}

pb::SignedMessage ViewSigner::SignMessage(std::string_view prefix,
                                          const google::protobuf::MessageLite& body) {
  pb::SignedMessage message;
  message.set_body(body.SerializeAsString());
  message.set_signature(ComputeSignature(prefix, message.body()));
  return message;
}

template <typename Message>
StatusOr<Message> ViewSigner::VerifyMessage(std::string_view prefix,
                                            const pb::SignedMessage& message) {
  Message body;
  if (!IsSignatureValid(prefix, message.body(), message.signature()) ||
      !body.ParseFromString(message.body())) {
    return absl::UnauthenticatedError("the signature of the relayed message is invalid");
  }
  return body;
}

pb::SignedMessage ViewSigner::SignRequest(const pb::RelayedRequest& request) {
  return SignMessage(kRequestPrefix, request);
}

StatusOr<pb::RelayedRequest> ViewSigner::VerifyRequest(const pb::SignedMessage& message) {
  return VerifyMessage<pb::RelayedRequest>(kRequestPrefix, message);
}

pb::SignedMessage ViewSigner::SignResponse(const pb::Response& response,
                                           const pb::SignedMessage& request) {
  return SignMessage(kResponsePrefix + request.signature(), response);
}

StatusOr<pb::Response> ViewSigner::VerifyResponse(const pb::SignedMessage& message,
                                                  const pb::SignedMessage& request) {
  return VerifyMessage<pb::Response>(kResponsePrefix + request.signature(), message);
}

}  // namespace petal
