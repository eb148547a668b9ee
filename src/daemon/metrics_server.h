#pragma once

#include <functional>
#include <string>
#include <thread>
#include <vector>

#include "base/metrics.h"
#include "base/status.h"

namespace petal {

// Passes the metrics of one thread to a sink. It must run on that thread.
using MetricsReporter = std::function<void(MetricSink&)>;
// Called on the HTTP thread for each scrape. It runs the given function on the thread that owns the
// metrics, or drops it if that thread has stopped.
using MetricsSource = std::function<void(std::function<void(const MetricsReporter&)>)>;

// Serves http://ADDRESS/metrics in the Prometheus text format on a thread that sleeps between
// scrapes. Destroying the result frees the port. `address` is "IP:PORT" or "[IPV6]:PORT".
StatusOr<std::jthread> StartMetricsServer(const std::string& address,
                                          std::vector<MetricsSource> sources);

}  // namespace petal
