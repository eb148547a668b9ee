#include "runtime/uring/socket.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <array>
#include <cerrno>

namespace petal {
namespace {

// Keepalive only reclaims the connections of hosts that are gone. Protocols detect failures sooner.
constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kShortKeepaliveSeconds = 2;
constexpr int kKeepaliveTimeoutSeconds = 90;
// The kernel doubles it, for its own overhead.
constexpr int kUnixSendBufferBytes = 512 * 1024;

void SetOption(const FileDescriptor& socket, int level, int name, int value) {
  PETAL_CHECK(setsockopt(socket.Get(), level, name, &value, sizeof(value)) == 0);
}

bool IsUnixSocket(const FileDescriptor& socket) {
  int family = 0;
  socklen_t length = sizeof(family);
  return getsockopt(socket.Get(), SOL_SOCKET, SO_DOMAIN, &family, &length) == 0 &&
         family == AF_UNIX;
}

}  // namespace

FileDescriptor CreateSocket(const SocketAddress& address) {
  const int family = address.storage.ss_family;
  FileDescriptor result(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result.IsOpen() || family == AF_UNIX) return result;
  SetOption(result, SOL_SOCKET, SO_REUSEADDR, 1);
  SetOption(result, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(result, IPPROTO_TCP, TCP_NODELAY, 1);
  SetKeepalivePeriod(result, KeepalivePeriod::kNormal);
  return result;
}

void SetKeepalivePeriod(const FileDescriptor& socket, KeepalivePeriod period) {
  if (IsUnixSocket(socket)) return;
  const bool is_short = period == KeepalivePeriod::kShort;
  const int idle_seconds = is_short ? kShortKeepaliveSeconds : kKeepaliveIdleSeconds;
  const int interval_seconds = is_short ? kShortKeepaliveSeconds : kKeepaliveIntervalSeconds;
  SetOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, idle_seconds);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, interval_seconds);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPCNT,
            (kKeepaliveTimeoutSeconds - idle_seconds) / interval_seconds);
}

std::string FormatHost(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  if (address.storage.ss_family == AF_UNIX ||
      getnameinfo(address.Get(), address.length, host.data(), host.size(), nullptr, 0,
                  NI_NUMERICHOST) != 0) {
    return "";
  }
  return host.data();
}

std::string GetPeerHost(const FileDescriptor& socket) {
  SocketAddress address{.length = sizeof(sockaddr_storage)};
  auto* const storage = reinterpret_cast<sockaddr*>(&address.storage);
  return getpeername(socket.Get(), storage, &address.length) == 0 ? FormatHost(address) : "";
}

std::string FormatConnectionAddresses(const FileDescriptor& socket) {
  std::string text;
  for (const auto get_address : {getsockname, getpeername}) {
    SocketAddress address{.length = sizeof(sockaddr_storage)};
    auto* const storage = reinterpret_cast<sockaddr*>(&address.storage);
    if (get_address(socket.Get(), storage, &address.length) != 0) return "";
    const std::string host = FormatHost(address);
    if (host.empty()) return "";
    // Both families have the port at the same offset.
    text += fmt::format("{}{}:{}", text.empty() ? "" : " ",
                        address.storage.ss_family == AF_INET6 ? '[' + host + ']' : host,
                        ntohs(reinterpret_cast<const sockaddr_in*>(storage)->sin_port));
  }
  return text;
}

void SharePort(const FileDescriptor& socket) { SetOption(socket, SOL_SOCKET, SO_REUSEPORT, 1); }

void EnlargeUnixSendBuffer(const FileDescriptor& socket) {
  if (IsUnixSocket(socket)) SetOption(socket, SOL_SOCKET, SO_SNDBUF, kUnixSendBufferBytes);
}

Status MakeConnectionError(int error) {
  switch (error) {
    case ECONNREFUSED:
    case ENOENT:  // A unix socket without a file.
      return absl::FailedPreconditionError(DescribeErrno(error));
    case ECONNRESET:
    case EPIPE:
      return absl::AbortedError(DescribeErrno(error));
    default:
      return absl::UnavailableError(DescribeErrno(error));
  }
}

size_t GetUnacknowledgedBytes(const FileDescriptor& socket) {
  int byte_count = 0;
  ioctl(socket.Get(), SIOCOUTQ, &byte_count);
  return byte_count;
}

bool IsPeerClosed(const FileDescriptor& socket) {
  pollfd request{.fd = socket.Get(), .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

bool IsDisconnected(const FileDescriptor& socket) {
  pollfd request{.fd = socket.Get()};  // POLLHUP and POLLERR are always reported.
  return poll(&request, 1, 0) > 0;
}

}  // namespace petal
