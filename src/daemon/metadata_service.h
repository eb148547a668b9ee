#pragma once

#include <filesystem>

#include "metadata/recovery/recovery.h"

namespace petal {

// Runs RecoverMetadata for the stopped metadata server whose node file is `path`. Blocks.
StatusOr<RecoverySummary> RecoverMetadataServer(const ClusterOptions& cluster,
                                                const std::filesystem::path& path,
                                                const RecoveryOptions& options);

}  // namespace petal
