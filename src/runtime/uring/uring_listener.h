#pragma once

#include <memory>
#include <string>

#include "runtime/network.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/uring_loop.h"

namespace petal {

using SocketCallback = absl::AnyInvocable<void(FileDescriptor)>;

// Returns a non-blocking socket that listens on `address`. A unix socket's file has the mode 0600,
// replaces one on which nobody listens, and stays after the socket is closed.
StatusOr<FileDescriptor> OpenListeningSocket(const std::string& address);

// Passes each connection of the listening `socket` to `on_accept`, which may destroy the listener.
// `name` is for messages. Destruction removes the file `bound_path`, unless that is empty.
StatusOr<std::unique_ptr<Listener>> StartAccepting(UringLoop& loop, FileDescriptor socket,
                                                   std::string name, SocketCallback on_accept,
                                                   std::string bound_path = "");

// Implements UringNetwork::Listen. `on_accept` may destroy the listener.
StatusOr<std::unique_ptr<Listener>> OpenUringListener(UringLoop& loop, const std::string& address,
                                                      Network::AcceptCallback on_accept);

}  // namespace petal
