#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/parse.h"
#include "cli/admin/admin_command.h"
#include "cli/progress.h"
#include "protocol/scrub_result.h"

namespace petal {
namespace {

constexpr Duration kHealthPollInterval = 200ms;

// The result changes whenever a cursor advances or ends.
std::pair<int, uint64_t> SumPositions(
    const google::protobuf::RepeatedPtrField<pb::ScrubCursor>& cursors) {
  uint64_t block_sum = 0;
  for (const pb::ScrubCursor& cursor : cursors) block_sum += cursor.next_block();
  return {cursors.size(), block_sum};
}

StatusOr<pb::ScrubResult> ScrubAllReplicas(const GlobalOptions& global, pb::AdminRequest request) {
  const std::string name = request.scrub_disk().name();
  PETAL_ASSIGN_OR_RETURN(const pb::DiskInfo disk, FetchDisk(global, name));
  ProgressPrinter progress("Scrubbing " + name);
  pb::ScrubResult total;
  Time progress_time = std::chrono::steady_clock::now();
  do {
    PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response, SendAdminRequest(global, request));
    AddScrubResult(response.scrub(), total);
    const Time now = std::chrono::steady_clock::now();
    if (SumPositions(total.cursors()) != SumPositions(request.scrub_disk().cursors()))
      progress_time = now;
    // A scrub waits for repair, so only an explicit --timeout limits it.
    if (global.is_timeout_explicit && !total.cursors().empty() &&
        now - progress_time > global.timeout) {
      return absl::DeadlineExceededError(
          fmt::format("the scrub of disk {} has made no progress for {:g} s; see 'petal status'",
                      name, ToSeconds(global.timeout)));
    }
    *request.mutable_scrub_disk()->mutable_cursors() = std::exchange(*total.mutable_cursors(), {});
    progress.PrintBytes(total.verified_bytes(), 2 * disk.used_bytes());
  } while (!request.scrub_disk().cursors().empty());
  return total;
}

bool IsIncomplete(const pb::ScrubResult& result) {
  return result.partly_compared_replica_count() + result.skipped_replica_count() != 0;
}

bool HasOnlyCurrentReplicas(const pb::SegmentInfo& segment) {
  return std::ranges::all_of(segment.replicas(), [](const pb::ReplicaInfo& replica) {
    return replica.state() == "current";
  });
}

// Returns whether all replicas of disk `name` can be compared before `deadline`.
bool WaitForReplicas(const GlobalOptions& global, const std::string& name, Time deadline) {
  while (std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kHealthPollInterval);
    const StatusOr<pb::DiskInfo> disk = FetchDisk(global, name);
    if (!disk.ok()) return false;
    if ((disk->health() == "ok" || disk->health() == "rebalancing") &&
        std::ranges::all_of(disk->segments(), HasOnlyCurrentReplicas)) {
      return true;
    }
  }
  return false;
}

// A short bypass or a move leaves a pass incomplete. Further passes start for up to --timeout.
StatusOr<pb::ScrubResult> ScrubUntilComplete(const GlobalOptions& global,
                                             const pb::AdminRequest& request) {
  PETAL_ASSIGN_OR_RETURN(pb::ScrubResult result, ScrubAllReplicas(global, request));
  const Time deadline = std::chrono::steady_clock::now() + global.timeout;
  while (IsIncomplete(result) && result.mismatched_replica_count() == 0 &&
         WaitForReplicas(global, request.scrub_disk().name(), deadline)) {
    const uint64_t damaged_count = result.damaged_block_count();
    const uint64_t restored_count = damaged_count - result.unrestored_block_count();
    PETAL_ASSIGN_OR_RETURN(result, ScrubAllReplicas(global, request));
    result.set_damaged_block_count(
        std::max(damaged_count, result.damaged_block_count() + restored_count));
  }
  return result;
}

Status ScrubDisk(const GlobalOptions& global, const pb::AdminRequest& request) {
  const std::string& name = request.scrub_disk().name();
  PETAL_ASSIGN_OR_RETURN(const pb::ScrubResult total, ScrubUntilComplete(global, request));
  std::string text = fmt::format("Verified {} in the replicas of disk {}.\n",
                                 FormatSize(total.verified_bytes()), name);
  if (total.damaged_block_count() != 0) {
    text += fmt::format("Restored {} of {} damaged copies of blocks from another replica.\n",
                        total.damaged_block_count() - total.unrestored_block_count(),
                        total.damaged_block_count());
  }
  Json document = ConvertToJson(total);
  document.erase("cursors");
  PrintResult(global.json, document, text);
  if (total.unrestored_block_count() != 0) {
    return absl::DataLossError(fmt::format(
        "disk {} has {} damaged copies of blocks that no reachable replica could restore; see "
        "'petal status'",
        name, total.unrestored_block_count()));
  }
  if (total.mismatched_replica_count() != 0) {
    return absl::DataLossError(
        fmt::format("{} replicas of disk {} differ from another intact copy; see 'petal status'",
                    total.mismatched_replica_count(), name));
  }
  if (IsIncomplete(total)) {
    return absl::FailedPreconditionError(fmt::format(
        "{} replicas were unreachable and {} not fully compared; scrub again when health is ok",
        total.skipped_replica_count(), total.partly_compared_replica_count()));
  }
  return absl::OkStatus();
}

}  // namespace

void AddScrubCommand(CommandLine& command_line, CLI::App& disk_group) {
  AdminCommand command(
      command_line, disk_group, "scrub",
      "Verify, compare and repair the copies of a disk now, and wait for the result");
  pb::AdminRequest& request = command.GetRequest();
  command.AddName("NAME", "The disk", request.mutable_scrub_disk()->mutable_name());
  command.SetAction([&request](const GlobalOptions& global) { return ScrubDisk(global, request); });
}

}  // namespace petal
