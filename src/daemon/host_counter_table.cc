#include "daemon/host_counter_table.h"

#include <xxhash.h>

#include <span>

#include "base/check.h"

namespace petal {
namespace {

struct HostCounterEntry {
  // 0 for an unused entry.
  std::atomic<uint64_t> uuid_hash;
  HostCounter counter;
};

// Includes the stores that have been replaced since the machine booted.
constexpr size_t kHostCounterCount = 1 << 16;

}  // namespace

Status HostCounterTable::OpenMemory() {
  const std::lock_guard lock(mutex_);
  if (memory_) return absl::OkStatus();
  PETAL_ASSIGN_OR_RETURN(memory_, HostMemory::Open(cluster_id_, config_path_, "storage 1",
                                                   kHostCounterCount * sizeof(HostCounterEntry)));
  return absl::OkStatus();
}

HostCounter* HostCounterTable::GetCounter(const std::string& store_uuid) {
  const uint64_t uuid_hash = XXH3_64bits(store_uuid.data(), store_uuid.size()) | 1;
  const std::lock_guard lock(mutex_);
  PETAL_CHECK(memory_.has_value());
  auto* entries = reinterpret_cast<HostCounterEntry*>(memory_->GetBytes().data());
  for (HostCounterEntry& entry : std::span(entries, kHostCounterCount)) {
    uint64_t unused_hash = 0;
    entry.uuid_hash.compare_exchange_strong(unused_hash, uuid_hash);
    if (entry.uuid_hash == uuid_hash) return &entry.counter;
  }
  return nullptr;
}

}  // namespace petal
