#include "daemon/address.h"

#include <fmt/format.h>

#include "runtime/address.h"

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

}  // namespace petal
