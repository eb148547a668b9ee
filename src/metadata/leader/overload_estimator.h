#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/units.h"

namespace petal {

// Lengthens a server's probe timeout while several servers on its host, or a tenth of all servers,
// answer slowly. Bypassing one slow server helps, but bypassing many moves their load and their
// connections to the rest, which then time out too.
class OverloadEstimator {
 public:
  explicit OverloadEstimator(Duration probe_timeout) : probe_timeout_(probe_timeout) {}

  void RecordAnswer(const std::string& address, Duration latency, Time now) {
    if (kMargin * latency <= probe_timeout_) return;
    Answer& slowest = slow_answers_[address];
    if (latency > slowest.latency || now - slowest.time > kMemory / 2) slowest = {latency, now};
  }

  // `server_count` is the size of the cluster.
  Duration GetProbeTimeout(const std::string& address, size_t server_count, Time now) {
    std::erase_if(slow_answers_,
                  [&](const auto& entry) { return now - entry.second.time > kMemory; });
    const bool is_widespread = slow_answers_.size() >= server_count / kServersPerSlowServer;
    const std::string host_prefix = address.substr(0, address.rfind(':') + 1);
    std::vector<Duration> latencies;
    for (const auto& [slow_address, answer] : slow_answers_) {
      if (is_widespread || slow_address.starts_with(host_prefix))
        latencies.push_back(answer.latency);
    }
    if (latencies.size() < kMinServerCount) return probe_timeout_;
    const auto quorum = latencies.begin() + (kMinServerCount - 1);
    std::ranges::nth_element(latencies, quorum, std::greater());
    return std::min(kMargin * *quorum, kMaxFactor * probe_timeout_);
  }

 private:
  static constexpr size_t kMinServerCount = 3;
  static constexpr size_t kServersPerSlowServer = 10;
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
