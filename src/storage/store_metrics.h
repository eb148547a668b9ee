#pragma once

#include "base/metrics.h"
#include "storage/local_store.h"

namespace petal {

// Adds the metrics of `store` and of its device, labelled with the server and the device.
void ReportStoreMetrics(LocalStore& store, MetricSink& sink);

}  // namespace petal
