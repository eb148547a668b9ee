#include "cli/local/ports.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "runtime/files.h"

namespace petal {
namespace {

bool IsPortFree(uint32_t port) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enable = 1;
  setsockopt(listener.Get(), SOL_SOCKET, SO_REUSEADDR, &enable, sizeof(enable));
  const sockaddr_in address = {.sin_family = AF_INET,
                               .sin_port = htons(static_cast<uint16_t>(port)),
                               .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return bind(listener.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

}  // namespace

StatusOr<uint32_t> FindFreePorts(uint32_t first_port, uint32_t end_port, uint32_t count) {
  uint32_t free_count = 0;
  for (uint32_t port = first_port; port < end_port; ++port) {
    free_count = IsPortFree(port) ? free_count + 1 : 0;
    if (free_count == count) return port + 1 - count;
  }
  return absl::ResourceExhaustedError(fmt::format(
      "there are no {} consecutive free ports from {} to {}; use fewer servers, or create the "
      "cluster with another --base-port",
      count, first_port, end_port - 1));
}

StatusOr<uint32_t> ChooseBasePort(uint32_t count) {
  constexpr uint32_t kLowestPort = 20000;
  constexpr uint32_t kDefaultEphemeralPort = 32768;
  constexpr uint32_t kSparePortCount = 2000;  // For occupied ports and later servers.
  uint32_t end_port = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> end_port;
  if (end_port < kLowestPort + kSparePortCount) end_port = kDefaultEphemeralPort;
  const uint32_t slack = end_port - std::min(end_port, kLowestPort + kSparePortCount + count);
  // A random start keeps concurrent commands, and clusters that are down, apart.
  return FindFreePorts(kLowestPort + std::random_device()() % (slack + 1), end_port, count);
}

}  // namespace petal
