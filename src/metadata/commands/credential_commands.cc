#include "metadata/commands/credential_commands.h"

#include <fmt/format.h>

#include "protocol/authorization.h"

namespace petal {
namespace {

// Every node is sent the whole list when it connects to a leader.
constexpr size_t kMaxRevocationCount = 10000;

}  // namespace

StatusOr<Mutation> PrepareRevokeCredentials(const GlobalState& state,
                                            const pb::Command::Admin& command) {
  const auto& requested = command.request().revoke_credentials().serials();
  std::set<uint64_t> serials(requested.begin(), requested.end());
  for (const uint64_t serial : state.revoked_serials) serials.erase(serial);
  if (serials.empty()) return Mutation();
  if (state.revoked_serials.size() + serials.size() > kMaxRevocationCount) {
    return absl::ResourceExhaustedError(fmt::format(
        "a cluster can revoke at most {} credentials; replace its certificate authority",
        kMaxRevocationCount));
  }
  return Mutation([serials, view_key = command.view_key()](GlobalState& target) {
    for (const uint64_t serial : serials) {
      target.revoked_serials.push_back(serial);
      target.AddEvent("an operator revoked the credential " + FormatSerial(serial));
    }
    target.view_key = view_key;
    if (target.observer != nullptr) target.observer->OnCredentialsRevoked();
  });
}

}  // namespace petal
