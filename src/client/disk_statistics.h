#pragma once

#include <cstdint>
#include <string>

#include "base/metrics.h"

namespace petal {

// The requests to one disk and its snapshots, since they were attached to this gateway.
struct DiskStatistics {
  std::string name;
  RequestStatistics reads;
  RequestStatistics writes;
  RequestStatistics zeroes;
  uint64_t error_count = 0;
  uint64_t hedge_count = 0;

  void Report(MetricSink& sink, const std::string& gateway) const;
};

}  // namespace petal
