#pragma once

#include <compare>
#include <string>

#include "protocol/identifiers.h"

namespace petal {

// What a gateway reports about one storage server; see pb::Suspect.
struct Suspicion {
  std::string address;
  bool is_persistent = false;
  // 0 if the whole server is silent or refuses connections.
  StoreId slow_store = 0;

  friend auto operator<=>(const Suspicion&, const Suspicion&) = default;
};

}  // namespace petal
