#include "daemon/devices.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <functional>
#include <utility>

#include "base/parse.h"
#include "blockstore/device_format.h"
#include "daemon/blocking_call.h"
#include "daemon/device_files.h"
#include "runtime/future.h"
#include "runtime/uring/uring_device.h"
#include "storage/store_properties.h"

namespace petal {
namespace {

constexpr Duration kSlowdownPollInterval = 50ms;
constexpr Duration kOpenPollInterval = 5ms;
// The rest of a longer poll is time in which the thread was busy, and is not held against a device.
constexpr Duration kMaxPollDuration = 50ms;
// A healthy device is probed within this time, and so does not wait for a poll.
constexpr Duration kProbeWaitTime = 500us;
// Lets a probe report its own timeout, which names the cause.
constexpr Duration kProbeGraceTime = 2s;
// The slow operations of a recovery may total this many timeouts. After an error it may be
// repairing adjacent bad sectors, each of which fails slowly.
constexpr int kSlowTimeoutCount = 4;
constexpr int kSlowTimeoutCountAfterError = 16;
constexpr int64_t kMaxSlowdown = 10000;

using StoreResult = StatusOr<std::unique_ptr<BlockStore>>;

// Experiments slow a rate-limited device down by writing a factor to the file at `path`.
std::function<int64_t()> WatchSlowdownFile(EventLoop& loop, std::string path) {
  return [&loop, path = std::move(path), factor = int64_t{1}, read_time = Time()]() mutable {
    if (loop.GetTime() < read_time) return factor;
    read_time = loop.GetTime() + kSlowdownPollInterval;
    if (!(std::ifstream(path) >> factor)) factor = 1;
    return factor = std::clamp<int64_t>(factor, 1, kMaxSlowdown);
  };
}

// Prefixes the message of `status` with `path`, unless it already names it.
Status AddDevicePath(const std::filesystem::path& path, const Status& status) {
  const std::string message = GetMessage(status);
  if (status.ok() || message.find(path.string()) != std::string::npos) return status;
  return {status.code(), fmt::format("device {}: {}", path.string(), message)};
}

// As BlockStore::Open, but fails with Unavailable after any I/O error, because the content of the
// device is then unknown. NotFound means that formatting destroys nothing.
Task<StoreResult> OpenStore(EventLoop& loop, MeteredDevice& device,
                            const std::filesystem::path& path, PendingStore& pending,
                            const BlockStoreOptions& options) {
  StoreResult store = co_await BlockStore::Open(loop, device, options);
  if (!store.ok() && !device.GetFirstError().ok()) {
    co_return absl::UnavailableError(device.GetFirstError().message());
  }
  if (!absl::IsNotFound(store.status()) || pending.is_new_file || !pending.is_regular_file)
    co_return store;
  // An interrupted format has written only the blocks before the log.
  pending.is_timeout_suspended = true;
  auto scan = StartBlockingCall(
      std::bind_front(HasDataFrom, path, blockstore::kFirstLogLocation * kBlockSize));
  const StatusOr<bool> has_data = co_await WaitForBlockingCall(loop, scan);
  pending.is_timeout_suspended = false;
  if (!has_data.ok()) co_return absl::UnavailableError(has_data.status().message());
  if (*has_data) co_return absl::DataLossError("the file holds data, but no superblock");
  co_return store;
}

Task<StoreResult> OpenOrFormatStore(EventLoop& loop, PendingStore& pending,
                                    const std::filesystem::path& path,
                                    const BlockStoreOptions& options) {
  MeteredDevice& device = *pending.device;
  StoreResult store = co_await OpenStore(loop, device, path, pending, options);
  if (absl::IsFailedPrecondition(store.status())) {
    co_return absl::FailedPreconditionError(fmt::format(
        "device {0}: {1}; check the path, or destroy its data with 'petal storage format "
        "--erase-data {0}'",
        path.string(), GetMessage(store.status())));
  }
  if (!absl::IsNotFound(store.status())) co_return store;
  if (!pending.is_regular_file) {
    co_return absl::FailedPreconditionError(
        fmt::format("device {0} is not formatted; run 'petal storage format {0}'", path.string()));
  }
  spdlog::info("formatting the blank file {}", path.string());
  co_return co_await BlockStore::Format(loop, device, options);
}

Task<> OpenPendingStore(EventLoop& loop, PendingStore& pending, std::filesystem::path path,
                        BlockStoreOptions options) {
  pending.result = co_await OpenOrFormatStore(loop, pending, path, options);
  if (pending.failure.ok()) co_return;
  // The server has continued without this device, whose lock would refuse `server add-device`.
  do {
    co_await Sleep(loop, kOpenPollInterval);
  } while (pending.device->HasPendingOperation());
  pending.device.reset();
  pending.result.reset();
}

// Decides whether this server may write to a store that it has read.
struct StoreAdmission {
  Task<Status> operator()(std::string uuid, std::string properties) const {
    // The server has started without this device.
    PETAL_CO_RETURN_IF_ERROR(pending.failure);
    const Status ownership =
        ParseOwnProperties(properties, label, cluster.cluster_id, server).status();
    if (absl::IsFailedPrecondition(ownership))
      co_return absl::InvalidArgumentError(ownership.message());
    PETAL_CO_RETURN_IF_ERROR(ownership);
    if (pending.check_uuid) PETAL_CO_RETURN_IF_ERROR(pending.check_uuid(uuid));
    pending.is_timeout_suspended = true;
    const Status status = co_await registry.CheckUuids(loop, label, GetOpenTimeout(cluster));
    pending.is_timeout_suspended = false;
    PETAL_CO_RETURN_IF_ERROR(status);
    // The device has no fault, so the error must end the server, as a wrong configuration does.
    const Status memory_status = host_counters.OpenMemory();
    co_return memory_status.ok() ? memory_status
                                 : absl::InvalidArgumentError(memory_status.message());
  }

  EventLoop& loop;
  const std::string& label;
  const std::string& server;
  const ClusterOptions& cluster;
  DeviceRegistry& registry;
  HostCounterTable& host_counters;
  PendingStore& pending;
};

Task<Status> RefuseStore(std::string uuid, std::string /*properties*/) {
  co_return absl::AlreadyExistsError("the device holds the block store " + uuid);
}

Status MakeSilenceError(Duration timeout) {
  return absl::DeadlineExceededError("no response for " + FormatDuration(timeout));
}

// Even open(2) can block on a hung device, so another thread runs `function`.
template <typename Function>
Task<std::invoke_result_t<Function>> CallDevice(EventLoop& loop, Function function,
                                                Duration timeout) {
  auto result = StartBlockingCall(std::move(function));
  for (Duration silence{}; result.wait_for(kProbeWaitTime) != std::future_status::ready;
       silence += kOpenPollInterval) {
    if (silence >= timeout + kProbeGraceTime) co_return MakeSilenceError(timeout);
    co_await Sleep(loop, kOpenPollInterval);
  }
  co_return result.get();
}

Task<StatusOr<std::unique_ptr<Device>>> OpenDevice(UringLoop& loop, const DeviceConfig& device,
                                                   const DeviceFileConfig& files, Duration timeout,
                                                   PendingStore& pending) {
  // An earlier process holds the device's lock for as long as one of its operations is in flight.
  auto probe =
      CallDevice(loop, std::bind_front(WaitForDeviceLock, device.path.string(), timeout), timeout);
  const Status status = co_await probe;
  if (absl::IsFailedPrecondition(status)) {
    co_return absl::UnavailableError(GetMessage(status) + "; if no process does, the device hangs");
  }
  if (absl::IsNotFound(status)) {
    auto creation = StartBlockingCall(std::bind_front(CreateMissingDeviceFile, device, files));
    PETAL_CO_ASSIGN_OR_RETURN(pending.is_new_file, co_await WaitForBlockingCall(loop, creation));
  } else if (!status.ok()) {
    co_return status;
  }
  auto opening = CallDevice(loop,
                            std::bind_front(OpenDeviceFile, device.path.string(),
                                            files.allocation == FileAllocation::kSparse, nullptr),
                            timeout);
  StatusOr<DeviceFile> opened = co_await opening;
  // The probe has read it, so it is read-only, as a worn-out drive is.
  if (absl::IsPermissionDenied(opened.status())) {
    co_return absl::UnavailableError(GetMessage(opened.status()) +
                                     ", unless the device is write-protected");
  }
  PETAL_CO_RETURN_IF_ERROR(opened.status());
  pending.is_regular_file = opened->is_regular;
  // Unlike `opened`, it closes the file without blocking.
  std::unique_ptr<Device> uring_device = MakeUringDevice(loop, *std::move(opened));
  // The kernel sets the size of a disk whose controller has failed to 0.
  if (uring_device->GetSize() == 0) co_return absl::UnavailableError("its size is 0");
  co_return uring_device;
}

}  // namespace

// Recovery has no useful time bound, but each completed operation soon leads to another.
Task<StoreResult> WaitForStore(EventLoop& loop, PendingStore& pending, Duration timeout,
                               Duration max_operation_time) {
  uint64_t operation_count = 0;
  Duration earlier_silence{};
  for (Duration silence{}; !pending.result.has_value();) {
    if (operation_count != pending.device->GetOperationCount() || pending.is_timeout_suspended) {
      if (silence > max_operation_time) earlier_silence += silence;
      silence = {};
    }
    operation_count = pending.device->GetOperationCount();
    if (silence >= timeout) co_return MakeSilenceError(timeout);
    const Duration total_timeout =
        timeout *
        (pending.device->GetFirstError().ok() ? kSlowTimeoutCount : kSlowTimeoutCountAfterError);
    if (earlier_silence >= total_timeout) co_return MakeSilenceError(total_timeout);
    const Time poll_time = loop.GetTime();
    co_await Sleep(loop, kOpenPollInterval);
    silence += std::min(loop.GetTime() - poll_time, kMaxPollDuration);
  }
  co_return *std::move(pending.result);
}

Task<StatusOr<StorageDevice>> OpenStorageDevice(UringLoop& loop, const DeviceConfig& device,
                                                const StorageConfig& config,
                                                const ClusterOptions& cluster,
                                                DeviceRegistry& registry,
                                                HostCounterTable& host_counters,
                                                PendingStore& pending) {
  const Duration timeout = GetOpenTimeout(cluster);
  StatusOr<std::unique_ptr<Device>> opened =
      co_await OpenDevice(loop, device, config.device_files, timeout, pending);
  Status status = opened.status();
  if (status.ok()) {
    if (config.rate_limit.operations_per_second != 0 || config.rate_limit.bytes_per_second != 0) {
      DeviceRateLimit limit = config.rate_limit;
      limit.get_slowdown = WatchSlowdownFile(loop, device.path.string() + ".slowdown");
      opened = LimitDeviceRate(loop, *std::move(opened), std::move(limit));
    }
    auto closable = std::make_unique<ClosableDevice>(loop, *std::move(opened));
    ClosableDevice* const closable_layer = closable.get();
    pending.device = std::make_unique<MeteredDevice>(std::move(closable));
    BlockStoreOptions options;
    options.on_uuid = std::bind_front(&DeviceRegistry::AddUuid, &registry, device.label);
    options.get_host_counter = std::bind_front(&HostCounterTable::GetCounter, &host_counters);
    options.defers_background_work = true;
    options.admit_store =
        StoreAdmission{loop, device.label, config.name, cluster, registry, host_counters, pending};
    pending.task.Spawn(OpenPendingStore(loop, pending, device.path, options));
    // An only device delays no other.
    const Duration max_operation_time =
        config.devices.size() > 1 ? cluster.timing.device_timeout : timeout;
    StoreResult store = co_await WaitForStore(loop, pending, timeout, max_operation_time);
    if (store.ok()) {
      pending.device->StopRecordingErrors();
      HostCounter* const host_update = host_counters.GetCounter((*store)->GetUuid() + " update");
      co_return StorageDevice{device.label, *std::move(store), std::move(pending.device),
                              closable_layer, host_update};
    }
    status = store.status();
    closable_layer->RefuseOperations();
    if (pending.result.has_value()) pending.device.reset();
  }
  registry.AbandonOpen(device.label);
  pending.failure = AddDevicePath(device.path, status);
  co_return pending.failure;
}

Task<Status> FormatStorageDevice(UringLoop& loop, std::filesystem::path path, bool erase_data) {
  StoreResult store;  // Destroyed after `device`.
  PETAL_CO_ASSIGN_OR_RETURN(std::unique_ptr<Device> opened, OpenUringDevice(loop, path));
  const auto device = std::make_unique<MeteredDevice>(std::move(opened));
  const BlockStoreOptions options;
  if (!erase_data && device->GetSize() >= blockstore::kMinDeviceSize) {
    BlockStoreOptions read_only_options;
    read_only_options.admit_store = RefuseStore;
    PendingStore pending;
    std::error_code error;
    pending.is_regular_file = std::filesystem::is_regular_file(path, error);
    store = co_await OpenStore(loop, *device, path, pending, read_only_options);
    const bool is_store = absl::IsAlreadyExists(store.status()) ||
                          absl::IsDataLoss(store.status()) || absl::IsUnimplemented(store.status());
    if (is_store || absl::IsFailedPrecondition(store.status())) {
      co_return absl::FailedPreconditionError(
          fmt::format("device {} holds {}; to destroy it, add --erase-data", path.string(),
                      is_store ? "a petal block store" : "other data"));
    }
    if (!absl::IsNotFound(store.status())) co_return AddDevicePath(path, store.status());
  }
  store = co_await BlockStore::Format(loop, *device, options);
  co_return AddDevicePath(path, store.status());
}

}  // namespace petal
