#include "metadata/recovery/backup.h"

#include <xxhash.h>

#include "metadata/state_snapshot.h"

namespace petal {
namespace {

uint64_t ComputeChecksum(const pb::Backup& backup) {
  return XXH3_64bits(backup.state().data(), backup.state().size());
}

}  // namespace

std::string EncodeBackup(const GlobalState& state, const std::string& cluster_id,
                         ThreadPool& workers) {
  pb::Backup backup;
  backup.set_cluster_id(cluster_id);
  backup.set_state(SaveState(state, workers));
  backup.set_checksum(ComputeChecksum(backup));
  return backup.SerializeAsString();
}

StatusOr<GlobalState> DecodeBackup(const std::string& bytes, const std::string& cluster_id) {
  pb::Backup backup;
  if (!backup.ParseFromString(bytes) || backup.checksum() != ComputeChecksum(backup)) {
    return absl::DataLossError(
        "the backup is damaged, or was not written by `petal metadata-server backup`");
  }
  if (backup.cluster_id() != cluster_id) {
    return absl::FailedPreconditionError("the backup belongs to another cluster");
  }
  return RestoreState(backup.state());
}

}  // namespace petal
