#include "gateway/connected_client.h"

#include <sys/socket.h>

#include "runtime/uring/socket.h"

namespace petal {

pb::ConnectedClient DescribeClient(const FileDescriptor& socket) {
  pb::ConnectedClient client;
  ucred peer{};
  socklen_t length = sizeof(peer);
  if (std::string host = GetPeerHost(socket); !host.empty()) {
    client.set_host(std::move(host));
  } else if (getsockopt(socket.Get(), SOL_SOCKET, SO_PEERCRED, &peer, &length) == 0) {
    client.set_pid(peer.pid);
    client.set_uid(peer.uid);
  }
  return client;
}

}  // namespace petal
