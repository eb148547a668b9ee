#pragma once

#include "protocol/map.pb.h"
#include "runtime/uring/file_descriptor.h"

namespace petal {

// Identifies the peer of a connected socket.
pb::ConnectedClient DescribeClient(const FileDescriptor& socket);

}  // namespace petal
