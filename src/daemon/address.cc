#include "daemon/address.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "runtime/address.h"
#include "runtime/uring/socket.h"

namespace petal {

std::string TcpAddress::Format(uint32_t port_offset) const {
  return fmt::format("{}:{}", host, port + port_offset);
}

StatusOr<TcpAddress> ParseTcpAddress(const std::string& text) {
  const StatusOr<Address> address = ParseAddress(text);
  if (!address.ok() || address->IsUnix() || text.find_first_of(" /,") != std::string::npos) {
    return absl::InvalidArgumentError(fmt::format(
        "'{}' is not an address; use HOST:PORT or [IPV6]:PORT, such as 127.0.0.1:7400", text));
  }
  return TcpAddress{.host = text.substr(0, text.rfind(':')), .port = address->port};
}

bool IsLoopback(const std::string& address) {
  const StatusOr<Address> parsed = ParseAddress(address);
  return parsed.ok() && parsed->IsLocal();
}

std::string FindImplicitLoopback(const std::string& host) {
  const StatusOr<Address> address = ParseAddress(host + ":1");
  if (!address.ok() || address->IsLocal() || absl::StrContains(host, "localhost")) return "";
  const ResolveResult candidates = ResolveAddress(*address);
  if (!candidates.ok()) return "";
  const Address resolved{.host = FormatHost(candidates->front())};
  return resolved.IsLocal() ? resolved.host : "";
}

}  // namespace petal
