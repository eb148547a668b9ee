#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/status.h"
#include "runtime/event_loop.h"

namespace petal::paxos {

// Ends the message of every DataLoss error.
inline constexpr const char* kCorruptionRemedy =
    "if a majority of the other members is intact, empty the data directory and restart to rejoin";

// Everything that one member has stored. The values are opaque to the storage, and a value that
// was never written is empty.
struct StorageImage {
  std::string member_state;
  std::string snapshot;
  std::map<uint64_t, std::string> entries;  // By slot.
  // Whether it includes every commit that this member has completed; unset if nothing tells.
  std::optional<bool> is_latest;
};

// One atomic change: replaces the member state, writes `entries`, and then deletes every entry up
// to and including `compacted_slot`.
struct StorageBatch {
  std::string member_state;
  std::map<uint64_t, std::string> entries;
  uint64_t compacted_slot = 0;
};

// The durable state of one member. Methods are called, and callbacks run, on the member's event
// loop; a callback never runs inside the call, and is dropped if the storage is destroyed first.
// Writes cannot fail: an implementation that cannot make one durable aborts the process.
class Storage {
 public:
  virtual ~Storage() = default;

  // Blocks. Called once, before any write. DataLoss means that the stored data is corrupt.
  virtual StatusOr<StorageImage> Load() = 0;

  // Makes `batch` durable, atomically. At most one commit is in progress.
  virtual void Commit(StorageBatch batch, Callback on_durable) = 0;

  // Replaces the snapshot, atomically. At most one save is in progress. It is not ordered with
  // commits, so that a large snapshot does not delay them.
  virtual void SaveSnapshot(std::shared_ptr<const std::string> snapshot, Callback on_durable) = 0;
};

}  // namespace petal::paxos
