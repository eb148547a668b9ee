#pragma once

// Steps on disks that several episodes share.

#include "metadata/global_state.h"
#include "simulation/seeded_run/run.h"

namespace petal {

GatewayNode& GetGateway(Run& run, const pb::DiskInfo& disk);

// `fields` are the other fields of the `create_disk` request.
Status CreateAttachedDisk(Run& run, const std::string& name, const GatewayNode& gateway,
                          const std::string& fields);

// Returns the servers of the replicas of each segment of the disk `name`.
StatusOr<std::vector<std::vector<StorageNode*>>> ListSegmentServers(Run& run,
                                                                    const std::string& name);

// Sets the one-way latency of all links between storage servers, which carry the repair.
void SetRepairLatency(Run& run, Duration latency);

// Returns once the clone `name` has no parent.
Status WaitForFlatten(Run& run, const std::string& name);

// Writes and zeroes random ranges, some of them unaligned.
Status ChangeRanges(Run& run, const pb::DiskInfo& disk);

// Creates a snapshot of `disk` under load, and returns its full name.
StatusOr<std::string> CreateLoadedSnapshot(Run& run, const pb::DiskInfo& disk);

StatusOr<pb::AdminResponse> ListAttachedDisks(Run& run);

// The servers with a device that is up and not drained.
StatusOr<size_t> CountUsableServers(Run& run);

StatusOr<GlobalState> FetchGlobalState(Run& run);

bool LacksSpace(const Run& run, const Status& status);

// Earlier episodes may have left too few servers for a new disk.
bool LacksServers(const Status& status);

}  // namespace petal
