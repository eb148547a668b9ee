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
  explicit HostCounterTable(std::filesystem::path config_path)
      : config_path_(std::move(config_path)) {}

  // Adds an entry for a new `store_uuid`. Returns null if the table is full.
  HostCounter* GetCounter(const std::string& store_uuid);

 private:
  const std::filesystem::path config_path_;
  std::mutex mutex_;
  // Opened with the first store, so that a process which finds its devices in use replaces nothing.
  std::optional<HostMemory> memory_;
};

}  // namespace petal
