#include "metadata/cluster_metrics.h"

#include <algorithm>

#include "protocol/problem_kinds.h"

namespace petal {
namespace {

void ReportUpAndDown(MetricSink& sink, const char* name, const char* help, int64_t up_count,
                     int64_t total_count) {
  sink.AddGauge(name, help, {{"state", "up"}}, static_cast<double>(up_count));
  sink.AddGauge(name, help, {{"state", "down"}}, static_cast<double>(total_count - up_count));
}

void ReportHealth(const pb::ClusterStatus& status, MetricSink& sink) {
  const uint64_t ok_count = status.segment_count() - status.rebalancing_segment_count() -
                            status.degraded_segment_count() - status.unavailable_segment_count();
  for (const auto& [health, segment_count] :
       {std::pair("ok", ok_count),
        {"rebalancing", status.rebalancing_segment_count()},
        {"degraded", status.degraded_segment_count()},
        {"unavailable", status.unavailable_segment_count()}}) {
    const MetricLabels labels = {{"health", health}};
    sink.AddGauge("cluster_health", "1 for the present health of the cluster, 0 for the others.",
                  labels, status.health() == health ? 1 : 0);
    sink.AddGauge("cluster_segments", "Segments by health.", labels,
                  static_cast<double>(segment_count));
  }
}

void ReportProblems(const pb::ClusterStatus& status, MetricSink& sink) {
  for (const ProblemDefinition& definition : ListProblemDefinitions()) {
    const auto total =
        std::ranges::find(status.problem_counts(), definition.name, &pb::ProblemCount::kind);
    sink.AddGauge("cluster_problems", "The number of present problems of each kind.",
                  {{"kind", std::string(definition.name)},
                   {"severity", GetSeverityName(definition.severity)}},
                  total == status.problem_counts().end() ? 0 : total->count());
  }
  for (const pb::ProblemInfo& problem : status.problem_details()) {
    sink.AddGauge("cluster_problem_info", "1 for each problem that the status lists.",
                  {{"kind", problem.kind()},
                   {"severity", problem.severity()},
                   {"affected_node", problem.node()},
                   {"device", problem.device()},
                   {"disk", problem.disk()},
                   {"remedy", problem.remedy()}},
                  1);
  }
}

}  // namespace

void ReportStateMetrics(const GlobalState& state, MetricSink& sink) {
  sink.AddGauge("metadata_epoch", "The epoch of the last command applied.", {},
                static_cast<double>(state.epoch));
  for (const auto& [kind, count] :
       {std::pair("sealed", state.sealed_change_count), {"planned", state.planned_change_count}}) {
    sink.AddCounter("metadata_epoch_changes_total",
                    "Epoch changes of segments since the cluster was created.", {{"kind", kind}},
                    static_cast<double>(count));
  }
}

void ReportClusterMetrics(const pb::ClusterStatus& status, MetricSink& sink) {
  const auto add_gauge = [&](const char* name, const char* help, uint64_t value) {
    sink.AddGauge(name, help, {}, static_cast<double>(value));
  };
  const auto is_voter = [](const pb::MetadataServerInfo& server) {
    return server.state() == "leader" || server.state() == "follower";
  };
  ReportHealth(status, sink);
  ReportProblems(status, sink);
  ReportUpAndDown(sink, "cluster_storage_servers", "Storage servers by state.",
                  status.up_server_count(), status.server_count());
  ReportUpAndDown(sink, "cluster_devices", "Devices by state.", status.up_device_count(),
                  status.device_count());
  ReportUpAndDown(sink, "cluster_metadata_servers", "Metadata servers; one that votes is up.",
                  std::ranges::count_if(status.metadata_servers(), is_voter),
                  status.metadata_servers_size());
  ReportUpAndDown(sink, "cluster_gateways", "Gateways; one that is connected to the leader is up.",
                  std::ranges::count_if(status.gateways(), &pb::GatewayInfo::connected),
                  status.gateways_size());
  add_gauge("cluster_single_copy_segments", "Degraded segments with one complete copy left.",
            status.single_copy_segment_count());
  add_gauge("cluster_disks_at_risk", "Disks that are degraded or unavailable.",
            status.at_risk_disk_count());
  add_gauge("cluster_repair_remaining_bytes", "An estimate for the copies under way.",
            status.repair_bytes_left());
  sink.AddCounter("cluster_repair_bytes_total", "Bytes copied between servers.", {},
                  static_cast<double>(status.repair_bytes_total()));
  add_gauge("cluster_disks", "Virtual disks.", status.disk_count());
  add_gauge("cluster_capacity_bytes", "Space on the devices that are up.", status.capacity_bytes());
  add_gauge("cluster_data_bytes", "One copy of all disks and snapshots.", status.data_bytes());
  add_gauge("cluster_usable_bytes", "The most data that the cluster admits.",
            status.usable_bytes());
  add_gauge("cluster_used_bytes", "Data on the devices that are up.", status.used_bytes());
  add_gauge("cluster_provisioned_bytes", "The sum of the disk sizes.", status.provisioned_bytes());
}

}  // namespace petal
