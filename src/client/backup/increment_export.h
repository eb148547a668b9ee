#pragma once

#include "client/backup/increment_format.h"

namespace petal {

pb::AdminRequest BuildDigestRequest(const std::string& disk, const std::string& snapshot,
                                    const std::string& gateway, ContentDigest digest);

// The caller of each function below detaches the snapshots with BackupSession::DetachAll.

struct SnapshotDiff {
  std::string base;
  std::string snapshot;
  uint64_t base_size = 0;
  uint64_t size = 0;
  DiskRanges ranges;
};

// Lists the ranges that were written, trimmed or added between two snapshots.
Task<StatusOr<SnapshotDiff>> CompareSnapshots(BackupSession& session, std::string base,
                                              std::string snapshot);

// Unless the digest is recorded, it reads the changes since the latest earlier snapshot that has
// one, or else all data, and records it.
Task<StatusOr<ContentDigest>> ObtainDigest(BackupSession& session, std::string snapshot);

struct IncrementSummary {
  uint64_t size_bytes = 0;
  uint64_t data_bytes = 0;
};

Task<StatusOr<IncrementSummary>> ExportIncrement(BackupSession& session, std::string base,
                                                 std::string snapshot, IncrementSink sink);

}  // namespace petal
