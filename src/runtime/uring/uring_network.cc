#include "runtime/uring/uring_network.h"

#include <sys/resource.h>

#include "runtime/uring/uring_listener.h"
#include "runtime/uring/uring_stream.h"

namespace petal {

UringNetwork::UringNetwork(UringLoop& loop) : loop_(loop) {
  // The usual soft limit of 1,024 is less than the connections of one node.
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

StatusOr<std::unique_ptr<Listener>> UringNetwork::Listen(const std::string& address,
                                                         AcceptCallback on_accept) {
  return OpenUringListener(loop_, address, std::move(on_accept));
}

std::unique_ptr<Stream> UringNetwork::Connect(const std::string& address) {
  return std::make_unique<UringStream>(loop_, address);
}

}  // namespace petal
