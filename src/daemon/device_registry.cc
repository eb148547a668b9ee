#include "daemon/device_registry.h"

#include <fmt/format.h>

#include "runtime/future.h"

namespace petal {
namespace {

constexpr Duration kPollInterval = 2ms;

}  // namespace

void DeviceRegistry::BeginOpen(const std::string& label) {
  const std::lock_guard lock(mutex_);
  --unstarted_count_;
  pending_labels_.insert(label);
}

void DeviceRegistry::AbandonOpen(const std::string& label) {
  const std::lock_guard lock(mutex_);
  pending_labels_.erase(label);
}

void DeviceRegistry::AddUuid(const std::string& label, const std::string& uuid) {
  const std::lock_guard lock(mutex_);
  pending_labels_.erase(label);
  const auto [entry, is_new] = labels_by_uuid_.emplace(uuid, label);
  if (is_new) return;
  conflict_.Update(absl::InvalidArgumentError(fmt::format(
      "{} and {} hold the same block store, as two paths of one drive or as copies; remove one "
      "from devices, and keep the one that this server used last",
      entry->second, label)));
}

std::optional<Status> DeviceRegistry::GetResult(bool ignores_unstarted_devices) {
  const std::lock_guard lock(mutex_);
  if (!pending_labels_.empty() || (unstarted_count_ != 0 && !ignores_unstarted_devices))
    return std::nullopt;
  return conflict_;
}

Task<Status> DeviceRegistry::RegisterUuid(EventLoop& loop, std::string label, std::string uuid,
                                          Duration timeout) {
  AddUuid(label, uuid);
  const Time deadline = loop.GetTime() + timeout;
  while (true) {
    const std::optional<Status> result = GetResult(loop.GetTime() >= deadline);
    if (result.has_value()) co_return *result;
    co_await Sleep(loop, kPollInterval);
  }
}

}  // namespace petal
