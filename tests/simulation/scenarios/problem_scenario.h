#pragma once

#include "protocol/problem_kinds.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {

// A MirrorScenario that starts without problems.
class ProblemScenario : public MirrorScenario {
 protected:
  // Long enough for a problem's start or end to become an event.
  static constexpr Duration kReportDelay = 8s;

  using MirrorScenario::MirrorScenario;

  void SetUp() override;

  // After kReportDelay, expects the problem in the status, the metrics and the events. Its
  // description must contain `expected.detail`. A kind with its own events needs `own_event`, a
  // part of their text.
  void ExpectProblem(const Problem& expected, const std::string& own_event = "");
  // Waits until the cluster is healthy, and then for kReportDelay.
  void ExpectNoProblems();

  pb::ClusterStatus GetClusterStatus() { return cluster_.CallAdmin("get_status").value().status(); }
  std::vector<std::string> ListEvents();
  // The leader's gauges, each as `NAME LABEL=VALUE... VALUE`.
  std::vector<std::string> ListGauges();
};

}  // namespace petal
