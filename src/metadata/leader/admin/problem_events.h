#pragma once

#include <string>
#include <vector>

#include "protocol/problem_set.h"

namespace petal {

// Turns successive sets of problems into events. A problem starts when two sets in a row have it,
// and ends when two in a row lack it. Those of one kind that start or end together share an event.
class ProblemEvents {
 public:
  std::vector<std::string> UpdateProblems(ProblemSet problems);

 private:
  ProblemSet latest_;
  ProblemSet started_;
};

}  // namespace petal
