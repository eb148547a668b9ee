#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <memory>
#include <vector>

#include "protocol/io_messages.h"
#include "storage/local_store.h"

namespace petal {

// Converts each kPatch of one replica into a kWrite, by reading its base block. Later writes wait
// here too, because a replica applies them in order. See docs/partial-blocks.md.
class PatchQueue {
 public:
  // Runs from the event loop. `request` is still a kPatch if its base block could not be read.
  using Continuation = absl::AnyInvocable<void(const IoRequest& request, ByteSpan data)>;

  explicit PatchQueue(LocalStore& store) : store_(store), timer_(store.GetContext().node.loop) {}

  // `last_sequence` is that of the replica's last write.
  bool MustQueue(const IoRequest& write, uint64_t last_sequence) const;
  // Copies `data`. For a kPatch, the replica must be current and complete.
  void Enqueue(const IoRequest& write, ByteSpan data, Continuation on_ready);

 private:
  struct Entry {
    IoRequest request;
    std::vector<uint8_t> data;
    Continuation on_ready;
    FairScheduler::Ticket ticket;
    bool is_reading = false;
  };

  void ReleaseReadyEntries();
  void AbandonReads();

  LocalStore& store_;
  // The callbacks of the reads hold weak pointers.
  std::deque<std::shared_ptr<Entry>> entries_;
  Timer timer_;
};

}  // namespace petal
