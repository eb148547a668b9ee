#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "runtime/uring/file_descriptor.h"

// Passes open files over a unix stream socket. Neither function waits. Aborted means that the peer
// has closed the socket.
namespace petal {

// The kernel's SCM_MAX_FD.
inline constexpr size_t kMaxPassedFileCount = 253;

// Fails unless the socket accepts all of `data`, which is not empty.
Status SendWithFiles(const FileDescriptor& socket, ByteSpan data, std::span<const int> files);

// Appends to `files`. Returns the number of bytes, or 0 if none is ready.
StatusOr<size_t> ReceiveWithFiles(const FileDescriptor& socket, MutableByteSpan buffer,
                                  std::vector<FileDescriptor>& files);

}  // namespace petal
