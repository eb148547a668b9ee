#pragma once

#include <span>

#include "metadata/planner/cluster_model.h"

namespace petal::planner {

// Evacuates the positions of failed servers for which every server with space is a neighbor, as
// happens among few, nearly full servers. Another server takes such a position, and passes one of
// its own on to a server with space.
void EvacuateByExchange(ClusterModel& model);

// Moves one of `positions` to another server in the same way, if it can.
void ShedByExchange(ClusterModel& model, std::span<const Position> positions);

}  // namespace petal::planner
