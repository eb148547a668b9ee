#pragma once

#include <memory>
#include <string>

#include "runtime/network.h"
#include "runtime/uring/uring_loop.h"

namespace petal {

// TCP and unix sockets on a UringLoop. HOST is an IPv4 address, an IPv6 address in brackets or a
// host name. Streams and listeners may outlive the network, but not the loop.
class UringNetwork final : public Network {
 public:
  // Raises the soft limit on open files of the process to the hard limit.
  explicit UringNetwork(UringLoop& loop);

  // Replaces a socket file on which nobody listens. A host name is resolved synchronously.
  StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                             AcceptCallback on_accept) override;

  // A host name is resolved on another thread.
  std::unique_ptr<Stream> Connect(const std::string& address) override;

 private:
  UringLoop& loop_;
};

}  // namespace petal
