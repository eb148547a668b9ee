#include "client/backup/backup_session.h"

#include <fmt/format.h>

#include <algorithm>

namespace petal {

BackupSession::BackupSession(EventLoop& loop, Network& network, BackupOptions options,
                             std::string disk_name)
    : loop_(loop),
      options_(std::move(options)),
      disk_name_(std::move(disk_name)),
      admin_(loop, network, options_.gateway.cluster),
      gateway_(loop, network, options_.gateway, options_.timeout) {}

Task<StatusOr<pb::DiskInfo>> BackupSession::FetchDisk() {
  pb::AdminRequest request;
  request.mutable_show_disk()->set_name(disk_name_);
  PETAL_CO_ASSIGN_OR_RETURN(const pb::AdminResponse response, co_await CallLeader(request));
  if (response.disks().empty()) co_return absl::InternalError("the leader has described no disk");
  co_return response.disks(0);
}

Task<StatusOr<std::shared_ptr<Disk>>> BackupSession::AttachExport(std::string snapshot) {
  const std::string name = GetExportName(snapshot);
  std::shared_ptr<Disk>& disk = attachments_[name];
  if (disk == nullptr) {
    PETAL_CO_ASSIGN_OR_RETURN(
        disk, co_await gateway_.AttachDisk(admin_, name, /*is_for_restore=*/snapshot.empty()));
  }
  co_return disk;
}

Task<Status> BackupSession::DetachAll() {
  Status status;
  for (const auto& entry : attachments_) {
    pb::AdminRequest request;
    request.mutable_detach_disk()->set_name(entry.first);
    request.mutable_detach_disk()->set_gateway(GetGatewayName());
    const StatusOr<pb::AdminResponse> response = co_await CallLeader(request);
    if (!absl::IsNotFound(response.status())) status.Update(response.status());
    // Each further request would wait as long. The leader or the next restore detaches the rest.
    if (absl::IsDeadlineExceeded(response.status())) break;
  }
  attachments_.clear();
  co_return status;
}

Task<> BackupSession::WatchWait(std::function<void(Status)> end_wait) {
  constexpr Duration kInterval = 50ms;
  const auto is_throttled = [](const auto& entry) {
    return entry.second != nullptr && entry.second->IsThrottled();
  };
  TaskScope credential_watcher;
  credential_watcher.Spawn(gateway_.WatchCredential(admin_, end_wait));
  // The count of intervals omits the time for which this process is suspended.
  for (Duration wait_time{}; wait_time < options_.request_timeout;) {
    co_await Sleep(loop_, kInterval);
    if (const Status status = CheckInterruption(); !status.ok()) co_return end_wait(status);
    if (!is_cleaning_up_ || std::ranges::none_of(attachments_, is_throttled))
      wait_time += kInterval;
  }
  end_wait(absl::DeadlineExceededError(
      "a disk request took longer than --timeout; check `petal status`"));
}

void BackupSession::IgnoreInterruptions() {
  is_cleaning_up_ = true;
  options_.check_interruption = nullptr;
  options_.request_timeout = options_.timeout;
}

void BackupSession::ReportScanPosition(uint64_t offset, uint64_t size) const {
  if (options_.on_progress && total_bytes_ == 0) options_.on_progress(offset, size);
}

void BackupSession::AddDoneBytes(uint64_t byte_count) {
  done_bytes_ += byte_count;
  if (options_.on_progress) options_.on_progress(done_bytes_, total_bytes_);
}

StatusOr<int> FindSnapshotIndex(const pb::DiskInfo& disk, const std::string& name) {
  const auto snapshot = std::ranges::find(disk.snapshots(), name, &pb::SnapshotInfo::name);
  if (snapshot != disk.snapshots().end())
    return static_cast<int>(snapshot - disk.snapshots().begin());
  return absl::NotFoundError(
      fmt::format("unknown snapshot \"{0}@{1}\"; `petal snapshot list {0}` shows the snapshots",
                  disk.name(), name));
}

}  // namespace petal
