#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "daemon/added_devices.h"
#include "daemon/devices.h"

namespace petal {

// The state of each device of a storage daemon, by label. Thread-safe.
class DeviceTable {
 public:
  // Fails with Unavailable if the label is open or being opened.
  Status BeginOpen(const DeviceConfig& device);
  // By label.
  std::map<std::string, std::filesystem::path> ListOpenPaths();
  void RecordOpen(const std::string& label);
  // Follows BeginOpen or RecordOpen. Only a device that is one of the server's keeps its entry.
  void RecordFailure(const std::string& label, const std::string& reason);
  // Makes the device one of the server's, or ends that. Returns false if the label has no entry.
  bool SetMembership(const std::string& label, bool is_member);
  Status ExchangeRefusal(const std::string& label, Status refusal);
  // Without the UUIDs.
  DeviceInventory ListDevices();

 private:
  enum class State { kClosed, kOpening, kOpen };
  struct Entry {
    std::filesystem::path path;
    State state = State::kClosed;
    bool is_member = false;
    std::string failure;
  };

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
  std::map<std::string, Status> refusals_;
};

// What the threads of one storage daemon share.
struct StorageDaemon {
  ClusterOptions cluster;
  StorageConfig config;
  std::unique_ptr<DeviceRegistry> registry;
  std::unique_ptr<HostCounterTable> host_counters;
  DeviceTable devices;
  // A blocking call may outlive the daemon.
  std::shared_ptr<AddedDevices> added_devices = std::make_shared<AddedDevices>();
};

// Opens the devices of one thread: its share of the configured ones, and those added later.
class ThreadDevices final : public DeviceHost {
 public:
  ThreadDevices(UringLoop& loop, StorageDaemon& daemon) : loop_(loop), daemon_(daemon) {}

  // Opens them concurrently, and omits those that fail.
  Task<StatusOr<std::vector<StorageDevice>>> OpenConfiguredDevices(uint32_t thread_index);

  DeviceInventory ListDevices() override;
  Task<StatusOr<StorageDevice>> AddDevice(std::string label, StoreUuidCheck check_uuid) override;
  void RecordClosedDevice(const std::string& label, const std::string& reason) override;
  Task<Status> ForgetDevice(std::string label) override;
  Status ExchangeRefusal(const std::string& label, Status refusal) override {
    return daemon_.devices.ExchangeRefusal(label, std::move(refusal));
  }

 private:
  using OpenResult = StatusOr<StorageDevice>;

  Task<OpenResult> OpenDevice(const DeviceConfig& device, StoreUuidCheck check_uuid);
  Task<> OpenDeviceInto(const DeviceConfig& device, Future<OpenResult>& result);
  Task<OpenResult> OpenAddedDevice(const DeviceConfig& device, StoreUuidCheck check_uuid);

  UringLoop& loop_;
  StorageDaemon& daemon_;
  std::deque<PendingStore> pending_stores_;
};

}  // namespace petal
