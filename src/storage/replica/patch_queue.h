#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/io_messages.h"
#include "storage/local_store.h"

namespace petal {

// Extends the data of each kPatch of one replica to the whole block, by reading its base block.
// Later writes wait here too, because a replica applies them in order. See docs/partial-blocks.md.
class PatchQueue {
 public:
  // Runs from the event loop. For a kPatch, `data` is the whole block, or empty if the read failed.
  using Continuation = absl::AnyInvocable<void(const IoRequest& request, ByteSpan data)>;

  PatchQueue(LocalStore& store, SegmentId segment);

  // `is_current` is the state of the replica.
  bool MustQueue(const IoRequest& write, ByteSpan data, bool is_current) const;
  // Copies `data`.
  void Enqueue(const IoRequest& write, ByteSpan data, Continuation on_ready);

  // Returns whether `patch`, the replica's next write, may be applied with `data`. A refusal also
  // holds for its duplicates, so that the owner can give its version to another write.
  bool AdmitPatch(const IoRequest& patch, ByteSpan data);
  // Returns the block of the replica's next write, if that is a refused patch.
  std::optional<uint64_t> GetRefusedBlock() const;

 private:
  struct Entry {
    IoRequest request;
    std::vector<uint8_t> data;
    Continuation on_ready;
    FairScheduler::Ticket ticket;
    bool is_reading = false;
  };

  struct Refusal {
    // The replica's last write at that time.
    Version last;
    uint64_t block = 0;
  };

  const ReplicaProgress& GetProgress() const { return store_.GetBlocks().GetProgress(segment_); }
  void SaveRefusal(const Refusal& refusal);
  void ReleaseReadyEntries();
  void AbandonReads();

  LocalStore& store_;
  const SegmentId segment_;
  std::optional<Refusal> refusal_;
  // The callbacks of the reads hold weak pointers.
  std::deque<std::shared_ptr<Entry>> entries_;
  Timer timer_;
};

}  // namespace petal
