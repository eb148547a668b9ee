#pragma once

#include <string_view>

#include "base/status.h"
#include "protocol/admin.pb.h"
#include "protocol/feature_level.h"

namespace petal {

struct RequiredFeature {
  FeatureLevel level = 0;
  // For the error message.
  std::string_view name;
};

// An older leader refuses an unknown action, but ignores an unknown field, and copies it into the
// log. This returns the level of each field that must not be ignored. Both the client and the
// leader check it. The state machine must not: it has to apply what an older leader has committed.
RequiredFeature GetRequiredFeature(const pb::AdminRequest& request);

Status CheckFeatureLevel(const RequiredFeature& feature, FeatureLevel cluster_level);

}  // namespace petal
