#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/metrics.h"
#include "base/status.h"

namespace petal {

struct RequestError {
  Status status;
  Time time;
};

// The requests to one disk and its snapshots, since they were attached to this gateway.
struct DiskStatistics {
  std::string name;
  RequestStatistics reads;
  RequestStatistics writes;
  RequestStatistics zeroes;
  uint64_t error_count = 0;
  uint64_t hedge_count = 0;
  uint64_t redirected_read_count = 0;
  // The last failure for lack of space, and the last for any other reason.
  std::optional<RequestError> space_error;
  std::optional<RequestError> other_error;

  void Report(MetricSink& sink, const std::string& gateway) const;
};

}  // namespace petal
