#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/units.h"

namespace petal {

// Lengthens the probe timeout while several servers answer slowly. Bypassing one slow server helps,
// but bypassing many moves their load and their connections to the rest, which then time out too.
class OverloadEstimator {
 public:
  explicit OverloadEstimator(Duration probe_timeout) : probe_timeout_(probe_timeout) {}

  void RecordAnswer(const std::string& address, Duration latency, Time now) {
    if (kMargin * latency <= probe_timeout_) return;
    Answer& slowest = slow_answers_[address];
    if (latency > slowest.latency || now - slowest.time > kMemory / 2) slowest = {latency, now};
  }

  Duration GetProbeTimeout(Time now) {
    std::erase_if(slow_answers_,
                  [&](const auto& entry) { return now - entry.second.time > kMemory; });
    if (slow_answers_.size() < kMinServerCount) return probe_timeout_;
    std::vector<Duration> latencies;
    latencies.reserve(slow_answers_.size());
    for (const auto& [address, answer] : slow_answers_) latencies.push_back(answer.latency);
    const auto quorum = latencies.begin() + (kMinServerCount - 1);
    std::ranges::nth_element(latencies, quorum, std::greater());
    return std::min(kMargin * *quorum, kMaxFactor * probe_timeout_);
  }

  bool IsOverloaded(Time now) { return GetProbeTimeout(now) > probe_timeout_; }

 private:
  static constexpr size_t kMinServerCount = 3;
  static constexpr int kMargin = 4;
  static constexpr int kMaxFactor = 4;
  static constexpr Duration kMemory = 4s;

  struct Answer {
    Duration latency = Duration::zero();
    Time time;
  };

  const Duration probe_timeout_;
  std::map<std::string, Answer> slow_answers_;
};

}  // namespace petal
