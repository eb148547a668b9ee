#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/feature_level.h"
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
  // The highest that its server supports.
  FeatureLevel max_feature_level = 0;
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

  // Returns whether its server has kept running since a leader admitted `replica` to the write set.
  bool IsAdmitted(const pb::StoreInventory::Replica& replica) const {
    return replica.is_admitted() ||
           std::ranges::any_of(replica.config().replicas(), [this](const auto& entry) {
             return entry.store() == hints.store_id() && entry.incarnation() >= hints.incarnation();
           });
  }

  // Returns whether it may have restarted since a leader admitted one of its replicas.
  bool MayHaveRestarted() const {
    return !description.earlier_boots().empty() ||
           !std::ranges::all_of(inventory.replicas(),
                                [this](const auto& replica) { return IsAdmitted(replica); });
  }

  std::set<DiskId> ListStoredDisks() const {
    std::set<DiskId> ids;
    for (const auto& replica : inventory.replicas()) ids.insert(replica.segment().disk());
    return ids;
  }
};

// By UUID.
using SurveyedStores = std::map<std::string, SurveyedStore>;

inline bool HasInstallation(const SurveyedStores& stores, uint64_t installation_id) {
  return installation_id != 0 && std::ranges::any_of(stores, [&](const auto& entry) {
           return entry.second.description.installation_id() == installation_id;
         });
}

// Returns whether any of `stores` can be an old image.
inline bool HasRestartedStore(const SurveyedStores& stores) {
  return std::ranges::any_of(stores,
                             [](const auto& entry) { return entry.second.MayHaveRestarted(); });
}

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
