#pragma once

#include <span>
#include <vector>

#include "metadata/planner/cluster_model.h"
#include "metadata/planner/target_selection.h"

namespace petal::planner {

// Returns the slots that make up `position`, one for each disk of the ring.
std::vector<DiskSlot> ListSlots(const ClusterModel& model, Position position);

// Describes moving `slots`, which are some or all of those of `position`.
ServerRequest MakeRequest(const ClusterModel& model, Position position,
                          std::span<const DiskSlot> slots, Eligibility eligibility);

// Returns whether moving `slots`, some or all of those of `position`, to `server` would take a
// server from the ring of a disk that has no more servers than copies.
bool WouldLoseHomes(const ClusterModel& model, Position position, std::span<const DiskSlot> slots,
                    ServerIndex server);

// Moves `slots`, some or all of those of `position`, to `server`. If they are not all, their disks
// get a template of their own. Returns false and changes nothing if they do not fit on its devices,
// or if WouldLoseHomes.
bool MoveToServer(ClusterModel& model, Position position, std::span<const DiskSlot> slots,
                  ServerIndex server, Eligibility eligibility);

// Like MoveToServer, to the best server that passes `filter`. If splitting the template would
// exceed kMaxScatterWidth, the whole position moves. A kOptional move never exceeds that width and
// never selects a busy server.
bool MoveToBestServer(ClusterModel& model, Position position, std::span<const DiskSlot> slots,
                      Eligibility eligibility, ServerFilter filter);

// Moves `slot` to the least loaded eligible device of its server, which must not be its present
// one. Returns false if there is none.
bool MoveToSibling(ClusterModel& model, DiskSlot slot, Eligibility eligibility);

}  // namespace petal::planner
