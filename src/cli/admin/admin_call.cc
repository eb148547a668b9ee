#include "cli/admin/admin_call.h"

#include <google/protobuf/stubs/logging.h>

#include "protocol/admin_client.h"
#include "runtime/tls/tls_network.h"
#include "runtime/uring/uring_loop.h"

namespace petal {
namespace {

// The leader closes the connection at a request that it cannot parse, which looks like an outage.
bool IsParsable(const pb::AdminRequest& request) {
  const google::protobuf::LogSilencer silencer;
  return pb::AdminRequest().ParseFromString(request.SerializeAsString());
}

}  // namespace

StatusOr<pb::AdminResponse> CallAdminBlocking(const ClusterOptions& cluster,
                                              const pb::AdminRequest& request, Duration timeout) {
  if (!IsParsable(request)) return absl::InvalidArgumentError("an argument is not valid UTF-8");
  PETAL_ASSIGN_OR_RETURN(const auto loop, UringLoop::Create());
  TlsNetwork network(*loop, cluster.tls);
  return loop->RunTask(CallAdmin(*loop, network, cluster, request, timeout));
}

StatusOr<pb::ClusterStatus> FetchClusterStatus(const ClusterOptions& cluster, Duration timeout) {
  pb::AdminRequest request;
  request.mutable_get_status();
  PETAL_ASSIGN_OR_RETURN(const auto response, CallAdminBlocking(cluster, request, timeout));
  return response.status();
}

}  // namespace petal
