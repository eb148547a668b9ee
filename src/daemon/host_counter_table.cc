#include "daemon/host_counter_table.h"

#include <xxhash.h>

#include <span>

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

HostCounter* HostCounterTable::GetCounter(const std::string& store_uuid) {
  const uint64_t uuid_hash = XXH3_64bits(store_uuid.data(), store_uuid.size()) | 1;
  const std::lock_guard lock(mutex_);
  if (!memory_) {
    memory_ = HostMemory::Open(cluster_id_, config_path_, "storage 1",
                               kHostCounterCount * sizeof(HostCounterEntry));
  }
  auto* entries = reinterpret_cast<HostCounterEntry*>(memory_->GetBytes().data());
  for (HostCounterEntry& entry : std::span(entries, kHostCounterCount)) {
    uint64_t unused_hash = 0;
    entry.uuid_hash.compare_exchange_strong(unused_hash, uuid_hash);
    if (entry.uuid_hash == uuid_hash) return &entry.counter;
  }
  return nullptr;
}

}  // namespace petal
