#pragma once

#include "metadata/leader/membership/store_monitor.h"

// The leader's checks of commands that add copies or remove capacity. They count no device that is
// down. Hold the placement lock until the command is committed, so that each check sees the
// earlier commands.
namespace petal {

Status AdmitDrain(LeaderContext& context, const StoreMonitor& monitor,
                  const pb::ServerRecord& server);
Status AdmitDeviceDrain(LeaderContext& context, const StoreMonitor& monitor,
                        const pb::StoreRecord& device);

// Accepts every valid request that does not raise the copy count.
Status AdmitConversion(LeaderContext& context, const StoreMonitor& monitor,
                       const pb::AdminRequest::SetDisk& request);

}  // namespace petal
