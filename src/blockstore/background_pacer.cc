#include "blockstore/background_pacer.h"

#include "runtime/future.h"

namespace petal::blockstore {
namespace {

// The device is sampled this often in one idle time. At half utilization, all samples find it free
// once in 256 times.
constexpr int kSampleCount = 8;
constexpr int kPauseFactor = 100;

}  // namespace

Task<> BackgroundPacer::BeginStep() {
  // Lets the event loop receive requests between steps that need no I/O.
  co_await Sleep(loop_, 1us);
  if (activity_.GetRequestCount() != request_count_) {
    int free_sample_count = 0;
    int idle_sample_count = 0;
    while (idle_sample_count < kSampleCount &&
           (free_sample_count < kSampleCount || loop_.GetTime() < resume_time_)) {
      request_count_ = activity_.GetRequestCount();
      co_await Sleep(loop_, idle_time_ / kSampleCount);
      const bool is_busy = activity_.IsDeviceBusy();
      const bool has_new_requests = activity_.GetRequestCount() != request_count_;
      free_sample_count = is_busy ? 0 : free_sample_count + 1;
      idle_sample_count = is_busy || has_new_requests ? 0 : idle_sample_count + 1;
    }
  }
  request_count_ = activity_.GetRequestCount();
  step_start_time_ = loop_.GetTime();
}

Duration BackgroundPacer::EndStep() {
  const Duration duration = loop_.GetTime() - step_start_time_;
  resume_time_ = loop_.GetTime() + kPauseFactor * duration;
  return duration;
}

}  // namespace petal::blockstore
