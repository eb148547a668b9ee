#include "cli/address.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

namespace petal {

std::string TcpAddress::Format(uint32_t port_offset) const {
  return fmt::format("{}:{}", host, port + port_offset);
}

StatusOr<TcpAddress> ParseTcpAddress(const std::string& text) {
  const size_t colon = text.rfind(':');
  TcpAddress address{.host = text.substr(0, colon)};
  if (colon == std::string::npos || address.host.empty() ||
      text.find_first_of(" /,") != std::string::npos ||
      !absl::SimpleAtoi(text.substr(colon + 1), &address.port) || address.port == 0 ||
      address.port > kMaxPort) {
    return absl::InvalidArgumentError(
        fmt::format("'{}' is not an address; use HOST:PORT, such as 127.0.0.1:7400", text));
  }
  return address;
}

}  // namespace petal
