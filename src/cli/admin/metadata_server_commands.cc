#include <fmt/format.h>

#include <filesystem>

#include "cli/admin/admin_call.h"
#include "cli/admin/admin_command.h"
#include "cli/usage_error.h"
#include "daemon/address.h"
#include "protocol/metadata_members.h"
#include "runtime/staged_file.h"

namespace petal {
namespace {

Status ReplaceMetadataServer(const GlobalOptions& global, const pb::AdminRequest& request) {
  const pb::AdminRequest::ReplaceMetadataServer& action = request.replace_metadata_server();
  if (action.old_address() == action.new_address()) {
    return MakeUsageError(
        "OLD and NEW are equal; to reuse an address, start its server with an empty data "
        "directory, and it rejoins by itself");
  }
  PETAL_ASSIGN_OR_RETURN(const ClusterOptions cluster, global.LoadCluster());
  PETAL_ASSIGN_OR_RETURN(const auto status, FetchClusterStatus(cluster, global.timeout));
  // Only with a request ID can the leader tell a wrong OLD from the retry of a finished
  // replacement.
  if (global.request_id.empty() || !CheckIsMetadataServer(status, action.new_address()).ok())
    PETAL_RETURN_IF_ERROR(CheckIsMetadataServer(status, action.old_address()));
  PETAL_RETURN_IF_ERROR(SendAdminRequest(global, request).status());
  PrintResult(global.json, ConvertToJson(action),
              fmt::format("Replaced {} by {}. Update metadata_servers in every petal.toml.\n",
                          action.old_address(), action.new_address()));
  return absl::OkStatus();
}

Status WriteBackup(const GlobalOptions& global, const std::string& path, bool overwrite) {
  std::error_code error;
  if (path == "-" || std::filesystem::is_other(path, error))
    return MakeUsageError(fmt::format("FILE must name a regular file, not '{}'", path));
  PETAL_ASSIGN_OR_RETURN(StagedFile file, StagedFile::Create(path));
  pb::AdminRequest request;
  request.mutable_get_backup();
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response, SendAdminRequest(global, request));
  PETAL_RETURN_IF_ERROR(WriteAll(file.GetDescriptor(), path, response.backup()));
  PETAL_RETURN_IF_ERROR(file.Commit(overwrite));
  PrintResult(global.json, {{"file", path}, {"size_bytes", response.backup().size()}},
              fmt::format("Saved the global state to {}.\n", path));
  return absl::OkStatus();
}

void AddBackupCommand(CommandLine& command_line, CLI::App& group) {
  const auto path = std::make_shared<std::string>();
  const auto overwrite = std::make_shared<bool>();
  AdminCommand command(command_line, group, "backup", "Save the global state to a file");
  command.GetApp().add_option("FILE", *path, "The file to create")->required();
  command.GetApp().add_flag("--overwrite", *overwrite, "Replace FILE if it exists");
  command.SetAction(
      [=](const GlobalOptions& global) { return WriteBackup(global, *path, *overwrite); });
}

}  // namespace

void AddMetadataServerCommands(CommandLine& command_line) {
  CLI::App& group =
      *command_line.GetRoot().add_subcommand("metadata-server", "Manage metadata servers");
  AddBackupCommand(command_line, group);
  AdminCommand command(command_line, group, "replace",
                       "Replace a metadata server by a running one with an empty data directory");
  pb::AdminRequest& request = command.GetRequest();
  auto* action = request.mutable_replace_metadata_server();
  command.AddName("OLD", "HOST:PORT of the server that leaves", action->mutable_old_address());
  command.AddName("NEW", "HOST:PORT of the server that joins", [action](const std::string& text) {
    const Status status = ParseTcpAddress(text).status();
    if (!status.ok()) throw CLI::ValidationError(GetMessage(status));
    action->set_new_address(text);
  });
  command.SetAction(
      [&request](const GlobalOptions& global) { return ReplaceMetadataServer(global, request); });
}

}  // namespace petal
