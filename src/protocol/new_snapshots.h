#pragma once

#include <vector>

#include "protocol/admin.pb.h"

namespace petal {

// Returns the snapshots of a create_snapshot or create_snapshot_group, and otherwise none.
inline std::vector<pb::AdminRequest::CreateSnapshot> ListNewSnapshots(
    const pb::AdminRequest& request) {
  if (request.has_create_snapshot()) return {request.create_snapshot()};
  const auto& members = request.create_snapshot_group().members();
  return {members.begin(), members.end()};
}

}  // namespace petal
