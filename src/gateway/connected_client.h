#pragma once

#include "protocol/map.pb.h"
#include "runtime/uring/file_descriptor.h"

namespace petal {

// Identifies the peer of a connected socket.
pb::ConnectedClient DescribeClient(const FileDescriptor& socket);

// Returns whether the peer of a unix socket is a program that sends its own NBD requests, such as
// QEMU. Any other peer may be a proxy, whose socket stays open after its client has closed.
bool IsDirectNbdClient(const FileDescriptor& socket);

}  // namespace petal
