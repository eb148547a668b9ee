#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"
#include "protocol/messages.pb.h"
#include "runtime/identity.h"

namespace petal {

// The role of a credential that may use the NBD exports of the gateway with the same name.
inline constexpr const char* kNbdClientRole = "nbd-client";
// These act as ROLE_ADMIN, but only for the requests that CheckMayRequest allows.
inline constexpr const char* kViewerRole = "viewer";
inline constexpr const char* kProvisionerRole = "provisioner";

// Returns the name of `role` in credentials, such as "storage".
std::string GetRoleName(pb::Role role);

// Returns 16 hexadecimal digits.
std::string FormatSerial(uint64_t serial);

// A storage server or gateway acts only under its credential's name. An administrator may also act
// as any gateway, and a provisioner as the temporary gateway of a command.
Status CheckMayActAs(const Identity& credential, pb::Role role, const std::string& name);

// `credential` must be able to act as ROLE_ADMIN.
Status CheckMayRequest(const Identity& credential, const pb::AdminRequest& request);

// Checks that the holder of `relay` may vouch for one end of a connection to the other end. A
// metadata server always may, and a storage server only between a gateway and a storage server.
Status CheckMayRelay(const Identity& relay, pb::Role first_role, pb::Role second_role);

// Returns whether `name` is that of a gateway which exists only during one `petal` command.
bool IsTemporaryGatewayName(std::string_view name);

}  // namespace petal
