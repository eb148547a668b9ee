#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "client/disk.h"
#include "runtime/task.h"
#include "runtime/uring/uring_loop.h"

namespace petal::bench {

// Connects to a vhost-user-blk socket as both QEMU and the guest's driver, with one queue. It fails
// if the first attempt does or takes longer than `timeout`. After that the disk reconnects for
// ever, and leaves the recovery of its requests to the back end, as QEMU does.
//
// Like an idle processor under KVM, it polls for 200 us after a request, and then sleeps until the
// interrupt. It copies data to and from the shared memory, reports every extent as allocated, and
// zeroes less than 4 GiB at a time. Offsets and lengths must be multiples of 512.
Task<StatusOr<std::unique_ptr<Disk>>> OpenVhostUserDisk(UringLoop& loop, std::string name,
                                                        std::string socket_path, Duration timeout);

}  // namespace petal::bench
