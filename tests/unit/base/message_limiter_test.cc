#include "base/message_limiter.h"

#include <gmock/gmock.h>

namespace petal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class MessageLimiterTest : public testing::Test {
 protected:
  int CountAdmitted(const std::string& key, int message_count) {
    int admitted_count = 0;
    for (int index = 0; index < message_count; ++index) {
      if (limiter_.AdmitMessage(key, key + std::to_string(index), now_)) ++admitted_count;
    }
    return admitted_count;
  }

  std::vector<std::string> AdvanceTime(Duration delay) {
    return limiter_.TakeSummaries(now_ += delay);
  }

  MessageLimiter limiter_{{.max_count = 3, .interval = 1min, .max_key_count = 2}};
  Time now_;
};

TEST_F(MessageLimiterTest, FloodGetsOneSummaryPerIntervalAndSparesOtherKeys) {
  EXPECT_EQ(CountAdmitted("a", 100), 3);
  EXPECT_EQ(CountAdmitted("b", 1), 1);
  EXPECT_THAT(AdvanceTime(59s), IsEmpty());
  EXPECT_THAT(AdvanceTime(1s),
              ElementsAre("97 similar messages were suppressed; the last was: a99"));
  EXPECT_EQ(CountAdmitted("a", 5), 0);
  EXPECT_THAT(AdvanceTime(1min),
              ElementsAre("5 similar messages were suppressed; the last was: a4"));
  EXPECT_THAT(AdvanceTime(1min), IsEmpty());
  EXPECT_TRUE(limiter_.IsEmpty());
  EXPECT_EQ(CountAdmitted("a", 5), 3);
}

TEST_F(MessageLimiterTest, KeysBeyondTheLimitShareOneBudget) {
  int admitted_count = 0;
  for (int key = 0; key < 1000; ++key) admitted_count += CountAdmitted(std::to_string(key), 1);
  EXPECT_EQ(admitted_count, 2 + 3);
}

}  // namespace
}  // namespace petal
