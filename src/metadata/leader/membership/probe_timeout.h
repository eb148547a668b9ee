#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/units.h"
#include "protocol/identifiers.h"
#include "protocol/peer_probe.h"

namespace petal {

// Derives a server's timeout from the slowest recent answers of other servers: of two on its host,
// or of a tenth of the cluster and at least two. Bypassing one slow server helps, but bypassing
// many moves their load and their connections to the rest, which then time out too.
class ProbeTimeout {
 public:
  static constexpr Duration kMemory = 4s;

  ProbeTimeout(Duration min_timeout, Duration max_timeout)
      : min_timeout_(min_timeout), max_timeout_(max_timeout) {}

  void RecordAnswer(ServerId server, const std::string& address, Duration latency, Time now) {
    if (kLateFactor * latency <= min_timeout_) return;
    Answer& slowest = slow_answers_[server];
    if (latency > slowest.latency || now - slowest.time > kMemory / 2)
      slowest = {GetHost(address), latency, now};
  }

  // `server_count` is the size of the cluster.
  Duration GetTimeout(ServerId server, const std::string& address, size_t server_count, Time now) {
    std::erase_if(slow_answers_,
                  [&](const auto& entry) { return now - entry.second.time > kMemory; });
    const std::string host = GetHost(address);
    std::vector<Duration> cluster_latencies;
    std::vector<Duration> host_latencies;
    for (const auto& [peer, answer] : slow_answers_) {
      if (peer == server) continue;
      cluster_latencies.push_back(answer.latency);
      if (answer.host == host) host_latencies.push_back(answer.latency);
    }
    const Duration latency =
        std::max(SelectSlowest(host_latencies, 2),
                 SelectSlowest(cluster_latencies, std::max<size_t>(2, server_count / 10)));
    return std::clamp(kLateFactor * latency, min_timeout_, max_timeout_);
  }

 private:
  struct Answer {
    std::string host;
    Duration latency{};
    Time time;
  };

  static std::string GetHost(const std::string& address) {
    return address.substr(0, address.rfind(':'));
  }

  // `rank` starts at 1. Returns zero if there are fewer latencies.
  static Duration SelectSlowest(std::vector<Duration>& latencies, size_t rank) {
    if (latencies.size() < rank) return Duration::zero();
    const auto selected = latencies.begin() + static_cast<ptrdiff_t>(rank - 1);
    std::ranges::nth_element(latencies, selected, std::greater());
    return *selected;
  }

  const Duration min_timeout_;
  const Duration max_timeout_;
  std::map<ServerId, Answer> slow_answers_;
};

}  // namespace petal
