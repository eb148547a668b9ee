#include "client/disk_statistics.h"

namespace petal {

void DiskStatistics::Report(MetricSink& sink, const std::string& gateway) const {
  const MetricLabels labels = {{"gateway", gateway}, {"disk", name}};
  reads.Report(sink, "disk", labels, "read");
  writes.Report(sink, "disk", labels, "write");
  zeroes.Report(sink, "disk", labels, "zero");
  sink.AddCounter("disk_errors_total", "Client requests that failed.", labels,
                  static_cast<double>(error_count));
  sink.AddCounter("disk_hedged_reads_total", "Slow reads that were also sent to another replica.",
                  labels, static_cast<double>(hedge_count));
  sink.AddCounter("disk_redirected_reads_total",
                  "Reads of a clone that asked its own replica before the parent.", labels,
                  static_cast<double>(redirected_read_count));
}

}  // namespace petal
