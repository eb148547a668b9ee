#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "gateway/vhost_user/guest_memory.h"
#include "gateway/vhost_user/inflight_table.h"
#include "gateway/vhost_user/virtio.h"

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
    // The front end starts the queue only because it has reconnected. Its VM may have left.
    bool follows_reconnection = false;
  };

  // What Start finds in rings that no InflightTable describes.
  struct Origin {
    // The rings were in use before a migration or a save, and have neither mark.
    bool lacks_mark = false;
    bool has_idle_mark = false;
    bool has_stop_mark = false;
    bool has_requests = false;
  };

  // `config.size` is a power of two, at most kMaxQueueSize. `memory` must outlive the queue.
  Virtqueue(GuestMemory& memory, const Config& config, std::optional<InflightTable> inflight)
      : memory_(memory), config_(config), inflight_(inflight) {}

  // Resumes where the previous back end stopped or crashed. After an error, destroy the queue.
  // `precedes_guest` says that the guest has not yet used the device in the present front end.
  StatusOr<Origin> Start(bool precedes_guest);

  // Lets Stop record the deferred requests in guest memory, from which a destination repeats them.
  void EnableRequestMigration() { migrates_requests_ = true; }

  // Marks the rings if they describe every unfinished request. Destroy the queue next.
  void Stop();

  // As Stop, for a queue that stays started. While this idle mark is set, the guest sends no kicks.
  // PopChain clears it. It needs the event index.
  void MarkIdle();

  // Whether the guest has changed the available ring since Start, which a paused one cannot.
  bool HasDriverActivity() const;
  bool HasCompletedSinceStart() const { return used_index_ != initial_used_index_; }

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
  bool KeepsRequestsAtStop() const {
    return inflight_.has_value() && (migrates_requests_ || !memory_.HasLog());
  }

  // After a reconnection, Start suspends the requests that a destination may have repeated.
  bool HasSuspendedChains() const { return !suspended_heads_.empty(); }
  // Call it only if the guest runs in this front end. PopChain then returns them.
  void ResumeSuspendedChains();

  // Returns whether the guest expects an interrupt for the completions since the last call.
  bool TakeNotification();

  uint16_t GetNextAvailableIndex() const { return next_available_; }

 private:
  StatusOr<std::optional<uint16_t>> PopHead();
  Status ReadChain(DescriptorChain& chain) const;
  // False if the guest has reused the ring's memory without a reset, as kexec does.
  bool IsUsedRingIntact() const { return used_.GetIndex().load() == used_index_; }
  uint32_t ReadLastUsedLength() const { return used_.GetEntry(used_index_ - 1).len; }
  bool CanSetMark() const;
  void ClearMark();
  // The stop record lists the unfinished heads in the used ring's next entries, which the guest
  // does not read. Their lengths are this tag.
  uint32_t GetStopRecordTag() const;
  uint16_t GetUnfinishedCount() const { return next_available_ - used_index_; }
  // Returns the count in the next entry's tag, or 0 if it has none.
  uint16_t ReadStopRecordCount() const;
  // Returns false if it cannot write a complete record.
  bool WriteStopRecord();
  // Empty unless the record is complete.
  std::vector<uint16_t> ReadStopRecord() const;
  void SetUsedEntry(uint16_t index, uint16_t head, uint32_t length);
  std::array<uint16_t, 3> ReadDriverFields() const;
  void SetUsedFlags(uint16_t flags);
  void SetEventIndex(uint16_t index);
  void LogUsedRingWrite(size_t offset, size_t length);

  GuestMemory& memory_;
  Config config_;
  std::optional<InflightTable> inflight_;
  const volatile vring_desc* descriptors_ = nullptr;
  AvailableRing available_;
  UsedRing used_;
  // The requests that the previous back end had in flight, and those to retry.
  std::deque<uint16_t> recovered_heads_;
  std::vector<uint16_t> deferred_heads_;
  std::vector<uint16_t> suspended_heads_;
  uint16_t next_available_ = 0;
  std::optional<uint16_t> end_index_;
  uint16_t used_index_ = 0;
  // Of the entry before `used_index_`. It is at least 1 after a completion.
  uint32_t last_used_length_ = 0;
  uint16_t notified_index_ = 0;
  uint16_t initial_used_index_ = 0;
  std::array<uint16_t, 3> initial_driver_fields_{};
  bool has_set_idle_mark_ = false;
  bool migrates_requests_ = false;
};

}  // namespace petal::vhost_user
