#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <optional>

#include "metadata/leader/reconfiguration/owner_relay.h"

namespace petal {

enum class ChangeOutcome {
  kActivated,
  kFailed,
  kWitnessMissing,  // It failed, because a restarted replica may be an old image.
};

// What the leader remembers about an unsettled segment. Most have no entry.
struct ReconciliationState {
  struct Synced {
    Epoch join_epoch;
    Epoch incarnation;
    Generation generation;

    friend bool operator==(const Synced&, const Synced&) = default;
  };

  std::map<StoreId, Synced> synced;
  bool needs_check = false;
  ChangeOutcome last_outcome = ChangeOutcome::kActivated;
  // Of the last config with a covering spare that its owner has confirmed.
  Epoch owner_epoch = 0;
  // Set from the end of a probe through the owner until the end of the change that it causes.
  std::optional<OwnerRelay::Paths> owner_paths;
  // The last such probe reached a store, and a current replica.
  bool has_relayed_store = false;
  bool has_relayed_current = false;
  Duration retry_delay = Duration::zero();
  Time retry_time;
};

using ReconciliationStates = absl::node_hash_map<SegmentId, ReconciliationState>;

}  // namespace petal
