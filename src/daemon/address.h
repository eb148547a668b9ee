#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"

namespace petal {

inline constexpr uint32_t kMaxPort = 65535;

struct TcpAddress {
  // A name, an IPv4 address, or an IPv6 address in brackets.
  std::string host;
  uint32_t port = 0;

  // Returns "HOST:PORT", with `port_offset` added to the port.
  std::string Format(uint32_t port_offset = 0) const;
};

// Parses "HOST:PORT". Does not resolve the host.
StatusOr<TcpAddress> ParseTcpAddress(const std::string& text);

// Resolves no name except "localhost".
bool IsLoopback(const std::string& address);

// If `host` is a name that resolves to a loopback address, as a machine's own name does on Debian,
// returns that address. Returns an empty string for a name with "localhost" in it. Blocks.
std::string FindImplicitLoopback(const std::string& host);

}  // namespace petal
