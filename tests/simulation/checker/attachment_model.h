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

  // True if no other gateway can take the disk from `gateway`.
  bool IsExclusive(const std::string& gateway) const {
    return !is_detaching_ && !is_reattaching_ && gateways_.size() == 1 && !IsFenced(gateway);
  }

  // Counts the changes begun.
  uint64_t GetChangeCount() const { return change_count_; }

 private:
  std::set<std::string> gateways_;        // Those that may be attached.
  std::set<std::string> known_gateways_;  // Those that have ever been attached.
  bool is_detaching_ = false;
  // Until this attach ends, the gateway may still export the disk of its revoked attachment.
  bool is_reattaching_ = false;
  uint64_t change_count_ = 0;
};

}  // namespace petal
