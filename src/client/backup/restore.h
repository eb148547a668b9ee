#pragma once

// Commands that replace the content of a detached disk, entirely or not at all. After an error they
// write the former content back. If they cannot, or their process dies, the disk cannot be attached
// until another of these commands has succeeded in either direction. What cannot be written back in
// every case is changed last: blocks whose former content is lost, and then the trims.

#include "client/backup/increment_format.h"

namespace petal {

struct RestoreResult {
  // Of the disk afterwards. The digest is empty if it is unknown.
  uint64_t size_bytes = 0;
  std::string digest;
  // What was written, and what was trimmed.
  uint64_t data_bytes = 0;
  uint64_t zero_bytes = 0;
  // The blocks of the snapshot that had no intact copy, and are zeros in the disk.
  DiskRanges lost_ranges;
};

// The disk keeps its size, and has zeros beyond that of the snapshot. Without
// `accepts_data_loss`, it fails with DataLoss if a block that it must copy has no intact copy.
Task<StatusOr<RestoreResult>> RollBackDisk(BackupSession& session, std::string snapshot,
                                           bool accepts_data_loss = false);

// Fails with FailedPrecondition unless the disk has the content and size of the increment's base.
// See IncrementReader for `allows_padding`.
Task<StatusOr<RestoreResult>> ImportIncrement(BackupSession& session, IncrementSource source,
                                              bool allows_padding = false);

}  // namespace petal
