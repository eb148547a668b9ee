#pragma once

// Commands that replace the content of a detached disk, entirely or not at all. After an error they
// write the former content back. If they cannot, or their process dies, the disk cannot be attached
// until another of these commands has succeeded in either direction.

#include "client/backup/increment_format.h"

namespace petal {

struct RestoreResult {
  // Of the disk afterwards. The digest is empty if it is unknown.
  uint64_t size_bytes = 0;
  std::string digest;
  // What was written, and what was trimmed.
  uint64_t data_bytes = 0;
  uint64_t zero_bytes = 0;
};

// The disk keeps its size, and has zeros beyond that of the snapshot.
Task<StatusOr<RestoreResult>> RollBackDisk(BackupSession& session, std::string snapshot);

// Fails with FailedPrecondition unless the disk has the content and size of the increment's base.
Task<StatusOr<RestoreResult>> ImportIncrement(BackupSession& session, IncrementSource source);

}  // namespace petal
