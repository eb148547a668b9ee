#pragma once

#include <set>
#include <tuple>

#include "protocol/problem_kinds.h"

namespace petal {

struct ProblemOrder {
  bool operator()(const Problem& left, const Problem& right) const {
    return std::tie(left.kind, left.node, left.device, left.disk) <
           std::tie(right.kind, right.node, right.device, right.disk);
  }
};

// The most severe first. Of two problems that differ only in `detail`, it keeps the first.
using ProblemSet = std::set<Problem, ProblemOrder>;

// Returns the description and the remedy as one line.
std::string FormatProblem(const pb::ProblemInfo& info);

// Sets the fields `severity`, `problems`, `problem_details` and `problem_counts`.
void EncodeProblems(const ProblemSet& problems, pb::ClusterStatus& status);

}  // namespace petal
