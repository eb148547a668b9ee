#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "daemon/handover/handover_channel.h"
#include "daemon/node_config.h"

namespace petal {

// Numbers the formats of daemon/handover.proto, gateway/saved_gateway.proto and
// client/saved_client.proto. Raise it in each release that changes them, and keep reading the older
// ones: a successor refuses only a higher version, whose state it would partly ignore.
inline constexpr uint32_t kHandoverVersion = 2;

// Returns the path of the socket on which a gateway waits for its successor.
StatusOr<std::filesystem::path> ChooseHandoverPath(const GatewayConfig& config);

// Returns the value of HandoverOffer::settings.
std::map<std::string, std::string> ListFixedSettings(const std::string& cluster_id,
                                                     const GatewayConfig& config);

struct AcceptedOffer {
  HandoverChannel channel;
  pb::HandoverOffer offer;
};

// Connects to the running gateway, and checks that a process with these settings can succeed it.
// Destroying the result ends the handover without any effect.
StatusOr<AcceptedOffer> RequestHandoverOffer(const std::string& cluster_id,
                                             const GatewayConfig& config);

}  // namespace petal
