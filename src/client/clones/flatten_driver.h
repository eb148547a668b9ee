#pragma once

#include <functional>
#include <string>

#include "client/client.h"
#include "protocol/admin.pb.h"
#include "runtime/task.h"

namespace petal {

// Starts or resumes the flatten of disk `name`, and waits until the disk has no parent. While no
// gateway has the disk, a temporary one with `gateway_options` does the work. `timeout` bounds each
// request to the leader. An error of `on_progress` ends the wait, but not the flatten.
Task<StatusOr<pb::DiskInfo>> DriveFlatten(EventLoop& loop, Network& network,
                                          ClientOptions gateway_options, std::string name,
                                          Duration timeout,
                                          std::function<Status(const pb::DiskInfo&)> on_progress);

}  // namespace petal
