#include <algorithm>
#include <thread>

#include "cli/admin/admin_call.h"
#include "cli/admin/admin_command.h"
#include "cli/admin/format.h"

namespace petal {
namespace {

bool IsFullyRedundant(const pb::ClusterStatus& status) {
  return status.health() == "ok" && status.up_device_count() == status.device_count() &&
         std::ranges::all_of(status.metadata_servers(), [](const pb::MetadataServerInfo& server) {
           return server.state() == "leader" || server.state() == "follower";
         });
}

Status PrintStatus(const GlobalOptions& global, bool wait) {
  PETAL_ASSIGN_OR_RETURN(const ClusterOptions cluster, global.LoadCluster());
  pb::AdminRequest request;
  request.mutable_get_status();
  // Monitoring needs a prompt answer; an election takes under a second.
  const Duration timeout = global.is_timeout_explicit ? global.timeout : 5s;
  const Time deadline = std::chrono::steady_clock::now() + timeout;
  StatusOr<pb::AdminResponse> response = CallAdminBlocking(cluster, request, timeout);
  const auto must_wait = [&] {
    return wait && response.ok() && !IsFullyRedundant(response->status());
  };
  while (must_wait() &&
         (!global.is_timeout_explicit || std::chrono::steady_clock::now() < deadline)) {
    std::this_thread::sleep_for(500ms);
    response = CallAdminBlocking(cluster, request, timeout);
  }
  if (response.ok()) {
    PrintResult(global.json, ConvertToJson(response->status()), FormatStatus(response->status()));
  } else {
    const Json problems = Json::array({GetMessage(response.status())});
    PrintResult(global.json, {{"health", "unavailable"}, {"problems", problems}}, "");
  }
  if (must_wait()) return absl::DeadlineExceededError("the cluster is not healthy yet");
  return response.status();
}

}  // namespace

void AddStatusCommands(CommandLine& command_line) {
  CLI::App& root = command_line.GetRoot();
  CLI::App& status =
      *root.add_subcommand("status", "Show the cluster's health, and what to do about problems");
  const CLI::Option* wait = status.add_flag("--wait")->description(
      "First wait until health is ok and every server and device is up");
  command_line.SetAction(status, [wait](const GlobalOptions& global) {
    return PrintStatus(global, wait->count() > 0);
  });

  AdminCommand events(command_line, root, "events", "Show recent changes and their causes");
  events.GetRequest().mutable_list_events();
  events.SetFormatter([](const pb::AdminResponse& response) {
    return CommandOutput{ConvertToJson(response)["events"], FormatEventList(response)};
  });
}

}  // namespace petal
