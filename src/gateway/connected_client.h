#pragma once

#include <functional>
#include <string>

#include "base/status.h"
#include "protocol/map.pb.h"
#include "runtime/uring/file_descriptor.h"

namespace petal {

// Identifies the peer of a connected socket.
pb::ConnectedClient DescribeClient(const FileDescriptor& socket);

// Runs when `client` has connected to the disk, and when it has itself ended that connection.
using ClientCallback = std::function<void(const std::string& disk_name,
                                          const pb::ConnectedClient& client, bool is_connected)>;

struct ProcessInfo {
  bool IsQemu() const { return name.starts_with("qemu") || name == "kvm"; }
  // These two forward the requests of other clients. The kernel truncates a name to 15 bytes.
  bool IsQemuProxy() const { return name == "qemu-nbd" || name == "qemu-storage-da"; }

  std::string name;
  // In clock ticks since the boot.
  std::string start_time;
  bool has_exited = false;
};

// Fails if /proc lacks the process; a peer outside this PID namespace has the pid 0. Fails with
// ResourceExhausted if a lack of file descriptors or memory prevents the lookup.
StatusOr<ProcessInfo> InspectProcess(uint32_t pid);

// Process ids are reused, so it also compares `start_time`, unless that is empty.
bool HasProcessExited(uint32_t pid, const std::string& start_time);

// Returns whether the peer of a unix socket is a program that sends its own NBD requests, such as
// QEMU. Any other peer may be a proxy, whose socket stays open after its client has closed.
bool IsDirectNbdClient(const FileDescriptor& socket);

}  // namespace petal
