#pragma once

#include <string>

#include "base/status.h"

namespace petal {

// Returns the NBD URI of the exports at `nbd_address`, with "{}" in place of the export name.
// Refuses a relative socket path, TLS on a unix socket, and no TLS where other hosts can connect.
StatusOr<std::string> MakeNbdUriTemplate(const std::string& nbd_address, bool uses_tls = false);

}  // namespace petal
