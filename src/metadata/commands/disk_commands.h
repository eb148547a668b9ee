#pragma once

#include "metadata/commands/commands.h"

namespace petal {

// Commands on the disk directory.

// Without slots in `command` it only validates the request.
StatusOr<Mutation> PrepareCreateDisk(const GlobalState& state, const pb::Command::Admin& command);
StatusOr<Mutation> PrepareResizeDisk(const GlobalState& state,
                                     const pb::AdminRequest::ResizeDisk& request);
StatusOr<Mutation> PrepareLimitDisk(const GlobalState& state,
                                    const pb::AdminRequest::LimitDisk& request);
StatusOr<Mutation> PrepareSetDisk(const GlobalState& state,
                                  const pb::AdminRequest::SetDisk& request);
StatusOr<Mutation> PreparePublishDisk(const GlobalState& state,
                                      const pb::AdminRequest::PublishDisk& request);
StatusOr<Mutation> PrepareRenameDisk(const GlobalState& state,
                                     const pb::AdminRequest::RenameDisk& request);
StatusOr<Mutation> PrepareDeleteDisk(const GlobalState& state,
                                     const pb::AdminRequest::DeleteDisk& request);
StatusOr<Mutation> PrepareCreateSnapshot(const GlobalState& state,
                                         const pb::AdminRequest::CreateSnapshot& request,
                                         uint64_t idempotency_key);
StatusOr<Mutation> PrepareDeleteSnapshot(const GlobalState& state,
                                         const pb::AdminRequest::DeleteSnapshot& request);

// Returns the record of `disk` with a new snapshot, which is pending if the disk has an owner.
StatusOr<pb::DiskRecord> AddSnapshot(const GlobalState& state, const DiskState& disk,
                                     const std::string& name, uint64_t idempotency_key);

// Fails with Unavailable while a detached disk still has an owner.
Status CheckReleased(const pb::DiskRecord& record);
Status ValidateSize(uint64_t size_bytes, uint64_t slot_count);
Status ValidateCopyCount(const GlobalState& state, uint32_t copy_count, size_t slot_count);
uint32_t ChooseSlotCount(const pb::AdminRequest::CreateDisk& request);

// Returns the index of a finished snapshot in disk.record.snapshots().
StatusOr<int> GetSnapshotIndex(const DiskState& disk, const std::string& name);

// Returns the mutation that stores `record`.
inline Mutation ReplaceDisk(pb::DiskRecord record) {
  return [record = std::move(record)](GlobalState& state) { state.PutDisk(record); };
}

void AbortSnapshots(GlobalState& state, const pb::Command::AbortSnapshots& command);

uint64_t GetMaxDiskSize(uint64_t slot_count);

}  // namespace petal
