#include "metadata/leader/admin/disk_creator.h"

#include <fmt/format.h>

#include "metadata/commands/clone_commands.h"
#include "metadata/commands/commands.h"
#include "metadata/commands/disk_commands.h"
#include "metadata/leader/capacity/slot_count_policy.h"
#include "metadata/leader/membership/replica_admission.h"

namespace petal {
namespace {

// Placing a disk blocks the event loop for 1 to 2 ms in a cluster of 12,000 devices.
constexpr size_t kMaxBatchSize = 24;

StatusOr<DiskPlacement> ChooseRing(const LeaderContext& context, DiskId disk,
                                   pb::AdminRequest::CreateDisk request) {
  if (!request.parent().empty())
    PETAL_RETURN_IF_ERROR(ResolveParent(context.state, request).status());
  const uint32_t copy_count =
      request.copy_count() != 0 ? request.copy_count() : context.node.cluster.default_copy_count;
  PETAL_RETURN_IF_ERROR(ValidateCopyCount(context.state, copy_count, ChooseSlotCount(request)));
  if (request.ring_of().empty()) {
    const uint32_t slot_count =
        ChooseSlotCountForCluster(context.state, context.placement, request, copy_count);
    return PlaceDisk(context.placement, disk, slot_count, copy_count);
  }
  PETAL_ASSIGN_OR_RETURN(const DiskState* model, GetDisk(context.state, request.ring_of()));
  const PlacementDisk& placed = context.placement.disks.at(model->record.id());
  DiskPlacement ring = {
      .ring_template = placed.ring_template, .slots = placed.slots, .copy_count = copy_count};
  if (BuildPlacedDisk(context.placement, ring).GetHomes(0).size() == copy_count) return ring;
  return absl::FailedPreconditionError(
      fmt::format("the ring of disk \"{}\" has too few servers for {} copies; omit --ring-of",
                  request.ring_of(), copy_count));
}

}  // namespace

Future<Status> DiskCreator::CreateDisk(pb::Command command) {
  Future<Status> created(context_.node.loop);
  const uint64_t key = command.admin().request().idempotency_key();
  if (context_.state.HasSeenKey(key)) {
    created.GetSetter()(absl::OkStatus());
    return created;
  }
  const auto [entry, is_new] = callbacks_.try_emplace(key);
  entry->second.emplace_back(created.GetSetter());
  if (is_new) waiting_.push_back(std::move(command));
  if (runner_.GetTaskCount() == 0) runner_.Spawn(RunBatches());
  return created;
}

Task<> DiskCreator::RunBatches() {
  while (!waiting_.empty()) {
    const Semaphore::Permit lock = co_await placement_lock_.Acquire();
    for (pb::Command& command : PlaceNextBatch()) {
      commits_.Spawn(CommitCreation(std::move(command), lock));
    }
  }
}

std::vector<pb::Command> DiskCreator::PlaceNextBatch() {
  const GlobalState& state = context_.state;
  std::vector<pb::Command> batch;
  DiskId last_disk = state.last_disk_id;
  for (; !waiting_.empty() && batch.size() < kMaxBatchSize; waiting_.pop_front()) {
    pb::Command::Admin& admin = *waiting_.front().mutable_admin();
    const StatusOr<Mutation> mutation = PrepareAdminCommand(state, admin);
    if (!mutation.ok() || !*mutation) {
      CompleteCreation(admin.request().idempotency_key(), mutation.status());
      continue;
    }
    const auto ring = ChooseRing(context_, last_disk + 1, admin.request().create_disk());
    const Status admission =
        ring.ok() ? AdmitDiskReplicas(state, context_.placement, *ring) : ring.status();
    if (!admission.ok()) {
      CompleteCreation(admin.request().idempotency_key(), admission);
      continue;
    }
    // The next choice must see this disk. If its command is refused, so is any that uses its new
    // template, with an error that makes the caller retry.
    AddPlacedDisk(context_.placement, ++last_disk, *ring);
    admin.set_copy_count(EncodeCopyCount(ring->copy_count));
    admin.set_ring_template(ring->ring_template);
    admin.mutable_new_template_servers()->Add(ring->new_template_servers.begin(),
                                              ring->new_template_servers.end());
    admin.mutable_slots()->Add(ring->slots.begin(), ring->slots.end());
    batch.push_back(std::move(waiting_.front()));
  }
  // Only commands may change the placement for longer than this call.
  for (; last_disk != state.last_disk_id; --last_disk)
    RemovePlacedDisk(context_.placement, last_disk);
  return batch;
}

Task<> DiskCreator::CommitCreation(pb::Command command, Semaphore::Permit lock) {
  const uint64_t key = command.admin().request().idempotency_key();
  const Status status = co_await context_.log.Commit(std::move(command));
  lock.reset();
  CompleteCreation(key, status);
}

void DiskCreator::CompleteCreation(uint64_t idempotency_key, const Status& status) {
  const auto entry = callbacks_.extract(idempotency_key);
  for (const auto& on_done : entry.mapped()) on_done(status);
}

}  // namespace petal
