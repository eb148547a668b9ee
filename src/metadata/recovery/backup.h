#pragma once

#include <string>

#include "base/thread_pool.h"
#include "metadata/global_state.h"

namespace petal {

// Returns a serialized pb::Backup.
std::string EncodeBackup(const GlobalState& state, const std::string& cluster_id,
                         ThreadPool& workers);

// Fails if the backup is damaged or belongs to another cluster.
StatusOr<GlobalState> DecodeBackup(const std::string& bytes, const std::string& cluster_id);

}  // namespace petal
