#include "storage/device_changer.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"
#include "protocol/error_codes.h"

namespace petal {
namespace {

constexpr Duration kIdlePollInterval = 20ms;

}  // namespace

Task<> DeviceChanger::AnswerRequest(pb::Request request, Responder responder) {
  Status status;
  if (request.has_open_device()) {
    status = co_await OpenDevice(request);
  } else if (request.has_release_device()) {
    status = co_await host_.ForgetDevice(request.release_device());
    RetireForgottenStores();
    if (status.ok()) status = CheckDeviceIsClosed(request);
  } else {
    // It closes the channel that is delivering the request.
    co_await Sleep(loop_, Duration::zero());
    status = CloseDevice(request.close_device());
  }
  responder.SendStatus(status);
}

LocalStore* DeviceChanger::FindStore(const std::string& label) const {
  for (const auto& store : stores_.GetStores()) {
    if (store->GetDevice().label == label) return store.get();
  }
  return nullptr;
}

Task<Status> DeviceChanger::OpenDevice(const pb::Request& request) {
  const std::string& label = request.open_device();
  PETAL_CO_RETURN_IF_ERROR(host_.ExchangeRefusal(label, absl::OkStatus()));
  const StoreUuidCheck check_uuid = [uuids = request.removed_store_uuids()](const auto& uuid) {
    if (std::ranges::count(uuids, uuid) == 0) return absl::OkStatus();
    return absl::InvalidArgumentError(fmt::format("it {}", kRemovedStoreMessage));
  };
  PETAL_CO_ASSIGN_OR_RETURN(StorageDevice device, co_await host_.AddDevice(label, check_uuid));
  const StatusOr<LocalStore*> store = delegate_.AddStore(std::move(device));
  if (!store.ok()) {
    host_.RecordClosedDevice(label, GetMessage(store.status()));
    co_return store.status();
  }
  MarkCovered("storage.add_device");
  spdlog::info("device {} is added", label);
  joining_stores_.insert(*store);
  co_return absl::OkStatus();
}

Status DeviceChanger::CloseDevice(const std::string& label) {
  LocalStore* store = FindStore(label);
  if (store == nullptr) return absl::NotFoundError("this thread has no such device");
  if (store->GetHealth().ok() && (store->GetId() != 0 || joining_stores_.contains(store))) {
    return absl::UnavailableError(fmt::format(
        "device {} works, but the leader does not use it; check `petal status`", label));
  }
  if (store->GetId() != 0 && store->CountOnlyCopies() != 0) {
    return MakeInUseError(fmt::format(
        "the failed device {} holds the only copy of data; restart its server to open it again",
        label));
  }
  RetireStore(*store, "it was closed for its replacement");
  return absl::OkStatus();
}

Status DeviceChanger::CheckDeviceIsClosed(const pb::Request& request) const {
  const std::string& label = request.release_device();
  const DeviceInventory inventory = host_.ListDevices();
  const auto uuid = inventory.uuids_by_label.find(label);
  if (!inventory.forgotten_labels.contains(label) || uuid == inventory.uuids_by_label.end() ||
      std::ranges::count(request.removed_store_uuids(), uuid->second) == 0) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      fmt::format("device {} is removed, but its server has not yet closed it", label));
}

void DeviceChanger::RetireForgottenStores() {
  for (LocalStore* store : std::vector(unregistered_stores_)) {
    const std::string& label = store->GetDevice().label;
    if (!host_.ListDevices().forgotten_labels.contains(label)) continue;
    const std::string reason = "it was removed";
    // A failed device may never become idle, and its label must be free for a replacement.
    if (store->GetHealth().ok()) {
      StopStore(*store, [this, label, reason] { host_.RecordClosedDevice(label, reason); });
    } else {
      RetireStore(*store, reason);
    }
  }
}

void DeviceChanger::HandleRegistration(LocalStore& store, const Status& result) {
  const bool was_joining = joining_stores_.erase(&store) != 0;
  std::erase(unregistered_stores_, &store);
  if (store.GetId() != 0) return;
  if (!was_joining) return unregistered_stores_.push_back(&store);
  StopStore(store);
  tasks_.Spawn(ReverseAddition(store.GetDevice().label, result));
}

Task<> DeviceChanger::ReverseAddition(std::string label, Status refusal) {
  const Status status = co_await host_.ForgetDevice(label);
  if (!status.ok()) spdlog::error("cannot forget device {}: {}", label, GetMessage(status));
  const std::string message = fmt::format("device {} is refused: {}", label, GetMessage(refusal));
  host_.ExchangeRefusal(label, absl::FailedPreconditionError(message)).IgnoreError();
  host_.RecordClosedDevice(label, GetMessage(refusal));
}

void DeviceChanger::StopStore(LocalStore& store, Callback on_closed) {
  MarkCovered("storage.retire_store");
  joining_stores_.erase(&store);
  std::erase(unregistered_stores_, &store);
  delegate_.RetireStore(store);
  tasks_.Spawn(CloseWhenIdle(store, std::move(on_closed)));
}

void DeviceChanger::RetireStore(LocalStore& store, const std::string& reason) {
  host_.RecordClosedDevice(store.GetDevice().label, reason);
  StopStore(store);
}

// Closing a device waits for its operations, so a hung one would block the thread.
Task<> DeviceChanger::CloseWhenIdle(LocalStore& store, Callback on_closed) {
  ClosableDevice& device = *store.GetDevice().closable_layer;
  const Time deadline = loop_.GetTime() + store.GetContext().node.GetTiming().device_timeout;
  while (store.GetMonitor().HasPendingOperation() || device.HasPendingOperation()) {
    // It has failed since it was stopped, and its label must be free for a replacement.
    if (on_closed && loop_.GetTime() >= deadline) std::exchange(on_closed, nullptr)();
    co_await Sleep(loop_, kIdlePollInterval);
  }
  device.Close();
  spdlog::info("device {} is closed", store.GetDevice().label);
  if (on_closed) on_closed();
}

}  // namespace petal
