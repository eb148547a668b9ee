#include "storage/scheduling/repair_share.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/knob.h"

namespace petal {
namespace {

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
  credit_ = std::min(credit_ + KNOB("SHARE", 0.35), 2 * GetTransferSize());
}

void RepairShare::RecordTransfer(Time now, double record_count) {
  repair_end_time_ = now + kRepairMemory;
  credit_ = std::max(credit_ - record_count, -GetTransferSize());
}

bool RepairShare::MayStartTransfer(double outstanding_count) const {
  return credit_ > 0 && outstanding_count <= KNOB("GATE", 0.8) * usual_count_;
}

double RepairShare::GetTransferSize() const {
  return std::min(KNOB("SIZE", 1.5) * usual_count_, 128.0);
}

}  // namespace petal
