#pragma once

#include <functional>

#include "client/disk.h"

namespace petal {

// A client that is not direct repeats a refused write on a new connection, and is refused again if
// an overlapping request or another gateway precedes that write. This class tracks the writes whose
// headers arrive within kRepetitionTimeout of the negotiation, so that others can wait for them. It
// keeps a shared disk until they have arrived and passed the disk's limits.
//
// A write whose payload has stopped delays nobody; see kPayloadTimeout. The hold affects only the
// order of requests, never whether a write may follow another request.
class WriteHold {
 public:
  static constexpr Duration kRepetitionTimeout = 500ms;

  // `is_input_paused` returns whether the gateway does not read the connection, for a reason other
  // than unread replies. `disk` must stay valid until Cancel.
  WriteHold(EventLoop& loop, Disk& disk, std::function<bool()> is_input_paused)
      : loop_(loop),
        disk_(disk),
        is_input_paused_(std::move(is_input_paused)),
        start_time_(loop.GetTime()),
        timer_(loop) {}

  // Call these for each write of a client that is not direct, from its header to its submission.
  void BeginWrite();
  void RecordPayload(size_t byte_count) { recent_payload_bytes_ += byte_count; }
  void RecordSubmission(DiskRequestId id);

  // Ends the hold for good.
  void Cancel();

  // The connection's current request is a tracked write, whose payload has not stopped.
  bool IsReceiving() const { return is_receiving_; }
  // A tracked write has advanced, or waited for the disk's limits, within kPayloadTimeout.
  bool HasRecentProgress() const;

 private:
  void CheckProgress();

  EventLoop& loop_;
  Disk& disk_;
  const std::function<bool()> is_input_paused_;
  const Time start_time_;
  bool is_cancelled_ = false;
  bool is_receiving_ = false;
  // The last tracked write that was submitted. The disk's limits admit requests in FIFO order.
  DiskRequestId last_request_id_ = 0;
  // What has arrived since `progress_time_`.
  size_t recent_payload_bytes_ = 0;
  Time progress_time_ = Time::min();
  Timer timer_;
};

}  // namespace petal
