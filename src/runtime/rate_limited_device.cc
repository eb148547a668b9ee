#include "runtime/rate_limited_device.h"

#include <algorithm>
#include <map>
#include <utility>

namespace petal {
namespace {

Duration GetServiceTime(uint64_t amount, uint64_t amount_per_second) {
  if (amount_per_second == 0) return Duration::zero();
  return Duration(DivideRoundingUp(amount * std::nano::den, amount_per_second));
}

class RateLimitedDevice final : public Device {
 public:
  RateLimitedDevice(EventLoop& loop, std::unique_ptr<Device> device, DeviceRateLimit limit)
      : loop_(loop), limit_(std::move(limit)), timer_(loop), device_(std::move(device)) {}

  uint64_t GetSize() const override { return device_->GetSize(); }

  void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) override {
    device_->Read(offset, buffer, Enqueue(GetTransferTime(buffer.size()), std::move(on_done)));
  }

  void Write(uint64_t offset, ByteSpan data, StatusCallback on_done) override {
    device_->Write(offset, data, Enqueue(GetTransferTime(data.size()), std::move(on_done)));
  }

  void Flush(StatusCallback on_done) override {
    device_->Flush(Enqueue(Duration::zero(), std::move(on_done)));
  }

  bool HasBandwidthLimit() const override { return limit_.bytes_per_second != 0; }
  bool HasPendingOperation() const override { return device_->HasPendingOperation(); }
  bool SupportsDiscard() const override { return device_->SupportsDiscard(); }

  void Discard(uint64_t offset, uint64_t length, StatusCallback on_done) override {
    device_->Discard(offset, length, Enqueue(GetTransferTime(0), std::move(on_done)));
  }

  void ReportMetrics(MetricSink& sink, const MetricLabels& labels) const override {
    const Duration backlog = std::max(busy_until_ - loop_.GetTime(), Duration::zero());
    sink.AddCounter("device_busy_seconds_total",
                    "Service time consumed by the device's rate limit.", labels,
                    ToSeconds(reserved_time_ - backlog));
    device_->ReportMetrics(sink, labels);
  }

 private:
  struct Completion {
    StatusCallback on_done;
    Status status;
  };

  Duration GetTransferTime(uint64_t length) const {
    return std::max(GetServiceTime(1, limit_.operations_per_second),
                    GetServiceTime(length, limit_.bytes_per_second)) *
           (limit_.get_slowdown ? limit_.get_slowdown() : 1);
  }

  // Reserves `service_time` and returns a callback that delays `on_done` until it has elapsed.
  StatusCallback Enqueue(Duration service_time, StatusCallback on_done) {
    busy_until_ = std::max(busy_until_, loop_.GetTime()) + service_time;
    reserved_time_ += service_time;
    return
        [this, deadline = busy_until_, on_done = std::move(on_done)](const Status& status) mutable {
          const auto entry = completions_.emplace(deadline, Completion{std::move(on_done), status});
          if (entry == completions_.begin()) ScheduleNextCompletion();
        };
  }

  void ScheduleNextCompletion() {
    const Duration delay = completions_.begin()->first - loop_.GetTime();
    timer_.Start(std::max(delay, Duration::zero()), [this] {
      Completion completion = std::move(completions_.extract(completions_.begin()).mapped());
      if (!completions_.empty()) ScheduleNextCompletion();
      completion.on_done(completion.status);  // May destroy the device.
    });
  }

  EventLoop& loop_;
  DeviceRateLimit limit_;
  Time busy_until_;
  Duration reserved_time_{};
  std::multimap<Time, Completion> completions_;
  Timer timer_;
  std::unique_ptr<Device> device_;
};

}  // namespace

std::unique_ptr<Device> LimitDeviceRate(EventLoop& loop, std::unique_ptr<Device> device,
                                        DeviceRateLimit limit) {
  if (limit.operations_per_second == 0 && limit.bytes_per_second == 0) return device;
  return std::make_unique<RateLimitedDevice>(loop, std::move(device), std::move(limit));
}

}  // namespace petal
