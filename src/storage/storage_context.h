#pragma once

#include <functional>

#include "protocol/node.h"
#include "storage/peer_router.h"
#include "storage/storage_server.h"

namespace petal {

// What the stores of one server share.
struct StorageContext {
  Node& node;
  const StorageOptions& options;
  PeerRouter& peers;
  // Sends the next heartbeat at once.
  std::function<void()> request_heartbeat;
};

}  // namespace petal
