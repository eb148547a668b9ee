#pragma once

#include <string>
#include <vector>

#include "protocol/admin.pb.h"

namespace petal {

// Returns the disks whose records `request` can change, by the names that they have afterwards.
std::vector<std::string> ListChangedDisks(const pb::AdminRequest& request);

}  // namespace petal
