#pragma once

#include <cstdint>
#include <memory>

#include "base/status.h"
#include "client/disk.h"
#include "loadgen/options.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"
#include "runtime/tls/tls_network.h"
#include "runtime/uring/uring_loop.h"

namespace petal::bench {

// The disks of one thread.
class DiskSet {
 public:
  virtual ~DiskSet() = default;

  // Opens disk `run_index` of the run. Calls may overlap. The disk lives as long as the set.
  virtual Task<StatusOr<Disk*>> OpenDisk(uint32_t run_index) = 0;

  // Undoes whatever OpenDisk did for `run_index`, also if it failed or was never called.
  virtual Task<Status> CloseDisk(uint32_t run_index) = 0;
};

// Returns the NBD exports in `options.target.uris` if there are any. Otherwise the set creates and
// attaches its disks, and never touches a disk that existed before. `options` must outlive it.
std::unique_ptr<DiskSet> CreateDiskSet(UringLoop& loop, TlsNetwork& network,
                                       const BenchOptions& options);

}  // namespace petal::bench
