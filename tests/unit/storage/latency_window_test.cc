#include "storage/scheduling/latency_window.h"

#include <gtest/gtest.h>

#include "simulation/environment/random.h"

namespace petal {
namespace {

// Returns the mean window if a write takes 1 to 1.5 ms, and waits for up to `max_unit_delay` for
// each unit of the window.
double GetMeanWindow(Duration max_unit_delay) {
  constexpr int kSampleCount = 5000;
  Random random(1);
  LatencyWindow window;
  const auto draw_idle_latency = [&] { return random.DrawDuration(1ms, 1500us); };
  for (int i = 0; i < kSampleCount; ++i) window.RecordIdleLatency(false, draw_idle_latency());
  double unit_sum = 0;
  for (int i = 0; i < kSampleCount; ++i) {
    const auto unit_count = static_cast<int>(window.GetUnitCount());
    const Duration delay = random.DrawDuration(0ms, unit_count * max_unit_delay);
    window.RecordLightLatency(false, false, draw_idle_latency() + delay, /*is_limiting=*/true);
    unit_sum += unit_count;
  }
  return unit_sum / kSampleCount;
}

TEST(LatencyWindowTest, DoesNotTryASecondUnitThatWouldExceedTheTarget) {
  EXPECT_LT(GetMeanWindow(900us), 1.05);
}

TEST(LatencyWindowTest, GrowsWhileUnitsAddLittleDelay) { EXPECT_GT(GetMeanWindow(10us), 50); }

}  // namespace
}  // namespace petal
