#pragma once

#include <deque>

#include "client/write_set.h"

namespace petal {

// Part of a client's write that lies in one segment.
struct SegmentWrite {
  BlockRange blocks;
  Layer layer = 0;
  // At most one stripe, valid until `on_done`; empty to zero the blocks.
  ByteSpan data;
  StatusCallback on_done;
};

// Numbers a segment's writes, sends each to the whole write set in order, and completes it once
// every member has it durable. Unfinished writes are sent again after any change of view.
// Methods that return false need a later call of Send.
class SegmentWriter {
 public:
  SegmentWriter(ClientContext& context, WriteSet& write_set)
      : context_(context), write_set_(write_set) {}

  bool Add(SegmentWrite write);
  // Sends each member the writes that it has not been sent.
  bool Send();
  bool HandleReply(Member& member, const IoReply& reply);
  // Sends the member's unacknowledged writes again at the next Send.
  void Rewind(Member& member);

  // Moves the unfinished writes to `layer`, before a new generation sends them again.
  void SetLayer(Layer layer);
  void Abort(const Status& status);

  bool IsIdle() const { return writes_.empty(); }

 private:
  // Returns how many of the unfinished writes may be outstanding.
  size_t GetSendableCount() const;

  ClientContext& context_;
  WriteSet& write_set_;
  // The first has the sequence after the watermark.
  std::deque<SegmentWrite> writes_;
};

}  // namespace petal
