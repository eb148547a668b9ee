#include "storage/scheduling/read_queue.h"

#include <utility>

#include "base/units.h"

namespace petal {
namespace {

constexpr size_t kMaxActiveBytes = 8 * kMiB;
// A store may have this much even if the other stores have reached kMaxActiveBytes.
constexpr size_t kGuaranteedStoreBytes = kMiB;

}  // namespace

bool ReadQueue::IsAtLimit(const StoreReads& reads, size_t unsent_bytes) const {
  return active_bytes_ + unsent_bytes > kMaxActiveBytes &&
         reads.active_bytes + unsent_bytes > kGuaranteedStoreBytes;
}

bool ReadQueue::MustQueue(StoreId store, size_t unsent_bytes) const {
  const auto entry = stores_.find(store);
  return entry != stores_.end() &&
         (!entry->second.queue.empty() || IsAtLimit(entry->second, unsent_bytes));
}

std::optional<IoRequest> ReadQueue::TakeNextRead(size_t unsent_bytes) {
  StoreReads* selected = nullptr;
  for (auto& [store, reads] : stores_) {
    if (!reads.queue.empty() &&
        (selected == nullptr || reads.active_bytes < selected->active_bytes)) {
      selected = &reads;
    }
  }
  if (selected == nullptr || IsAtLimit(*selected, unsent_bytes)) return std::nullopt;
  const IoRequest read = selected->queue.front();
  selected->queue.pop_front();
  --queued_count_;
  return read;
}

void ReadQueue::Enqueue(const IoRequest& read) {
  stores_[read.tag.store].queue.push_back(read);
  ++queued_count_;
}

std::deque<IoRequest> ReadQueue::TakeAllReads(StoreId store) {
  std::deque<IoRequest> queue = std::exchange(stores_[store].queue, {});
  queued_count_ -= queue.size();
  return queue;
}

void ReadQueue::AddActiveBytes(StoreId store, size_t byte_count) {
  stores_[store].active_bytes += byte_count;
  active_bytes_ += byte_count;
}

void ReadQueue::RemoveActiveBytes(StoreId store, size_t byte_count) {
  stores_[store].active_bytes -= byte_count;
  active_bytes_ -= byte_count;
}

}  // namespace petal
