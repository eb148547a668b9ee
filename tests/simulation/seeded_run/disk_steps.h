#pragma once

// Steps that the episodes of clones and backups share.

#include "simulation/seeded_run/run.h"

namespace petal {

GatewayNode& GetGateway(Run& run, const pb::DiskInfo& disk);

// Writes and zeroes random ranges, some of them unaligned.
Status ChangeRanges(Run& run, const pb::DiskInfo& disk);

// Creates a snapshot of `disk` under load, and returns its full name.
StatusOr<std::string> CreateLoadedSnapshot(Run& run, const pb::DiskInfo& disk);

StatusOr<pb::AdminResponse> ListAttachedDisks(Run& run);

bool LacksSpace(const Run& run, const Status& status);

// Earlier episodes may have left too few servers for a new disk.
bool LacksServers(const Status& status);

}  // namespace petal
