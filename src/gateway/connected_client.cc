#include "gateway/connected_client.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include "runtime/files.h"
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

bool IsDirectNbdClient(const FileDescriptor& socket) {
  // The pid is 0 over TCP and outside this PID namespace, and /proc/0 does not exist.
  const StatusOr<std::string> name =
      ReadFile(fmt::format("/proc/{}/comm", DescribeClient(socket).pid()));
  // nbd-client passes its socket to the kernel.
  return name.ok() && (name->starts_with("qemu") || *name == "kvm\n" || *name == "nbd-client\n" ||
                       *name == "fio\n");
}

}  // namespace petal
