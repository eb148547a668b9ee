#include <algorithm>
#include <thread>

#include "cli/admin/admin_call.h"
#include "cli/admin/admin_command.h"
#include "cli/admin/format.h"
#include "cli/progress.h"
#include "protocol/problem_set.h"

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
    const Duration timeout = std::min(global.timeout, kDefaultTimeout);
    StatusOr<pb::ClusterStatus> status = FetchClusterStatus(cluster, timeout);
    if (status.ok() && IsFullyRedundant(*status)) {
      // The leader counts a member that has stopped as a voter for one election timeout.
      std::this_thread::sleep_for(cluster.timing.election_timeout * 3 / 2);
      status = FetchClusterStatus(cluster, timeout);
    }
    const bool is_final =
        status.ok() ? IsFullyRedundant(*status) : !absl::IsDeadlineExceeded(status.status());
    if (is_final || std::chrono::steady_clock::now() >= deadline) return status;
    if (!status.ok()) progress.PrintText(GetMessage(status.status()));
    std::this_thread::sleep_for(500ms);
  }
}

// Returns the fields of the status that are known without an answer.
Json DescribeMissingStatus(const Status& error) {
  pb::ClusterStatus status;
  const Problem problem{.kind = ProblemKind::kMetadataUnavailable, .detail = GetMessage(error)};
  EncodeProblems({problem}, status);
  const Json all_fields = ConvertToJson(status);
  Json document = {{"health", "unavailable"}};
  for (const char* name : {"problems", "severity", "problem_details", "problem_counts"}) {
    document[name] = all_fields[name];
  }
  return document;
}

Status PrintStatus(const GlobalOptions& global, bool wait) {
  PETAL_ASSIGN_OR_RETURN(const ClusterOptions cluster, global.LoadCluster());
  const Duration timeout = global.is_timeout_explicit ? global.timeout : kDefaultTimeout;
  const StatusOr<pb::ClusterStatus> status =
      wait ? WaitForRedundancy(global, cluster) : FetchClusterStatus(cluster, timeout);
  if (!status.ok()) {
    PrintResult(global.json, DescribeMissingStatus(status.status()), "");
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
