#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/histogram.h"

namespace petal {

using MetricLabels = std::vector<std::pair<std::string, std::string>>;

// Receives the present values of metrics. Components keep plain counters on their own thread, and
// pass them to a sink only when asked. `name` omits the prefix "petal_".
class MetricSink {
 public:
  virtual ~MetricSink() = default;

  virtual void AddCounter(const std::string& name, const char* help, const MetricLabels& labels,
                          double value) = 0;
  virtual void AddGauge(const std::string& name, const char* help, const MetricLabels& labels,
                        double value) = 0;
  virtual void AddHistogram(const std::string& name, const char* help, const MetricLabels& labels,
                            const Histogram& histogram) = 0;
};

// The completed requests of one kind.
struct RequestStatistics {
  Histogram latency;
  uint64_t byte_count = 0;

  void Record(Duration duration, uint64_t length) {
    latency.Record(duration);
    byte_count += length;
  }

  void Merge(const RequestStatistics& other) {
    latency.Merge(other.latency);
    byte_count += other.byte_count;
  }

  // Adds PREFIX_requests_total, PREFIX_request_bytes_total and PREFIX_request_duration_seconds.
  void Report(MetricSink& sink, const std::string& prefix, MetricLabels labels,
              const char* operation) const;
};

}  // namespace petal
