#include "metadata/commands/changed_disks.h"

#include "metadata/commands/ownership_commands.h"
#include "protocol/new_snapshots.h"

namespace petal {

std::vector<std::string> ListChangedDisks(const pb::AdminRequest& request) {
  if (request.has_create_disk()) return {request.create_disk().name()};
  if (request.has_resize_disk()) return {request.resize_disk().name()};
  if (request.has_limit_disk()) return {request.limit_disk().name()};
  if (request.has_set_disk()) return {request.set_disk().name()};
  if (request.has_publish_disk()) return {request.publish_disk().name()};
  if (const std::string& name = request.rename_disk().name(); GetDiskName(name) != name)
    return {GetDiskName(name)};
  if (request.has_rename_disk()) return {request.rename_disk().new_name()};
  if (request.has_flatten_disk()) return {request.flatten_disk().name()};
  if (request.has_delete_disk()) return {request.delete_disk().name()};
  if (request.has_recover_disk()) return {request.recover_disk().name()};
  if (request.has_attach_disk()) return {GetDiskName(request.attach_disk().name())};
  if (request.has_detach_disk()) return {GetDiskName(request.detach_disk().name())};
  if (request.has_detach_unused_disk()) return {GetDiskName(request.detach_unused_disk().name())};
  if (request.has_begin_restore()) return {request.begin_restore().disk()};
  if (request.has_finish_restore()) return {request.finish_restore().disk()};
  if (request.has_cancel_snapshot()) return {request.cancel_snapshot().disk()};
  if (request.has_delete_snapshot()) return {request.delete_snapshot().disk()};
  if (request.has_set_snapshot_digest()) return {request.set_snapshot_digest().disk()};
  std::vector<std::string> names;
  for (const pb::AdminRequest::CreateSnapshot& create : ListNewSnapshots(request))
    names.push_back(create.disk());
  return names;
}

}  // namespace petal
