#pragma once

#include <future>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "cli/image/interruption.h"
#include "client/temporary_gateway.h"
#include "runtime/uring/uring_loop.h"

namespace petal {

// A disk on a temporary gateway with a thread of its own, for a caller that blocks on files.
class ThreadedDisk {
 public:
  using Extents = std::vector<DiskExtent>;

  // Attaches `name` to the gateway `options.name`. The caller detaches it, even if this fails.
  static StatusOr<std::unique_ptr<ThreadedDisk>> Attach(const ClientOptions& options,
                                                        const std::string& name, Duration timeout);
  // Drops the pending requests.
  ~ThreadedDisk();

  uint64_t GetSize() const { return size_; }

  // See Disk. Pass the results to WaitForResult.
  std::future<Status> Write(uint64_t offset, std::string data);
  std::future<StatusOr<std::string>> Read(uint64_t offset, uint64_t length);
  std::future<StatusOr<Extents>> GetExtents(uint64_t offset, uint64_t length);

  // Without this call, WaitForResult waits through every failure of the cluster.
  void SetRequestTimeout(Duration timeout) { request_timeout_ = timeout; }

  // Fails if the command is interrupted or its credential is revoked, or after the request timeout.
  template <typename Result>
  Result WaitForResult(std::future<Result> future) const {
    constexpr Duration kPollInterval = 50ms;
    // The count of intervals omits the time for which this process is suspended.
    for (Duration wait_time{}; wait_time < request_timeout_; wait_time += kPollInterval) {
      PETAL_RETURN_IF_ERROR(CheckInterruption());
      if (future.wait_for(kPollInterval) == std::future_status::ready) return future.get();
      if (refusal_.wait_for(0s) == std::future_status::ready) return refusal_.get();
    }
    return absl::DeadlineExceededError(
        "a disk request took longer than --timeout; check `petal status`");
  }

 private:
  ThreadedDisk() = default;
  void Run(const ClientOptions& options, const std::string& name, Duration timeout,
           std::promise<Status> attached);
  // Runs `start(deliver)` on the thread, and returns what is passed to `deliver`.
  template <typename Result, typename Function>
  std::future<Result> PostRequest(Function start);

  // Set by the thread before Attach returns. They stay null if it fails.
  UringLoop* loop_ = nullptr;
  Disk* disk_ = nullptr;
  uint64_t size_ = 0;
  Duration request_timeout_ = Duration::max();
  std::promise<Status> refusal_promise_;
  const std::shared_future<Status> refusal_ = refusal_promise_.get_future();
  std::promise<void> stop_posted_;
  std::thread thread_;
};

}  // namespace petal
