#include "simulation/seeded_run/modelled_disk.h"

#include <fmt/format.h>

#include "metadata/recovery/backup.h"
#include "protocol/geometry.h"
#include "simulation/cluster/stored_writes.h"
#include "simulation/seeded_run/admin_workload.h"

namespace petal {
namespace {

constexpr char kName[] = "modelled";
constexpr uint32_t kSlotCount = 2;
constexpr size_t kMaxSnapshotCount = 5;
// Written index pages precede the modelled blocks, so that a repair can reach the records of a
// deleted snapshot before the store has freed them.
constexpr uint64_t kPageDistance = 512;
constexpr BlockRange kBlocks{12 * kPageDistance, 12 * kPageDistance + 24};

uint64_t GetOffset(uint64_t block) {
  return Geometry(kSlotCount).GetDiskBlock(0, block) * kBlockSize;
}

std::string FormatSnapshotFields(const std::string& snapshot_name) {
  return fmt::format("disk: '{}' snapshot: '{}'", kName, snapshot_name);
}

std::vector<const BlockStore*> ListRunningStores(SimulatedCluster& cluster) {
  std::vector<const BlockStore*> stores;
  for (const StorageNode& node : cluster.GetStorageNodes()) {
    std::ranges::copy(node.GetStores(), std::back_inserter(stores));
  }
  return stores;
}

Version FindLastVersion(SimulatedCluster& cluster, SegmentId segment) {
  Version last;
  for (const BlockStore* store : ListRunningStores(cluster)) {
    last = std::max(last, store->GetProgress(segment).last);
  }
  return last;
}

}  // namespace

ModelledDisk::ModelledDisk(Simulation& simulation, SimulatedCluster& cluster)
    : simulation_(simulation),
      random_(simulation.GetRandom()),
      cluster_(cluster),
      gateway_(cluster.GetGatewayNodes().front()),
      layers_{{1, Content(kBlocks.GetCount())}} {}

Status ModelledDisk::Create() {
  if (random_.DrawChance(0.8)) {
    cluster_.GetBlockStoreOptions().collection_slice_size = 1;
    cluster_.GetBlockStoreOptions().collection_interval = 100ms;
  }
  const std::string name_field = fmt::format("name: '{}'", kName);
  const std::string fields =
      fmt::format("{} slot_count: {} size_bytes: {}", name_field, kSlotCount, kGiB);
  PETAL_RETURN_IF_ERROR(cluster_.CallAdmin("create_disk", fields).status());
  PETAL_RETURN_IF_ERROR(
      cluster_.CallAdmin("attach_disk", FormatAttachmentFields(kName, gateway_.GetName()))
          .status());
  PETAL_ASSIGN_OR_RETURN(const auto details, cluster_.CallAdmin("show_disk", name_field));
  segment_ = {details.disks(0).id(), 0};
  for (uint64_t block = kPageDistance; block < kBlocks.begin; block += kPageDistance) {
    PETAL_RETURN_IF_ERROR(
        cluster_.RunRequest(gateway_, kName, {RequestKind::kWrite, GetOffset(block)}));
  }
  progress_->versions.push_back(FindLastVersion(cluster_, segment_));
  return absl::OkStatus();
}

void ModelledDisk::StartChange(Change change) {
  using enum Change;
  const size_t snapshot_count = layers_.size() - 1;
  if (!is_attached_ || change == kDetach) {
    is_attached_ = !is_attached_;
    StartAdminRequest(is_attached_ ? "attach_disk" : "detach_disk",
                      FormatAttachmentFields(kName, gateway_.GetName()));
  } else if (change == kCreateSnapshot && snapshot_count < kMaxSnapshotCount) {
    ++progress_->pending_count;
    tasks_.Spawn(CreateSnapshot());
  } else if ((change == kDeleteSnapshot || change == kDeleteNewestSnapshot) && snapshot_count > 0) {
    const size_t index =
        change == kDeleteSnapshot ? random_.DrawBelow(snapshot_count) : snapshot_count - 1;
    const auto snapshot = std::next(layers_.begin(), static_cast<ptrdiff_t>(index));
    StartAdminRequest("delete_snapshot", FormatSnapshotFields(snapshot_names_.at(snapshot->first)));
    layers_.erase(snapshot);
  } else {
    StartWrites();
  }
}

void ModelledDisk::StartRandomChange() {
  using enum Change;
  if (random_.DrawChance(0.02)) return StartChange(kDetach);
  if (random_.DrawChance(0.65)) return StartChange(kWrites);
  StartChange(layers_.size() <= random_.DrawBetween(1, 4) ? kCreateSnapshot : kDeleteSnapshot);
}

void ModelledDisk::PrepareForCrash() {
  progress_->stopped_version =
      std::max(progress_->stopped_version, FindLastVersion(cluster_, segment_));
}

void ModelledDisk::StartWrites() {
  const auto submit = [&](RequestKind kind, BlockRange blocks) {
    const auto on_done = [&cluster = cluster_, segment = segment_,
                          progress = progress_](const Status& status) {
      progress->error.Update(status);
      if (--progress->pending_count == 0)
        progress->versions.push_back(
            std::max(progress->stopped_version, FindLastVersion(cluster, segment)));
    };
    ++progress_->pending_count;
    const DiskRequest request{kind, GetOffset(blocks.begin), blocks.GetCount() * kBlockSize};
    if (!gateway_.SubmitRequest(kName, request, on_done)) {
      on_done(absl::NotFoundError("the modelled disk is not attached"));
    }
    return static_cast<RequestId>(cluster_.GetHistory().GetRequestCount());
  };
  // This gives the first written block records in several layers.
  if (random_.DrawChance(0.3)) submit(RequestKind::kWrite, {kPageDistance, kPageDistance + 1});
  Content& content = layers_.rbegin()->second;
  const uint64_t max_distance = random_.DrawOneOf({2, 12});
  for (uint64_t index = random_.DrawBelow(4); index + 4 <= content.size();) {
    const uint64_t count = random_.DrawBetween(1, 4);
    const bool is_zero = random_.DrawChance(0.45);
    const RequestId id = submit(is_zero ? RequestKind::kWriteZeroes : RequestKind::kWrite,
                                {kBlocks.begin + index, kBlocks.begin + index + count});
    for (Block& block : std::span(content).subspan(index, count)) {
      // The owner may skip the zeroing of a hole.
      if (is_zero && block.last_zeroing >= block.last_write) continue;
      (is_zero ? block.last_zeroing : block.last_write) = id;
      if (is_zero) block.zeroing_index = progress_->versions.size() - 1;
    }
    index += count + random_.DrawBelow(max_distance);
  }
}

void ModelledDisk::StartAdminRequest(const std::string& action, const std::string& fields) {
  ++progress_->pending_count;
  tasks_.Spawn(RunAdminRequest(MakeAdminRequest(action, fields)));
}

Task<> ModelledDisk::RunAdminRequest(pb::AdminRequest request) {
  const SimulatedCluster::AdminResult result = co_await cluster_.SendAdminRequest(request);
  progress_->error.Update(result.status());
  --progress_->pending_count;
}

Task<> ModelledDisk::CreateSnapshot() {
  const Layer old_head = layers_.rbegin()->first;
  const std::string name = fmt::format("layer{}", old_head);
  const pb::AdminRequest request = MakeAdminRequest("create_snapshot", FormatSnapshotFields(name));
  const SimulatedCluster::AdminResult result = co_await cluster_.SendAdminRequest(request);
  const pb::AdminRequest backup_request = MakeAdminRequest("get_backup");
  const SimulatedCluster::AdminResult backup = co_await cluster_.SendAdminRequest(backup_request);
  const GlobalState state =
      DecodeBackup(backup.value().backup(), cluster_.GetConfig().cluster.cluster_id).value();
  const pb::DiskRecord& disk = state.FindDisk(segment_.disk)->record;
  const Content content = std::move(layers_.extract(old_head).mapped());
  layers_[disk.head_layer()] = content;
  if (result.ok()) {
    layers_[disk.head_layer() - 1] = content;
    snapshot_names_[disk.head_layer() - 1] = name;
  }
  --progress_->pending_count;
}

StatusOr<size_t> ModelledDisk::CompareReplicas() {
  PETAL_RETURN_IF_ERROR(progress_->error);
  size_t replica_count = 0;
  for (const StorageNode& node : cluster_.GetStorageNodes()) {
    for (const BlockStore* store : node.GetStores()) {
      PETAL_ASSIGN_OR_RETURN(const bool is_compared, CompareReplica(node, *store));
      if (is_compared) ++replica_count;
    }
  }
  return replica_count;
}

StatusOr<bool> ModelledDisk::CompareReplica(const StorageNode& node, const BlockStore& store) {
  const bool is_complete = store.GetProgress(segment_).IsComplete();
  for (const auto& [layer, content] : layers_) {
    const ReplicaProgress& progress = store.GetProgress(segment_);
    const bool claims_writes = is_complete ? progress.IsComplete() : progress.IsMergeSource();
    if (!claims_writes || progress.last < progress_->versions.back()) return false;
    std::vector<RequestId> expected(content.size());
    std::ranges::transform(content, expected.begin(), [](const Block& block) {
      return block.last_write > block.last_zeroing ? block.last_write : 0;
    });
    PETAL_ASSIGN_OR_RETURN(const std::vector<RequestId> actual,
                           ReadStoredWrites(simulation_, store, segment_, layer, kBlocks));
    const auto is_expected = [&](RequestId actual_write, RequestId expected_write) {
      return actual_write == expected_write || (actual_write == 0 && !is_complete);
    };
    if (std::ranges::equal(actual, expected, is_expected)) continue;
    return absl::DataLossError(fmt::format("layer {} on {} has the writes [{}], expected [{}]",
                                           layer, node.GetName(), fmt::join(actual, " "),
                                           fmt::join(expected, " ")));
  }
  return is_complete;
}

StatusOr<std::vector<RequestId>> ModelledDisk::ReadNewestWrites(Layer layer) {
  std::vector<RequestId> newest(kBlocks.GetCount());
  const Content& content = layers_.at(layer);
  for (const BlockStore* store : ListRunningStores(cluster_)) {
    PETAL_ASSIGN_OR_RETURN(const std::vector<RequestId> writes,
                           ReadStoredWrites(simulation_, *store, segment_, layer, kBlocks));
    const ReplicaProgress& progress = store->GetProgress(segment_);
    for (size_t index = 0; index < newest.size(); ++index) {
      newest[index] = std::max(newest[index], writes[index]);
      const Block& block = content[index];
      if (block.last_zeroing <= newest[index]) continue;
      const Version before = progress_->versions[block.zeroing_index];
      const Version after = progress_->versions[block.zeroing_index + 1];
      if (progress.GetCompleteVersion() >= after ||
          (progress.run_start <= before && progress.last >= after)) {
        newest[index] = block.last_zeroing;
      }
    }
  }
  for (size_t index = 0; index < newest.size(); ++index) {
    if (newest[index] == content[index].last_zeroing) newest[index] = 0;
  }
  return newest;
}

void ModelledDisk::InterruptRecovery() {
  StartAdminRequest("recover_disk", fmt::format("name: '{}' includes_clones: true", kName));
  if (cluster_.WaitForMark("repair.salvage", 10s).ok()) {
    simulation_.RunFor(random_.DrawDuration(0s, random_.DrawOneOf({5ms, 50ms})));
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      if (!node.IsRunning()) continue;
      node.PowerOff();
      node.Start();
    }
  }
  simulation_.RunFor(30s);
  progress_->error = absl::OkStatus();
}

Status ModelledDisk::Recover(bool is_interrupted) {
  if (std::exchange(is_attached_, false)) {
    const std::string fields = FormatAttachmentFields(kName, gateway_.GetName());
    PETAL_RETURN_IF_ERROR(cluster_.CallAdmin("detach_disk", fields).status());
  }
  simulation_.RunFor(5s);
  std::map<Layer, std::vector<RequestId>> newest;
  for (const auto& [layer, content] : layers_) {
    PETAL_ASSIGN_OR_RETURN(newest[layer], ReadNewestWrites(layer));
  }
  if (is_interrupted) InterruptRecovery();
  const std::string name_field = fmt::format("name: '{}'", kName);
  PETAL_ASSIGN_OR_RETURN(const auto details, cluster_.CallAdmin("show_disk", name_field));
  if (details.disks(0).health() == "unavailable") {
    PETAL_RETURN_IF_ERROR(
        cluster_.CallAdmin("recover_disk", name_field + " includes_clones: true").status());
  }
  simulation_.RunFor(1s);
  const BlockStore& store = *ListServers({"current"}).at(0)->GetStores().front();
  for (const auto& [layer, expected] : newest) {
    PETAL_ASSIGN_OR_RETURN(const std::vector<RequestId> actual,
                           ReadStoredWrites(simulation_, store, segment_, layer, kBlocks));
    for (size_t index = 0; index < actual.size(); ++index) {
      // A replica may also have the zeroing from a repair or from an earlier run.
      const bool may_be_zero = layers_.at(layer)[index].last_zeroing > expected[index];
      if (actual[index] == expected[index] || (actual[index] == 0 && may_be_zero)) continue;
      return absl::DataLossError(
          fmt::format("the recovered layer {} has the writes [{}], expected [{}]", layer,
                      fmt::join(actual, " "), fmt::join(expected, " ")));
    }
  }
  return absl::OkStatus();
}

std::vector<StorageNode*> ModelledDisk::ListServers(const std::vector<std::string>& states) {
  std::vector<StorageNode*> servers;
  const auto details = cluster_.CallAdmin("show_disk", fmt::format("name: '{}'", kName));
  if (!details.ok()) return servers;
  for (const pb::ReplicaInfo& replica : details->disks(0).segments(0).replicas()) {
    StorageNode& node =
        *std::ranges::find(cluster_.GetStorageNodes(), replica.server(), &StorageNode::GetName);
    if (node.IsRunning() && std::ranges::count(states, replica.state()) != 0) {
      servers.push_back(&node);
    }
  }
  return servers;
}

}  // namespace petal
