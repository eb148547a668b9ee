#include "simulation/checker/attachment_model.h"

namespace petal {

void AttachmentModel::BeginChange(const pb::AdminRequest& request) {
  ++change_count_;
  is_detaching_ = request.has_detach_disk();
  if (!request.has_attach_disk()) return;
  const std::string& gateway = request.attach_disk().gateway();
  const bool is_known = !known_gateways_.insert(gateway).second;
  is_reattaching_ = gateways_.insert(gateway).second && is_known;
}

void AttachmentModel::EndChange(const pb::AdminRequest& request, bool is_ok) {
  if (!is_ok) return;  // The change may have been applied.
  if (is_detaching_) gateways_.erase(request.detach_disk().gateway());
  if (request.attach_disk().force()) gateways_ = {request.attach_disk().gateway()};
  is_detaching_ = is_reattaching_ = false;
}

}  // namespace petal
