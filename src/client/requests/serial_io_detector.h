#pragma once

#include <algorithm>

#include "base/units.h"

namespace petal {

// Recognizes a disk whose user issues one request at a time, each as soon as the last is answered,
// as a database log does. Its rate depends on latency alone, much of which is the wake-up of
// sleeping threads, so threads poll for it. See journal/polling.md.
class SerialIoDetector {
 public:
  // Beyond these times, the wake-ups are too small a part to be worth polling.
  static constexpr Duration kMaxLatency = 1200us;
  static constexpr Duration kMaxThinkTime = 200us;

  void BeginRequest(Time now) {
    is_candidate_ = request_count_++ == 0 && now - end_time_ <= kMaxThinkTime;
    begin_time_ = now;
  }

  void EndRequest(Time now) {
    --request_count_;
    end_time_ = now;
    const bool is_serial = is_candidate_ && now - begin_time_ <= kMaxLatency;
    score_ = std::clamp(score_ + (is_serial ? 1 : -kPenalty), 0, 2 * kThreshold);
  }

  bool IsSerial() const { return score_ >= kThreshold; }

 private:
  // The score rises only while over three quarters of the requests are serial.
  static constexpr int kPenalty = 3;
  static constexpr int kThreshold = 16;

  uint32_t request_count_ = 0;
  bool is_candidate_ = false;
  int score_ = 0;
  Time begin_time_;
  Time end_time_;
};

}  // namespace petal
