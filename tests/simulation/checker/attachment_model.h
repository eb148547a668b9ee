#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "protocol/admin.pb.h"

namespace petal {

// What the administration requests so far imply about the attachments of one disk or snapshot.
// Each change must end before the next one on the same disk begins.
class AttachmentModel {
 public:
  // `request` is an AttachDisk or a DetachDisk.
  void BeginChange(const pb::AdminRequest& request);
  void EndChange(const pb::AdminRequest& request, bool is_ok);

  // True if `gateway` was detached or forced out, and no request has attached it since.
  bool IsFenced(const std::string& gateway) const { return !gateways_.contains(gateway); }

  // True from the start of a detach or takeover until `gateway` has been attached again. Until then
  // it may still export the disk of its revoked attachment.
  bool MayBeRevoked(const std::string& gateway) const {
    return IsFenced(gateway) || revoked_gateways_.contains(gateway);
  }

  // True if no other gateway can take the disk from `gateway`.
  bool IsExclusive(const std::string& gateway) const {
    return gateways_.size() == 1 && !MayBeRevoked(gateway);
  }

 private:
  std::set<std::string> gateways_;  // Those that may be attached.
  std::set<std::string> revoked_gateways_;
};

}  // namespace petal
