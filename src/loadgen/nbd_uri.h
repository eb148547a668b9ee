#pragma once

#include <string>

#include "base/status.h"

namespace petal::bench {

struct NbdUri {
  // In the notation of Network::Connect.
  std::string address;
  std::string export_name;

  friend auto operator<=>(const NbdUri&, const NbdUri&) = default;
};

// Parses "nbd://HOST[:PORT][/EXPORT]" or "nbd+unix:///[EXPORT]?socket=PATH".
StatusOr<NbdUri> ParseNbdUri(const std::string& text);

}  // namespace petal::bench
