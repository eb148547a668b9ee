#pragma once

#include <cstddef>
#include <list>

#include "client/disk.h"
#include "runtime/event_loop.h"

namespace petal {

// Admits large writes in FIFO order. A write is never split, so that a snapshot holds all or none
// of it, and therefore needs a buffer of its whole length.
//
// The admitted writes of one disk total at most kCapacityBytes. So do those of all disks, not
// counting writes that arrived more than `stall_timeout` ago: any number of stalled clients or
// disks block another disk's write for at most that long.
//
// An admitted write whose payload is incomplete after `stall_timeout` does not count against its
// own disk either until it is submitted, because the requests behind a waiting write wait too.
// Such writes total at most kMaxIncompleteBytes. A further one expires once its payload has stopped
// while another write of its disk waits.
class LargeWriteQueue {
 public:
  static constexpr size_t kCapacityBytes = Disk::kMaxTransferBytes;
  static constexpr size_t kMaxIncompleteBytes = 4 * kCapacityBytes;

  // A position in the queue and, once admitted, a share of the capacity, until destroyed.
  class Ticket {
   public:
    // `disk_bytes` is the counter of the write's disk. The callbacks run from the event loop, and
    // `on_expired` must destroy the ticket.
    Ticket(LargeWriteQueue& queue, size_t& disk_bytes, size_t length, Callback on_admitted,
           Callback on_expired);
    ~Ticket();

    bool IsAdmitted() const { return is_admitted_; }
    // Stops counting the write against other disks, as `stall_timeout` does.
    void MarkStalled();
    void RecordPayload(size_t byte_count) { recent_payload_bytes_ += byte_count; }
    // For a payload that the gateway itself is not reading.
    void ResetPayloadTimeout() { progress_time_ = queue_.loop_.GetTime(); }
    // The write no longer waits for its client.
    void MarkSubmitted();
    // Stops counting the write against its own disk. Returns false beyond kMaxIncompleteBytes.
    bool MarkWaitingForClient();

   private:
    friend class LargeWriteQueue;

    void Admit();
    void CheckPayload();
    // Moves its length to `counter`, which may be null.
    void SetCounter(size_t* counter);
    void ReleaseSharedCapacity();

    LargeWriteQueue& queue_;
    size_t& disk_bytes_;
    size_t length_;
    Callback on_admitted_;
    Callback on_expired_;
    bool is_admitted_ = false;
    bool is_stalled_ = false;
    size_t* counter_ = nullptr;
    // What has arrived since `progress_time_`.
    size_t recent_payload_bytes_ = 0;
    Time progress_time_;
    Timer stall_timer_;
    Timer payload_timer_;
  };

  LargeWriteQueue(EventLoop& loop, Duration stall_timeout)
      : loop_(loop), stall_timeout_(stall_timeout), admission_timer_(loop) {}

 private:
  void ScheduleAdmission();
  void AdmitNext();

  EventLoop& loop_;
  Duration stall_timeout_;
  size_t active_bytes_ = 0;
  size_t incomplete_bytes_ = 0;
  // At most one for each connection.
  std::list<Ticket*> waiting_tickets_;
  Timer admission_timer_;
};

}  // namespace petal
