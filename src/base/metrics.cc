#include "base/metrics.h"

namespace petal {

void RequestStatistics::Report(MetricSink& sink, const std::string& prefix, MetricLabels labels,
                               const char* operation) const {
  labels.emplace_back("operation", operation);
  sink.AddCounter(prefix + "_requests_total", "Completed client requests.", labels,
                  static_cast<double>(latency.GetCount()));
  sink.AddCounter(prefix + "_request_bytes_total", "Bytes of completed client requests.", labels,
                  static_cast<double>(byte_count));
  sink.AddHistogram(prefix + "_request_duration_seconds",
                    "Time from the arrival of a client request to its completion.", labels,
                    latency);
}

}  // namespace petal
