#pragma once

#include <fmt/format.h>

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/identifiers.h"
#include "protocol/messages.pb.h"

namespace petal {

// A recovery advances the epoch by this much, beyond every epoch that the former group can issue.
inline constexpr Epoch kRecoveryEpochGap = Epoch{1} << 32;

// Starts the UUID of a store without which a recovery has continued. It never registers again.
inline constexpr std::string_view kLostStorePrefix = "lost-";

// Returns whether a recovery lies between the two epochs.
constexpr bool IsBeforeRecovery(Epoch epoch, Epoch later_epoch) {
  return epoch + kRecoveryEpochGap / 2 <= later_epoch;
}

// A store that has answered during a recovery.
struct SurveyedStore {
  // Without `stores`.
  pb::RegisterServer server;
  pb::RegisterServer::Store description;
  // Of its server's credential.
  uint64_t serial = 0;
  pb::RecoveryHints hints;
  // Empty until the store has listed its content.
  pb::StoreInventory inventory;
  // It has followed another history than the stale state. Set by ResolveForks.
  bool contradicts_state = false;
  // ResolveForks has removed a replica from `inventory`.
  bool has_superseded_replica = false;

  std::string GetName() const {
    return fmt::format("device {} of {}", description.label(), server.name());
  }

  std::set<DiskId> ListStoredDisks() const {
    std::set<DiskId> ids;
    for (const auto& replica : inventory.replicas()) ids.insert(replica.segment().disk());
    return ids;
  }
};

// By UUID.
using SurveyedStores = std::map<std::string, SurveyedStore>;

// What the owner with the highest generation, or its next process, has reported of each segment.
using OwnerReports = std::map<SegmentId, pb::OwnedSegments::Segment>;

// Joins the first few of `descriptions` for an error message.
inline std::string JoinDescriptions(std::vector<std::string> descriptions) {
  constexpr size_t kMaxListedCount = 8;
  if (const size_t count = descriptions.size(); count > kMaxListedCount) {
    descriptions.resize(kMaxListedCount);
    descriptions.push_back(fmt::format("and {} more", count - kMaxListedCount));
  }
  return fmt::format("{}", fmt::join(descriptions, ", "));
}

}  // namespace petal
