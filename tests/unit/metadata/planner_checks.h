#pragma once

#include <gtest/gtest.h>

#include "unit/metadata/planner_cluster.h"
#include "unit/metadata/planner_metrics.h"

namespace petal {

// Checks the rules that hold for every placement, and returns its metrics.
inline PlacementMetrics CheckPlacement(const PlannerCluster& cluster, double max_fill = 0.85) {
  PlacementMetrics metrics = MeasurePlacement(cluster.input);
  EXPECT_EQ(metrics.invalid_slot_count, 0);
  EXPECT_LE(metrics.max_scatter_width, kMaxScatterWidth);
  EXPECT_LE(metrics.max_store_fill, max_fill);
  return metrics;
}

}  // namespace petal
