#pragma once

#include "base/metrics.h"
#include "metadata/global_state.h"

namespace petal {

// Adds the metrics that every metadata server derives from its replica of the state.
void ReportStateMetrics(const GlobalState& state, MetricSink& sink);

// Adds the metrics that only the leader knows.
void ReportClusterMetrics(const pb::ClusterStatus& status, MetricSink& sink);

}  // namespace petal
