#include "metadata/leader/admin/client_listing.h"

#include <string>
#include <utility>
#include <vector>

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

}  // namespace petal
