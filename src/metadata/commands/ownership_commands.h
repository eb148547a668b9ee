#pragma once

#include "metadata/commands/commands.h"

namespace petal {

// Commands on attachments and on the ownership of disks.

// A new attachment gets `attachment_id`. With 0, as at feature level 0, it has no AttachmentRecord.
StatusOr<Mutation> PrepareAttach(const GlobalState& state,
                                 const pb::AdminRequest::AttachDisk& request,
                                 uint64_t attachment_id);
StatusOr<Mutation> PrepareDetach(const GlobalState& state,
                                 const pb::AdminRequest::DetachDisk& request);
StatusOr<Mutation> PrepareRecovery(const GlobalState& state,
                                   const pb::AdminRequest::RecoverDisk& request);
StatusOr<Mutation> PrepareRevocation(const GlobalState& state, const pb::Command::Revoke& command);

// Refuses a recovery that would change what `gateways` read from the disk or snapshot `name`.
Status CheckNoAttachments(const std::string& name,
                          const google::protobuf::RepeatedPtrField<std::string>& gateways);

// Returns the default instance if `gateway` has no entry in `records`.
const pb::Attachment& GetAttachment(
    const google::protobuf::RepeatedPtrField<pb::AttachmentRecord>& records,
    const std::string& gateway);

// Starts the next generation, owned by `gateway` or, if that is empty, by nobody.
void ChangeOwner(const GlobalState& state, pb::DiskRecord& disk, const std::string& gateway);

// Returns the disk part of "DISK" or "DISK@SNAPSHOT".
inline std::string GetDiskName(const std::string& export_name) {
  return export_name.substr(0, export_name.find('@'));
}

}  // namespace petal
