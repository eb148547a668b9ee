#include "metadata/leader/membership/probe_timeout.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

constexpr Time kNow(1h);

TEST(ProbeTimeoutTest, SlowServersLengthenOnlyTheTimeoutOfTheirHost) {
  ProbeTimeout timeout(15ms, 600ms);
  timeout.RecordAnswer(1, "host-1:1", 1s, kNow);
  timeout.RecordAnswer(2, "host-1:2", 3ms, kNow);
  EXPECT_EQ(timeout.GetTimeout(9, "host-1:9", 1000, kNow), 15ms);
  timeout.RecordAnswer(3, "host-1:3", 100ms, kNow);
  EXPECT_EQ(timeout.GetTimeout(9, "host-1:9", 1000, kNow), 400ms);
  EXPECT_EQ(timeout.GetTimeout(9, "host-10:9", 1000, kNow), 15ms);
  EXPECT_EQ(timeout.GetTimeout(9, "host-10:9", 20, kNow), 400ms);
  EXPECT_EQ(timeout.GetTimeout(9, "host-1:9", 1000, kNow + 5s), 15ms);
}

TEST(ProbeTimeoutTest, ThreadsOfOneServerDoNotLengthenItsTimeout) {
  ProbeTimeout timeout(15ms, 600ms);
  for (const char* address : {"host:1", "host:2", "host:3"})
    timeout.RecordAnswer(1, address, 130ms, kNow);
  timeout.RecordAnswer(2, "host:4", 1s, kNow);
  EXPECT_EQ(timeout.GetTimeout(1, "host:1", 12, kNow), 15ms);
  timeout.RecordAnswer(3, "host:5", 1s, kNow);
  EXPECT_EQ(timeout.GetTimeout(1, "host:1", 12, kNow), 600ms);
}

}  // namespace
}  // namespace petal
