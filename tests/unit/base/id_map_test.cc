#include "base/id_map.h"

#include <gtest/gtest.h>

#include <random>

namespace petal {
namespace {

TEST(IdMapTest, MatchesStdMap) {
  std::mt19937 random(1);
  IdMap<uint32_t, int> actual;
  std::map<uint32_t, int> expected;
  for (int step = 0; step < 20000; ++step) {
    // The keys include the lowest and the highest, and the map fills and empties in turns.
    const auto key = static_cast<uint32_t>(random() % 200 - 100);
    if (step / 2000 % 2 == 0 && random() % 2 == 0) {
      actual[key] = expected[key] = step;
    } else {
      actual.erase(key);
      expected.erase(key);
    }
    const IdMap<uint32_t, int> copy = actual;
    ASSERT_TRUE(copy == actual);
    ASSERT_TRUE(std::ranges::equal(actual, expected));
    ASSERT_EQ(actual.size(), expected.size());
    ASSERT_EQ(copy.find(key + 1),
              expected.contains(key + 1) ? copy.lower_bound(key + 1) : copy.end());
    ASSERT_EQ(std::distance(copy.lower_bound(key), copy.end()),
              std::distance(expected.lower_bound(key), expected.end()));
  }
}

}  // namespace
}  // namespace petal
