#pragma once

#include <optional>
#include <string>
#include <vector>

#include "metadata/metadata_server.h"
#include "metadata/recovery/state_rebuilder.h"
#include "runtime/task.h"

namespace petal {

struct RecoveryOptions {
  // The content of a backup file.
  std::optional<std::string> backup;
  // How long to wait for all stores to answer.
  Duration timeout = 10s;
  // Continue without the stores that have not answered by then.
  bool accepts_data_loss = false;
  StatedLayout layout;
};

struct RecoverySummary {
  // Of the newest state that was found.
  uint64_t source_epoch = 0;
  size_t store_count = 0;
  size_t disk_count = 0;
  // The events that tell what the recovery has changed or could not prove.
  std::vector<std::string> warnings;
};

// Rebuilds the global state from the stores and from the newest of `storage`, options.backup and
// the backups on the stores. Then makes `storage` the first member of a new Paxos group, which
// empty members join. The member must be stopped. A failure before the stores are fenced changes
// nothing.
Task<StatusOr<RecoverySummary>> RecoverMetadata(EventLoop& loop, Network& network,
                                                paxos::Storage& storage, MetadataOptions member,
                                                RecoveryOptions options);

}  // namespace petal
