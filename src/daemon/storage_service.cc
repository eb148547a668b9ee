#include <spdlog/spdlog.h>

#include <utility>

#include "daemon/credential_files.h"
#include "daemon/descriptor_closer.h"
#include "daemon/host_counter_table.h"
#include "daemon/memory_limit.h"
#include "daemon/services.h"
#include "daemon/storage_devices.h"

namespace petal {
namespace {

// Leaves a quarter of the memory, at most 2 GiB, for buffers and the operating system.
std::shared_ptr<MemoryBudget> GetProcessMemoryBudget(uint64_t index_memory_bytes) {
  static const auto kBudget = [index_memory_bytes] {
    const uint64_t limit = GetMemoryLimit();
    return std::make_shared<MemoryBudget>(limit - std::min(limit / 4, 2 * kGiB),
                                          index_memory_bytes);
  }();
  return kBudget;
}

// `server` is null on a thread without a usable device.
struct StorageService final : Service {
  StorageService(UringLoop& loop, StorageDaemon& daemon) : devices(loop, daemon) {}

  void HandOver(Callback on_done) override {
    server ? server->HandOver(std::move(on_done)) : Service::HandOver(std::move(on_done));
  }
  void RecordStop(Callback on_done) override {
    server ? server->RecordStop(std::move(on_done)) : Service::RecordStop(std::move(on_done));
  }
  void ReportMetrics(MetricSink& sink) override {
    if (server) server->ReportMetrics(sink);
  }

  ThreadDevices devices;
  std::unique_ptr<StorageServer> server;
};

Task<ServiceResult> StartStorageService(UringLoop& loop, Network& network, StorageDaemon& daemon,
                                        uint32_t thread_index) {
  StartDescriptorCloser();
  const Time open_deadline = loop.GetTime() + GetOpenTimeout(daemon.cluster);
  auto service = std::make_unique<StorageService>(loop, daemon);
  PETAL_CO_ASSIGN_OR_RETURN(auto devices,
                            co_await service->devices.OpenConfiguredDevices(thread_index));
  if (devices.empty()) co_return std::move(service);
  const StorageConfig& config = daemon.config;
  StorageOptions options;
  options.cluster = daemon.cluster;
  options.name = config.name;
  options.rack = config.rack;
  options.memory_budget = GetProcessMemoryBudget(config.index_memory_bytes);
  options.address = config.address.Format(thread_index);
  options.first_thread_address = config.address.Format();
  // A blank device may have the path of one that another thread is still opening.
  co_await daemon.registry->WaitForUuids(loop, open_deadline);
  options.listen_address =
      GetListenAddress(config.address, config.listen_host).Format(thread_index);
  const size_t device_count = devices.size();
  PETAL_CO_ASSIGN_OR_RETURN(service->server, StorageServer::Start(loop, network, service->devices,
                                                                  std::move(devices), options));
  spdlog::info("storage server {} listening on {}; devices: {}", config.name,
               options.listen_address, device_count);
  co_return std::move(service);
}

}  // namespace

StatusOr<DaemonServices> ConfigureStorageDaemon(const ClusterOptions& cluster,
                                                const std::filesystem::path& path) {
  const auto daemon = std::make_shared<StorageDaemon>();
  daemon->cluster = cluster;
  PETAL_ASSIGN_OR_RETURN(daemon->config, LoadStorageConfig(path));
  PETAL_RETURN_IF_ERROR(CheckOwnCredential(cluster, pb::ROLE_STORAGE, daemon->config.name));
  const std::string address = daemon->config.address.Format();
  if (IsLoopback(address) && !std::ranges::any_of(cluster.metadata_addresses, IsLoopback)) {
    return absl::InvalidArgumentError(
        fmt::format("{}: other machines cannot reach the address {}; set the key address to "
                    "HOST:PORT of this machine",
                    path.string(), address));
  }
  PETAL_RETURN_IF_ERROR(daemon->added_devices->Load(daemon->config));
  for (const DeviceConfig& device : daemon->config.devices) {
    PETAL_RETURN_IF_ERROR(daemon->devices.BeginOpen(device));
    daemon->devices.SetMembership(device.label, true);
  }
  daemon->registry = std::make_unique<DeviceRegistry>(daemon->config.devices.size());
  daemon->host_counters = std::make_unique<HostCounterTable>(cluster.cluster_id, path);
  std::vector<ServiceStarter> starters;
  starters.reserve(daemon->config.thread_count);
  for (uint32_t index = 0; index < daemon->config.thread_count; ++index) {
    starters.emplace_back([daemon, index](UringLoop& loop, Network& network) {
      return StartStorageService(loop, network, *daemon, index);
    });
  }
  return DaemonServices{std::move(starters), daemon->config.metrics_address};
}

}  // namespace petal
