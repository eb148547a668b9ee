#include "protocol/segment_config.h"

#include <utility>

namespace petal {

ReplicaEntry ReplicaEntry::EncodeState() const {
  ReplicaEntry entry = *this;
  if (IsMerging()) entry.state = ReplicaState::kCurrent;
  if (!IsInWriteSet()) entry.state = ReplicaState::kOffline;
  if (IsReplaced()) entry.join_epoch = std::exchange(entry.successor_epoch, 0);
  if (IsReturned()) entry.is_new_replica = true;
  return entry;
}

ReplicaEntry ReplicaEntry::DecodeState() const {
  ReplicaEntry entry = *this;
  if (state == ReplicaState::kCurrent && join_epoch != 0) {
    entry.state = ReplicaState::kMerging;
  } else if (state == ReplicaState::kOffline && join_epoch != 0) {
    entry.state = ReplicaState::kReplaced;
    entry.successor_epoch = std::exchange(entry.join_epoch, 0);
  } else if (state == ReplicaState::kOffline && is_new_replica) {
    entry.state = ReplicaState::kReturned;
    entry.is_new_replica = false;
  }
  return entry;
}

}  // namespace petal
