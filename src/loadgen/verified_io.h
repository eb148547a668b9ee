#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/disk.h"
#include "loadgen/measurements.h"
#include "loadgen/verifier.h"
#include "loadgen/workload.h"

namespace petal::bench {

// Sends one thread's requests with fresh data, verifies the reads, and records every failure.
// Destroy the disks first: this object owns the buffers of their unanswered requests.
class VerifiedIo {
 public:
  struct Request {
    size_t disk_index = 0;
    Operation operation;
    Time due_time;
  };
  using DoneCallback = absl::AnyInvocable<void(const Request&, bool succeeded)>;

  explicit VerifiedIo(Failures& failures) : failures_(failures) {}

  // Disks are indexed in the order of these calls. The first `size` bytes of `disk` must read as
  // zeros wherever they are read before they are written.
  void AddDisk(Disk& disk, uint64_t size, uint64_t pattern_key);

  void Submit(const Request& request, DoneCallback on_done);

  // A disk that has failed repeatedly should get no more requests.
  bool HasFailed(size_t disk_index) const;
  size_t GetInFlightCount() const { return slots_.size() - free_slots_.size(); }

  // Returns how many requests have been due since before `deadline`, and what the oldest waits for.
  std::optional<std::string> DescribeOverdueRequests(Time deadline) const;

  // Counts the requests in flight as unanswered, ignores their answers, and returns them.
  std::vector<Request> AbandonRequests();

 private:
  struct VerifiedDisk {
    Disk* disk;
    Verifier verifier;
    uint32_t failure_count = 0;
  };
  struct Slot {
    Request request;
    // Null if the slot is free or its request was abandoned.
    DoneCallback on_done;
    WriteVersion write_version = 0;
    Tick read_start = 0;
    // Never shrinks, so that a request does not allocate.
    std::vector<uint8_t> buffer;

    MutableByteSpan GetData() { return {buffer.data(), request.operation.length}; }
  };

  std::string DescribeWait(const Request& request) const;
  void HandleAnswer(Slot& slot, const Status& status);
  Status VerifyAnswer(Slot& slot, const Status& status);

  Failures& failures_;
  std::vector<VerifiedDisk> disks_;
  std::deque<Slot> slots_;
  std::vector<Slot*> free_slots_;
};

}  // namespace petal::bench
