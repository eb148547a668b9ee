#pragma once

#include <mutex>
#include <string>

#include "daemon/host_memory.h"
#include "runtime/host_counter.h"

namespace petal {

// The HostCounter of each store of a storage daemon. Its threads share the table.
class HostCounterTable {
 public:
  explicit HostCounterTable(const std::filesystem::path& config_path);

  // Adds an entry for a new `store_uuid`. Returns null if the table is full.
  HostCounter* GetCounter(const std::string& store_uuid);

 private:
  const HostMemory memory_;
  std::mutex mutex_;
};

}  // namespace petal
