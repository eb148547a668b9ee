#include "metadata/leader/admin/problem_events.h"

#include <gmock/gmock.h>

namespace petal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(ProblemEventsTest, MassFailureIsOneEventAndASingleCheckIsNone) {
  ProblemSet problems;
  for (int index = 0; index < 12500; ++index) {
    problems.insert({.kind = ProblemKind::kDiskDegraded, .disk = "vm-" + std::to_string(index)});
  }
  ProblemEvents events;
  EXPECT_THAT(events.UpdateProblems(problems), IsEmpty());
  EXPECT_THAT(events.UpdateProblems({}), IsEmpty());
  EXPECT_THAT(events.UpdateProblems(problems), IsEmpty());
  EXPECT_THAT(events.UpdateProblems(problems), ElementsAre(HasSubstr("and 12489 more")));
  EXPECT_THAT(events.UpdateProblems(problems), IsEmpty());
  EXPECT_THAT(events.UpdateProblems({}), IsEmpty());
  EXPECT_THAT(events.UpdateProblems({}), ElementsAre(HasSubstr("disk_degraded has ended")));
}

}  // namespace
}  // namespace petal
