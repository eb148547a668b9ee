#include "metadata/leader/membership/server_sample.h"

#include <algorithm>

namespace petal {
namespace {

constexpr size_t kMaxSampleSize = 16;

}  // namespace

pb::Response BuildHeartbeatResponse(const ServerSessions& servers,
                                    const pb::GatewayHeartbeat& heartbeat) {
  pb::Response response;
  const size_t server_count = servers.GetEndpoints().size();
  const size_t sample_size = std::min(server_count, kMaxSampleSize);
  if (heartbeat.server_sample_size() == sample_size) return response;
  // Adjacent addresses are probably in one rack, so the sample is spread evenly.
  size_t position = 0;
  for (const auto& [address, stores] : servers.GetEndpoints()) {
    if (position % server_count < sample_size)
      response.mutable_server_sample()->add_addresses(address);
    position += sample_size;
  }
  return response;
}

}  // namespace petal
