#include "paxos/sqlite_storage.h"

#include <fmt/core.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <thread>
#include <utility>

#include "base/check.h"
#include "paxos/sqlite_table.h"
#include "runtime/files.h"

namespace petal::paxos {
namespace {

// The member state in the log file, and the snapshot in its own. Slots start at 1.
constexpr int64_t kSingletonKey = 0;
constexpr Duration kRetryInterval = 200ms;

// A thread that runs one job at a time. Destruction waits for a submitted job.
class Worker {
 public:
  void Submit(Callback job) {
    const std::scoped_lock lock(mutex_);
    PETAL_CHECK(job_ == nullptr);
    job_ = std::move(job);
    condition_.notify_one();
  }

  bool IsStopping() const { return thread_.get_stop_token().stop_requested(); }

 private:
  void RunJobs(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (condition_.wait(lock, stop_token, [this] { return job_ != nullptr; })) {
      Callback job = std::exchange(job_, nullptr);
      lock.unlock();
      job();
      lock.lock();
    }
  }

  std::mutex mutex_;
  std::condition_variable_any condition_;
  Callback job_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { RunJobs(stop_token); }};
};

class SqliteStorage final : public Storage {
 public:
  SqliteStorage(SqliteTable log_table, SqliteTable snapshot_table,
                std::function<void(Callback)> post_to_loop)
      : log_table_(std::move(log_table)),
        snapshot_table_(std::move(snapshot_table)),
        post_to_loop_(std::move(post_to_loop)) {}

  StatusOr<StorageImage> Load() override {
    PETAL_ASSIGN_OR_RETURN(auto log_rows, log_table_.ReadRows());
    PETAL_ASSIGN_OR_RETURN(auto snapshot_rows, snapshot_table_.ReadRows());
    StorageImage image;
    image.snapshot = std::move(snapshot_rows[kSingletonKey]);
    for (auto& [key, value] : log_rows) {
      (key == kSingletonKey ? image.member_state : image.entries[key]) = std::move(value);
    }
    return image;
  }

  void Commit(StorageBatch batch, Callback on_durable) override {
    log_worker_.Submit(
        [this, batch = std::move(batch), on_durable = std::move(on_durable)]() mutable {
          std::vector<SqliteTable::Row> rows(batch.entries.begin(), batch.entries.end());
          rows.emplace_back(kSingletonKey, batch.member_state);
          WriteRows(log_worker_, log_table_, rows, static_cast<int64_t>(batch.compacted_slot),
                    std::move(on_durable));
        });
  }

  void SaveSnapshot(std::shared_ptr<const std::string> snapshot, Callback on_durable) override {
    snapshot_worker_.Submit(
        [this, snapshot = std::move(snapshot), on_durable = std::move(on_durable)]() mutable {
          WriteRows(snapshot_worker_, snapshot_table_, {{kSingletonKey, *snapshot}}, 0,
                    std::move(on_durable));
        });
  }

 private:
  void WriteRows(const Worker& worker, SqliteTable& table,
                 const std::vector<SqliteTable::Row>& rows, int64_t last_deleted_key,
                 Callback on_durable) {
    Status status = table.WriteRows(rows, last_deleted_key);
    if (absl::IsResourceExhausted(status)) {
      spdlog::error(
          "cannot commit the Paxos state: {}; this server waits until its data directory has space",
          GetMessage(status));
    }
    while (absl::IsResourceExhausted(status)) {
      std::this_thread::sleep_for(kRetryInterval);
      if (worker.IsStopping()) return;
      status = table.WriteRows(rows, last_deleted_key);
    }
    if (!status.ok()) {
      // After a failed fsync the contents of the file are unknown, so a retry would prove nothing.
      AbortWithMessage(fmt::format("cannot commit the Paxos state: {}", GetMessage(status)));
    }
    post_to_loop_(
        [lifetime = std::weak_ptr(lifetime_), on_durable = std::move(on_durable)]() mutable {
          if (!lifetime.expired()) on_durable();
        });
  }

  SqliteTable log_table_;
  SqliteTable snapshot_table_;
  std::function<void(Callback)> post_to_loop_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  Worker log_worker_;
  Worker snapshot_worker_;
};

}  // namespace

StatusOr<std::unique_ptr<Storage>> OpenSqliteStorage(const std::string& directory,
                                                     std::function<void(Callback)> post_to_loop) {
  const std::filesystem::path path = directory;
  PETAL_RETURN_IF_ERROR(CreateDirectories(path));
  PETAL_ASSIGN_OR_RETURN(SqliteTable log_table, SqliteTable::Open(path / "paxos-log.db"));
  PETAL_ASSIGN_OR_RETURN(SqliteTable snapshot_table, SqliteTable::Open(path / "paxos-snapshot.db"));
  return std::make_unique<SqliteStorage>(std::move(log_table), std::move(snapshot_table),
                                         std::move(post_to_loop));
}

}  // namespace petal::paxos
