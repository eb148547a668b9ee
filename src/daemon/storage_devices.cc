#include "daemon/storage_devices.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "daemon/blocking_call.h"
#include "protocol/error_codes.h"
#include "runtime/uring/uring_device.h"

namespace petal {
namespace {

// A device that this process has just retired is closed within this time.
constexpr Duration kAddedDeviceLockTimeout = 2s;

bool IsConfigurationMistake(const Status& status) {
  return absl::IsFailedPrecondition(status) || absl::IsInvalidArgument(status) ||
         absl::IsPermissionDenied(status) || absl::IsUnimplemented(status);
}

// Erasing is a remedy only for content that was read without an error, and is damaged.
std::string DescribeRemedy(const std::filesystem::path& path, const Status& status) {
  if (!absl::IsDataLoss(status))
    return "correct that or replace the device, and restart this server";
  return fmt::format(
      "once 'petal status' shows no disk as unavailable, replace it or run 'petal storage format "
      "--erase-data {}', and restart this server",
      path.string());
}

// Blocks, as WaitForDeviceLock does. Fails with AlreadyExists if `device` is one of `open_paths`.
Status WaitForUnusedDevice(const DeviceConfig& device,
                           const std::map<std::string, std::filesystem::path>& open_paths) {
  // A device that is not locked needs no lookup of the other paths, which may hang.
  const bool is_locked =
      absl::IsFailedPrecondition(WaitForDeviceLock(device.path, Duration::zero()));
  for (const auto& [label, path] : open_paths) {
    if (!is_locked || !IsSameDevice(path, device.path)) continue;
    return absl::AlreadyExistsError(
        fmt::format("the server already uses {} as its device {}", device.label, label));
  }
  return WaitForDeviceLock(device.path, kAddedDeviceLockTimeout);
}

// The command would repeat a request that fails with Unavailable, and has lost no data.
Status ConvertAdditionError(const Status& status) {
  if (absl::IsNotFound(status) || absl::IsAlreadyExists(status) ||
      absl::IsResourceExhausted(status) || IsInUse(status))
    return status;
  return absl::FailedPreconditionError(status.message());
}

}  // namespace

Status DeviceTable::BeginOpen(const DeviceConfig& device) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[device.label];
  if (entry.state != State::kClosed)
    return absl::UnavailableError(fmt::format("device {} is still being opened", device.label));
  entry.path = device.path;
  entry.state = State::kOpening;
  return absl::OkStatus();
}

std::map<std::string, std::filesystem::path> DeviceTable::ListOpenPaths() {
  const std::lock_guard lock(mutex_);
  std::map<std::string, std::filesystem::path> paths;
  for (const auto& [label, entry] : entries_) {
    if (entry.state == State::kOpen) paths[label] = entry.path;
  }
  return paths;
}

void DeviceTable::RecordOpen(const std::string& label) {
  const std::lock_guard lock(mutex_);
  entries_.at(label).state = State::kOpen;
  entries_.at(label).is_member = true;
}

void DeviceTable::RecordFailure(const std::string& label, const std::string& reason) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_.at(label);
  entry.state = State::kClosed;
  entry.failure = reason;
  if (!entry.is_member) entries_.erase(label);
}

bool DeviceTable::SetMembership(const std::string& label, bool is_member) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(label);
  if (entry == entries_.end()) return false;
  entry->second.is_member = is_member;
  if (!is_member && entry->second.state == State::kClosed) entries_.erase(entry);
  return true;
}

Status DeviceTable::ExchangeRefusal(const std::string& label, Status refusal) {
  const std::lock_guard lock(mutex_);
  return std::exchange(refusals_[label], std::move(refusal));
}

DeviceInventory DeviceTable::ListDevices() {
  const std::lock_guard lock(mutex_);
  DeviceInventory inventory{.is_complete = true};
  for (const auto& [label, entry] : entries_) {
    if (entry.state != State::kOpen) inventory.is_complete = false;
    if (entry.state == State::kClosed) inventory.failures[label] = entry.failure;
    if (entry.state == State::kOpen && !entry.is_member) inventory.forgotten_labels.insert(label);
  }
  return inventory;
}

Task<ThreadDevices::OpenResult> ThreadDevices::OpenDevice(const DeviceConfig& device,
                                                          StoreUuidCheck check_uuid) {
  PendingStore& pending = pending_stores_.emplace_back();
  pending.check_uuid = std::move(check_uuid);
  return OpenStorageDevice(loop_, device, daemon_.config, daemon_.cluster, *daemon_.registry,
                           *daemon_.host_counters, pending);
}

Task<> ThreadDevices::OpenDeviceInto(const DeviceConfig& device, Future<OpenResult>& result) {
  OpenResult opened = co_await OpenDevice(device, nullptr);
  if (opened.ok()) daemon_.devices.RecordOpen(device.label);
  result.GetSetter()(std::move(opened));
}

Task<StatusOr<std::vector<StorageDevice>>> ThreadDevices::OpenConfiguredDevices(
    uint32_t thread_index) {
  const StorageConfig& config = daemon_.config;
  std::deque<std::pair<const DeviceConfig*, Future<OpenResult>>> results;
  TaskScope tasks;
  for (size_t index = thread_index; index < config.devices.size(); index += config.thread_count) {
    const DeviceConfig& device = config.devices[index];
    tasks.Spawn(OpenDeviceInto(device, results.emplace_back(&device, loop_).second));
  }
  Status status;
  std::vector<StorageDevice> devices;
  for (auto& entry : results) {
    const DeviceConfig& device = *entry.first;
    Future<OpenResult>& result = entry.second;
    OpenResult opened = co_await result;
    if (opened.ok()) {
      devices.push_back(*std::move(opened));
      continue;
    }
    const Status& failure = opened.status();
    // Only a running server can forget an added device.
    if (IsConfigurationMistake(failure) && !device.is_added) {
      status.Update(failure);
      continue;
    }
    spdlog::error("continuing without a device: {}; {}", GetMessage(failure),
                  DescribeRemedy(device.path, failure));
    daemon_.devices.RecordFailure(device.label, GetMessage(failure));
    if (daemon_.devices.ListDevices().failures.size() < config.devices.size()) continue;
    status = absl::UnavailableError(
        fmt::format("none of the devices of {} is usable: {}{}", config.name, GetMessage(failure),
                    absl::IsNotFound(failure) ? ", or set device_files.size to create files" : ""));
  }
  PETAL_CO_RETURN_IF_ERROR(status);
  co_return devices;
}

DeviceInventory ThreadDevices::ListDevices() {
  DeviceInventory inventory = daemon_.devices.ListDevices();
  inventory.store_uuids = daemon_.registry->ListUuids();
  inventory.uuids_by_label = daemon_.registry->GetUuidsByLabel();
  return inventory;
}

Task<ThreadDevices::OpenResult> ThreadDevices::OpenAddedDevice(const DeviceConfig& device,
                                                               StoreUuidCheck check_uuid) {
  if (device.label.starts_with('~') || device.label.find('\n') != std::string::npos)
    co_return absl::InvalidArgumentError(
        "a device's path cannot start with '~', or have a newline");
  auto lock = StartBlockingCall(
      std::bind_front(WaitForUnusedDevice, device, daemon_.devices.ListOpenPaths()));
  const Status lock_status = co_await WaitForBlockingCall(loop_, lock);
  if (absl::IsAlreadyExists(lock_status)) co_return lock_status;
  if (absl::IsFailedPrecondition(lock_status)) co_return MakeInUseError(GetMessage(lock_status));
  daemon_.registry->ExpectDevice(device.label);
  PETAL_CO_ASSIGN_OR_RETURN(StorageDevice opened, co_await OpenDevice(device, check_uuid));
  auto addition = StartBlockingCall(
      std::bind_front(&AddedDevices::AddLabel, daemon_.added_devices, device.label));
  PETAL_CO_RETURN_IF_ERROR(co_await WaitForBlockingCall(loop_, addition));
  co_return opened;
}

Task<StatusOr<StorageDevice>> ThreadDevices::AddDevice(std::string label,
                                                       StoreUuidCheck check_uuid) {
  const DeviceConfig device = daemon_.config.DescribeAddedDevice(label);
  PETAL_CO_RETURN_IF_ERROR(daemon_.devices.BeginOpen(device));
  OpenResult opened = co_await OpenAddedDevice(device, check_uuid);
  if (!opened.ok()) {
    RecordClosedDevice(label, GetMessage(opened.status()));
    co_return ConvertAdditionError(opened.status());
  }
  daemon_.devices.RecordOpen(label);
  co_return opened;
}

void ThreadDevices::RecordClosedDevice(const std::string& label, const std::string& reason) {
  daemon_.registry->ForgetDevice(label);
  daemon_.devices.RecordFailure(label, reason);
}

Task<Status> ThreadDevices::ForgetDevice(std::string label) {
  auto removal =
      StartBlockingCall(std::bind_front(&AddedDevices::RemoveLabel, daemon_.added_devices, label));
  PETAL_CO_RETURN_IF_ERROR(co_await WaitForBlockingCall(loop_, removal));
  if (daemon_.devices.SetMembership(label, false)) co_return absl::OkStatus();
  co_return absl::NotFoundError("the server has no such device");
}

}  // namespace petal
