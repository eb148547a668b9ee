#include "protocol/revocation_list.h"

#include <fmt/format.h>

#include "protocol/authorization.h"
#include "protocol/channel.h"

namespace petal {

void RevocationList::RefuseRevokedChannels() {
  for (const std::weak_ptr<Channel>& entry : channels_) {
    const std::shared_ptr<Channel> channel = entry.lock();
    if (!channel) continue;
    if (const Status status = channel->CheckNotRevoked(); !status.ok()) channel->Refuse(status);
  }
}

Status RevocationList::Check(const Identity& credential) const {
  if (!serials_.contains(credential.serial)) return absl::OkStatus();
  return absl::UnauthenticatedError(fmt::format(
      "the {} credential {:?} with serial {} is revoked; replace it with `petal credential issue`",
      credential.role, credential.name, FormatSerial(credential.serial)));
}

void RevocationList::Watch(std::weak_ptr<Channel> channel) {
  if (channels_.size() >= prune_size_) {
    std::erase_if(channels_, [](const auto& entry) { return entry.expired(); });
    prune_size_ = 2 * channels_.size();
  }
  channels_.push_back(std::move(channel));
}

}  // namespace petal
