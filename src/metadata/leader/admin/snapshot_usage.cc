#include "metadata/leader/admin/snapshot_usage.h"

#include <deque>
#include <set>

#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr Duration kUsageAnswerTimeout = 1s;

struct UsageQuery {
  pb::Request request;
  Future<CallResult> result;
};

}  // namespace

Task<> AddSnapshotUsage(const GlobalState& state, const StoreMonitor& monitor,
                        ServerSessions& servers, pb::DiskInfo& info) {
  if (info.snapshots().empty() || state.feature_level < kFeatureLevelV06) co_return;
  std::deque<UsageQuery> queries;
  std::set<StoreId> failed_stores;
  const auto start_query = [&](pb::Request request) {
    const SegmentRecord* segment = state.FindSegment(Decode(request.measure_snapshots().segment()));
    if (segment == nullptr) return false;
    for (const ReplicaEntry& entry : segment->config.replicas) {
      const ServerSession* session = servers.FindSession(entry.store);
      if (!entry.IsCurrent() || entry.IsMerging() || session == nullptr ||
          monitor.IsDown(entry.store) || failed_stores.contains(entry.store)) {
        continue;
      }
      request.mutable_measure_snapshots()->set_store(entry.store);
      queries.push_back({request, session->channel->Call(request, kUsageAnswerTimeout)});
      return true;
    }
    return false;
  };

  const DiskState& disk = state.disks.at(info.id());
  pb::Request request;
  for (int index = 0; index < info.snapshots_size(); ++index)
    request.mutable_measure_snapshots()->add_layers(disk.record.snapshots(index).layer());
  for (uint32_t index = 0; index < disk.segments.size(); ++index) {
    *request.mutable_measure_snapshots()->mutable_segment() = Encode(SegmentId{info.id(), index});
    if (!start_query(request)) co_return;
  }
  auto snapshots = info.snapshots();
  for (; !queries.empty(); queries.pop_front()) {
    Future<CallResult>& future = queries.front().result;
    const CallResult result = co_await future;
    request = queries.front().request;
    const pb::SnapshotUsage& usage =
        result.ok() ? result->snapshot_usage() : pb::SnapshotUsage::default_instance();
    if (usage.used_block_counts_size() == snapshots.size() &&
        usage.written_block_counts_size() == snapshots.size() &&
        usage.next_block() > request.measure_snapshots().first_block()) {
      for (int index = 0; index < snapshots.size(); ++index) {
        pb::SnapshotInfo& snapshot = snapshots[index];
        snapshot.set_used_bytes(snapshot.used_bytes() +
                                usage.used_block_counts(index) * kBlockSize);
        snapshot.set_written_bytes(snapshot.written_bytes() +
                                   usage.written_block_counts(index) * kBlockSize);
      }
      if (usage.next_block() >= kSegmentBlockLimit) continue;
      request.mutable_measure_snapshots()->set_first_block(usage.next_block());
    } else {
      failed_stores.insert(request.measure_snapshots().store());
    }
    if (!start_query(request)) co_return;
  }
  *info.mutable_snapshots() = std::move(snapshots);
}

}  // namespace petal
