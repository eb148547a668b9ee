#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "protocol/cluster_options.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "storage/device_host.h"
#include "storage/scheduling/memory_budget.h"

namespace petal {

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
  // The most change log entries kept per replica; a peer that misses more copies everything.
  size_t max_change_count = 1 << 18;
  // The most records in one repair transfer.
  uint64_t repair_batch_records = 256;
  // On a fuller device, a repair frees the trimmed blocks before it copies more data.
  double trims_first_fill = 0.5;
  // Shared by all threads. Null means no limit.
  std::shared_ptr<MemoryBudget> memory_budget;
};

// Serves the replicas of some devices on one event loop. A server with several threads runs one
// StorageServer on each, with the same name and its own address and devices.
class StorageServer {
 public:
  // Fails if it cannot listen, or if a store belongs to another cluster or server.
  static StatusOr<std::unique_ptr<StorageServer>> Start(EventLoop& loop, Network& network,
                                                        DeviceHost& host,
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
