#include "emulated_fleet.h"

#include <fmt/format.h>

#include <latch>
#include <limits>

#include "cli/credentials/authority.h"
#include "cli/local/layout.h"
#include "daemon/credential_files.h"

namespace petal::leader_load {
namespace {

std::string GetServerName(uint32_t index) { return fmt::format("storage-{}", index); }

// The contexts last until the exit, because static objects keep algorithms that they have fetched.
OSSL_LIB_CTX* CreateLibraryContext() {
  static auto* const contexts = new std::vector<OSSL_LIB_CTX*>();
  return contexts->emplace_back(OSSL_LIB_CTX_new());
}

}  // namespace

EmulatedFleet::EmulatedFleet(const std::filesystem::path& directory, const ClusterOptions& cluster,
                             const FleetShape& shape)
    : cluster_(cluster), shape_(shape), shared_(shape.server_count) {
  const Authority authority = Authority::Open(directory).value();
  const auto get_credential_path = [&](uint32_t index) {
    return directory / (GetServerName(index) + ".pem");
  };
  for (uint32_t index = 0; index < shape.server_count; ++index) {
    const std::filesystem::path path = get_credential_path(index);
    PETAL_CHECK(exists(path) || authority.IssueToPath("storage", GetServerName(index), path).ok());
    shared_.is_running.try_emplace(shape.GetAddress(index));
  }
  std::latch created(shape.thread_count);
  for (uint32_t index = 0; index < shape.thread_count; ++index) {
    Worker& worker = workers_.emplace_back();
    worker.index = index;
    worker.thread = std::jthread([&worker, &created, library_context = CreateLibraryContext()] {
      // Separate machines do not contend for the locks of one OpenSSL library context.
      OSSL_LIB_CTX_set0_default(library_context);
      worker.loop = UringLoop::Create().value();
      created.count_down();
      worker.loop->Run();
      worker.gateways.clear();
      worker.hosts.clear();
      worker.loop.reset();
    });
  }
  created.wait();
  RunOnWorkers([&](Worker& worker) {
    for (uint32_t index = worker.index; index < shape.server_count; index += shape.thread_count) {
      const auto context =
          TlsContext::Create(ReadCredentialFile(get_credential_path(index), "").value()).value();
      worker.hosts.push_back(
          {.index = index, .network = std::make_unique<TlsNetwork>(*worker.loop, context)});
    }
    worker.gateway_network = std::make_unique<TlsNetwork>(
        *worker.loop, LoadClusterWithCredential(GetClusterConfigPath(directory)).value().tls);
    for (uint32_t index = worker.index; index < shape.gateway_count; index += shape.thread_count) {
      worker.gateways.emplace_back(Node{*worker.loop, *worker.gateway_network, cluster,
                                        pb::ROLE_GATEWAY, GetGatewayName(index)},
                                   shared_);
    }
  });
}

EmulatedFleet::~EmulatedFleet() {
  for (Worker& worker : workers_) {
    worker.loop->PostFromAnyThread([&worker] { worker.loop->Stop(); });
  }
}

std::string FleetShape::GetAddress(uint32_t server_index) const {
  return fmt::format("127.0.0.1:{}", base_port + server_index);
}

pb::RegisterServer FleetShape::BuildServerRegistration(uint32_t server_index,
                                                       uint64_t boot_id) const {
  pb::RegisterServer request;
  request.set_name(GetServerName(server_index));
  request.set_rack(fmt::format("rack-{}", server_index / rack_size));
  request.set_address(GetAddress(server_index));
  for (uint32_t index = 0; index < kDevicesPerServer; ++index) {
    pb::RegisterServer::Store& store = *request.add_stores();
    store.set_label(fmt::format("device-{}", index));
    store.set_uuid(fmt::format("{:>24}{:>12}", request.name(), store.label()));
    store.set_capacity_bytes(1024 * kGiB);
    store.set_boot_id(boot_id);
    pb::Boot& earlier_boot = *store.add_earlier_boots();
    earlier_boot.set_id(boot_id - 1);
    earlier_boot.set_commit_counter(std::numeric_limits<uint32_t>::max());
  }
  return request;
}

void EmulatedFleet::RunOnWorkers(const std::function<void(Worker&)>& function) {
  std::latch finished(std::ssize(workers_));
  for (Worker& worker : workers_) {
    worker.loop->PostFromAnyThread([&] {
      function(worker);
      finished.count_down();
    });
  }
  finished.wait();
}

void EmulatedFleet::StartServers(uint32_t server_count) {
  RunOnWorkers([&](Worker& worker) {
    for (ServerHost& host : worker.hosts) {
      if (host.index >= server_count) break;
      host.server = std::make_unique<EmulatedServer>(
          Node{*worker.loop, *host.network, cluster_, pb::ROLE_STORAGE, GetServerName(host.index)},
          shared_, shape_.BuildServerRegistration(host.index, host.next_boot_id++));
    }
  });
}

void EmulatedFleet::KillServers(uint32_t server_count) {
  RunOnWorkers([&](Worker& worker) {
    for (ServerHost& host : worker.hosts) {
      if (host.index < server_count) host.server.reset();
    }
  });
}

SegmentProgress EmulatedFleet::GetProgress() {
  std::vector<SegmentProgress> parts(workers_.size());
  RunOnWorkers([&](Worker& worker) {
    for (EmulatedGateway& gateway : worker.gateways)
      parts[worker.index].Merge(gateway.GetProgress());
  });
  SegmentProgress total;
  for (const SegmentProgress& part : parts) total.Merge(part);
  return total;
}

}  // namespace petal::leader_load
