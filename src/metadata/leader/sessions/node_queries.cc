#include "metadata/leader/sessions/node_queries.h"

#include <algorithm>
#include <limits>

#include "metadata/commands/commands.h"
#include "protocol/conversions.h"
#include "protocol/load_report.h"
#include "protocol/scrub_result.h"

namespace petal {
namespace {

constexpr Duration kLoadAnswerTimeout = 1s;
constexpr Duration kScrubAnswerTimeout = 5s;
constexpr Duration kDeliveryTimeout = 2s;

using LoadRows = google::protobuf::RepeatedPtrField<pb::LoadInfo>;
using MeasureRequest = pb::AdminRequest::MeasureLoad;

// Adds the rates, and keeps the higher latencies.
void AddRequests(const pb::LoadInfo::Requests& part, pb::LoadInfo::Requests& total) {
  total.set_operations_per_second(total.operations_per_second() + part.operations_per_second());
  total.set_bytes_per_second(total.bytes_per_second() + part.bytes_per_second());
  total.set_p50_seconds(std::max(total.p50_seconds(), part.p50_seconds()));
  total.set_p99_seconds(std::max(total.p99_seconds(), part.p99_seconds()));
}

void AddRow(const pb::LoadInfo& part, pb::LoadInfo& total) {
  AddRequests(part.reads(), *total.mutable_reads());
  AddRequests(part.writes(), *total.mutable_writes());
}

double GetSortKey(const pb::LoadInfo& row, MeasureRequest::Order order) {
  if (order == MeasureRequest::LATENCY) {
    return std::max(row.reads().p99_seconds(), row.writes().p99_seconds());
  }
  if (order == MeasureRequest::BYTES) {
    return row.reads().bytes_per_second() + row.writes().bytes_per_second();
  }
  return row.reads().operations_per_second() + row.writes().operations_per_second();
}

// Merges the rows of the same name, and returns the number of calls that failed.
Task<uint32_t> CollectRows(std::vector<Future<CallResult>>& calls, const MeasureRequest& request,
                           LoadRows& rows, pb::LoadInfo& total) {
  std::map<std::string, pb::LoadInfo> merged;
  uint32_t failure_count = 0;
  for (Future<CallResult>& call : calls) {
    const CallResult result = co_await call;
    if (!result.ok()) {
      ++failure_count;
      continue;
    }
    for (const pb::LoadInfo& row : result->load_rows().rows()) {
      AddRow(row, merged[row.name()]);
      AddRow(row, total);
    }
  }
  std::vector<std::pair<double, const std::string*>> order;
  order.reserve(merged.size());
  for (const auto& [name, row] : merged)
    order.emplace_back(-GetSortKey(row, request.order()), &name);
  std::ranges::stable_sort(order, {}, [](const auto& entry) { return entry.first; });
  order.resize(std::min<size_t>(order.size(), request.max_row_count()));
  for (const auto& [key, name] : order) {
    pb::LoadInfo& row = *rows.Add() = merged.at(*name);
    row.set_name(*name);
  }
  co_return failure_count;
}

void AddCursors(const DiskState& disk, pb::AdminRequest::ScrubDisk& request) {
  for (uint32_t index = 0; index < disk.segments.size(); ++index) {
    for (const ReplicaEntry& entry : disk.segments[index].config.replicas) {
      pb::ScrubCursor& cursor = *request.add_cursors();
      cursor.set_store(entry.store);
      *cursor.mutable_segment() = Encode(SegmentId{disk.record.id(), index});
    }
  }
}

}  // namespace

Task<pb::LoadReport> MeasureLoad(const ServerSessions& servers, const GatewaySessions& gateways,
                                 MeasureRequest request) {
  pb::Request call;
  *call.mutable_measure_load() = request;
  const auto start_calls = [&](const auto& sessions) {
    std::vector<Future<CallResult>> calls;
    calls.reserve(sessions.size());
    for (const auto& [key, session] : sessions) {
      calls.push_back(
          session.channel->Call(call, GetMeasurementDuration(request) + kLoadAnswerTimeout));
    }
    return calls;
  };
  std::vector<Future<CallResult>> server_calls = start_calls(servers.GetSessions());
  std::vector<Future<CallResult>> gateway_calls = start_calls(gateways.GetSessions());
  pb::LoadReport report;
  const uint32_t server_failure_count = co_await CollectRows(
      server_calls, request, *report.mutable_servers(), *report.mutable_server_total());
  const uint32_t gateway_failure_count = co_await CollectRows(
      gateway_calls, request, *report.mutable_disks(), *report.mutable_disk_total());
  report.set_silent_node_count(server_failure_count + gateway_failure_count);
  co_return report;
}

Task<> DeliverGatewayUpdates(GatewaySessions& gateways) {
  std::vector<Future<CallResult>> pings;
  for (const auto& [key, entry] : gateways.GetSessions()) {
    GatewaySession* session = gateways.FindSession(entry.name, entry.shard_index);
    if (session == nullptr) continue;
    gateways.FlushUpdate(*session, std::numeric_limits<Epoch>::max());
    pings.push_back(session->channel->Call(MakePing(), kDeliveryTimeout));
  }
  for (Future<CallResult>& ping : pings) {
    const CallResult result = co_await ping;
    result.IgnoreError();
  }
}

Task<StatusOr<pb::ScrubResult>> ScrubDisk(const GlobalState& state, const StoreMonitor& monitor,
                                          ServerSessions& servers,
                                          pb::AdminRequest::ScrubDisk request) {
  PETAL_CO_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.name()));
  if (request.cursors().empty()) AddCursors(*disk, request);
  pb::ScrubResult total;
  std::vector<std::pair<const pb::ScrubCursor*, Future<CallResult>>> calls;
  std::set<StoreId> busy_stores;
  uint32_t skipped_count = 0;
  for (const pb::ScrubCursor& cursor : request.cursors()) {
    const ServerSession* session = servers.FindSession(cursor.store());
    pb::Request call;
    *call.mutable_scrub() = cursor;
    if (session == nullptr || monitor.IsDown(cursor.store())) {
      ++skipped_count;
    } else if (!busy_stores.insert(cursor.store()).second) {
      *total.add_cursors() = cursor;
    } else {
      calls.emplace_back(&cursor, session->channel->Call(call, kScrubAnswerTimeout));
    }
  }
  for (auto& entry : calls) {
    Future<CallResult>& call = entry.second;
    const CallResult result = co_await call;
    if (result.ok()) {
      AddScrubResult(result->scrub_result(), total);
    } else if (absl::IsDeadlineExceeded(result.status())) {
      // Repair has priority on that device.
      *total.add_cursors() = *entry.first;
    } else {
      ++skipped_count;
    }
  }
  total.set_skipped_replica_count(skipped_count);
  co_return total;
}

}  // namespace petal
