#pragma once

#include <spdlog/async.h>
#include <spdlog/spdlog.h>

#include <memory>
#include <vector>

namespace petal {

// Writes the log from its own thread while it exists, because the log may be on a slow disk, which
// must not stall an event loop. A flood loses old lines.
class BackgroundLog {
 public:
  BackgroundLog() {
    const std::vector<spdlog::sink_ptr>& sinks = direct_logger_->sinks();
    spdlog::set_default_logger(
        std::make_shared<spdlog::async_logger>("daemon", sinks.begin(), sinks.end(), thread_,
                                               spdlog::async_overflow_policy::overrun_oldest));
    spdlog::set_level(direct_logger_->level());
    spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%f%z %l: %v");
  }
  BackgroundLog(const BackgroundLog&) = delete;
  BackgroundLog& operator=(const BackgroundLog&) = delete;
  ~BackgroundLog() { spdlog::set_default_logger(direct_logger_); }

 private:
  static constexpr size_t kMaxQueuedLogLines = 1024;

  std::shared_ptr<spdlog::logger> direct_logger_ = spdlog::default_logger();
  std::shared_ptr<spdlog::details::thread_pool> thread_ =
      std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLogLines, 1);
};

}  // namespace petal
