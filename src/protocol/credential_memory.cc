#include "protocol/credential_memory.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/authorization.h"
#include "protocol/channel.h"

namespace petal {
namespace {

constexpr size_t kMaxNodeBytes = 128 * kMiB;
// An administrator can act as many gateways at once.
constexpr size_t kMaxAdminBytes = 512 * kMiB;

}  // namespace

CredentialMemory::CredentialMemory(const Identity& credential)
    : max_bytes_(credential.role == GetRoleName(pb::ROLE_ADMIN) ? kMaxAdminBytes : kMaxNodeBytes) {}

void CredentialMemory::EnforceLimit() {
  unchecked_bytes_ = 0;
  size_t total_bytes = 0;
  size_t largest_bytes = 0;
  for (const Channel* channel : channels_) {
    const size_t held_bytes = channel->GetHeldBytes();
    total_bytes += held_bytes;
    largest_bytes = std::max(largest_bytes, held_bytes);
  }
  if (total_bytes - largest_bytes <= max_bytes_) return;
  std::ranges::stable_sort(channels_, std::greater(), &Channel::GetHeldBytes);
  for (size_t index = 1; total_bytes - largest_bytes > max_bytes_; ++index) {
    Channel& channel = *channels_[index];
    total_bytes -= channel.GetHeldBytes();
    if (channel.IsOpen()) {
      spdlog::warn("closing a connection: those of the credential {} hold over {} MiB",
                   FormatSerial(channel.GetPeerSerial()), max_bytes_ / kMiB);
    }
    channel.Abort(absl::ResourceExhaustedError("the peer's connections hold too much memory"));
  }
}

}  // namespace petal
