#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "gateway/nbd/nbd_limits.h"
#include "runtime/event_loop.h"

namespace petal {

// Bounds the memory that only NBD clients can free: unsent replies and unsubmitted payloads.
//
// While it exceeds NbdLimits::max_client_bytes, the connections of a disk take turns with one
// reservation, and one large write at a time receives its payload. If that blocks a connection,
// those whose clients have stalled are closed.
class ClientMemory {
 public:
  // What the connections of one disk share.
  class Group {
    friend class ClientMemory;

    size_t waiter_count_ = 0;
  };

  struct Usage {
    size_t output_bytes = 0;
    size_t payload_bytes = 0;
    // What the client has yet to send of a large write.
    size_t missing_payload_bytes = 0;
    // Of replies and payloads, since the connection was opened.
    uint64_t transferred_bytes = 0;
  };

  // The share of one connection.
  class Account {
   public:
    // Both callbacks run from the event loop. `on_retry` must call SetUsage and repeat a refused
    // request, and `on_stalled` must call Close. Neither may destroy an account.
    Account(ClientMemory& memory, Group& group, Callback on_retry, Callback on_stalled);
    ~Account() { std::erase(memory_.accounts_, this); }

    void Close();
    void SetUsage(const Usage& usage);
    // `connection_bytes` includes the new operation, and `disk_bytes` does not. With `has_turn`, it
    // precedes the disk's waiting connections.
    bool AdmitOperation(size_t connection_bytes, size_t disk_bytes, bool has_turn);
    // Returns whether more of a large write's payload may be received.
    bool AdmitPayload();

   private:
    friend class ClientMemory;

    enum class Wait { kNone, kOperation, kPayload };

    size_t GetBytes() const { return usage_.output_bytes + usage_.payload_bytes; }
    bool WaitsForClient() const;
    void SetWait(Wait wait);

    ClientMemory& memory_;
    Group& group_;
    Callback on_retry_;
    Callback on_stalled_;
    Usage usage_;
    Wait wait_ = Wait::kNone;
    // Orders the turns.
    uint64_t admission_number_ = 0;
    // Usage::transferred_bytes when `stall_duration_` was last reset.
    uint64_t progress_bytes_ = 0;
    // It counts polls, so that a pause of the gateway is not blamed on its clients.
    Duration stall_duration_{};
  };

  ClientMemory(EventLoop& loop, const NbdLimits& limits) : limits_(limits), poll_timer_(loop) {}

 private:
  bool IsOverLimit() const { return total_bytes_ > limits_.max_client_bytes; }
  void PollAccounts();
  void CloseStalledAccounts();

  const NbdLimits& limits_;
  std::vector<Account*> accounts_;
  size_t total_bytes_ = 0;
  uint64_t admission_count_ = 0;
  // The account whose large write receives its payload beyond the limit.
  const Account* receiver_ = nullptr;
  // Runs while an account waits.
  Timer poll_timer_;
};

}  // namespace petal
