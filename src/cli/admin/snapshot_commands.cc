#include <fmt/format.h>

#include "cli/admin/admin_command.h"
#include "cli/admin/format.h"
#include "cli/image/backup_commands.h"

namespace petal {
namespace {

std::string CheckSnapshotName(const std::string& name) {
  return GetMessage(ParseSnapshotName(name).status());
}

Status CreateSnapshots(const GlobalOptions& global, const std::vector<std::string>& names) {
  pb::AdminRequest::CreateSnapshotGroup group;
  for (const std::string& name : names) {
    PETAL_ASSIGN_OR_RETURN(*group.add_members(), ParseSnapshotName(name));
  }
  pb::AdminRequest request;
  const Json document = names.size() == 1
                            ? ConvertToJson(*request.mutable_create_snapshot() = group.members(0))
                            : ConvertToJson(*request.mutable_create_snapshot_group() = group);
  PETAL_RETURN_IF_ERROR(SendAdminRequest(global, request).status());
  const char* noun = names.size() == 1 ? "snapshot" : "snapshots";
  PrintResult(global.json, document, fmt::format("Created {} {}.\n", noun, fmt::join(names, ", ")));
  return absl::OkStatus();
}

void AddSnapshotCreation(AdminCommand command) {
  const auto names = std::make_shared<std::vector<std::string>>();
  command.GetApp()
      .add_option("NAME", *names, "DISK@SNAPSHOT, for one disk or several")
      ->check(CheckPrintableName)
      ->check(CheckSnapshotName)
      ->required();
  command.SetAction(
      [names](const GlobalOptions& global) { return CreateSnapshots(global, *names); });
}

void AddSnapshotDeletion(AdminCommand command) {
  auto* action = command.GetRequest().mutable_delete_snapshot();
  command.AddName("NAME", "DISK@SNAPSHOT", [action](const std::string& name) {
    const auto parts = ParseSnapshotName(name);
    if (!parts.ok()) throw CLI::ValidationError(GetMessage(parts.status()));
    action->set_disk(parts->disk());
    action->set_snapshot(parts->snapshot());
  });
  command.SetFormatter([action](const pb::AdminResponse&) {
    const std::string name = action->disk() + "@" + action->snapshot();
    return CommandOutput{ConvertToJson(*action), fmt::format("Deleted snapshot {}.\n", name)};
  });
}

void AddSnapshotRenaming(AdminCommand command) {
  auto* action = command.GetRequest().mutable_rename_disk();
  command.AddName("NAME", "DISK@SNAPSHOT", action->mutable_name());
  command.GetApp().get_option("NAME")->check(CheckSnapshotName);
  command.AddName("NEW_NAME", "Its new name, without the disk's", action->mutable_new_name());
  command.SetFormatter([action](const pb::AdminResponse&) {
    return CommandOutput{ConvertToJson(*action), fmt::format("Renamed snapshot {} to {}.\n",
                                                             action->name(), action->new_name())};
  });
}

}  // namespace

void AddSnapshotCommands(CommandLine& command_line) {
  CLI::App& group = *command_line.GetRoot().add_subcommand("snapshot", "Manage snapshots");
  AddSnapshotCreation(
      {command_line, group, "create", "Take snapshots of disks at one instant, without copying"});

  AdminCommand list(command_line, group, "list", "List the snapshots of a disk");
  list.AddName("DISK", "The disk", list.GetRequest().mutable_show_disk()->mutable_name());
  list.GetRequest().mutable_show_disk()->set_measures_snapshots(true);
  list.SetFormatter([](const pb::AdminResponse& response) {
    const pb::DiskInfo& disk = GetOnlyDisk(response);
    return CommandOutput{ConvertToJson(disk)["snapshots"], FormatSnapshotList(disk)};
  });

  AddSnapshotRenaming({command_line, group, "rename", "Rename a detached snapshot"});
  AddSnapshotDeletion({command_line, group, "delete", "Delete a detached snapshot"});
  AddBackupCommands(command_line, group);
}

}  // namespace petal
