#include "simulation/checker/attachment_model.h"

namespace petal {

void AttachmentModel::BeginChange(const pb::AdminRequest& request) {
  if (request.has_detach_disk()) revoked_gateways_.insert(request.detach_disk().gateway());
  if (!request.has_attach_disk()) return;
  const std::string& gateway = request.attach_disk().gateway();
  for (const std::string& other : gateways_) {
    if (request.attach_disk().force() && other != gateway) revoked_gateways_.insert(other);
  }
  gateways_.insert(gateway);
}

void AttachmentModel::EndChange(const pb::AdminRequest& request, bool is_ok) {
  if (!is_ok) return;  // The change may have been applied.
  if (request.has_detach_disk()) gateways_.erase(request.detach_disk().gateway());
  if (request.attach_disk().force()) gateways_ = {request.attach_disk().gateway()};
  if (request.has_attach_disk()) revoked_gateways_.erase(request.attach_disk().gateway());
}

}  // namespace petal
