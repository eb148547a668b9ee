#pragma once

#include <cstdint>
#include <string>

namespace petal {

// The subject of a credential that the cluster's certificate authority has issued.
struct Identity {
  // Such as "storage". The runtime does not interpret it.
  std::string role;
  std::string name;
  // Identifies the credential for revocation.
  uint64_t serial = 0;
};

}  // namespace petal
