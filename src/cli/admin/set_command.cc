#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <thread>

#include "cli/admin/admin_command.h"
#include "cli/copies_option.h"
#include "cli/progress.h"

namespace petal {
namespace {

int64_t CountThreeCopySegments(const pb::DiskInfo& disk) {
  return std::ranges::count_if(disk.segments(), [](const pb::SegmentInfo& segment) {
    return std::ranges::count(segment.replicas(), "current", &pb::ReplicaInfo::state) >=
           kMaxCopyCount;
  });
}

// Copying can take hours, so only an explicit --timeout limits the wait.
StatusOr<pb::DiskInfo> WaitForConversion(const GlobalOptions& global,
                                         const pb::AdminRequest::SetDisk& action) {
  ProgressPrinter progress("Converting " + action.name());
  const Time deadline = std::chrono::steady_clock::now() + global.timeout;
  for (Duration delay = 20ms;; delay = std::min<Duration>(delay + 20ms, 1s)) {
    PETAL_ASSIGN_OR_RETURN(pb::DiskInfo disk, FetchDisk(global, action.name()));
    if (disk.own_copy_count() != action.copy_count()) {
      if (*global.is_repetition) return disk;
      return absl::AbortedError(fmt::format("another command has set disk {} to {} copies",
                                            disk.name(), disk.own_copy_count()));
    }
    const int64_t three_copy_count = CountThreeCopySegments(disk);
    if (action.copy_count() == kMinCopyCount
            ? three_copy_count == 0
            : three_copy_count == disk.segments_size() &&
                  disk.min_current_copy_count() >= disk.copy_count()) {
      return disk;
    }
    const std::string text = fmt::format("{} of {} segments have three copies; the disk is {}",
                                         three_copy_count, disk.segments_size(), disk.health());
    if (global.is_timeout_explicit && std::chrono::steady_clock::now() >= deadline) {
      return absl::DeadlineExceededError(fmt::format(
          "after the timeout of {:g} s, {}; the conversion continues, so repeat this command later",
          ToSeconds(global.timeout), text));
    }
    progress.PrintText(text);
    std::this_thread::sleep_for(delay);
  }
}

Status SetDisk(const GlobalOptions& global, const pb::AdminRequest& request, bool no_wait) {
  const pb::AdminRequest::SetDisk& action = request.set_disk();
  PETAL_RETURN_IF_ERROR(SendAdminRequest(global, request).status());
  PETAL_ASSIGN_OR_RETURN(pb::DiskInfo disk, no_wait ? FetchDisk(global, action.name())
                                                    : WaitForConversion(global, action));
  disk.clear_segments();
  PrintResult(global.json, ConvertToJson(disk),
              fmt::format("Disk {} {} {} copies{}.\n", disk.name(),
                          no_wait ? "is being converted to" : "has", disk.own_copy_count(),
                          disk.copy_count() < disk.own_copy_count()
                              ? " of its own blocks, but an ancestor has fewer"
                              : ""));
  return absl::OkStatus();
}

}  // namespace

void AddSetCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "set",
                       "Change the number of copies of a disk and its snapshots, online");
  auto* action = command.GetRequest().mutable_set_disk();
  command.AddName("NAME", "The disk", action->mutable_name());
  AddCopiesOption(
      command.GetApp(), [action](uint32_t count) { action->set_copy_count(count); },
      "Copies of each block")
      ->required();
  const auto no_wait = std::make_shared<bool>();
  command.GetApp().add_flag("--no-wait", *no_wait, "Return once the conversion has started");
  command.SetAction([&request = command.GetRequest(), no_wait](const GlobalOptions& global) {
    return SetDisk(global, request, *no_wait);
  });
}

}  // namespace petal
