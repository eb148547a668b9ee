#include "storage/scheduling/repair_share.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace petal {
namespace {

// Records for each foreground request. It binds where the clients slow down with the device.
constexpr double kMaxRateFraction = 0.3;
// A transfer starts behind at most this multiple of the usual queue.
constexpr double kMaxQueueFactor = 1.25;
constexpr double kMaxRecordCount = 128;
// The usual queue is a mean over this time, and over at least this many requests.
constexpr double kAveragingSeconds = 5;
constexpr double kAveragingRequestCount = 256;
// Outlasts the pause between two copies.
constexpr Duration kRepairMemory = 10s;

}  // namespace

void RepairShare::RecordRequest(Time now, double mean_count) {
  const double seconds = ToSeconds(now - std::exchange(request_time_, now));
  recent_count_ = std::lerp(recent_count_, mean_count,
                            std::min(seconds / kAveragingSeconds, 1 / kAveragingRequestCount));
  usual_count_ = now < repair_end_time_ ? std::min(usual_count_, recent_count_) : recent_count_;
  credit_ = std::min(credit_ + kMaxRateFraction, 2 * GetTransferSize());
}

void RepairShare::RecordTransfer(Time now, double record_count) {
  repair_end_time_ = now + kRepairMemory;
  credit_ = std::max(credit_ - record_count, -GetTransferSize());
}

bool RepairShare::MayStartTransfer(double outstanding_count) const {
  return credit_ > 0 && outstanding_count <= kMaxQueueFactor * usual_count_;
}

double RepairShare::GetTransferSize() const { return std::min(usual_count_, kMaxRecordCount); }

}  // namespace petal
