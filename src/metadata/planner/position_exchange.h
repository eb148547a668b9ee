#pragma once

#include <span>

#include "metadata/planner/cluster_model.h"

namespace petal::planner {

// Returns whether `position` has a slot on a failed device, and its server has no device that is
// expected back.
bool HasLostSlot(const ClusterModel& model, Position position);

// Evacuates the positions of failed devices for which every server with space is a neighbor, as
// happens among few, nearly full servers. Another server takes such a position, and passes one of
// its own on to a server with space.
void EvacuateByExchange(ClusterModel& model);

// Moves one of `positions` to another server in the same way, if it can.
void ShedByExchange(ClusterModel& model, std::span<const Position> positions);

}  // namespace petal::planner
