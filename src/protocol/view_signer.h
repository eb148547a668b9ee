#pragma once

#include <memory>
#include <string>

#include "protocol/map.pb.h"
#include "runtime/event_loop.h"

struct evp_mac_ctx_st;

namespace petal {

// Authenticates the segment views that pass through gateways, with HMAC-SHA256 under a key that
// only metadata and storage servers have. Without a key, no view is authentic.
class ViewSigner {
 public:
  static std::string GenerateKey(EventLoop& loop);

  // Cheap if the key is unchanged.
  void SetKey(const std::string& key);

  // Returns `view` with its signature set.
  pb::SegmentView Sign(pb::SegmentView view);
  void SignInPlace(pb::SegmentView& view);
  bool IsAuthentic(const pb::SegmentView& view);

 private:
  std::string key_;
  std::shared_ptr<evp_mac_ctx_st> context_;
};

}  // namespace petal
