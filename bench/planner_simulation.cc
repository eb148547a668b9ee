// Grows a simulated cluster under the shipping planner, and prints how well it keeps its bounds.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <string_view>

#include "planner_simulation_risk.h"
#include "unit/metadata/planner_growth.h"

namespace petal {
namespace {

constexpr double kMaxServerDeviation = 0.10;
constexpr double kMaxJoinRatio = 1.1;

// The worst values over all months.
struct Summary {
  double server_deviation = 0;
  double store_deviation = 0;
  double join_ratio = 0;
  size_t scatter_width = 0;
  uint32_t broken_rule_count = 0;
  MovedBytes total;

  void Add(const MonthResult& month) {
    for (const PlacementMetrics* metrics : {&month.after_join, &month.at_end}) {
      server_deviation = std::max(server_deviation, metrics->server_byte_deviation);
      store_deviation = std::max(store_deviation, metrics->store_byte_deviation);
      scatter_width = std::max(scatter_width, metrics->max_scatter_width);
      broken_rule_count +=
          metrics->rack_conflict_count + metrics->invalid_slot_count + metrics->missing_rack_count;
    }
    if (!month.has_converged) ++broken_rule_count;
    join_ratio = std::max(join_ratio, month.join.GetRatio());
    total.actual += month.total.actual;
    total.minimum += month.total.minimum;
  }

  bool IsWithinBounds() const {
    return server_deviation <= kMaxServerDeviation && join_ratio <= kMaxJoinRatio &&
           scatter_width <= kMaxScatterWidth && broken_rule_count == 0;
  }
};

void PrintMonth(int index, const MonthResult& month, const PlacementInput& input) {
  const PlacementMetrics& metrics = month.at_end;
  fmt::print("{:>5}{:>9}{:>7}{:>11}{:>11.1f}%{:>11.1f}%{:>10.2f}{:>9.2f}{:>10}/{:.1f}/{}\n", index,
             metrics.servers.size(), input.disks.size(), input.ring_templates.size(),
             100 * metrics.server_byte_deviation, 100 * metrics.store_byte_deviation,
             month.join.GetRatio(), month.total.GetRatio(), metrics.min_scatter_width,
             metrics.mean_scatter_width, metrics.max_scatter_width);
}

void PrintTiming(std::string_view name, const PlannerCluster::Timing& timing) {
  fmt::print("{:<40}mean {:6.2f} ms, longest {:6.2f} ms, {} calls\n", name,
             1e3 * ToSeconds(timing.total) / timing.call_count, 1e3 * ToSeconds(timing.longest),
             timing.call_count);
}

// Times the calls that do not occur in the growth.
void PrintFinalTimings(PlannerCluster& cluster) {
  constexpr int kCallCount = 100;
  constexpr int kLostServerCount = 40;
  cluster.rebalancing_timing = cluster.placement_timing = cluster.evacuation_timing = {};
  for (int i = 0; i < kCallCount; ++i) cluster.RebalanceOnce();
  PrintTiming("PlanRebalancing, final size, idle", cluster.rebalancing_timing);
  cluster.CreateDisks(kCallCount, 0);
  PrintTiming("PlaceDisk, final size", cluster.placement_timing);
  const std::map<ServerId, uint32_t> racks(cluster.input.server_racks.begin(),
                                           cluster.input.server_racks.end());
  auto server = racks.rbegin();
  for (int i = 0; i < kLostServerCount; ++i) cluster.MarkLeaving((server++)->first);
  cluster.Evacuate();
  PrintTiming("PlanEvacuation, final size, 40 servers", cluster.evacuation_timing);
}

bool RunSimulation(const GrowthOptions& options, uint32_t final_server_count,
                   double delay_seconds) {
  GrowthSimulation simulation(options);
  const PlannerCluster& cluster = simulation.cluster;
  const PlacementInput initial_input = cluster.input;
  Summary summary;
  fmt::print(
      "month  servers  disks  templates  server dev  device dev  join/min  all/min"
      "  width min/mean/max\n");
  for (int index = 1; cluster.input.server_racks.size() < final_server_count; ++index) {
    const MonthResult month = simulation.RunMonth();
    summary.Add(month);
    PrintMonth(index, month, cluster.input);
  }

  fmt::print("\n");
  PrintTiming("PlaceDisk", cluster.placement_timing);
  PrintTiming("PlanEvacuation", cluster.evacuation_timing);
  PrintTiming("PlanRebalancing", cluster.rebalancing_timing);
  const PlacementInput final_input = cluster.input;
  PrintFinalTimings(simulation.cluster);
  for (const PlacementInput* input : {&initial_input, &final_input}) {
    PrintLayoutComparison(*input, options.seed, delay_seconds);
    PrintRepairWidth(*input, options.seed, delay_seconds);
  }
  fmt::print(
      "\nworst server deviation {:.1f}%, device deviation {:.1f}%, join/min {:.3f}, scatter width "
      "{}; overall moved/min {:.3f}; broken rules {}: {}\n",
      100 * summary.server_deviation, 100 * summary.store_deviation, summary.join_ratio,
      summary.scatter_width, summary.total.GetRatio(), summary.broken_rule_count,
      summary.IsWithinBounds() ? "within bounds" : "OUT OF BOUNDS");
  return summary.IsWithinBounds();
}

}  // namespace
}  // namespace petal

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  petal::GrowthOptions options;
  uint32_t final_server_count = 1000;
  double delay_seconds = 120;
  CLI::App app("Simulates the placement planner on a growing cluster; exits with 1 on a miss.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed, "Seed for disk sizes and deaths");
  app.add_option("--servers", final_server_count, "Final number of servers")
      ->check(CLI::Range(options.initial_server_count + 1, 10'000U));
  app.add_option("--copies", options.copy_count, "Copies of each disk")
      ->check(CLI::Range(petal::kMinCopyCount, petal::kMaxCopyCount));
  app.add_option("--disks-per-server", options.disks_per_server, "Their mean size is 200 GB")
      ->check(CLI::Range(1, 100));
  app.add_option("--device-bytes", options.device_bytes, "The disks must fit")
      ->check(CLI::PositiveNumber);
  app.add_option("--rebuild-delay", delay_seconds, "Seconds from a failure to its rebuild")
      ->check(CLI::Range(0, 3000));
  CLI11_PARSE(app, argc, argv);
  return petal::RunSimulation(options, final_server_count, delay_seconds) ? 0 : 1;
}
