#pragma once

#include <cstdint>
#include <string>

#include "protocol/admin.pb.h"

namespace petal {

// The text that the administration commands print.

// At most 24 lines, whatever the size of the cluster.
std::string FormatStatus(const pb::ClusterStatus& status);
// The bytes left, the rate and the time left.
std::string FormatRepairProgress(const pb::ClusterStatus& status);
std::string FormatDiskList(const pb::AdminResponse& response);
std::string FormatLimits(const pb::DiskLimits& limits);
std::string FormatDisk(const pb::DiskInfo& disk);
std::string FormatSnapshotList(const pb::DiskInfo& disk);
std::string FormatServerList(const pb::AdminResponse& response);
std::string FormatDeviceList(const pb::AdminResponse& response);
std::string FormatEventList(const pb::AdminResponse& response);

// Sums over the devices of a server.
struct ServerTotals {
  uint32_t up_device_count = 0;
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t replica_count = 0;
};
ServerTotals SumDevices(const pb::ServerInfo& server);

// Whether the server is reachable and votes.
bool IsVoting(const pb::MetadataServerInfo& server);

}  // namespace petal
