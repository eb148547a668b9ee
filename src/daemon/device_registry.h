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
  explicit DeviceRegistry(size_t device_count) : unstarted_count_(device_count) {}

  // Each device calls BeginOpen, and then RegisterUuid or AbandonOpen or both.
  void BeginOpen(const std::string& label);
  void AbandonOpen(const std::string& label);
  // Waits for the UUIDs of all other devices, and fails if any two are equal. It waits only
  // `timeout` for a call of BeginOpen, because a thread may have failed to start.
  Task<Status> RegisterUuid(EventLoop& loop, std::string label, std::string uuid, Duration timeout);

 private:
  void AddUuid(const std::string& label, const std::string& uuid);
  // Returns nothing while a device is pending.
  std::optional<Status> GetResult(bool ignores_unstarted_devices);

  std::mutex mutex_;
  size_t unstarted_count_;
  std::set<std::string> pending_labels_;
  std::map<std::string, std::string> labels_by_uuid_;
  Status conflict_;
};

}  // namespace petal
