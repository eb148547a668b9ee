#pragma once

#include "metadata/commands/commands.h"

namespace petal {

// Commands on attachments and on the ownership of disks.

StatusOr<Mutation> PrepareAttach(const GlobalState& state,
                                 const pb::AdminRequest::AttachDisk& request);
StatusOr<Mutation> PrepareDetach(const GlobalState& state,
                                 const pb::AdminRequest::DetachDisk& request);
StatusOr<Mutation> PrepareRecovery(const GlobalState& state,
                                   const pb::AdminRequest::RecoverDisk& request);
StatusOr<Mutation> PrepareRevocation(const GlobalState& state, const pb::Command::Revoke& command);

// Returns the disk part of "DISK" or "DISK@SNAPSHOT".
inline std::string GetDiskName(const std::string& export_name) {
  return export_name.substr(0, export_name.find('@'));
}

}  // namespace petal
