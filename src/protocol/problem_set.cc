#include "protocol/problem_set.h"

namespace petal {
namespace {

constexpr uint32_t kMaxListedCountPerKind = 100;

}  // namespace

std::string FormatProblem(const pb::ProblemInfo& info) {
  return info.description() + ". " + info.remedy();
}

void EncodeProblems(const ProblemSet& problems, pb::ClusterStatus& status) {
  status.set_severity(GetSeverityName(
      problems.empty() ? Severity::kNone : GetDefinition(problems.begin()->kind).severity));
  pb::ProblemCount* total = nullptr;
  for (const Problem& problem : problems) {
    const std::string_view kind = GetDefinition(problem.kind).name;
    if (total == nullptr || total->kind() != kind) {
      total = status.add_problem_counts();
      total->set_kind(std::string(kind));
    }
    total->set_count(total->count() + 1);
    if (total->count() > kMaxListedCountPerKind) continue;
    const pb::ProblemInfo& info = *status.add_problem_details() = DescribeProblem(problem);
    status.add_problems(FormatProblem(info));
  }
}

}  // namespace petal
