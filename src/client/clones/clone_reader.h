#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <tuple>
#include <vector>

#include "client/segment.h"
#include "protocol/map.pb.h"

namespace petal {

// Reads one disk's segments, and its parent's where they have no record. A clone has the slot count
// of its parent, so a block has the same segment and index in both.
class CloneReader {
 public:
  // The state of an unfinished read. It is valid until the event loop continues.
  struct Progress {
    uint32_t segment = 0;
    BlockRange blocks;
    // The parts of `blocks` that await the disk's own replicas, and those that await the parent.
    std::vector<BlockRange> own_parts;
    std::vector<BlockRange> parent_parts;
    // The data of `blocks`, valid outside those parts; or the disk's own extents. May be empty.
    ByteSpan payload;
    Status status;
  };

  CloneReader(ClientContext& context, DiskId id, std::deque<Segment>& segments);
  CloneReader(const CloneReader&) = delete;
  CloneReader& operator=(const CloneReader&) = delete;
  ~CloneReader();

  // Call it after the segments have got the views of the same update.
  void ApplyDiskView(const pb::DiskView& view);
  bool HasParent() const { return link_.layer() != 0; }
  // Returns whether `disk recover` has ever replaced a segment of an ancestor.
  bool HasRecoveredAncestor() const;
  FeatureLevel GetFeatureLevel() const { return context_.GetFeatureLevel(); }
  // Returns whether a read that it serves for a clone may wait for a stuck segment.
  bool HasStuckReadOfClone() const;
  // Its destruction would leave such a read unanswered.
  bool HasReadOfClone() const { return !shared_reads_.empty(); }
  // Returns the prefix of `blocks` that lies within the parent's size; it is empty without a
  // parent.
  BlockRange ClipToParent(uint32_t segment, BlockRange blocks) const;

  // As Segment::Read, for kRead and kListExtents.
  void Read(uint32_t segment, SegmentRead read);
  // As Read of the parent alone, for `read.layer` kTopLayer. It ends with Cancelled if the parent
  // is unlinked meanwhile.
  void ReadParent(uint32_t segment, SegmentRead read);
  // As Read, for the Progress::parent_parts of the previous process.
  void ResumeParentRead(uint32_t segment, SegmentRead read);
  // Fails this disk's reads of `layer`, but not those that it serves for its clones.
  void AbortReads(Layer layer, const Status& status);

  // Returns whether a read of the writable disk's `blocks` waits for the parent.
  bool HasParentRead(uint32_t segment, BlockRange blocks) const;
  // Omits the reads of the request that involve no parent.
  std::vector<Progress> ListProgress(uint64_t request_id) const;

 private:
  struct Assembly;
  using AssemblyPointer = std::shared_ptr<Assembly>;
  struct SharedRead {
    SegmentRead read;
    bool needs_next_request = false;
  };

  // Returns null without a parent, or if that is lost.
  CloneReader* FindParent() const;
  // Returns whether the parent has a shareable request in flight that begins at `first_block`. A
  // direct read may not share it, but one that has asked this disk's replicas may.
  bool HasParentRequest(uint32_t segment, uint64_t first_block) const;
  // Cancels the parts of `assembly`, and begins its read again or makes its requester do so.
  void RestartRead(const AssemblyPointer& assembly);
  // A former parent's servers refuse a gateway that has missed the unlink. So a read that the
  // parent delays is restarted once a replica of this disk reports the unlink.
  void QueryUnlinkForSlowReads();
  void QueryUnlink(const AssemblyPointer& assembly);
  AssemblyPointer CreateAssembly(uint32_t segment, SegmentRead read);
  // Cancels the unfinished parts.
  SegmentRead TakeRead(Assembly& assembly);
  void ReadOwnPart(const AssemblyPointer& assembly, BlockRange blocks);
  void HandleOwnData(const AssemblyPointer& assembly, BlockRange blocks, const Status& status,
                     ByteSpan payload);
  // `is_direct` means that no replica of this disk has been asked for `blocks`. Only the clock
  // report for the parent's request can then show that the lease had ended.
  void ReadParentPart(const AssemblyPointer& assembly, BlockRange blocks, bool is_direct = false);
  // As Read of a snapshot, but equal reads of several clones share one request. With
  // `needs_new_request`, it shares none that precedes the call.
  void ReadForClone(uint32_t segment, SegmentRead read, bool needs_new_request = false);
  void FinishPart(Assembly& assembly, BlockRange blocks, const Status& status, ByteSpan payload);

  ClientContext& context_;
  const DiskId id_;
  std::deque<Segment>& segments_;
  // Its layer is 0 without a parent.
  pb::ParentLink link_;
  Timer unlink_query_timer_;
  bool has_served_clone_ = false;
  std::list<AssemblyPointer> assemblies_;
  // The reads that wait for each request of ReadForClone.
  std::map<std::tuple<uint32_t, BlockRange, Layer, Layer, IoOperation>, std::vector<SharedRead>>
      shared_reads_;
};

}  // namespace petal
