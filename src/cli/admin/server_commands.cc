#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <optional>
#include <thread>

#include "base/parse.h"
#include "cli/address.h"
#include "cli/admin/admin_command.h"
#include "cli/admin/format.h"
#include "cli/local/node.h"

namespace petal {
namespace {

StatusOr<pb::ServerInfo> FetchServer(const GlobalOptions& global, const std::string& name) {
  pb::AdminRequest request;
  request.mutable_list_servers();
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response, SendAdminRequest(global, request));
  const auto server = std::ranges::find(response.servers(), name, &pb::ServerInfo::name);
  if (server != response.servers().end()) return *server;
  return absl::NotFoundError(fmt::format("server {} was removed; see 'petal events'", name));
}

// Estimates the remaining time from the bytes that have left the server in `elapsed`.
std::string FormatDrainProgress(const ServerTotals& totals, uint64_t initial_bytes,
                                Duration elapsed) {
  std::string text =
      fmt::format("{} replicas and {} left", totals.replica_count, FormatSize(totals.used_bytes));
  if (totals.used_bytes < initial_bytes) {
    const double seconds = ToSeconds(elapsed) * static_cast<double>(totals.used_bytes) /
                           static_cast<double>(initial_bytes - totals.used_bytes);
    text += seconds < 120 ? fmt::format(", about {:.0f} s", seconds)
                          : fmt::format(", about {:.0f} min", seconds / 60);
  }
  return text;
}

// Polls until the server is empty or the drain is cancelled, with progress on standard error.
StatusOr<pb::ServerInfo> WaitWhileDraining(const GlobalOptions& global, const std::string& name) {
  const Time start_time = std::chrono::steady_clock::now();
  Duration next_report = 1s;
  std::optional<uint64_t> initial_bytes;
  while (true) {
    PETAL_ASSIGN_OR_RETURN(pb::ServerInfo server, FetchServer(global, name));
    const ServerTotals totals = SumDevices(server);
    // The data of a server that fails meanwhile is copied from its peers.
    const bool is_down = server.state() == "down" || server.state() == "expelled";
    if (is_down ? totals.replica_count == 0 : server.state() != "draining") return server;
    if (!initial_bytes) initial_bytes = totals.used_bytes;
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    if (elapsed >= next_report) {
      fmt::print(stderr, "Draining {}: {}\n", name,
                 FormatDrainProgress(totals, *initial_bytes, elapsed));
      next_report = elapsed + 5s;
    }
    std::this_thread::sleep_for(elapsed < 5s ? 100ms : 1s);
  }
}

Status DrainServer(const GlobalOptions& global, const pb::AdminRequest& request, bool no_wait) {
  PETAL_RETURN_IF_ERROR(SendAdminRequest(global, request).status());
  const std::string& name = request.drain_server().name();
  const bool wait = !no_wait && !request.drain_server().cancel();
  PETAL_ASSIGN_OR_RETURN(const pb::ServerInfo server,
                         wait ? WaitWhileDraining(global, name) : FetchServer(global, name));
  if (wait && server.state() == "up") {
    return absl::AbortedError(fmt::format(
        "server {} is {} and not drained; see 'petal events' for the cause", name, server.state()));
  }
  PrintResult(global.json, ConvertToJson(server),
              fmt::format("Server {} is {}.\n", name, server.state()));
  return absl::OkStatus();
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
    return CommandOutput{ConvertToJson(response)["servers"], devices->count() > 0
                                                                 ? FormatDeviceList(response)
                                                                 : FormatServerList(response)};
  });
}

void AddDrainCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "drain",
                       "Move all data off a server, and wait until it holds none");
  pb::AdminRequest& request = command.GetRequest();
  auto* action = request.mutable_drain_server();
  command.AddName("NODE", "The storage server", action->mutable_name());
  const CLI::Option* no_wait =
      command.GetApp().add_flag("--no-wait")->description("Return once the drain has started");
  command.GetApp().add_flag_callback(
      "--cancel", [action] { action->set_cancel(true); }, "Return the server to normal use");
  command.SetAction([&request, no_wait](const GlobalOptions& global) {
    return DrainServer(global, request, no_wait->count() > 0);
  });
}

void AddRemoveCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "remove",
                       "Remove a drained or dead server from the cluster");
  pb::AdminRequest& request = command.GetRequest();
  auto* action = request.mutable_remove_server();
  command.AddName("NODE", "The storage server", action->mutable_name());
  command.GetApp()
      .add_option("--device", *action->mutable_device(),
                  "Remove only this dead device of the server")
      ->type_name("PATH");
  command.SetAction([&request, action](const GlobalOptions& global) -> Status {
    PETAL_RETURN_IF_ERROR(SendAdminRequest(global, request).status());
    if (!action->device().empty()) {
      PrintResult(global.json, ConvertToJson(*action),
                  fmt::format("Removed device {} of {}.\n", action->device(), action->name()));
      return absl::OkStatus();
    }
    PrintResult(global.json, ConvertToJson(*action),
                fmt::format("Removed server {}.\n", action->name()));
    return MarkLocalServerRemoved(std::filesystem::path(global.config_path).parent_path(),
                                  action->name());
  });
}

void AddReplaceCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "replace",
                       "Replace a metadata server by a running one with an empty data directory");
  auto* action = command.GetRequest().mutable_replace_metadata_server();
  command.AddName("OLD", "HOST:PORT of the server that leaves", action->mutable_old_address());
  command.AddName("NEW", "HOST:PORT of the server that joins", [action](const std::string& text) {
    const Status status = ParseTcpAddress(text).status();
    if (!status.ok()) throw CLI::ValidationError(GetMessage(status));
    action->set_new_address(text);
  });
  command.SetFormatter([action](const pb::AdminResponse&) {
    return CommandOutput{
        ConvertToJson(*action),
        fmt::format("Replaced {} by {}. Update metadata_servers in every petal.toml.\n",
                    action->old_address(), action->new_address())};
  });
}

}  // namespace

void AddServerCommands(CommandLine& command_line) {
  CLI::App& root = command_line.GetRoot();
  CLI::App& group = *root.add_subcommand("server", "Manage storage servers");
  AddListCommand(command_line, group);
  AddDrainCommand(command_line, group);
  AddRemoveCommand(command_line, group);
  AddReplaceCommand(command_line,
                    *root.add_subcommand("metadata-server", "Manage metadata servers"));
}

}  // namespace petal
