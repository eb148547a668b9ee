#include "daemon/background_log.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <spdlog/sinks/base_sink.h>

#include <algorithm>
#include <mutex>

#include "base/message_limiter.h"

namespace petal {
namespace {

constexpr size_t kMaxQueuedLineCount = 1024;
constexpr size_t kMaxLineLength = 2000;
constexpr int kKeyWordCount = 3;
constexpr MessageLimiter::Options kLimits{.max_count = 30, .interval = 1min, .max_key_count = 64};
constexpr auto kSummaryCheckInterval = 5s;

// Returns the first words that consist of letters. They identify the log statement, whereas
// numbers, addresses and paths are its arguments.
std::string GetMessageKey(const std::string& text) {
  std::string key;
  int word_count = 0;
  for (const absl::string_view word : absl::StrSplit(text, absl::ByAnyChar(" :;,"))) {
    if (word.empty() || !std::ranges::all_of(word, absl::ascii_isalpha)) continue;
    absl::StrAppend(&key, word, " ");
    if (++word_count == kKeyWordCount) break;
  }
  return key;
}

}  // namespace

// It precedes the queue, in which a flood would displace the other lines.
class BackgroundLog::LimitingSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  LimitingSink(const std::vector<spdlog::sink_ptr>& sinks,
               const std::shared_ptr<spdlog::details::thread_pool>& thread)
      : queue_(
            std::make_shared<spdlog::async_logger>("queue", sinks.begin(), sinks.end(), thread,
                                                   spdlog::async_overflow_policy::overrun_oldest)) {
    queue_->set_level(spdlog::level::trace);
    queue_->set_pattern("%Y-%m-%dT%H:%M:%S.%f%z %l: %v");
  }

  void WriteSummaries(Time now) {
    const std::lock_guard lock(mutex_);
    for (const std::string& summary : limiter_.TakeSummaries(now)) queue_->warn("{}", summary);
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    std::string text(message.payload.data(), std::min(message.payload.size(), kMaxLineLength));
    std::ranges::replace_if(text, absl::ascii_iscntrl, ' ');
    if (limiter_.AdmitMessage(GetMessageKey(text), text, std::chrono::steady_clock::now())) {
      queue_->log(message.time, message.source, message.level, text);
    }
  }

  void flush_() override { queue_->flush(); }

  std::shared_ptr<spdlog::logger> queue_;
  MessageLimiter limiter_{kLimits};
};

BackgroundLog::BackgroundLog()
    : direct_logger_(spdlog::default_logger()),
      thread_(std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, 1)),
      sink_(std::make_shared<LimitingSink>(direct_logger_->sinks(), thread_)),
      summary_worker_([this] { sink_->WriteSummaries(std::chrono::steady_clock::now()); },
                      kSummaryCheckInterval) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("daemon", sink_));
  spdlog::set_level(direct_logger_->level());
}

BackgroundLog::~BackgroundLog() {
  sink_->WriteSummaries(std::chrono::steady_clock::now() + kLimits.interval);
  spdlog::set_default_logger(direct_logger_);
}

}  // namespace petal
