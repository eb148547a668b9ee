#pragma once

#include <string>

#include "base/status.h"

namespace petal {

// Returns the NBD URI of the exports at `nbd_address`, with "{}" in place of the export name.
// Refuses an address that other hosts can reach, and a relative socket path.
StatusOr<std::string> MakeNbdUriTemplate(const std::string& nbd_address);

}  // namespace petal
