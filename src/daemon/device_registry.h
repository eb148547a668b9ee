#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/status.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace petal {

// Finds a block store that a server's configuration lists twice, as two paths of one drive or as a
// copy, before either is written. Thread-safe.
class DeviceRegistry {
 public:
  explicit DeviceRegistry(size_t device_count) : device_count_(device_count) {}

  // Each device calls one of these, or both.
  void AddUuid(const std::string& label, const std::string& uuid);
  void AbandonOpen(const std::string& label);
  // Waits up to `timeout` for the UUIDs of all devices, and fails if any two known ones are equal.
  // The store at `label` has been recovered. One that is abandoned before that counts as no copy.
  Task<Status> CheckUuids(EventLoop& loop, std::string label, Duration timeout);
  // Waits until `deadline` for the UUIDs of all devices.
  Task<> WaitForUuids(EventLoop& loop, Time deadline);
  std::vector<std::string> ListUuids();
  std::map<std::string, std::string> GetUuidsByLabel();

  // For a device that is opened after the start, possibly under an earlier label.
  void ExpectDevice(const std::string& label);
  // The device is closed.
  void ForgetDevice(const std::string& label);

 private:
  bool HasPendingDevice();
  // Returns nothing while a device is pending.
  std::optional<Status> GetResult(bool ignores_pending_devices);

  size_t device_count_;
  std::mutex mutex_;
  std::set<std::string> reported_labels_;
  std::set<std::string> recovered_labels_;
  std::map<std::string, std::string> uuids_by_label_;
};

}  // namespace petal
