#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>
#include <string>

#include "metadata/global_state.h"

namespace petal {

// Full devices take no backup, so only a known danger to data requires one.
enum class BackupNeed { kNone, kPreferred, kRequired };

// Tracks the requests with a --request-id that no backup has yet. A metadata recovery would keep
// their effects but forget their keys, so that a repetition would apply them again.
class UnsavedRequests {
 public:
  explicit UnsavedRequests(const GlobalState& state) : state_(state) {}

  // Call it before `request` runs, if its repetition could destroy something.
  void AddRequest(const pb::AdminRequest& request);
  // `keys` are those of a backup that has become durable.
  void SetSavedKeys(const std::deque<uint64_t>& keys);

  bool HasUnsavedRequest() const;
  // A backup must precede `request` if the repetition of an unsaved request could destroy what it
  // creates.
  BackupNeed GetBackupNeed(const pb::AdminRequest& request) const;
  // A backup must precede the success of `request` if such a request has overlapped it, or if
  // nothing would wait for a backup before it creates what a repetition of `request` destroys.
  BackupNeed GetBackupNeedAfterCommit(const pb::AdminRequest& request) const;

 private:
  struct Entry {
    uint64_t key = 0;
    // What a repetition would destroy; empty if nothing.
    std::string target;
  };

  bool IsUnsaved(const Entry& entry) const;
  // Considers only the other requests in `entries_`.
  BackupNeed GetKnownBackupNeed(const pb::AdminRequest& request) const;

  const GlobalState& state_;
  // An earlier leader has applied requests, which are not in `entries_`.
  const bool has_earlier_requests_ = !state_.idempotency_keys.empty();
  std::deque<Entry> entries_;
  // Absent until this leader's first backup.
  std::optional<absl::flat_hash_set<uint64_t>> saved_keys_;
};

}  // namespace petal
