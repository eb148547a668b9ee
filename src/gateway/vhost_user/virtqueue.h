#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "gateway/vhost_user/guest_memory.h"
#include "gateway/vhost_user/inflight_table.h"
#include "gateway/vhost_user/virtio.h"

namespace petal::pb {
class SavedVirtqueue;
}  // namespace petal::pb

namespace petal::vhost_user {

// A copy of one request's descriptors.
struct DescriptorChain {
  uint16_t head = 0;
  // By the device.
  GuestBuffer readable;
  GuestBuffer writable;
};

// The device's side of a split virtqueue. The guest may change the rings at any time, so each value
// is loaded once and then validated.
class Virtqueue {
 public:
  struct Config {
    uint32_t size = 0;
    // The index of the next available entry, unless an InflightTable shows otherwise.
    uint16_t base = 0;
    VringAddress address;
    bool uses_event_index = false;
  };

  // `config.size` is a power of two, at most kMaxQueueSize. `memory` must outlive the queue.
  Virtqueue(GuestMemory& memory, const Config& config, std::optional<InflightTable> inflight)
      : memory_(memory), config_(config), inflight_(inflight) {}

  // Resumes where the previous back end stopped or crashed. After an error, destroy the queue.
  // Returns DataLoss for rings that were in use under another front end, as after a migration.
  // `follows_stop` says that this connection has stopped the device before.
  Status Start(bool follows_stop);

  // Required after the memory regions or `address` have changed. After an error, destroy the queue.
  Status MapRings(const VringAddress& address);

  // Fills the empty `chain` and returns true, or asks the guest for a kick and returns false.
  StatusOr<bool> PopChain(DescriptorChain& chain);

  // Makes PopChain ignore the entries that the guest adds from now on.
  void LimitToAvailable() { end_index_ = available_.GetIndex().load(); }

  void CompleteChain(uint16_t head, uint32_t written_length);

  // Leaves a request in flight. PopChain returns it again after RetryDeferredChains.
  void DeferChain(uint16_t head) { deferred_heads_.push_back(head); }
  // Returns false if there are none.
  bool RetryDeferredChains();
  // Whether the next Start would find the requests that are in flight at a Stop.
  bool KeepsRequestsAtStop() const { return inflight_.has_value(); }

  // Returns whether the guest expects an interrupt for the completions since the last call.
  bool TakeNotification();

  uint16_t GetNextAvailableIndex() const { return next_available_; }

  // Defined in saved_device.cc. RestoreState replaces Start.
  void SaveState(pb::SavedVirtqueue& saved) const;
  Status RestoreState(const pb::SavedVirtqueue& saved);

 private:
  StatusOr<std::optional<uint16_t>> PopHead();
  Status ReadChain(DescriptorChain& chain) const;
  // False if the guest has reused the ring's memory without a reset, as kexec does.
  bool IsUsedRingIntact() const { return used_.GetIndex().load() == used_index_; }
  void SetEventIndex(uint16_t index);

  GuestMemory& memory_;
  Config config_;
  std::optional<InflightTable> inflight_;
  const volatile vring_desc* descriptors_ = nullptr;
  AvailableRing available_;
  UsedRing used_;
  // The requests that the previous back end had in flight, and those to retry.
  std::deque<uint16_t> recovered_heads_;
  std::vector<uint16_t> deferred_heads_;
  uint16_t next_available_ = 0;
  std::optional<uint16_t> end_index_;
  uint16_t used_index_ = 0;
  uint16_t notified_index_ = 0;
};

}  // namespace petal::vhost_user
