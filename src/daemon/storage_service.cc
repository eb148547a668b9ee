#include <spdlog/spdlog.h>

#include <deque>
#include <mutex>
#include <utility>

#include "daemon/credential_files.h"
#include "daemon/descriptor_closer.h"
#include "daemon/devices.h"
#include "daemon/host_counter_table.h"
#include "daemon/memory_limit.h"
#include "daemon/services.h"
#include "runtime/future.h"

namespace petal {
namespace {

// Leaves a quarter of the memory, at most 2 GiB, for buffers and the operating system.
std::shared_ptr<MemoryBudget> GetProcessMemoryBudget() {
  static const auto kBudget = [] {
    const uint64_t limit = GetMemoryLimit();
    return std::make_shared<MemoryBudget>(limit - std::min(limit / 4, 2 * kGiB));
  }();
  return kBudget;
}

// What the threads of one storage daemon share.
struct StorageDaemon {
  ClusterOptions cluster;
  StorageConfig config;
  std::unique_ptr<DeviceRegistry> registry;
  std::unique_ptr<HostCounterTable> host_counters;
  std::mutex mutex;
  DeviceFailures device_failures;

  // Returns the number of failed devices.
  size_t AddDeviceFailure(const std::string& label, const Status& failure) {
    const std::lock_guard lock(mutex);
    device_failures[label] = GetMessage(failure);
    return device_failures.size();
  }

  DeviceFailures GetDeviceFailures() {
    const std::lock_guard lock(mutex);
    return device_failures;
  }
};

// `server` is null on a thread without a usable device.
struct StorageService final : Service {
  void HandOver(Callback on_done) override {
    server ? server->HandOver(std::move(on_done)) : Service::HandOver(std::move(on_done));
  }
  void RecordStop(Callback on_done) override {
    server ? server->RecordStop(std::move(on_done)) : Service::RecordStop(std::move(on_done));
  }
  void ReportMetrics(MetricSink& sink) override {
    if (server) server->ReportMetrics(sink);
  }

  std::deque<PendingStore> pending_stores;
  std::unique_ptr<StorageServer> server;
};

using OpenResult = StatusOr<std::optional<StorageDevice>>;

Task<> OpenDeviceInto(UringLoop& loop, const DeviceConfig& device, const StorageDaemon& daemon,
                      PendingStore& pending, Future<OpenResult>& result) {
  OpenResult opened = co_await OpenStorageDevice(loop, device, daemon.config, daemon.cluster,
                                                 *daemon.registry, *daemon.host_counters, pending);
  result.GetSetter()(std::move(opened));
}

// Opens the devices of one thread concurrently.
Task<StatusOr<std::vector<StorageDevice>>> OpenDevices(UringLoop& loop, StorageDaemon& daemon,
                                                       uint32_t thread_index,
                                                       std::deque<PendingStore>& pending_stores) {
  const StorageConfig& config = daemon.config;
  std::vector<const DeviceConfig*> own_devices;
  for (size_t index = thread_index; index < config.devices.size(); index += config.thread_count) {
    own_devices.push_back(&config.devices[index]);
    pending_stores.emplace_back();
  }
  std::deque<Future<OpenResult>> results;
  TaskScope tasks;
  for (size_t index = 0; index < own_devices.size(); ++index) {
    tasks.Spawn(OpenDeviceInto(loop, *own_devices[index], daemon, pending_stores[index],
                               results.emplace_back(loop)));
  }
  Status status;
  std::vector<StorageDevice> devices;
  for (size_t index = 0; index < results.size(); ++index) {
    Future<OpenResult>& result = results[index];
    OpenResult opened = co_await result;
    status.Update(opened.status());
    if (opened.ok() && opened->has_value()) {
      devices.push_back(**std::move(opened));
    } else if (opened.ok() &&
               daemon.AddDeviceFailure(own_devices[index]->label, pending_stores[index].failure) ==
                   config.devices.size()) {
      const Status& failure = pending_stores[index].failure;
      status = absl::UnavailableError(fmt::format(
          "none of the devices of {} is usable: {}{}", config.name, GetMessage(failure),
          absl::IsNotFound(failure) ? ", or set device_files.size to create files" : ""));
    }
  }
  PETAL_CO_RETURN_IF_ERROR(status);
  co_return devices;
}

Task<ServiceResult> StartStorageService(UringLoop& loop, Network& network, StorageDaemon& daemon,
                                        uint32_t thread_index) {
  StartDescriptorCloser();
  const Time open_deadline = loop.GetTime() + GetOpenTimeout(daemon.cluster);
  auto service = std::make_unique<StorageService>();
  PETAL_CO_ASSIGN_OR_RETURN(
      auto devices, co_await OpenDevices(loop, daemon, thread_index, service->pending_stores));
  if (devices.empty()) co_return std::move(service);
  const StorageConfig& config = daemon.config;
  StorageOptions options;
  options.cluster = daemon.cluster;
  options.name = config.name;
  options.rack = config.rack;
  options.memory_budget = GetProcessMemoryBudget();
  options.get_device_failures = [&daemon] { return daemon.GetDeviceFailures(); };
  options.address = config.address.Format(thread_index);
  options.first_thread_address = config.address.Format();
  // A blank device may have the path of one that another thread is still opening.
  options.process_store_uuids = co_await daemon.registry->ListUuids(loop, open_deadline);
  options.listen_address =
      GetListenAddress(config.address, config.listen_host).Format(thread_index);
  const size_t device_count = devices.size();
  PETAL_CO_ASSIGN_OR_RETURN(service->server,
                            StorageServer::Start(loop, network, std::move(devices), options));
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
  daemon->registry = std::make_unique<DeviceRegistry>(daemon->config.devices.size());
  daemon->host_counters = std::make_unique<HostCounterTable>(path);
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
