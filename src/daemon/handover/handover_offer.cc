#include "daemon/handover/handover_offer.h"

#include <fmt/format.h>

#include <utility>

#include "daemon/gateway_runtime.h"
#include "runtime/files.h"
#include "runtime/uring/socket.h"

namespace petal {
namespace {

constexpr Duration kOfferTimeout = 30s;

Status MakeRestartError(const std::string& reason) {
  return absl::FailedPreconditionError(
      fmt::format("the running gateway cannot hand over, because {}; restart it instead", reason));
}

Status CheckOffer(const pb::HandoverOffer& offer, const std::string& cluster_id,
                  const GatewayConfig& config) {
  if (offer.version() > kHandoverVersion) {
    return MakeRestartError(
        fmt::format("its handover format is {}, and this release reads up to {}", offer.version(),
                    kHandoverVersion));
  }
  if (!offer.refusal().empty()) return MakeRestartError(offer.refusal());
  std::map<std::string, std::string> settings = ListFixedSettings(cluster_id, config);
  const bool uses_tcp = !config.nbd_address.empty() && !config.nbd_address.starts_with("unix:");
  for (const auto& [name, value] : offer.settings()) {
    // Format 1 had another default for unix sockets. Its connections keep the offer's value.
    if (name == "nbd_multi_conn" && offer.version() == 1 && !uses_tcp) continue;
    if (settings[name] != value) return MakeRestartError(name + " has changed");
  }
  return absl::OkStatus();
}

}  // namespace

StatusOr<std::filesystem::path> ChooseHandoverPath(const GatewayConfig& config) {
  return ChooseSocketPath(config.runtime_directory, "handover.sock");
}

std::map<std::string, std::string> ListFixedSettings(const std::string& cluster_id,
                                                     const GatewayConfig& config) {
  std::error_code error;
  return {{"cluster_id", cluster_id},
          {"the network namespace", std::filesystem::read_symlink("/proc/self/ns/net", error)},
          {"name", config.name},
          {"state_directory", config.state_directory},
          {"nbd_address", config.nbd_address},
          {"nbd_group_access", fmt::to_string(config.nbd_group_access)},
          {"nbd_multi_conn", fmt::to_string(config.nbd_multi_conn)},
          {"nbd_tls", fmt::to_string(config.nbd_tls)},
          {"threads", fmt::to_string(config.thread_count)}};
}

StatusOr<AcceptedOffer> RequestHandoverOffer(const std::string& cluster_id,
                                             const GatewayConfig& config) {
  PETAL_ASSIGN_OR_RETURN(const std::filesystem::path path, ChooseHandoverPath(config));
  PETAL_ASSIGN_OR_RETURN(const auto addresses, ResolveAddress({.unix_path = path}));
  FileDescriptor socket = CreateSocket(addresses.front());
  if (connect(socket.Get(), addresses.front().Get(), addresses.front().length) != 0) {
    return absl::FailedPreconditionError(
        fmt::format("{}; a handover needs a running gateway of release 0.6.0 or later",
                    GetMessage(MakeFileError("connect to", path))));
  }
  PETAL_ASSIGN_OR_RETURN(HandoverChannel channel, HandoverChannel::Create(std::move(socket)));
  PETAL_ASSIGN_OR_RETURN(const auto received,
                         channel.ReceiveMessage(pb::HandoverMessage::kOffer, kOfferTimeout));
  PETAL_RETURN_IF_ERROR(CheckOffer(received.message.offer(), cluster_id, config));
  return AcceptedOffer{std::move(channel), received.message.offer()};
}

}  // namespace petal
