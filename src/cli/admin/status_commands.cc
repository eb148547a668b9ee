#include <algorithm>
#include <thread>

#include "cli/admin/admin_call.h"
#include "cli/admin/admin_command.h"
#include "cli/admin/format.h"
#include "cli/progress.h"

namespace petal {
namespace {

// Monitoring needs a prompt answer; an election takes under a second.
constexpr Duration kDefaultTimeout = 5s;

bool IsFullyRedundant(const pb::ClusterStatus& status) {
  return status.health() == "ok" && status.up_device_count() == status.device_count() &&
         std::ranges::all_of(status.metadata_servers(), IsVoting);
}

// Returns the last result, which is not fully redundant if --timeout has passed.
StatusOr<pb::ClusterStatus> WaitForRedundancy(const GlobalOptions& global,
                                              const ClusterOptions& cluster) {
  const Time deadline =
      global.is_timeout_explicit ? std::chrono::steady_clock::now() + global.timeout : Time::max();
  ProgressPrinter progress("Waiting");
  while (true) {
    StatusOr<pb::ClusterStatus> status =
        FetchClusterStatus(cluster, std::min(global.timeout, kDefaultTimeout));
    const bool is_final =
        status.ok() ? IsFullyRedundant(*status) : !absl::IsDeadlineExceeded(status.status());
    if (is_final || std::chrono::steady_clock::now() >= deadline) return status;
    if (!status.ok()) progress.PrintText(GetMessage(status.status()));
    std::this_thread::sleep_for(500ms);
  }
}

Status PrintStatus(const GlobalOptions& global, bool wait) {
  PETAL_ASSIGN_OR_RETURN(const ClusterOptions cluster, global.LoadCluster());
  const Duration timeout = global.is_timeout_explicit ? global.timeout : kDefaultTimeout;
  const StatusOr<pb::ClusterStatus> status =
      wait ? WaitForRedundancy(global, cluster) : FetchClusterStatus(cluster, timeout);
  if (!status.ok()) {
    const Json problems = Json::array({GetMessage(status.status())});
    PrintResult(global.json, {{"health", "unavailable"}, {"problems", problems}}, "");
    return status.status();
  }
  PrintResult(global.json, ConvertToJson(*status), FormatStatus(*status));
  if (!wait || IsFullyRedundant(*status)) return absl::OkStatus();
  return absl::DeadlineExceededError("the cluster is not healthy yet");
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
