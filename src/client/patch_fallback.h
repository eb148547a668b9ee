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
  void HandleRefusal();
  void HandleViewChange() { has_lost_base_ = false; }
  // Starts or repeats the reads that patches wait for. The result is that of SegmentReader::Add.
  bool ReadBaseBlocks();
  // A patch that was sent can never be applied, and only a new generation lets it fail.
  bool NeedsNewGeneration() const;

 private:
  void FinishRead(uint64_t read_id, const Status& status, ByteSpan base);

  ClientContext& context_;
  WriteSet& write_set_;
  SegmentWriter& writer_;
  SegmentReader& reader_;
  Callback send_writes_;
  Time resume_time_;
  // Under the present view, no replica had an intact base block for the first unfinished write.
  bool has_lost_base_ = false;
};

}  // namespace petal
