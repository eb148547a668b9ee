#include <fmt/format.h>

#include "base/parse.h"
#include "cli/admin/admin_command.h"
#include "cli/admin/format.h"
#include "cli/copies_option.h"
#include "cli/image/image_commands.h"

namespace petal {
namespace {

void AddCreateCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "create", "Create a thin-provisioned disk");
  auto* action = command.GetRequest().mutable_create_disk();
  command.AddName("NAME", "The disk's name", action->mutable_name());
  command.AddSize("The size, such as 200G (units are powers of 1024)",
                  [action](uint64_t size) { action->set_size_bytes(size); });
  CLI::Option* slots = command.GetApp().add_option_function<uint32_t>(
      "--slots", [action](uint32_t count) { action->set_slot_count(count); },
      "The even number of slots in the disk's placement ring (default: automatic)");
  command.GetApp()
      .add_option("--ring-of", *action->mutable_ring_of(),
                  "Place it on the same devices as this disk")
      ->type_name("DISK")
      ->excludes(slots);
  AddCopiesOption(command.GetApp(), [action](uint32_t count) { action->set_copy_count(count); });
  command.SetFormatter([](const pb::AdminResponse& response) {
    const pb::DiskInfo& disk = GetOnlyDisk(response);
    return CommandOutput{ConvertToJson(disk), fmt::format("Created disk {} ({}).\n", disk.name(),
                                                          FormatSize(disk.size_bytes()))};
  });
}

void AddQueryCommands(CommandLine& command_line, CLI::App& group) {
  AdminCommand list(command_line, group, "list", "List the disks");
  list.GetRequest().mutable_list_disks();
  list.SetFormatter([](const pb::AdminResponse& response) {
    return CommandOutput{ConvertToJson(response)["disks"], FormatDiskList(response)};
  });

  AdminCommand show(command_line, group, "show", "Show a disk and the placement of its segments");
  show.AddName("NAME", "The disk", show.GetRequest().mutable_show_disk()->mutable_name());
  show.GetRequest().mutable_show_disk()->set_lists_clients(true);
  show.SetFormatter([](const pb::AdminResponse& response) {
    return CommandOutput{ConvertToJson(GetOnlyDisk(response)), FormatDisk(GetOnlyDisk(response))};
  });
}

void AddResizeCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "resize", "Grow a disk");
  auto* action = command.GetRequest().mutable_resize_disk();
  command.AddName("NAME", "The disk", action->mutable_name());
  command.AddSize("The new size, such as 400G",
                  [action](uint64_t size) { action->set_size_bytes(size); });
  command.GetApp().add_flag_callback(
      "--reconnect", [action] { action->set_reconnect(true); },
      "Close the disk's NBD connections, so that QEMU reconnects and reads the new size");
  command.SetFormatter([action](const pb::AdminResponse&) {
    return CommandOutput{
        ConvertToJson(*action),
        fmt::format("Resized disk {} to {}.\n", action->name(), FormatSize(action->size_bytes()))};
  });
}

void AddRenameCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "rename", "Rename a detached disk");
  auto* action = command.GetRequest().mutable_rename_disk();
  command.AddName("NAME", "The disk", action->mutable_name());
  command.AddName("NEW_NAME", "Its new name", action->mutable_new_name());
  command.SetFormatter([action](const pb::AdminResponse&) {
    return CommandOutput{ConvertToJson(*action), fmt::format("Renamed disk {} to {}.\n",
                                                             action->name(), action->new_name())};
  });
}

void AddDeleteCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "delete", "Delete a detached disk and its data");
  auto* action = command.GetRequest().mutable_delete_disk();
  command.AddName("NAME", "The disk", action->mutable_name());
  command.SetFormatter([action](const pb::AdminResponse&) {
    return CommandOutput{ConvertToJson(*action), fmt::format("Deleted disk {}.\n", action->name())};
  });
}

void AddDetachCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "detach", "End a gateway's export of a disk");
  auto* action = command.GetRequest().mutable_detach_disk();
  command.AddName("NAME", "DISK or DISK@SNAPSHOT", action->mutable_name());
  command.AddName("--gateway", "The gateway that exports it", action->mutable_gateway());
  const auto needs_no_client = std::make_shared<bool>();
  command.GetApp().add_flag("--if-unused", *needs_no_client, "Refuse if a client is connected");
  command.SetAction(
      [&request = command.GetRequest(), action, needs_no_client](const GlobalOptions& global) {
        pb::AdminRequest message = request;
        if (*needs_no_client) *message.mutable_detach_unused_disk() = *action;
        PETAL_RETURN_IF_ERROR(SendAdminRequest(global, message).status());
        PrintResult(global.json, ConvertToJson(*action),
                    fmt::format("Detached {} from {}.\n", action->name(), action->gateway()));
        return absl::OkStatus();
      });
}

// Combining replicas can take minutes, and the leader itself ends a recovery that makes no
// progress. So only an explicit --timeout limits the wait.
Status RecoverDisk(const GlobalOptions& global, pb::AdminRequest request) {
  AssignIdempotencyKey(global, request);
  while (true) {
    // This ends the wait without a leader. For a repetition, the disk need not exist.
    const Status query = FetchDisk(global, request.recover_disk().name()).status();
    if (!absl::IsNotFound(query)) PETAL_RETURN_IF_ERROR(query);
    Status status = SendAdminRequest(global, request).status();
    if (!absl::IsDeadlineExceeded(status) || global.is_timeout_explicit) return status;
  }
}

void AddRecoverCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "recover",
                       "Continue each unavailable segment from its newest reachable data");
  auto* action = command.GetRequest().mutable_recover_disk();
  command.AddName("NAME", "The disk", action->mutable_name());
  const auto is_accepted = std::make_shared<bool>();
  command.GetApp().add_flag("--accept-data-loss", *is_accepted,
                            "Required: writes that only unreachable replicas hold are lost");
  command.GetApp()
      .add_option_function<std::vector<std::string>>(
          "--give-up",
          [action](const std::vector<std::string>& servers) {
            action->mutable_given_up_servers()->Assign(servers.begin(), servers.end());
          },
          "Omit this server's version of each block whose newest version is unknown; repeatable")
      ->allow_extra_args(false)
      ->type_name("NODE");
  command.GetApp().add_flag_callback(
      "--gateway-stopped", [action] { action->set_is_gateway_stopped(true); },
      "State that the disconnected gateway process which last owned the disk has stopped");
  command.GetApp().add_flag_callback(
      "--include-clones", [action] { action->set_includes_clones(true); },
      "Accept the loss for the disk's clones too");
  command.GetApp().callback([is_accepted] {
    if (*is_accepted) return;
    throw CLI::ValidationError(
        "recovery can lose acknowledged writes; restart the missing servers instead, or add "
        "--accept-data-loss");
  });
  command.SetAction(
      [&request = command.GetRequest(), action](const GlobalOptions& global) -> Status {
        PETAL_RETURN_IF_ERROR(RecoverDisk(global, request));
        PrintResult(
            global.json, {{"name", action->name()}},
            fmt::format("Recovered disk {}. Check its file system before use.\n", action->name()));
        return absl::OkStatus();
      });
}

}  // namespace

void AddDiskCommands(CommandLine& command_line) {
  CLI::App& group = *command_line.GetRoot().add_subcommand("disk", "Manage virtual disks");
  AddCreateCommand(command_line, group);
  AddQueryCommands(command_line, group);
  AddResizeCommand(command_line, group);
  AddLimitCommand(command_line, group);
  AddSetCommand(command_line, group);
  AddCloneCommands(command_line, group);
  AddRenameCommand(command_line, group);
  AddDeleteCommand(command_line, group);
  AddAttachCommand(command_line, group);
  AddDetachCommand(command_line, group);
  AddImageCommands(command_line, group);
  AddScrubCommand(command_line, group);
  AddRecoverCommand(command_line, group);
}

}  // namespace petal
