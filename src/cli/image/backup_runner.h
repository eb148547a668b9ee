#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>

#include "cli/command_line.h"
#include "client/backup/backup_session.h"
#include "runtime/uring/uring_loop.h"

namespace petal {

// Names a temporary gateway, disk or snapshot.
std::string MakeTemporaryName(const char* prefix);

// Runs a BackupSession on a thread of its own, so that its gateway keeps answering while the
// calling thread blocks on a file.
class BackupRunner {
 public:
  using Command = std::function<Task<Status>(BackupSession&)>;

  // `title` is for the progress report.
  BackupRunner(const GlobalOptions& global, const char* gateway_prefix, std::string title)
      : global_(global),
        gateway_name_(MakeTemporaryName(gateway_prefix)),
        title_(std::move(title)) {}

  // Calls `function(session, arguments...)`, and detaches what that has attached. Call it once.
  template <typename Result, typename... Parameters, typename... Arguments>
  StatusOr<Result> RunFunction(const std::string& disk,
                               Task<StatusOr<Result>> (*function)(BackupSession&, Parameters...),
                               Arguments&&... arguments) {
    StatusOr<Result> result;
    const Command command = [&](BackupSession& session) {
      return StoreResult(function(session, arguments...), result);
    };
    PETAL_RETURN_IF_ERROR(RunCommand(disk, command));
    return result;
  }

  // For that function: runs `call` on the calling thread, where a signal interrupts it.
  Task<Status> RunBlockingCall(std::function<Status()> call);

 private:
  template <typename Result>
  static Task<Status> StoreResult(Task<Result> task, Result& result) {
    result = co_await task;
    co_return result.status();
  }

  Status RunCommand(const std::string& disk, const Command& command);
  Status RunLoop(const std::string& disk, const Command& command);

  const GlobalOptions& global_;
  const std::string gateway_name_;
  const std::string title_;
  UringLoop* loop_ = nullptr;
  // For the last two fields.
  std::mutex mutex_;
  std::condition_variable changed_;
  std::function<void()> pending_call_;
  bool is_finished_ = false;
};

}  // namespace petal
