#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <thread>

#include "emulated_nodes.h"
#include "runtime/tls/tls_network.h"

namespace petal::leader_load {

inline constexpr uint64_t kFirstBootId = 2;

struct FleetShape {
  uint32_t server_count = 1000;
  uint32_t gateway_count = 1600;
  uint32_t rack_size = 40;
  uint32_t thread_count = 12;
  // Of the first storage server.
  uint32_t base_port = 0;

  std::string GetAddress(uint32_t server_index) const;
  // `boot_id` must be one more than that of the server's previous process.
  pb::RegisterServer BuildServerRegistration(uint32_t server_index, uint64_t boot_id) const;
};

// Runs emulated nodes on a few threads. Each method returns once all threads have done their part.
class EmulatedFleet {
 public:
  // Issues the servers' credentials from the authority in `directory`, and starts the gateways.
  EmulatedFleet(const std::filesystem::path& directory, const ClusterOptions& cluster,
                const FleetShape& shape);
  ~EmulatedFleet();

  // These apply to the servers with an index below `server_count`.
  void StartServers(uint32_t server_count);
  void KillServers(uint32_t server_count);

  SegmentProgress GetProgress();
  uint64_t GetViewCount() const { return shared_.view_count; }
  uint64_t GetRegistrationCount() const { return shared_.registration_count; }

  static std::string GetGatewayName(size_t index) { return "gateway-" + std::to_string(index); }

 private:
  struct ServerHost {
    uint32_t index = 0;
    uint64_t next_boot_id = kFirstBootId;
    std::unique_ptr<TlsNetwork> network;
    std::unique_ptr<EmulatedServer> server;
  };
  struct Worker {
    uint32_t index = 0;
    std::unique_ptr<UringLoop> loop;
    std::unique_ptr<TlsNetwork> gateway_network;
    std::deque<ServerHost> hosts;
    std::deque<EmulatedGateway> gateways;
    std::jthread thread;
  };

  void RunOnWorkers(const std::function<void(Worker&)>& function);

  const ClusterOptions cluster_;
  const FleetShape shape_;
  SharedState shared_;
  std::deque<Worker> workers_;
};

}  // namespace petal::leader_load
