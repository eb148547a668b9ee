#include "metadata/leader/admin/server_trust.h"

#include <fmt/format.h>

#include "metadata/commands/commands.h"

namespace petal {

Task<Status> TrustStorageServers(LeaderContext& context, ServerSessions& servers,
                                 const StoreMonitor& monitor, const pb::AdminRequest& request,
                                 pb::AdminResponse& response) {
  const GlobalState& state = context.state;
  PETAL_CO_RETURN_IF_ERROR(RequireFeatureLevel(state, kFeatureLevelV06, "`server trust`"));
  if (state.HasSeenKey(request.idempotency_key())) co_return absl::OkStatus();
  pb::Command command;
  pb::Command::Admin& admin = *command.mutable_admin();
  *admin.mutable_request() = request;
  admin.set_trust_epoch(state.epoch);
  for (const std::string& name : request.trust_servers().names()) {
    PETAL_CO_ASSIGN_OR_RETURN(const pb::ServerRecord* server, GetServer(state, name));
    const int old_count = admin.trusted_stores_size();
    for (const StoreId id : state.server_stores.at(server->id())) {
      if (servers.FindSession(id) == nullptr) {
        if (monitor.IsDown(id)) continue;
        co_return absl::UnavailableError(fmt::format("{} is not connected to the leader", name));
      }
      admin.add_trusted_stores(id);
      const pb::StoreRecord& record = state.stores.at(id).record;
      if (record.trusted_since() != record.incarnation()) continue;
      response.add_notices(
          fmt::format("Device {} of {} is known to have returned with old data, so its replicas "
                      "still count only once they have caught up.",
                      record.label(), name));
    }
    if (admin.trusted_stores_size() != old_count) continue;
    co_return absl::FailedPreconditionError(fmt::format(
        "{} is down, and trust covers only a server's present start; start it first", name));
  }
  co_return co_await context.log.Commit(std::move(command));
}

}  // namespace petal
