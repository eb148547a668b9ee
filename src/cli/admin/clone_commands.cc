#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/parse.h"
#include "cli/admin/admin_command.h"
#include "cli/copies_option.h"
#include "cli/progress.h"
#include "client/clones/flatten_driver.h"
#include "runtime/tls/tls_network.h"
#include "runtime/uring/uring_loop.h"

namespace petal {
namespace {

StatusOr<pb::DiskInfo> FlattenDisk(const GlobalOptions& global, const std::string& name) {
  pb::AdminRequest start;
  start.mutable_flatten_disk()->set_name(name);
  PETAL_RETURN_IF_ERROR(SendAdminRequest(global, start).status());
  if (*global.is_repetition) {
    // The disk may be a newer clone, or the flatten may have ended.
    PETAL_ASSIGN_OR_RETURN(pb::DiskInfo disk, FetchDisk(global, name));
    if (!disk.has_flatten()) return disk;
    if (disk.flatten().state() == "cancelled")
      return absl::CancelledError("a later command has cancelled this flatten");
  }
  PETAL_ASSIGN_OR_RETURN(const ClusterOptions cluster, global.LoadCluster());
  PETAL_ASSIGN_OR_RETURN(const auto loop, UringLoop::Create());
  TlsNetwork network(*loop, cluster.tls);
  spdlog::set_level(spdlog::level::off);
  ProgressPrinter progress("Flattening " + name);
  uint64_t done_bytes = 0;
  Time progress_time = loop->GetTime();
  const auto on_progress = [&](const pb::DiskInfo& disk) {
    const pb::FlattenInfo& flatten = disk.flatten();
    progress.PrintBytes(flatten.done_bytes(), flatten.total_bytes());
    if (std::exchange(done_bytes, flatten.done_bytes()) != flatten.done_bytes())
      progress_time = loop->GetTime();
    if (loop->GetTime() - progress_time < global.timeout) return absl::OkStatus();
    return absl::DeadlineExceededError(
        fmt::format("the flatten of disk \"{}\" has made no progress within --timeout; check "
                    "`petal status`, and "
                    "run the command again to resume it",
                    name));
  };
  const ClientOptions gateway{
      .cluster = cluster,
      .name = fmt::format("flatten-{:08x}", static_cast<uint32_t>(loop->GetRandom()))};
  return loop->RunTask(DriveFlatten(*loop, network, gateway, name, global.timeout, on_progress));
}

void AddFlattenCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(
      command_line, group, "flatten",
      "Copy the parent's data into a clone and its snapshots, and unlink the parent");
  auto* action = command.GetRequest().mutable_flatten_disk();
  command.AddName("NAME", "The clone, which may be in use", action->mutable_name());
  command.GetApp().add_flag_callback(
      "--cancel", [action] { action->set_action(pb::AdminRequest::FlattenDisk::CANCEL); },
      "Stop a flatten; the clone keeps its parent and the copied data");
  command.SetAction([&request = command.GetRequest(),
                     action](const GlobalOptions& global) -> Status {
    const bool cancels = action->action() == pb::AdminRequest::FlattenDisk::CANCEL;
    if (cancels) PETAL_RETURN_IF_ERROR(SendAdminRequest(global, request).status());
    PETAL_ASSIGN_OR_RETURN(pb::DiskInfo disk,
                           (cancels ? FetchDisk : FlattenDisk)(global, action->name()));
    disk.clear_segments();
    PrintResult(global.json, ConvertToJson(disk),
                disk.parent().empty()
                    ? fmt::format("Disk {} has no parent now.\n", disk.name())
                    : fmt::format("Disk {} keeps its parent {}.\n", disk.name(), disk.parent()));
    return absl::OkStatus();
  });
}

}  // namespace

void AddCloneCommands(CommandLine& command_line, CLI::App& disk_group) {
  AdminCommand command(command_line, disk_group, "clone",
                       "Create a writable disk from a snapshot, without copying");
  auto* action = command.GetRequest().mutable_create_disk();
  command.AddName("SNAPSHOT", "DISK@SNAPSHOT, the parent", [action](const std::string& name) {
    if (name.empty()) throw CLI::ValidationError("SNAPSHOT", "expected DISK@SNAPSHOT");
    action->set_parent(name);
  });
  command.AddName("NAME", "The new disk", action->mutable_name());
  AddCopiesOption(command.GetApp(), [action](uint32_t count) { action->set_copy_count(count); });
  command.SetFormatter([](const pb::AdminResponse& response) {
    const pb::DiskInfo& disk = GetOnlyDisk(response);
    return CommandOutput{ConvertToJson(disk),
                         fmt::format("Created disk {} ({}) as a clone of {}.\n", disk.name(),
                                     FormatSize(disk.size_bytes()), disk.parent())};
  });
  AddFlattenCommand(command_line, disk_group);
}

}  // namespace petal
