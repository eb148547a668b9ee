#pragma once

#include "metadata/leader/admin/admin_service.h"
#include "metadata/leader/sessions/gateway_sessions.h"

namespace petal {

// Removes what a killed diff, export or import has left: the attachments of its temporary gateway,
// and its temporary snapshot or disk, which has that gateway's name. It leaves unfinished restores.
Task<Status> RemoveAbandonedCopies(LeaderContext& context, GatewaySessions& gateways,
                                   AdminService& admin);

}  // namespace petal
