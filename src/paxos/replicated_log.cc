#include "paxos/replicated_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "paxos/member.h"

namespace petal::paxos {
namespace {

// options.addresses must be sorted.
Status ValidateOptions(const LogOptions& options) {
  if (options.address.empty() || options.addresses.empty() || options.addresses.front().empty()) {
    return absl::InvalidArgumentError("address and addresses must name the Paxos members");
  }
  if (const auto duplicate = std::ranges::adjacent_find(options.addresses);
      duplicate != options.addresses.end()) {
    return absl::InvalidArgumentError(fmt::format("addresses lists {} twice", *duplicate));
  }
  if (options.heartbeat_interval <= Duration::zero() ||
      options.election_timeout < 2 * options.heartbeat_interval) {
    return absl::InvalidArgumentError(
        "heartbeat_interval must be positive, and at most half of election_timeout");
  }
  if (options.page_bytes == 0 || options.page_bytes > kMiB) {
    return absl::InvalidArgumentError(
        fmt::format("page_bytes is {}, but must be from 1 to {}", options.page_bytes, kMiB));
  }
  return absl::OkStatus();
}

}  // namespace

StatusOr<std::unique_ptr<ReplicatedLog>> ReplicatedLog::Start(EventLoop& loop, Storage& storage,
                                                              Transport& transport,
                                                              StateMachine& state_machine,
                                                              LogOptions options) {
  std::ranges::sort(options.addresses);
  PETAL_RETURN_IF_ERROR(ValidateOptions(options));
  auto member =
      std::make_unique<Member>(loop, storage, transport, state_machine, std::move(options));
  PETAL_RETURN_IF_ERROR(member->Recover());
  return member;
}

}  // namespace petal::paxos
