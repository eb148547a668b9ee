#pragma once

#include <mutex>
#include <optional>
#include <string>

#include "daemon/host_memory.h"
#include "runtime/host_counter.h"

namespace petal {

// The HostCounter of each store of a storage daemon. Its threads share the table.
class HostCounterTable {
 public:
  HostCounterTable(std::string cluster_id, std::filesystem::path config_path)
      : cluster_id_(std::move(cluster_id)), config_path_(std::move(config_path)) {}

  // Opens the host memory, unless it is open.
  Status OpenMemory();
  // Requires OpenMemory. Adds an entry for a new `store_uuid`. Returns null if the table is full.
  HostCounter* GetCounter(const std::string& store_uuid);

 private:
  const std::string cluster_id_;
  const std::filesystem::path config_path_;
  std::mutex mutex_;
  // Opened with the first store. The lock of a device protects its entry from other processes.
  std::optional<HostMemory> memory_;
};

}  // namespace petal
