#pragma once

#include <deque>

#include "client/write_set.h"

namespace petal {

struct Request;

// Part of a client's write that lies in one segment.
struct SegmentWrite {
  BlockRange blocks;
  Layer layer = 0;
  // At most one stripe, valid until `on_done`; empty for kZero and kWhiteout.
  ByteSpan data;
  StatusCallback on_done;
  Request* request = nullptr;
  IoOperation operation = IoOperation::kWrite;
  // For kPatch: the offset of `data` in its block.
  uint32_t patch_offset = 0;
  // PatchFallback must convert the patch.
  bool needs_base = false;
  // Not 0 while the read for that is pending.
  uint64_t base_read_id = 0;

  // A replica may have received it in the generation of the present view.
  bool is_sent = false;
  // What became of it in earlier generations.
  enum class Outcome : uint8_t {
    kNotStored,
    kStored,        // On a whole write set.
    kUnreplicated,  // It has taken effect, but a member lacks it.
    kUnknown,
  };
  Outcome outcome = Outcome::kNotStored;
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
  // Completes the writes that every member holds, if the write set admits that. Returns whether it
  // completed any.
  bool CompleteDurableWrites();
  // Sends the member's unacknowledged writes again at the next Send.
  void Rewind(Member& member);

  // Moves the unfinished writes to `layer`, before a new generation sends them again.
  void SetLayer(Layer layer);
  // Call it before the write set gets `config`.
  void RecordOutcomes(const SegmentConfig& config);
  // Sends no write until TakeWrites, because another gateway may have overwritten their blocks.
  void Suspend() { is_suspended_ = !writes_.empty(); }
  // It is suspended, and no write's outcome can change any more.
  bool HasFinalOutcomes() const;
  std::deque<SegmentWrite> TakeWrites();

  const std::deque<SegmentWrite>& GetWrites() const { return writes_; }
  std::deque<SegmentWrite>& GetWrites() { return writes_; }
  bool IsSuspended() const { return is_suspended_; }
  // As Add, but sends nothing.
  void RestoreWrite(SegmentWrite write) { writes_.push_back(std::move(write)); }

  bool Overlaps(BlockRange blocks) const;
  bool IsIdle() const { return writes_.empty(); }

 private:
  // Returns how many of the unfinished writes may be outstanding.
  size_t GetSendableCount() const;
  // See IoRequest::kOutOfOrderFlag.
  bool IsOutOfOrder(const Member& member, uint64_t sequence) const;
  // Sends the watermark to the members that have asked for one above `former_watermark`.
  void SendNeededWatermarks(uint64_t former_watermark);

  ClientContext& context_;
  WriteSet& write_set_;
  // The first has the sequence after the watermark.
  std::deque<SegmentWrite> writes_;
  bool is_suspended_ = false;
};

}  // namespace petal
