#include "protocol/required_feature.h"

#include <fmt/format.h>

#include "protocol/copy_count.h"

namespace petal {

RequiredFeature GetRequiredFeature(const pb::AdminRequest& request) {
  if (request.create_disk().copy_count() > kMinCopyCount)
    return {kFeatureLevelV06, "a disk with 3 copies"};
  if (request.resize_disk().reconnect()) return {kFeatureLevelV06, "`disk resize --reconnect`"};
  return {};
}

Status CheckFeatureLevel(const RequiredFeature& feature, FeatureLevel cluster_level) {
  if (cluster_level >= feature.level) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "{} needs feature level {}, but the cluster has level {}; finish upgrading every node",
      feature.name, feature.level, cluster_level));
}

}  // namespace petal
