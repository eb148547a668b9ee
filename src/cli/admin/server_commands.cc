#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "base/parse.h"
#include "cli/admin/admin_call.h"
#include "cli/admin/admin_command.h"
#include "cli/admin/format.h"
#include "cli/local/node.h"
#include "cli/progress.h"
#include "cli/usage_error.h"
#include "protocol/error_codes.h"

namespace petal {
namespace {

void AddNotices(const pb::AdminResponse& response, CommandOutput& output) {
  const std::vector<std::string> notices(response.notices().begin(), response.notices().end());
  output.document["notices"] = notices;
  for (const std::string& notice : notices) output.text += notice + "\n";
}

const pb::ServerInfo& GetOnlyServer(const pb::AdminResponse& response) {
  return response.servers().empty() ? pb::ServerInfo::default_instance() : response.servers(0);
}

StatusOr<pb::ServerInfo> FetchServer(const GlobalOptions& global, const std::string& name) {
  pb::AdminRequest request;
  request.mutable_list_servers();
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response, SendAdminRequest(global, request));
  const auto server = std::ranges::find(response.servers(), name, &pb::ServerInfo::name);
  if (server != response.servers().end()) return *server;
  return MakeMissingObjectError(fmt::format("server {} was removed; see 'petal events'", name));
}

// The bytes and the time are those of all copies in the cluster, which compete for its devices.
Status PrintEvacuationProgress(const GlobalOptions& global, const pb::ServerInfo& server,
                               ProgressPrinter& progress) {
  if (!progress.IsDue()) return absl::OkStatus();
  PETAL_ASSIGN_OR_RETURN(const ClusterOptions cluster, global.LoadCluster());
  PETAL_ASSIGN_OR_RETURN(const auto status, FetchClusterStatus(cluster, global.timeout));
  std::string text = fmt::format("{} replicas to move; {}", SumDevices(server).replica_count,
                                 FormatRepairProgress(status));
  // A replica leaves only when its segment has all other copies.
  if (status.up_server_count() + 1 < status.server_count()) {
    text += "; some may wait until another server that is down is started or removed";
  }
  progress.PrintText(text);
  return absl::OkStatus();
}

// Copying can take hours, so only an explicit --timeout limits the wait for it.
Status CheckTimeout(const GlobalOptions& global, Time start_time, const pb::ServerInfo& server) {
  if (!global.is_timeout_explicit ||
      std::chrono::steady_clock::now() - start_time < global.timeout) {
    return absl::OkStatus();
  }
  return absl::DeadlineExceededError(fmt::format(
      "{} still has {} replicas after the timeout of {:g} s; the copying continues, so see "
      "'petal status' and repeat this command later",
      server.name(), SumDevices(server).replica_count, ToSeconds(global.timeout)));
}

// Repeats `request` until the server holds no replica. Returns false if `no_wait` ends that early.
StatusOr<bool> RemoveServer(const GlobalOptions& global, pb::AdminRequest request, bool no_wait) {
  const std::string name = request.remove_server().name();
  // The removal of a device does not wait for its copying.
  if (!request.remove_server().device().empty()) {
    PETAL_RETURN_IF_ERROR(SendAdminRequest(global, request).status());
    return true;
  }
  AssignIdempotencyKey(global, request);
  ProgressPrinter progress("Removing " + name);
  const Time start_time = std::chrono::steady_clock::now();
  GlobalOptions attempt = global;
  attempt.timeout = 1s;
  while (true) {
    Status status = SendAdminRequest(attempt, request).status();
    if (status.ok()) return true;
    if (!absl::IsDeadlineExceeded(status)) return status;
    const StatusOr<pb::ServerInfo> server = FetchServer(global, name);
    // The next attempt tells whether this request has removed it.
    if (absl::IsNotFound(server.status())) {
      PETAL_RETURN_IF_ERROR(SendAdminRequest(global, request).status());
      return true;
    }
    PETAL_RETURN_IF_ERROR(server.status());
    // An attempt also times out if it reaches no leader.
    if (no_wait && IsRemovalPending(status)) return false;
    PETAL_RETURN_IF_ERROR(CheckTimeout(global, start_time, *server));
    PETAL_RETURN_IF_ERROR(PrintEvacuationProgress(global, *server, progress));
  }
}

// Returns `server` with only its device `label`.
StatusOr<pb::ServerInfo> SelectDevice(pb::ServerInfo server, const std::string& label) {
  auto& devices = *server.mutable_devices();
  // The devices that it has replaced come earlier.
  const auto match =
      std::find_if(devices.rbegin(), devices.rend(),
                   [&](const pb::DeviceInfo& each) { return each.label() == label; });
  if (match == devices.rend()) {
    return MakeMissingObjectError(
        fmt::format("device {} of {} was removed; see 'petal events'", label, server.name()));
  }
  pb::DeviceInfo device = std::move(*match);
  devices.Clear();
  server.set_state(device.state());
  *devices.Add() = std::move(device);
  return server;
}

// As FetchServer. With a `label`, it has only that device, and that device's state.
StatusOr<pb::ServerInfo> FetchDrainSubject(const GlobalOptions& global, const std::string& name,
                                           const std::string& label) {
  PETAL_ASSIGN_OR_RETURN(pb::ServerInfo server, FetchServer(global, name));
  return label.empty() ? server : SelectDevice(std::move(server), label);
}

std::string DescribeSubject(const std::string& name, const std::string& label) {
  return label.empty() ? "server " + name : fmt::format("device {} of {}", label, name);
}

// Polls until the server or its device `label` is empty, or the drain is cancelled.
StatusOr<pb::ServerInfo> WaitWhileDraining(const GlobalOptions& global, const std::string& name,
                                           const std::string& label) {
  ProgressPrinter progress("Draining " + (label.empty() ? name : label));
  const Time start_time = std::chrono::steady_clock::now();
  for (Duration delay = 50ms;; delay = std::min<Duration>(delay + 20ms, 1s)) {
    PETAL_ASSIGN_OR_RETURN(pb::ServerInfo server, FetchDrainSubject(global, name, label));
    // The data of a server that fails meanwhile is copied from its peers.
    const bool is_down = server.state() == "down" || server.state() == "expelled";
    if (is_down ? SumDevices(server).replica_count == 0 : server.state() != "draining")
      return server;
    PETAL_RETURN_IF_ERROR(CheckTimeout(global, start_time, server));
    PETAL_RETURN_IF_ERROR(PrintEvacuationProgress(global, server, progress));
    std::this_thread::sleep_for(delay);
  }
}

// `subject` is a result of FetchDrainSubject.
void PrintSubjectState(const GlobalOptions& global, const pb::ServerInfo& subject,
                       const std::string& label) {
  Json document = label.empty() ? ConvertToJson(subject) : ConvertToJson(subject.devices(0));
  if (!label.empty()) document["server"] = subject.name();
  std::string text =
      fmt::format("{} is {}.\n", DescribeSubject(subject.name(), label), subject.state());
  text.front() = absl::ascii_toupper(text.front());
  PrintResult(global.json, document, text);
}

// An empty drain.device() stands for the whole server.
Status RunDrain(const GlobalOptions& global, const pb::AdminRequest::DrainDevice& drain,
                bool no_wait) {
  const std::string& name = drain.name();
  const std::string& label = drain.device();
  pb::AdminRequest request;
  if (label.empty()) {
    request.mutable_drain_server()->set_name(name);
    request.mutable_drain_server()->set_cancel(drain.cancel());
  } else {
    *request.mutable_drain_device() = drain;
  }
  PETAL_RETURN_IF_ERROR(SendAdminRequest(global, request).status());
  const bool wait = !no_wait && !drain.cancel();
  PETAL_ASSIGN_OR_RETURN(
      const pb::ServerInfo subject,
      wait ? WaitWhileDraining(global, name, label) : FetchDrainSubject(global, name, label));
  if (wait && (subject.state() == "up" || subject.state() == "maintenance")) {
    return absl::AbortedError(
        fmt::format("{} is {} and not drained; see 'petal events' for the cause",
                    DescribeSubject(name, label), subject.state()));
  }
  PrintSubjectState(global, subject, label);
  return absl::OkStatus();
}

void AddDeviceOption(AdminCommand& command, std::string& label, const std::string& description) {
  command.GetApp().add_option("--device", label, description)->type_name("PATH");
}

void AddListCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "list", "List the storage servers");
  command.GetRequest().mutable_list_servers();
  const CLI::Option* devices =
      command.GetApp().add_flag("--devices")->description("Print one row per device");
  command.SetFormatter([devices](pb::AdminResponse response) {
    // strverscmp puts storage-2 before storage-10.
    auto& servers = *response.mutable_servers();
    std::sort(servers.pointer_begin(), servers.pointer_end(), [](auto* left, auto* right) {
      return strverscmp(left->name().c_str(), right->name().c_str()) < 0;
    });
    for (pb::ServerInfo& server : servers) {
      auto& infos = *server.mutable_devices();
      std::stable_sort(infos.pointer_begin(), infos.pointer_end(), [](auto* left, auto* right) {
        return strverscmp(left->label().c_str(), right->label().c_str()) < 0;
      });
    }
    return CommandOutput{ConvertToJson(response)["servers"], devices->count() > 0
                                                                 ? FormatDeviceList(response)
                                                                 : FormatServerList(response)};
  });
}

void AddDrainCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "drain",
                       "Move all data off a server or a device, and wait until it holds none");
  auto* action = command.GetRequest().mutable_drain_device();
  command.AddName("NODE", "The storage server", action->mutable_name());
  AddDeviceOption(command, *action->mutable_device(), "Drain only this device of the server");
  const CLI::Option* no_wait =
      command.GetApp().add_flag("--no-wait")->description("Return once the drain has started");
  command.GetApp().add_flag_callback(
      "--cancel", [action] { action->set_cancel(true); },
      "Return the server or device to normal use");
  command.SetAction([action, no_wait](const GlobalOptions& global) {
    return RunDrain(global, *action, no_wait->count() > 0);
  });
}

void AddRemoveCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(
      command_line, group, "remove",
      "Remove a drained or dead server, and wait until its data has all copies elsewhere");
  pb::AdminRequest& request = command.GetRequest();
  auto* action = request.mutable_remove_server();
  command.AddName("NODE", "The storage server", action->mutable_name());
  AddDeviceOption(command, *action->mutable_device(),
                  "Remove only this drained or dead device of the server");
  const CLI::Option* no_wait =
      command.GetApp()
          .add_flag("--no-wait")
          ->description("Return once the copying has started; repeat the command later");
  command.SetAction([&request, action, no_wait](const GlobalOptions& global) -> Status {
    PETAL_ASSIGN_OR_RETURN(const bool is_removed,
                           RemoveServer(global, request, no_wait->count() > 0));
    const bool is_server = action->device().empty();
    const std::string subject = DescribeSubject(action->name(), action->device());
    Json document = ConvertToJson(*action);
    document["removed"] = is_removed;
    PrintResult(
        global.json, document,
        is_removed
            ? fmt::format("Removed {}.\n", subject)
            : fmt::format("The data of {} is being copied. Repeat this command later.\n", subject));
    if (!is_removed || !is_server) return absl::OkStatus();
    // A newer server may have the name.
    if (*global.is_repetition && !absl::IsNotFound(FetchServer(global, action->name()).status()))
      return absl::OkStatus();
    return MarkLocalServerRemoved(std::filesystem::path(global.config_path).parent_path(),
                                  action->name());
  });
}

void AddDeviceAdditionCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "add-device",
                       "Add or replace a device of a running server");
  pb::AdminRequest& request = command.GetRequest();
  auto* action = request.mutable_add_device();
  command.AddName("NODE", "The storage server", action->mutable_name());
  command.AddName("PATH", "A formatted device or a blank file, as that server would list it",
                  action->mutable_device());
  command.SetAction([&request, action](const GlobalOptions& global) -> Status {
    PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response, SendAdminRequest(global, request));
    PETAL_ASSIGN_OR_RETURN(const pb::ServerInfo subject,
                           SelectDevice(GetOnlyServer(response), action->device()));
    PrintSubjectState(global, subject, action->device());
    return absl::OkStatus();
  });
}

void AddMaintenanceCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "maintenance",
                       "Hand over a server's work, and postpone its re-mirroring");
  pb::AdminRequest& request = command.GetRequest();
  auto* action = request.mutable_set_maintenance();
  command.AddName("NODE", "The storage server", action->mutable_name());
  const auto duration = std::make_shared<Duration>();
  CLI::Option* end =
      command.GetApp().add_flag("--end,--cancel")->description("End the maintenance now");
  AddDurationOption(command.GetApp(), "--duration", *duration,
                    "The time from now after which a server that is still down is re-mirrored")
      ->excludes(end);
  command.SetAction([&request, action, duration, end](const GlobalOptions& global) -> Status {
    if (end->count() == 0 && *duration < 1s)
      return MakeUsageError("give a --duration of at least 1s, or --end");
    action->set_duration_ms(*duration / 1ms);
    PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response, SendAdminRequest(global, request));
    CommandOutput output{
        ConvertToJson(GetOnlyServer(response)),
        end->count() != 0 ? fmt::format("Server {} is not in maintenance.\n", action->name())
                          : fmt::format("Server {} is in maintenance for {}, and can be stopped.\n",
                                        action->name(), FormatDuration(*duration))};
    AddNotices(response, output);
    PrintResult(global.json, output.document, output.text);
    return absl::OkStatus();
  });
}

void AddTrustCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "trust",
                       "State that running servers were not restored from images or copies");
  auto* action = command.GetRequest().mutable_trust_servers();
  command.GetApp()
      .add_option_function<std::vector<std::string>>(
          "NODE",
          [action](const auto& names) { action->mutable_names()->Add(names.begin(), names.end()); },
          "The storage or metadata servers that `petal status` names")
      ->check(CheckPrintableName)
      ->required();
  command.SetFormatter([action](const pb::AdminResponse& response) {
    CommandOutput output{ConvertToJson(*action), fmt::format("Trusted the present start of {}.\n",
                                                             fmt::join(action->names(), ", "))};
    AddNotices(response, output);
    return output;
  });
}

}  // namespace

void AddServerCommands(CommandLine& command_line) {
  CLI::App& group = *command_line.GetRoot().add_subcommand("server", "Manage storage servers");
  AddListCommand(command_line, group);
  AddDeviceAdditionCommand(command_line, group);
  AddDrainCommand(command_line, group);
  AddMaintenanceCommand(command_line, group);
  AddRemoveCommand(command_line, group);
  AddTrustCommand(command_line, group);
}

}  // namespace petal
