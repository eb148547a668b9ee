#include "metadata/leader/sessions/gateway_views.h"

#include <algorithm>

#include "metadata/commands/ownership_commands.h"
#include "metadata/leader/reconfiguration/write_bounds.h"
#include "protocol/conversions.h"
#include "protocol/view_signer.h"

namespace petal {
namespace {

ViewSigner& GetSigner(const GlobalState& state) {
  thread_local ViewSigner signer;
  signer.SetKey(state.view_key);
  return signer;
}

// All that a gateway thread needs to read the disk for its clones.
pb::DiskView DescribeAncestor(const DiskState& disk) {
  pb::DiskView view;
  view.set_id(disk.record.id());
  view.set_slot_count(static_cast<uint32_t>(disk.segments.size()));
  if (disk.record.has_parent()) *view.mutable_parent() = disk.record.parent();
  return view;
}

pb::DiskView DescribeDisk(const DiskState& disk, const std::string& gateway) {
  const pb::DiskRecord& record = disk.record;
  pb::DiskView view = DescribeAncestor(disk);
  const auto add_export = [&](const auto& source, const std::string& name, Layer layer) {
    if (std::count(source.attachments().begin(), source.attachments().end(), gateway) == 0) return;
    pb::DiskView::Export& description = *view.add_exports();
    description.set_name(name);
    description.set_size_bytes(source.size_bytes());
    description.set_snapshot_layer(layer);
    *description.mutable_attachment() = GetAttachment(source.attachment_records(), gateway);
  };
  add_export(record, record.name(), 0);
  for (const pb::SnapshotRecord& snapshot : record.snapshots()) {
    add_export(snapshot, record.name() + "@" + snapshot.name(), snapshot.layer());
  }
  if (record.flatten().is_running()) view.set_flatten_block(record.flatten().next_block());
  view.set_generation(record.generation());
  view.set_owner_instance(record.owner_instance());
  view.set_ownership_period_start(record.ownership_period_start());
  view.set_head_layer(record.head_layer());
  view.set_has_pending_snapshot(disk.HasPendingSnapshot());
  view.set_group_cut_phase(disk.GetGroupCutPhase());
  view.set_release_requested(record.release_requested());
  if (record.has_limits()) *view.mutable_limits() = record.limits();
  view.set_is_shared(record.attachments_size() > 1);
  return view;
}

void AddEarlierSnapshots(const DiskState& disk, pb::DiskView& view) {
  if (view.exports().empty()) return;
  for (const pb::SnapshotRecord& snapshot : disk.record.snapshots()) {
    if (snapshot.layer() > view.exports().rbegin()->snapshot_layer()) return;
    pb::DiskView::Snapshot& entry = *view.add_earlier_snapshots();
    entry.set_name(snapshot.name());
    entry.set_layer(snapshot.layer());
    entry.set_size_bytes(snapshot.size_bytes());
  }
}

std::string SignGrant(const GlobalState& state, const pb::RelayedRequest& grant) {
  pb::Request request;
  *request.mutable_relayed_request() = GetSigner(state).SignRequest(grant);
  return request.SerializeAsString();
}

// A server that is cut from the leader learns of new snapshot attachments only from the gateway.
void AddSnapshotGrant(const GlobalState& state, const DiskState& source, const std::string& gateway,
                      pb::DiskView& view) {
  pb::RelayedRequest relayed;
  pb::MapUpdate& grant = *relayed.mutable_request()->mutable_map_update();
  grant.set_epoch(state.epoch);
  pb::DiskLayers& disk = *grant.add_layers();
  disk.set_disk(view.id());
  for (const pb::SnapshotRecord& snapshot : source.record.snapshots()) {
    if (std::ranges::count(snapshot.attachments(), gateway) == 0 &&
        !std::ranges::binary_search(snapshot.clone_gateways(), gateway)) {
      continue;
    }
    pb::SnapshotReader& reader = *disk.add_snapshot_readers();
    reader.set_gateway(gateway);
    reader.set_layer(snapshot.layer());
  }
  if (!disk.snapshot_readers().empty()) view.set_snapshot_grant(SignGrant(state, relayed));
}

// The owner may learn of a resize or a snapshot before a storage server does.
void AddWriteGrant(const GlobalState& state, const DiskState& disk, pb::DiskView& view) {
  pb::RelayedRequest relayed;
  pb::DiskLayers& layers = *relayed.mutable_request()->mutable_map_update()->add_layers();
  layers.set_disk(view.id());
  AddWriteBounds(disk, layers);
  view.set_write_grant(SignGrant(state, relayed));
}

}  // namespace

pb::DiskView BuildDiskView(const GlobalState& state, const DiskState& disk,
                           const std::string& gateway, bool is_in_shard) {
  pb::DiskView view = is_in_shard ? DescribeDisk(disk, gateway) : DescribeAncestor(disk);
  if (state.feature_level >= kFeatureLevelV06) AddEarlierSnapshots(disk, view);
  AddSnapshotGrant(state, disk, gateway, view);
  if (is_in_shard) AddWriteGrant(state, disk, view);
  return view;
}

void EncodeSignedView(const GlobalState& state, SegmentId id, pb::SegmentView& message) {
  EncodeInto(state.BuildView(id), message);
  GetSigner(state).SignInPlace(message);
}

}  // namespace petal
