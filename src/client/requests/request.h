#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/disk.h"
#include "client/segment_reader.h"

namespace petal {

class ParentHoles;

// The space that an admitted write may take on one store, until it is durable.
struct SpaceClaim {
  StoreCondition* store = nullptr;
  uint64_t byte_count = 0;
  // The store is told of it, so that other gateways count it too.
  bool is_reserved = false;
};
using SpaceClaims = absl::InlinedVector<SpaceClaim, 2>;

// Blocks of one segment, in that segment's numbering.
struct SegmentBlocks {
  uint32_t segment = 0;
  BlockRange blocks;
};

// The parent's data that a flatten copies into one stripe.
struct Fill {
  // Sets the last two fields from the reply to a kPrepareFill. See MaySkipFill.
  Status BuildPayload(ByteSpan reply, bool may_skip);

  SegmentBlocks part;
  // It is issued only in this ownership period. Another owner may have unlinked the parent and
  // trimmed blocks.
  uint64_t ownership_period = 0;
  // An error fails the fill only if a block needs the data.
  StatusOr<std::vector<uint8_t>> parent_data;
  // Of the kFill; empty if none is needed.
  std::vector<uint8_t> payload;
  // The blocks from this one on need another fill.
  uint64_t end_block = 0;
};

// What a read or extent query has determined so far, beside its `finished_parts`.
struct ReadProgress {
  // The clone had no record of these blocks, so their result is the parent's.
  std::vector<SegmentBlocks> parent_parts;
  // For kExtents, in disk blocks.
  std::vector<BlockRange> allocated;
};

// The state of a Disk::GetChanges, in disk blocks.
struct ChangeQuery {
  Layer base_layer = 0;
  // The lists, which have any order, are complete below this block.
  uint64_t end_block = 0;
  std::vector<BlockRange> written;
  std::vector<BlockRange> zeroed;
};

// One call of a Disk method, from submission to completion. saved_pipeline.cc passes its fields to
// a successor process.
struct Request {
  enum class Kind : uint8_t { kRead, kExtents, kWrite, kZero, kFill };

  // The data of a request from the previous process, whose caller no longer has it.
  struct RestoredBuffers {
    std::string data;
    std::string unmerged_data;
    std::vector<BlockRange> allocated;
    // Replaces `data` if that is in a PayloadStore.
    std::shared_ptr<const uint8_t> payload;
    // For ReadStage::ResumeRead.
    std::optional<ReadProgress> read_progress;
  };

  Kind kind = Kind::kRead;
  uint64_t offset = 0;
  uint64_t length = 0;
  // For reads, a snapshot's layer or kTopLayer. For writes, the layer in which they were issued.
  Layer layer = kTopLayer;
  MutableByteSpan read_buffer;
  // If it is shorter than `length`, it holds zeros, which the write repeats.
  ByteSpan write_data;
  StatusCallback on_done;
  // 0 while the object is unused.
  DiskRequestId id = 0;
  // Null if the caller cannot abandon the write.
  Requester* requester = nullptr;
  Time start_time;
  // When it passed the disk's rate limits.
  Time admission_time = Time::max();
  // For kExtents, the allocated disk blocks in any order; `on_done` reads it.
  std::vector<BlockRange>* allocated = nullptr;
  // For Disk::GetParentExtents.
  bool queries_parent = false;
  // Replaces `allocated` for Disk::GetChanges.
  ChangeQuery* change_query = nullptr;

  // Positive while earlier requests that overlap this one must finish first.
  uint32_t blocker_count = 0;
  // Ascending in the order of the RangeLock.
  int64_t lock_number = 0;
  // It is in progress, so the end of its blockers does not start it.
  bool is_started = false;
  // When a later request last moved ahead of it.
  Time overtake_time;
  // Set by ConfirmationStage::SuspendWrite: how long its requester's last confirmation took, and
  // when it stops waiting for another.
  Duration confirmation_duration{};
  Time suspension_deadline = Time::max();
  // It was overtaken during its preparation, and must repeat that.
  bool needs_restart = false;
  // How often that has happened, and until when it is therefore not overtaken again.
  uint32_t restart_count = 0;
  Time next_overtake_time;
  uint32_t pending_part_count = 0;
  // For a read or extent query: the blocks whose result it has.
  std::vector<SegmentBlocks> finished_parts;
  Status status;
  // The first and the last block of a write that covers them partly.
  std::vector<uint8_t> edge_blocks;
  // Only the written bytes of `edge_blocks` are valid, and the replicas supply the others.
  bool sends_patches = false;
  // For kZero: a query has found data in its blocks.
  bool covers_data = false;
  // For kZero in a clone: by segment, the ascending ranges in which it must hide the parent's data.
  std::map<uint32_t, std::vector<BlockRange>> whiteouts;
  // For repeated zeros in a clone: where a cut needs no whiteouts. A successor process lacks it.
  std::shared_ptr<ParentHoles> parent_holes;
  // For kFill, unless a previous process has issued it.
  std::shared_ptr<Fill> fill;
  // The ownership period in which the write was prepared: its requester, holes, space and edges. It
  // becomes 0 if the write is overtaken before it is issued.
  uint64_t ownership_period = 0;
  SpaceClaims space_claims;
  // The layer for which the space was checked.
  Layer claim_layer = 0;
  // It was issued, and a part of it was withdrawn from a segment without space.
  bool was_withdrawn = false;
  // The parts that were issued, except for `missing_parts`, and the head layer at that time.
  uint32_t issued_part_count = 0;
  Layer issue_layer = 0;
  // If it is not empty, only these parts are issued again.
  std::vector<SegmentBlocks> missing_parts;
  // Its stored parts may have been overwritten since, and must not be issued again.
  bool may_be_overwritten = false;
  // How often a segment had no space for one of its parts.
  uint32_t refusal_count = 0;
  // The blocks that a write of repeated zeros has yet to issue, and whether they read as zeros.
  BlockRange unissued_blocks;
  bool are_unissued_blocks_zeroed = false;
  // The stripes of `unissued_blocks` that were issued ahead of their turn, for later requests.
  std::set<uint64_t> early_stripes;
  // Later requests within the same block, which this write carries out. They finish directly after
  // it, so no snapshot's cut falls between them.
  std::vector<Request*> merged_requests;
  // `write_data` before that of a merged write replaced it.
  ByteSpan unmerged_data;
  bool is_merged = false;

  std::unique_ptr<RestoredBuffers> restored_buffers;

  // Records the result of a pending part, and returns whether it was the last.
  bool FinishPart(const Status& part_status) {
    status.Update(part_status);
    return --pending_part_count == 0;
  }

  bool IsWrite() const { return kind != Kind::kRead && kind != Kind::kExtents; }
  bool HasOwnData() const { return write_data.size() == length; }
  bool RepeatsZeros() const { return kind == Kind::kWrite && !HasOwnData(); }
  bool IsIssuedWrite() const { return IsWrite() && layer != kTopLayer; }
  // After a handover, the caller repeats a change or parent query, and the Flattener a fill.
  bool IsSavable() const {
    return id != 0 && change_query == nullptr && !queries_parent &&
           (kind != Kind::kFill || IsIssuedWrite());
  }
  // The blocks that it touches.
  BlockRange GetBlocks() const {
    return {offset / kBlockSize, DivideRoundingUp(offset + length, kBlockSize)};
  }
};

template <typename Requests, typename RepeatedField>
void SaveRequestIds(const Requests& requests, RepeatedField& ids) {
  for (const Request* request : requests) {
    if (request->IsSavable()) ids.Add(request->id);
  }
}

}  // namespace petal
