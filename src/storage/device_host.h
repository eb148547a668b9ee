#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "blockstore/block_store.h"
#include "runtime/closable_device.h"
#include "runtime/task.h"

namespace petal {

// An open block store and the device under it.
struct StorageDevice {
  // Unique within the server and stable over restarts, such as the device's path. A store with a
  // new UUID under a known label replaces the earlier one.
  std::string label;
  std::unique_ptr<BlockStore> store;
  std::unique_ptr<Device> device;  // Destroyed before `store`.
  // A layer of `device` through which all operations of `store` pass.
  ClosableDevice* closable_layer = nullptr;
  // The term (as the boot) and the epoch (as the counter) of the store's last MapUpdate, in host
  // memory. May be null.
  HostCounter* host_update = nullptr;
};

// The devices of all threads of a storage server.
struct DeviceInventory {
  std::vector<std::string> store_uuids;
  // It includes the store of each of `forgotten_labels`.
  std::map<std::string, std::string> uuids_by_label;
  // By label, why each device that did not open was left out.
  std::map<std::string, std::string> failures;
  // The devices that are still open after ForgetDevice.
  std::set<std::string> forgotten_labels;
  // The server has no store beside `store_uuids`.
  bool is_complete = false;
};

// Decides whether the store with `uuid` may be opened for writing. May be null.
using StoreUuidCheck = std::function<Status(const std::string& uuid)>;

// One thread's access to the devices of its process.
class DeviceHost {
 public:
  virtual ~DeviceHost() = default;

  virtual DeviceInventory ListDevices() = 0;
  // Opens the store at `label`, which a blank file gets first, and durably makes the device one of
  // the server's. Returns Unavailable while any thread has that label open, or is opening it.
  // An error of `check_uuid` leaves the device unchanged.
  virtual Task<StatusOr<StorageDevice>> AddDevice(std::string label, StoreUuidCheck check_uuid) = 0;
  // The device stays one of the server's, and is reported with `reason`.
  virtual void RecordClosedDevice(const std::string& label, const std::string& reason) = 0;
  // Durably reverses AddDevice, and ends the reports of the device. Returns NotFound if the server
  // has no such device.
  virtual Task<Status> ForgetDevice(std::string label) = 0;
  // Keeps why the leader has refused an added device, for all threads. Returns the earlier value.
  virtual Status ExchangeRefusal(const std::string& label, Status refusal) = 0;
};

}  // namespace petal
