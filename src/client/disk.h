#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "client/requests/requester.h"
#include "runtime/event_loop.h"

namespace petal {

// A run of bytes that is allocated, or a hole that reads as zeros.
struct DiskExtent {
  uint64_t length = 0;
  bool is_allocated = false;
  // Only from Disk::GetChanges, which sets `is_allocated` only for a changed extent.
  bool is_changed = false;
};

// What a gateway knows about the writes of other gateway processes to one segment.
struct SegmentHistory {
  // So far, none of them has written it in a disk generation above this one.
  uint32_t foreign_write_generation = UINT32_MAX;
  // From now on, none of them writes it in a generation up to this one.
  uint32_t settled_generation = 0;
  // No gateway, including this one, has written it in a generation strictly between these two.
  uint32_t last_write_generation = 0;
  uint32_t present_generation = 0;
};

inline Status MakeTakeoverError() {
  return absl::AbortedError("another gateway took over the disk during the write");
}

// An attached disk or snapshot, used from one event loop.
//
// Offsets and lengths are in bytes and need no alignment; a length is never 0. Requests that
// overlap take effect in the order of the calls, unless both only read, or the earlier one has
// waited 1 s for a segment that the later one does not touch. A write also passes a read that has
// waited 1 s for an intact copy or a parent, and any request a write whose `requester` is silent. A
// buffer must stay valid until its callback runs. Callbacks come from the event loop, never from a
// method.
//
// Requests wait through failures of the cluster. They fail only with
//   OutOfRange:        the range exceeds GetSize();
//   PermissionDenied:  a write to a snapshot;
//   ResourceExhausted: a write needs more new space than is left, and none of it was written;
//   FailedPrecondition: that space was taken during the write, which may have changed blocks;
//   DataLoss:          no intact copy of a block exists;
//   Aborted:           the disk was detached, or another gateway took it during a write that
//                      can be neither confirmed nor repeated;
//   Cancelled:         the `requester` of a write may have closed before a later request was
//                      served, so the rest was not written. It must stay valid as a buffer does.
class Disk {
 public:
  using ExtentsCallback = absl::AnyInvocable<void(StatusOr<std::vector<DiskExtent>>)>;

  // By name. A layer identifies its snapshot even after the name has been reused.
  using SnapshotLayers = std::map<std::string, uint32_t>;

  // The most bytes in one Read or Write.
  static constexpr uint64_t kMaxTransferBytes = 32 * kMiB;

  virtual ~Disk() = default;

  // "DISK" or "DISK@SNAPSHOT".
  virtual const std::string& GetName() const = 0;
  // Grows when the disk is resized.
  virtual uint64_t GetSize() const = 0;
  virtual bool IsReadOnly() const = 0;
  // Requests are waiting for the disk's IOPS or bandwidth limit.
  virtual bool IsThrottled() const { return false; }
  virtual bool IsRequestThrottled(DiskRequestId /*id*/) const { return false; }
  // Returns true if no other gateway can serve the disk without a further change of owner.
  // Otherwise this gateway acquires the disk, for as long as the call is repeated every few ms.
  virtual bool RequestExclusiveAccess() { return true; }
  // Keeps the access that a negotiation has obtained at `negotiation_end`, for as long as the call
  // is repeated every 100 ms. Has no effect once that access has expired.
  virtual void ExtendExclusiveAccess(Time /*negotiation_end*/) {}
  virtual uint32_t GetSegmentCount() const { return 0; }
  // A Requester may call it.
  virtual SegmentHistory GetSegmentHistory(uint32_t /*segment*/) const { return {}; }
  // Returns what an unanswered request at `offset` waits for, for a diagnostic message.
  virtual std::string DescribeWait(uint64_t /*offset*/) const { return "waits for the server"; }

  virtual void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) = 0;

  // On success the data is durable on every copy, so there is nothing to flush.
  virtual void Write(uint64_t offset, ByteSpan data, StatusCallback on_done,
                     Requester* requester = nullptr) = 0;

  // Durably zeroes a range of any length, and frees its whole blocks.
  virtual void WriteZeroes(uint64_t offset, uint64_t length, StatusCallback on_done,
                           Requester* requester = nullptr) = 0;

  // As Write with `length` zeros, for any length.
  virtual void WriteAllocatedZeroes(uint64_t offset, uint64_t length, StatusCallback on_done,
                                    Requester* requester = nullptr) = 0;

  // Describes a non-empty prefix of the range, as consecutive extents.
  virtual void GetExtents(uint64_t offset, uint64_t length, ExtentsCallback on_done) = 0;
  // As GetExtents, for the parent of a writable clone; one hole without a parent. A trim of the
  // allocated extents may need space. A successor process must repeat the call.
  virtual void GetParentExtents(uint64_t /*offset*/, uint64_t /*length*/,
                                ExtentsCallback /*on_done*/) {
    PETAL_CHECK(false);
  }

  // The snapshots that GetChanges accepts: all before a snapshot, and for a writable disk those up
  // to the last one that its gateway has attached.
  virtual SnapshotLayers ListEarlierSnapshots() const { return {}; }
  // As GetExtents, for what was written, trimmed or added since the snapshot of `base_layer`. Fails
  // with NotFound once that is deleted. A successor process must repeat the call.
  virtual void GetChanges(uint32_t /*base_layer*/, uint64_t /*offset*/, uint64_t /*length*/,
                          ExtentsCallback /*on_done*/) {
    PETAL_CHECK(false);
  }

  // Identifies the request of the last call, for as long as its callback is outstanding.
  virtual DiskRequestId GetLastRequestId() const { return 0; }

  // Becomes the caller of a read or write that the previous process has left unfinished. Only
  // between Client::RestoreState and Client::ResumeRestoredRequests. `read_buffer` is for a read,
  // and `requester` for a write, which has kept its data.
  virtual void AdoptRequest(DiskRequestId /*id*/, MutableByteSpan /*read_buffer*/,
                            StatusCallback /*on_done*/, Requester* /*requester*/) {
    PETAL_CHECK(false);
  }
  virtual void AdoptExtentsRequest(DiskRequestId /*id*/, ExtentsCallback /*on_done*/) {
    PETAL_CHECK(false);
  }
};

// The disks that are attached to one gateway.
class DiskDirectory {
 public:
  virtual ~DiskDirectory() = default;

  // Returns null if no such disk is attached. A Disk must not outlive its directory.
  virtual std::shared_ptr<Disk> FindDisk(const std::string& name) = 0;
  virtual std::vector<std::string> ListDisks() const = 0;
  // Whether `name` is attached to the gateway, but in the directory of another of its threads.
  virtual bool IsOnOtherThread(const std::string& /*name*/) { return false; }
};

}  // namespace petal
