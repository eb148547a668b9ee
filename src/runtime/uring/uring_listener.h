#pragma once

#include <memory>
#include <string>

#include "runtime/network.h"
#include "runtime/uring/uring_loop.h"

namespace petal {

// Implements UringNetwork::Listen. `on_accept` may destroy the listener.
StatusOr<std::unique_ptr<Listener>> OpenUringListener(UringLoop& loop, const std::string& address,
                                                      Network::AcceptCallback on_accept);

}  // namespace petal
