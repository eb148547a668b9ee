#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "protocol/messages.pb.h"
#include "runtime/event_loop.h"

struct evp_mac_ctx_st;

namespace petal {

// Authenticates the segment views and relayed calls that pass through gateways, with HMAC-SHA256
// under a key that only metadata and storage servers have. Without a key, nothing is authentic.
class ViewSigner {
 public:
  static std::string GenerateKey(EventLoop& loop);

  // Cheap if the key is unchanged.
  void SetKey(const std::string& key);

  // Returns `view` with its signature set.
  pb::SegmentView Sign(pb::SegmentView view);
  void SignInPlace(pb::SegmentView& view);
  bool IsAuthentic(const pb::SegmentView& view);

  pb::SignedMessage SignRequest(const pb::RelayedRequest& request);
  StatusOr<pb::RelayedRequest> VerifyRequest(const pb::SignedMessage& message);
  // The signature is valid only as the response to `request`.
  pb::SignedMessage SignResponse(const pb::Response& response, const pb::SignedMessage& request);
  StatusOr<pb::Response> VerifyResponse(const pb::SignedMessage& message,
                                        const pb::SignedMessage& request);

 private:
  // Empty without a key.
  std::string ComputeSignature(std::string_view prefix, std::string_view body);
  bool IsSignatureValid(std::string_view prefix, std::string_view body, std::string_view signature);
  template <typename Message>
  StatusOr<Message> VerifyMessage(std::string_view prefix, const pb::SignedMessage& message);
  pb::SignedMessage SignMessage(std::string_view prefix, const google::protobuf::MessageLite& body);

  std::string key_;
  std::shared_ptr<evp_mac_ctx_st> context_;
};

}  // namespace petal
