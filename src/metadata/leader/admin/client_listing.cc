#include "metadata/leader/admin/client_listing.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <string>
#include <utility>
#include <vector>

#include "protocol/connected_clients.h"
#include "protocol/error_codes.h"

namespace petal {
namespace {

constexpr Duration kClientListTimeout = 1s;

}  // namespace

Task<> AddExportClients(GatewaySessions& gateways, pb::DiskInfo& disk) {
  std::vector<std::pair<pb::ExportInfo*, Future<CallResult>>> calls;
  const auto add_exports = [&](const std::string& name, const auto& gateway_names) {
    pb::Request request;
    request.set_get_endpoint(name);
    for (const std::string& gateway : gateway_names) {
      pb::ExportInfo& info = *disk.add_exports();
      info.set_name(name);
      info.set_gateway(gateway);
      if (const GatewaySession* session = gateways.FindSession(gateway, disk.id())) {
        calls.emplace_back(&info, session->channel->Call(request, kClientListTimeout));
      }
    }
  };
  add_exports(disk.name(), disk.attachments());
  for (const pb::SnapshotInfo& snapshot : disk.snapshots()) {
    add_exports(disk.name() + "@" + snapshot.name(), snapshot.attachments());
  }
  for (auto& call : calls) {
    Future<CallResult>& answer = call.second;
    const CallResult result = co_await answer;
    if (!result.ok()) continue;
    call.first->set_are_clients_known(result->endpoint().lists_clients());
    *call.first->mutable_clients() = result->endpoint().clients();
  }
}

Task<Status> RunWithoutClients(LeaderContext& context, GatewaySessions& gateways, DiskId disk,
                               const pb::AdminRequest::DetachDisk& request, Task<Status> detach) {
  Status status = absl::UnavailableError(
      fmt::format("{} has not reported the clients of \"{}\"; try again, or omit --if-unused",
                  request.gateway(), request.name()));
  const GatewaySession* session = gateways.FindSession(request.gateway(), disk);
  const std::pair key(request.gateway(), request.name());
  if (session == nullptr || !gateways.GetHeldExports().insert(key).second) co_return status;
  const absl::Cleanup end_hold = [&] { gateways.GetHeldExports().erase(key); };
  const std::shared_ptr<Channel> channel = session->channel;
  pb::Request message;
  message.set_hold_endpoint(request.name());
  const CallResult result = co_await channel->Call(message, kClientListTimeout);
  if (result.ok() && !result->endpoint().clients().empty()) {
    co_return MakeInUseError(fmt::format("\"{}\" is in use on {} by {}", request.name(),
                                         request.gateway(),
                                         FormatClients(result->endpoint().clients())));
  }
  if (result.ok() && result->endpoint().lists_clients()) {
    status = co_await detach;
    if (status.ok()) co_return status;
    // The next leader may still commit the detach.
    PETAL_CO_RETURN_IF_ERROR(co_await context.log.ConfirmLeadership());
  }
  message.set_release_endpoint(request.name());
  channel->Notify(message);
  co_return status;
}

}  // namespace petal
