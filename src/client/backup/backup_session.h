#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "client/temporary_gateway.h"
#include "runtime/future.h"

namespace petal {

struct BackupOptions {
  ClientOptions gateway;
  // For each administration request.
  Duration timeout{};
  // For each disk request.
  Duration request_timeout = Duration::max();
  // An error ends the present wait for a disk request. May be null, as may the next.
  std::function<Status()> check_interruption;
  std::function<void(uint64_t done_bytes, uint64_t total_bytes)> on_progress;
};

// One command's access to a disk and its snapshots, through a temporary gateway.
class BackupSession {
 public:
  BackupSession(EventLoop& loop, Network& network, BackupOptions options, std::string disk_name);

  EventLoop& GetLoop() const { return loop_; }
  const std::string& GetDiskName() const { return disk_name_; }
  const std::string& GetGatewayName() const { return options_.gateway.name; }
  // Returns "DISK@SNAPSHOT", or "DISK" for an empty `snapshot`.
  std::string GetExportName(const std::string& snapshot) const {
    return snapshot.empty() ? disk_name_ : disk_name_ + "@" + snapshot;
  }

  Task<StatusOr<pb::AdminResponse>> CallLeader(const pb::AdminRequest& request) {
    return admin_.Call(request, options_.timeout);
  }
  Task<StatusOr<pb::DiskInfo>> FetchDisk();
  Task<Status> WaitForRegistration() { return gateway_.WaitForRegistration(admin_); }

  // An empty `snapshot` selects the writable disk. Call DetachAll later, even if this fails.
  Task<StatusOr<std::shared_ptr<Disk>>> AttachExport(std::string snapshot);
  Task<Status> DetachAll();

  // Fails after an interruption, the revocation of the credential, or the request timeout. `Result`
  // is a Status or StatusOr.
  template <typename Result>
  Task<Result> WaitForResult(Future<Result> future) {
    PETAL_CO_RETURN_IF_ERROR(CheckInterruption());
    TaskScope watcher;
    if (!future.await_ready()) watcher.Spawn(WatchWait(future.GetSetter()));
    co_return co_await future;
  }
  // For a cleanup: later waits ignore interruptions, but end after `timeout`, which does not
  // count the time in which requests wait for the disk's limits.
  void IgnoreInterruptions();

  // The progress of a comparison, until bytes are planned.
  void ReportScanPosition(uint64_t offset, uint64_t size) const;
  void AddPlannedBytes(uint64_t byte_count) { total_bytes_ += byte_count; }
  void AddDoneBytes(uint64_t byte_count);

 private:
  Status CheckInterruption() const {
    return options_.check_interruption ? options_.check_interruption() : absl::OkStatus();
  }
  Task<> WatchWait(std::function<void(Status)> end_wait);

  EventLoop& loop_;
  BackupOptions options_;
  const std::string disk_name_;
  AdminClient admin_;
  TemporaryGateway gateway_;
  // By export name. An entry is null if its attach has failed.
  std::map<std::string, std::shared_ptr<Disk>> attachments_;
  bool is_cleaning_up_ = false;
  uint64_t done_bytes_ = 0;
  uint64_t total_bytes_ = 0;
};

// Returns the index of the snapshot `name` in disk.snapshots().
StatusOr<int> FindSnapshotIndex(const pb::DiskInfo& disk, const std::string& name);

}  // namespace petal
