#pragma once

#include "metadata/planner/cluster_model.h"

namespace petal::planner {

// Adds to the `repair_load` of devices and servers what they will send to replace the slots of
// leaving devices that are down.
void AddSourceLoads(ClusterModel& model);

}  // namespace petal::planner
