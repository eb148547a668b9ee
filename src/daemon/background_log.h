#pragma once

#include <spdlog/async.h>
#include <spdlog/details/periodic_worker.h>
#include <spdlog/spdlog.h>

#include <memory>

namespace petal {

// Writes the log from its own thread while it exists, because the log may be on a slow disk, which
// must not stall an event loop. It limits the rate of similar lines, so no caller has to.
class BackgroundLog {
 public:
  BackgroundLog();
  BackgroundLog(const BackgroundLog&) = delete;
  BackgroundLog& operator=(const BackgroundLog&) = delete;
  ~BackgroundLog();

 private:
  class LimitingSink;

  std::shared_ptr<spdlog::logger> direct_logger_;
  std::shared_ptr<spdlog::details::thread_pool> thread_;
  std::shared_ptr<LimitingSink> sink_;
  spdlog::details::periodic_worker summary_worker_;
};

}  // namespace petal
