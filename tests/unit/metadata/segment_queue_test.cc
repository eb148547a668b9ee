#include "metadata/leader/reconfiguration/segment_queue.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "metadata/placement.h"

namespace petal {
namespace {

TEST(SegmentQueueTest, TakesSegmentsInTheCyclicOrderOfTemplates) {
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp)
  SegmentQueue queue;
  std::set<std::pair<uint32_t, SegmentId>> expected;
  std::pair<uint32_t, SegmentId> last_taken;
  for (int step = 0; step < 100'000; ++step) {
    const SegmentId id{static_cast<DiskId>(1 + random() % 9),
                       static_cast<uint32_t>(random() % 130)};
    const std::pair<uint32_t, SegmentId> entry(id.disk % 3, id);
    ASSERT_EQ(queue.Contains(id), expected.contains(entry));
    ASSERT_EQ(queue.IsEmpty(), expected.empty());
    if (expected.empty() || random() % 2 == 0) {
      queue.Add(entry.first, id);
      expected.insert(entry);
      continue;
    }
    const auto next = expected.upper_bound(last_taken);
    last_taken = expected.extract(next == expected.end() ? expected.begin() : next).value();
    ASSERT_EQ(queue.TakeNext(), last_taken.second);
  }
}

}  // namespace
}  // namespace petal
