#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "blockstore/block_store.h"
#include "protocol/cluster_options.h"
#include "runtime/device.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "storage/scheduling/memory_budget.h"

namespace petal {

// An open block store and the device under it.
struct StorageDevice {
  // Unique within the server and stable over restarts, such as the device's path. A store with a
  // new UUID under a known label replaces the earlier one.
  std::string label;
  std::unique_ptr<BlockStore> store;
  std::unique_ptr<Device> device;  // Destroyed before `store`.
};

// By label, why each configured device that did not open was left out.
using DeviceFailures = std::map<std::string, std::string>;

struct StorageOptions {
  ClusterOptions cluster;
  std::string name;
  // The failure domain. Empty if unknown.
  std::string rack;
  // Where other nodes reach this server.
  std::string address;
  // Where it listens, if that differs from `address`.
  std::string listen_address;
  // The `address` of the first thread of the process; empty if this is the only one.
  std::string first_thread_address;
  // The UUIDs of the stores that the process has found on its devices, on any thread.
  std::vector<std::string> process_store_uuids;
  // The most change log entries kept per replica; a peer that misses more copies everything.
  size_t max_change_count = 1 << 18;
  // The most records in one repair transfer.
  uint64_t repair_batch_records = 256;
  // On a fuller device, a repair frees the trimmed blocks before it copies more data.
  double trims_first_fill = 0.5;
  // Shared by all threads. Null means no limit.
  std::shared_ptr<MemoryBudget> memory_budget;
  // Of all threads, because one without a device has no StorageServer. May be null.
  std::function<DeviceFailures()> get_device_failures;
};

// Serves the replicas of some devices on one event loop. A server with several threads runs one
// StorageServer on each, with the same name and its own address and devices.
class StorageServer {
 public:
  // Fails if it cannot listen, or if a store belongs to another cluster or server.
  static StatusOr<std::unique_ptr<StorageServer>> Start(EventLoop& loop, Network& network,
                                                        std::vector<StorageDevice> devices,
                                                        StorageOptions options);

  virtual ~StorageServer() = default;

  // Asks the cluster to bypass this server, for a planned shutdown. `on_done` runs once it has.
  virtual void HandOver(Callback on_done) = 0;
  // Stops serving, and records a clean stop on each device and then with the leader, if it has one.
  virtual void RecordStop(Callback on_done) = 0;

  virtual void ReportMetrics(MetricSink& sink) = 0;
};

}  // namespace petal
