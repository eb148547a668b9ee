#include "simulation/scenarios/problem_scenario.h"

#include <gmock/gmock.h>

namespace petal {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::Property;

struct GaugeRecorder final : MetricSink {
  void AddGauge(const std::string& name, const char* /*help*/, const MetricLabels& labels,
                double value) override {
    std::string& line = lines.emplace_back(name);
    for (const auto& [label, text] : labels) line += fmt::format(" {}={}", label, text);
    line += fmt::format(" {}", value);
  }
  void AddCounter(const std::string& /*name*/, const char* /*help*/, const MetricLabels& /*labels*/,
                  double /*value*/) override {}
  void AddHistogram(const std::string& /*name*/, const char* /*help*/,
                    const MetricLabels& /*labels*/, const Histogram& /*histogram*/) override {}

  std::vector<std::string> lines;
};

}  // namespace

void ProblemScenario::SetUp() {
  ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
  ExpectNoProblems();
}

void ProblemScenario::ExpectProblem(const Problem& expected, const std::string& own_event) {
  simulation_.RunFor(kReportDelay);
  const pb::ProblemInfo info = DescribeProblem(expected);
  const pb::ClusterStatus status = GetClusterStatus();
  SCOPED_TRACE(fmt::format("{} among: {}", info.kind(), fmt::join(status.problems(), "\n")));
  EXPECT_THAT(status.problem_details(),
              Contains(AllOf(Property(&pb::ProblemInfo::kind, info.kind()),
                             Property(&pb::ProblemInfo::node, expected.node),
                             Property(&pb::ProblemInfo::device, expected.device),
                             Property(&pb::ProblemInfo::disk, expected.disk),
                             Property(&pb::ProblemInfo::description, HasSubstr(expected.detail)))));
  EXPECT_THAT(ListGauges(),
              Contains(fmt::format("cluster_problem_info kind={} severity={} affected_node={} "
                                   "device={} disk={} remedy={} 1",
                                   info.kind(), info.severity(), expected.node, expected.device,
                                   expected.disk, info.remedy())));
  EXPECT_THAT(ListEvents(),
              Contains(AllOf(HasSubstr(own_event.empty() ? info.kind() + ":" : own_event),
                             HasSubstr(expected.node))));
}

void ProblemScenario::ExpectNoProblems() {
  ASSERT_OK(cluster_.WaitUntilHealthy());
  simulation_.RunFor(kReportDelay);
  const pb::ClusterStatus status = GetClusterStatus();
  EXPECT_THAT(status.problems(), testing::IsEmpty());
  EXPECT_EQ(status.severity(), "none");
  EXPECT_THAT(ListGauges(), testing::Not(Contains(HasSubstr("cluster_problem_info"))));
}

std::vector<std::string> ProblemScenario::ListEvents() {
  const pb::AdminResponse response = cluster_.CallAdmin("list_events").value();
  std::vector<std::string> texts;
  for (const pb::Event& event : response.events()) texts.push_back(event.text());
  return texts;
}

std::vector<std::string> ProblemScenario::ListGauges() {
  GaugeRecorder recorder;
  cluster_.FindLeader()->GetServer()->ReportMetrics(recorder);
  return recorder.lines;
}

}  // namespace petal
