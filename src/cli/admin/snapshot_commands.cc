#include <fmt/format.h>

#include "cli/admin/admin_command.h"
#include "cli/admin/format.h"

namespace petal {
namespace {

template <typename Action>
void AddSnapshotChange(AdminCommand command, Action* (pb::AdminRequest::*select_action)(),
                       const std::string& past_tense) {
  Action* action = (command.GetRequest().*select_action)();
  command.AddName("NAME", "DISK@SNAPSHOT", [action](const std::string& name) {
    const size_t separator = name.find('@');
    if (separator == std::string::npos) {
      throw CLI::ValidationError(
          fmt::format("'{0}' names no snapshot; use DISK@SNAPSHOT, such as {0}@monday", name));
    }
    action->set_disk(name.substr(0, separator));
    action->set_snapshot(name.substr(separator + 1));
  });
  command.SetFormatter([action, past_tense](const pb::AdminResponse&) {
    return CommandOutput{ConvertToJson(*action), fmt::format("{} snapshot {}@{}.\n", past_tense,
                                                             action->disk(), action->snapshot())};
  });
}

}  // namespace

void AddSnapshotCommands(CommandLine& command_line) {
  CLI::App& group = *command_line.GetRoot().add_subcommand("snapshot", "Manage snapshots");
  AddSnapshotChange({command_line, group, "create", "Take a snapshot of a disk, without copying"},
                    &pb::AdminRequest::mutable_create_snapshot, "Created");

  AdminCommand list(command_line, group, "list", "List the snapshots of a disk");
  list.AddName("DISK", "The disk", list.GetRequest().mutable_show_disk()->mutable_name());
  list.SetFormatter([](const pb::AdminResponse& response) {
    const pb::DiskInfo& disk = GetOnlyDisk(response);
    return CommandOutput{ConvertToJson(disk)["snapshots"], FormatSnapshotList(disk)};
  });

  AddSnapshotChange({command_line, group, "delete", "Delete a detached snapshot"},
                    &pb::AdminRequest::mutable_delete_snapshot, "Deleted");
}

}  // namespace petal
