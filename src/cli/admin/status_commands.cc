#include "cli/admin/admin_call.h"
#include "cli/admin/admin_command.h"
#include "cli/admin/format.h"

namespace petal {
namespace {

Status PrintStatus(const GlobalOptions& global) {
  PETAL_ASSIGN_OR_RETURN(const ClusterOptions cluster, global.LoadCluster());
  pb::AdminRequest request;
  request.mutable_get_status();
  // Monitoring needs a prompt answer; an election takes under a second.
  const Duration timeout = global.is_timeout_explicit ? global.timeout : 5s;
  const StatusOr<pb::AdminResponse> response = CallAdminBlocking(cluster, request, timeout);
  if (response.ok()) {
    PrintResult(global.json, ConvertToJson(response->status()), FormatStatus(response->status()));
  } else {
    const Json problems = Json::array({GetMessage(response.status())});
    PrintResult(global.json, {{"health", "unavailable"}, {"problems", problems}}, "");
  }
  return response.status();
}

}  // namespace

void AddStatusCommands(CommandLine& command_line) {
  CLI::App& root = command_line.GetRoot();
  command_line.SetAction(
      *root.add_subcommand("status", "Show the cluster's health, and what to do about problems"),
      PrintStatus);

  AdminCommand events(command_line, root, "events", "Show recent changes and their causes");
  events.GetRequest().mutable_list_events();
  events.SetFormatter([](const pb::AdminResponse& response) {
    return CommandOutput{ConvertToJson(response)["events"], FormatEventList(response)};
  });
}

}  // namespace petal
