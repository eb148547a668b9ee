#include "daemon/device_registry.h"

#include <fmt/format.h>

#include "runtime/future.h"

namespace petal {
namespace {

constexpr Duration kPollInterval = 2ms;

}  // namespace

void DeviceRegistry::AbandonOpen(const std::string& label) {
  const std::lock_guard lock(mutex_);
  reported_labels_.insert(label);
  if (!recovered_labels_.contains(label)) uuids_by_label_.erase(label);
}

void DeviceRegistry::AddUuid(const std::string& label, const std::string& uuid) {
  const std::lock_guard lock(mutex_);
  if (reported_labels_.insert(label).second) uuids_by_label_[label] = uuid;
}

std::optional<Status> DeviceRegistry::GetResult(bool ignores_pending_devices) {
  const std::lock_guard lock(mutex_);
  if (reported_labels_.size() < device_count_ && !ignores_pending_devices) return std::nullopt;
  std::map<std::string, std::string> labels_by_uuid;
  for (const auto& [label, uuid] : uuids_by_label_) {
    const auto [entry, is_new] = labels_by_uuid.emplace(uuid, label);
    if (is_new) continue;
    if (!recovered_labels_.contains(label) || !recovered_labels_.contains(entry->second)) {
      return std::nullopt;
    }
    return absl::InvalidArgumentError(fmt::format(
        "{} and {} hold the same block store, as two paths of one drive or as copies; remove one "
        "from devices, and keep the one that this server used last",
        entry->second, label));
  }
  return absl::OkStatus();
}

Task<Status> DeviceRegistry::CheckUuids(EventLoop& loop, std::string label, Duration timeout) {
  {
    const std::lock_guard lock(mutex_);
    recovered_labels_.insert(std::move(label));
  }
  const Time deadline = loop.GetTime() + timeout;
  while (true) {
    const std::optional<Status> result = GetResult(loop.GetTime() >= deadline);
    if (result.has_value()) co_return *result;
    co_await Sleep(loop, kPollInterval);
  }
}

bool DeviceRegistry::HasPendingDevice() {
  const std::lock_guard lock(mutex_);
  return reported_labels_.size() < device_count_;
}

Task<> DeviceRegistry::WaitForUuids(EventLoop& loop, Time deadline) {
  while (HasPendingDevice() && loop.GetTime() < deadline) co_await Sleep(loop, kPollInterval);
}

void DeviceRegistry::ExpectDevice(const std::string& label) {
  const std::lock_guard lock(mutex_);
  if (reported_labels_.erase(label) == 0) ++device_count_;
}

void DeviceRegistry::ForgetDevice(const std::string& label) {
  const std::lock_guard lock(mutex_);
  recovered_labels_.erase(label);
  uuids_by_label_.erase(label);
}

std::vector<std::string> DeviceRegistry::ListUuids() {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> uuids;
  uuids.reserve(uuids_by_label_.size());
  for (const auto& [label, uuid] : uuids_by_label_) uuids.push_back(uuid);
  return uuids;
}

std::map<std::string, std::string> DeviceRegistry::GetUuidsByLabel() {
  const std::lock_guard lock(mutex_);
  return uuids_by_label_;
}

}  // namespace petal
