#pragma once

#include <linux/virtio_blk.h>
#include <linux/virtio_config.h>

// The legacy functions of that header are not valid C++.
#define VIRTIO_RING_NO_LEGACY
#include <linux/virtio_ring.h>

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace petal::vhost_user {

inline constexpr uint64_t kSectorSize = 512;
// QEMU's limit.
inline constexpr uint32_t kMaxQueueSize = 1024;

constexpr uint64_t GetFeatureMask(int bit) { return uint64_t{1} << bit; }

// The available or the used ring of a split virtqueue. Another process accesses it concurrently.
template <typename Entry>
class RingView {
 public:
  static constexpr size_t kHeaderSize = 4;

  static constexpr size_t GetByteCount(uint32_t queue_size) {
    return kHeaderSize + queue_size * sizeof(Entry) + sizeof(uint16_t);
  }

  RingView() = default;
  // `data` is aligned for Entry, and `queue_size` is a power of two.
  RingView(uint8_t* data, uint32_t queue_size) : data_(data), queue_size_(queue_size) {}

  std::atomic_ref<uint16_t> GetFlags() const { return GetField(0); }
  std::atomic_ref<uint16_t> GetIndex() const { return GetField(2); }
  // The index of the other ring after which this ring's writer expects a notification.
  std::atomic_ref<uint16_t> GetEventIndex() const { return GetField(GetEventIndexOffset()); }
  volatile Entry& GetEntry(uint16_t index) const {
    return *reinterpret_cast<Entry*>(data_ + GetEntryOffset(index));
  }

  // Whether the other ring's advance from `old_index` to `new_index` has passed the event index.
  bool ExpectsNotification(uint16_t old_index, uint16_t new_index) const {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    return vring_need_event(GetEventIndex().load(), new_index, old_index) != 0;
  }

 private:
  size_t GetEntryOffset(uint16_t index) const {
    return kHeaderSize + (index & (queue_size_ - 1)) * sizeof(Entry);
  }
  size_t GetEventIndexOffset() const { return kHeaderSize + queue_size_ * sizeof(Entry); }
  std::atomic_ref<uint16_t> GetField(size_t offset) const {
    return std::atomic_ref(*reinterpret_cast<uint16_t*>(data_ + offset));
  }

  uint8_t* data_ = nullptr;
  uint32_t queue_size_ = 0;
};

using AvailableRing = RingView<uint16_t>;
using UsedRing = RingView<vring_used_elem>;

}  // namespace petal::vhost_user
