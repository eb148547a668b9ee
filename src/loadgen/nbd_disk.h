#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "client/disk.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "runtime/task.h"

namespace petal::bench {

// Connects to an NBD export, and fails if the first attempt does or takes longer than `timeout`.
// After that the disk reconnects for ever and resends its unanswered requests, as QEMU does.
//
// Unlike other Disks, it leaves the order of overlapping requests to the server, reports every
// extent as allocated, and zeroes less than 4 GiB at a time.
Task<StatusOr<std::unique_ptr<Disk>>> OpenNbdDisk(EventLoop& loop, Network& network,
                                                  std::string uri, Duration timeout);

}  // namespace petal::bench
