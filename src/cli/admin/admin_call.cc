#include "cli/admin/admin_call.h"

#include "protocol/admin_client.h"
#include "runtime/uring/uring_loop.h"
#include "runtime/uring/uring_network.h"

namespace petal {

StatusOr<pb::AdminResponse> CallAdminBlocking(const ClusterOptions& cluster,
                                              const pb::AdminRequest& request, Duration timeout) {
  PETAL_ASSIGN_OR_RETURN(const auto loop, UringLoop::Create());
  UringNetwork network(*loop);
  return loop->RunTask(CallAdmin(*loop, network, cluster, request, timeout));
}

}  // namespace petal
