#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"

namespace petal {

// A parsed Network address: either `unix_path`, or `host` and `port`.
struct Address {
  bool IsUnix() const { return !unix_path.empty(); }

  // True for a unix socket, "localhost" and numeric loopback hosts. Resolves no name.
  bool IsLocal() const;

  std::string unix_path;
  std::string host;  // An IPv6 address has no brackets.
  uint16_t port = 0;
};

// Parses "HOST:PORT", "[IPV6]:PORT" or "unix:PATH". Refuses a PATH that no socket can have.
StatusOr<Address> ParseAddress(const std::string& text);

}  // namespace petal
