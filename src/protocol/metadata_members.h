#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/status.h"
#include "protocol/admin.pb.h"

namespace petal {

// Checks the OLD argument of `metadata-server replace`.
inline Status CheckIsMetadataServer(const pb::ClusterStatus& status, const std::string& address) {
  std::vector<std::string> addresses(status.metadata_servers_size());
  std::ranges::transform(status.metadata_servers(), addresses.begin(),
                         &pb::MetadataServerInfo::address);
  if (std::ranges::count(addresses, address) != 0) return absl::OkStatus();
  return absl::NotFoundError(fmt::format("{} is not a member; OLD must be one of {}", address,
                                         fmt::join(addresses, ", ")));
}

}  // namespace petal
