#pragma once

#include "blockstore/device_format.h"
#include "unit/blockstore/store_host.h"

namespace petal::blockstore {

// Returns the location of each log block that the newest commit block needs, in the log's order.
// That commit's log must be intact.
std::vector<Location> ListLogLocations(StoreHost& host);

}  // namespace petal::blockstore
