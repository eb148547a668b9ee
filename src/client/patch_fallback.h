#pragma once

#include "client/segment_reader.h"
#include "client/segment_writer.h"

namespace petal {

// Converts a segment's unfinished patches into writes of whole blocks, once a member has refused
// one. A patch is idempotent, so the block may be read from a replica that has applied it or from
// one that has not. See docs/partial-blocks.md.
class PatchFallback {
 public:
  // `send_writes` is called when a patch no longer holds up the writer.
  PatchFallback(ClientContext& context, WriteSet& write_set, SegmentWriter& writer,
                SegmentReader& reader, Callback send_writes)
      : context_(context),
        write_set_(write_set),
        writer_(writer),
        reader_(reader),
        send_writes_(std::move(send_writes)) {}

  // Returns whether every member can be expected to apply a new patch.
  bool AcceptsPatches() const;
  // Call it for IoResult::kNeedsBlock, and then ReadBaseBlocks.
  void HandleRefusal(Member& member, uint64_t sequence);
  void HandleViewChange() { lost_sequence_ = 0; }
  // Starts or repeats the reads that patches wait for. The result is that of SegmentReader::Add.
  bool ReadBaseBlocks();
  // A member has applied a patch and lost the result, and the others have lost its base block.
  bool NeedsNewGeneration() const;

 private:
  void FinishRead(uint64_t read_id, const Status& status, ByteSpan base);
  // `patch` is the first unfinished write.
  void HandleLostBase(SegmentWrite& patch, const Status& error);

  ClientContext& context_;
  WriteSet& write_set_;
  SegmentWriter& writer_;
  SegmentReader& reader_;
  Callback send_writes_;
  Time resume_time_;
  // Of the patch for which NeedsNewGeneration holds under the present view; otherwise 0.
  uint64_t lost_sequence_ = 0;
};

}  // namespace petal
