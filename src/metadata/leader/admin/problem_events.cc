#include "metadata/leader/admin/problem_events.h"

#include <fmt/format.h>

#include <map>

namespace petal {
namespace {

constexpr size_t kMaxNamedSubjectCount = 10;

using ProblemsByKind = std::map<ProblemKind, std::vector<Problem>>;

std::string FormatSubjects(std::span<const Problem> problems) {
  std::vector<std::string> subjects;
  for (const Problem& problem : problems.first(std::min(problems.size(), kMaxNamedSubjectCount))) {
    std::vector<std::string> parts;
    if (!problem.disk.empty()) parts.push_back("disk " + problem.disk);
    if (!problem.device.empty()) parts.push_back("device " + problem.device);
    if (!problem.node.empty()) parts.push_back(problem.node);
    subjects.push_back(parts.empty() ? "the cluster" : fmt::to_string(fmt::join(parts, " on ")));
  }
  if (problems.size() > subjects.size()) {
    subjects.push_back(fmt::format("and {} more", problems.size() - subjects.size()));
  }
  return fmt::to_string(fmt::join(subjects, ", "));
}

}  // namespace

std::vector<std::string> ProblemEvents::UpdateProblems(ProblemSet problems) {
  ProblemsByKind starting;
  ProblemsByKind ending;
  for (const Problem& problem : problems) {
    if (GetDefinition(problem.kind).has_own_events || !latest_.contains(problem)) continue;
    if (started_.insert(problem).second) starting[problem.kind].push_back(problem);
  }
  std::erase_if(started_, [&](const Problem& problem) {
    if (problems.contains(problem) || latest_.contains(problem)) return false;
    ending[problem.kind].push_back(problem);
    return true;
  });
  latest_ = std::move(problems);

  std::vector<std::string> events;
  for (const auto& [kind, group] : ending) {
    events.push_back(
        fmt::format("{} has ended for {}", GetDefinition(kind).name, FormatSubjects(group)));
  }
  for (const auto& [kind, group] : starting) {
    std::string& text = events.emplace_back(fmt::format(
        "{}: {}", GetDefinition(kind).name, FormatProblem(DescribeProblem(group.front()))));
    if (group.size() == 1) continue;
    text += fmt::format(" It also affects {}.", FormatSubjects(std::span(group).subspan(1)));
  }
  return events;
}

}  // namespace petal
