#pragma once

#include "blockstore/log/flush_monitor.h"
#include "blockstore/log/recovery.h"
#include "blockstore/space/space_manager.h"

namespace petal::blockstore {

// Extends the data area of a running store to the end of its enlarged device. The log and its
// parity blocks stay where they are.
class StoreGrower {
 public:
  StoreGrower(EventLoop& loop, FlushMonitor& device, RecoveredStore& store, LogWriter& log,
              SpaceManager& space)
      : io_{loop, device}, flush_monitor_(device), store_(store), log_(log), space_(space) {}

  // Does nothing while it is running, or unless the device has grown.
  void Start() {
    if (tasks_.GetTaskCount() == 0 && log_.GetHealth().ok()) tasks_.Spawn(Run());
  }

 private:
  Task<> Run();
  // Returns once no recovery can find the smaller size.
  Task<Status> WriteSuperblocks(const Superblock& superblock);

  const DeviceIo io_;
  const FlushMonitor& flush_monitor_;
  RecoveredStore& store_;
  LogWriter& log_;
  SpaceManager& space_;
  const BlockBuffer trailer_{1};
  TaskScope tasks_;
};

}  // namespace petal::blockstore
