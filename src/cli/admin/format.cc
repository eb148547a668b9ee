#include "cli/admin/format.h"

#include <absl/strings/str_join.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/parse.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "protocol/connected_clients.h"
#include "protocol/copy_count.h"
#include "protocol/problem_set.h"

namespace petal {
namespace {

// Joins the first `max_count` items, and counts the others.
template <typename Items>
std::string JoinFirst(const Items& items, int max_count, const std::string& separator) {
  const auto count = static_cast<int>(items.size());
  std::string text =
      absl::StrJoin(items.begin(), items.begin() + std::min(count, max_count), separator);
  if (count > max_count) text += fmt::format("{}and {} more", separator, count - max_count);
  return text;
}

std::string FormatUsage(uint64_t used_bytes, uint64_t capacity_bytes) {
  return fmt::format("{} of {}", FormatSize(used_bytes), FormatSize(capacity_bytes));
}

std::string FormatPercent(double fraction) { return fmt::format("{:.0f}%", 100 * fraction); }

std::string FormatMetadataServers(const pb::ClusterStatus& status) {
  std::vector<std::string> exceptions;
  int voter_count = 0;
  for (const pb::MetadataServerInfo& server : status.metadata_servers()) {
    if (IsVoting(server)) ++voter_count;
    if (server.state() != "follower") exceptions.push_back(server.state() + " " + server.address());
  }
  return fmt::format("{} of {} up ({})", voter_count, status.metadata_servers_size(),
                     fmt::join(exceptions, ", "));
}

std::string FormatGateways(const pb::ClusterStatus& status) {
  std::vector<std::string> disconnected;
  for (const pb::GatewayInfo& gateway : status.gateways()) {
    if (!gateway.connected()) disconnected.push_back(gateway.name());
  }
  std::string text = fmt::format("{} of {} connected", status.gateways_size() - disconnected.size(),
                                 status.gateways_size());
  if (!disconnected.empty()) text += fmt::format(" (not {})", JoinFirst(disconnected, 3, ", "));
  return text;
}

// `health` describes only the replicas, so it must not be the first word beside a problem.
std::string FormatHealth(const pb::ClusterStatus& status) {
  uint64_t problem_count = 0;
  for (const pb::ProblemCount& total : status.problem_counts()) problem_count += total.count();
  if (problem_count == 0) return status.health();
  return fmt::format("{}: {} below (replication: {})", status.severity(),
                     FormatCount(problem_count, "problem"), status.health());
}

// Shows every kind, and as many problems of each as fit one screen.
std::string FormatProblems(const pb::ClusterStatus& status) {
  constexpr int kMaxLineCount = 8;
  const uint32_t max_count_per_kind = std::max(1, kMaxLineCount / status.problem_counts_size());
  std::vector<std::string> lines;
  for (const pb::ProblemCount& total : status.problem_counts()) {
    uint32_t shown_count = 0;
    for (const pb::ProblemInfo& problem : status.problem_details()) {
      if (problem.kind() != total.kind()) continue;
      std::string& line = lines.emplace_back(FormatProblem(problem));
      if (++shown_count < max_count_per_kind) continue;
      if (total.count() > shown_count) {
        line += fmt::format(" ({} more like this; see --json)", total.count() - shown_count);
      }
      break;
    }
  }
  return absl::StrJoin(lines, "\n  ");
}

std::string FormatDegradedSegments(const pb::ClusterStatus& status) {
  if (status.degraded_segment_count() == 0) return "0 degraded";
  return fmt::format("{} degraded, of which {} with one copy left", status.degraded_segment_count(),
                     status.single_copy_segment_count());
}

std::string FormatCopies(const pb::DiskInfo& disk) {
  // A leader of 0.5.0 sets neither field.
  std::string text = std::to_string(DecodeCopyCount(disk.copy_count()));
  if (disk.own_copy_count() > disk.copy_count())
    text += fmt::format(", and {} of its own blocks", disk.own_copy_count());
  if (disk.min_current_copy_count() >= disk.copy_count()) return text;
  return fmt::format("{} (a segment has only {})", text, disk.min_current_copy_count());
}

std::string FormatDiskHealth(const pb::DiskInfo& disk) {
  if (disk.problems().empty()) return disk.health();
  return fmt::format("{} (replication: {}); see `petal status`", fmt::join(disk.problems(), ", "),
                     disk.health());
}

}  // namespace

bool IsVoting(const pb::MetadataServerInfo& server) {
  return server.state() == "leader" || server.state() == "follower";
}

std::string FormatRepairProgress(const pb::ClusterStatus& status) {
  if (status.repair_bytes_left() == 0 && status.repair_bytes_per_second() == 0) {
    return "no copy under way";
  }
  std::string text = fmt::format("{} left at {}/s", FormatSize(status.repair_bytes_left()),
                                 FormatSize(status.repair_bytes_per_second()));
  if (status.repair_seconds_left() != 0) {
    text += ", about " + FormatTimeLeft(static_cast<double>(status.repair_seconds_left()));
  }
  return text;
}

std::string FormatStatus(const pb::ClusterStatus& status) {
  Table table = {
      {"Health", FormatHealth(status)},
      {"Epoch", std::to_string(status.epoch())},
      {"Metadata servers", FormatMetadataServers(status)},
      {"Storage servers",
       fmt::format("{} of {} up", status.up_server_count(), status.server_count())},
      {"Devices", fmt::format("{} of {} up", status.up_device_count(), status.device_count())},
      {"Gateways", FormatGateways(status)},
      {"Data", FormatUsage(status.data_bytes(), status.usable_bytes()) + " usable"},
      {"Space used", FormatUsage(status.used_bytes(), status.capacity_bytes())},
      {"Disks", fmt::format("{} ({} provisioned)", status.disk_count(),
                            FormatSize(status.provisioned_bytes()))},
      {"Segments", fmt::format("{} ({} rebalancing, {}, {} unavailable)", status.segment_count(),
                               status.rebalancing_segment_count(), FormatDegradedSegments(status),
                               status.unavailable_segment_count())},
      {"Repair", fmt::format("{}; {} copied so far", FormatRepairProgress(status),
                             FormatSize(status.repair_bytes_total()))},
      {"Scrub", FormatPercent(status.scrub_progress()) + " of the present pass"},
  };
  if (!status.disks_at_risk().empty()) {
    const int name_count = std::min(3, status.disks_at_risk_size());
    table.push_back(
        {"Disks at risk",
         fmt::format(
             "{}: {}{}", status.at_risk_disk_count(),
             absl::StrJoin(status.disks_at_risk().begin(),
                           status.disks_at_risk().begin() + name_count, ", "),
             name_count < status.disks_at_risk_size() ? " and others (petal disk list)" : "")});
  }
  std::string text = FormatTable(table);
  if (!status.problems().empty()) {
    text += fmt::format("\nProblems:\n  {}\n", FormatProblems(status));
  }
  return text;
}

std::string FormatDiskList(const pb::AdminResponse& response) {
  Table table = {
      {"NAME", "SIZE", "USED", "HEALTH", "SNAPSHOTS", "ATTACHED TO", "PROBLEMS", "PARENT"}};
  for (const pb::DiskInfo& disk : response.disks()) {
    table.push_back({disk.name(), FormatSize(disk.size_bytes()), FormatSize(disk.used_bytes()),
                     disk.health(), std::to_string(disk.snapshots_size()),
                     absl::StrJoin(disk.attachments(), ","), absl::StrJoin(disk.problems(), ","),
                     disk.parent()});
  }
  return FormatTable(table);
}

std::string FormatLimits(const pb::DiskLimits& limits) {
  std::string text;
  if (limits.iops() != 0) text += fmt::format("{} IOPS, ", limits.iops());
  if (limits.bytes_per_second() != 0) text += FormatSize(limits.bytes_per_second()) + "/s, ";
  if (text.empty()) return "none";
  return text + "burst " + FormatDuration(std::chrono::milliseconds(limits.burst_ms()));
}

std::string FormatDisk(const pb::DiskInfo& disk) {
  Table summary = {
      {"Name", disk.name()},
      {"Size", fmt::format("{} ({} bytes)", FormatSize(disk.size_bytes()), disk.size_bytes())},
      {"Used", FormatSize(disk.used_bytes())},
      {"Copies", FormatCopies(disk)},
      {"Health", FormatDiskHealth(disk)},
      {"Epoch", std::to_string(disk.epoch())},
      {"Attached to", absl::StrJoin(disk.attachments(), ", ")},
      {"Limits", FormatLimits(disk.limits())},
      {"Owner", disk.owner()},
      {"Generation", std::to_string(disk.generation())},
      {"Snapshots", std::to_string(disk.snapshots_size())},
  };
  if (!disk.parent().empty()) summary.push_back({"Parent", disk.parent()});
  if (const pb::FlattenInfo& flatten = disk.flatten(); disk.has_flatten()) {
    summary.push_back(
        {"Flatten", fmt::format("{} at {} of {}{}{}", flatten.state(),
                                FormatSize(flatten.done_bytes()), FormatSize(flatten.total_bytes()),
                                flatten.error().empty() ? "" : ": ", flatten.error())});
  }
  if (!disk.undo_snapshot().empty()) {
    summary.push_back(
        {"Restore", fmt::format("unfinished; `petal snapshot rollback {}@{}` undoes it",
                                disk.name(), disk.undo_snapshot())});
  }
  for (const pb::ExportInfo& info : disk.exports()) {
    summary.push_back(
        {"Clients",
         fmt::format("{} on {}: {}", info.name(), info.gateway(),
                     info.are_clients_known() ? FormatClients(info.clients()) : "unknown")});
  }
  Table segments = {{"SEGMENT", "EPOCH", "REPLICAS"}};
  for (const pb::SegmentInfo& segment : disk.segments()) {
    std::vector<std::string> replicas;
    for (const pb::ReplicaInfo& replica : segment.replicas()) {
      replicas.push_back(
          fmt::format("{}:{} ({})", replica.server(), replica.device(), replica.state()));
    }
    segments.push_back({std::to_string(segment.index()), std::to_string(segment.epoch()),
                        absl::StrJoin(replicas, ", ")});
  }
  return FormatTable(summary) + "\n" + FormatTable(segments);
}

std::string FormatSnapshotList(const pb::DiskInfo& disk) {
  Table table = {{"NAME", "SIZE", "CREATED (UTC)", "USED", "WRITTEN", "ATTACHED TO"}};
  for (const pb::SnapshotInfo& snapshot : disk.snapshots()) {
    const std::string time = absl::FormatTime(
        "%Y-%m-%dT%H:%M:%S", absl::FromUnixMillis(snapshot.unix_time_ms()), absl::UTCTimeZone());
    table.push_back({disk.name() + "@" + snapshot.name(), FormatSize(snapshot.size_bytes()),
                     snapshot.has_unix_time_ms() ? time : "",
                     snapshot.has_used_bytes() ? FormatSize(snapshot.used_bytes()) : "",
                     snapshot.has_written_bytes() ? FormatSize(snapshot.written_bytes()) : "",
                     absl::StrJoin(snapshot.attachments(), ",")});
  }
  return FormatTable(table);
}

ServerTotals SumDevices(const pb::ServerInfo& server) {
  ServerTotals totals;
  for (const pb::DeviceInfo& device : server.devices()) {
    if (device.state() != "down" && device.state() != "expelled") ++totals.up_device_count;
    totals.capacity_bytes += device.capacity_bytes();
    totals.used_bytes += device.used_bytes();
    totals.replica_count += device.replica_count();
  }
  return totals;
}

std::string FormatServerList(const pb::AdminResponse& response) {
  Table table = {{"NAME", "STATE", "RACK", "DEVICES UP", "USED", "REPLICAS"}};
  for (const pb::ServerInfo& server : response.servers()) {
    const ServerTotals totals = SumDevices(server);
    table.push_back({server.name(), server.state(), server.rack(),
                     fmt::format("{} of {}", totals.up_device_count, server.devices_size()),
                     FormatUsage(totals.used_bytes, totals.capacity_bytes),
                     std::to_string(totals.replica_count)});
  }
  return FormatTable(table);
}

std::string FormatDeviceList(const pb::AdminResponse& response) {
  Table table = {{"SERVER", "DEVICE", "STATE", "ADDRESS", "USED", "REPLICAS", "SCRUB"}};
  for (const pb::ServerInfo& server : response.servers()) {
    for (const pb::DeviceInfo& device : server.devices()) {
      table.push_back({server.name(), device.label(), device.state(), device.address(),
                       FormatUsage(device.used_bytes(), device.capacity_bytes()),
                       std::to_string(device.replica_count()),
                       FormatPercent(device.scrub_progress())});
    }
  }
  return FormatTable(table);
}

std::string FormatEventList(const pb::AdminResponse& response) {
  Table table = {{"TIME (UTC)", "EPOCH", "EVENT"}};
  for (const pb::Event& event : response.events()) {
    const absl::Time time = absl::FromUnixMillis(event.unix_time_ms());
    table.push_back({absl::FormatTime("%Y-%m-%d %H:%M:%E3S", time, absl::UTCTimeZone()),
                     std::to_string(event.epoch()), event.text()});
  }
  return FormatTable(table);
}

}  // namespace petal
