#pragma once

#include "client/clones/record_map.h"
#include "client/patch_fallback.h"
#include "client/segment_reader.h"
#include "client/segment_writer.h"
#include "client/write_set.h"

namespace petal {

// One segment of a disk as a gateway uses it. It holds requests through every failure, and retries
// until they succeed or are aborted. The caller keeps overlapping requests apart.
class Segment {
 public:
  explicit Segment(ClientContext& context);

  // Ignores a view that is not newer.
  void ApplyView(const SegmentView& view);
  const SegmentView& GetView() const { return write_set_.GetView(); }

  // Starts to act as the owner under `generation`, or with 0 stops. Unfinished writes are sent
  // again in `head_layer` once the segment is handed over.
  void SetGeneration(Generation generation, Layer head_layer);
  bool IsOwned() const { return write_set_.IsOwned(); }
  // This gateway owns the segment, and has an acknowledged write in the present generation.
  bool HasWrittenInGeneration() const { return IsOwned() && write_set_.GetWatermark() != 0; }
  // Adds the segment to `owned` if this client has owned it; with its write set while it is active.
  void ReportOwnership(pb::OwnedSegments& owned);
  Time GetHandoverTime() const { return write_set_.GetHandoverTime(); }
  void SetExclusiveGeneration(Generation generation) {
    write_set_.SetExclusiveGeneration(generation);
  }
  Time GetExclusiveTime() const { return write_set_.GetExclusiveTime(); }

  // If it is not 0, a read or write should have at most this many blocks.
  uint32_t GetBlockLimit() const { return write_set_.GetBlockLimit(); }
  void Write(SegmentWrite write) {
    record_map_.AddWrite(write.blocks);
    RetryUnless(writer_.Add(std::move(write)));
  }
  bool AcceptsPatches() const { return patch_fallback_.AcceptsPatches(); }
  void Read(SegmentRead read) { RetryUnless(reader_.Add(std::move(read))); }

  // For a clone. After LearnRecords, IsKnownAbsent can tell that `layer` sees no record of blocks
  // near `block`.
  void LearnRecords(Layer layer, uint64_t block);
  void ForgetRecords() { record_map_.Clear(); }
  bool IsKnownAbsent(Layer layer, BlockRange blocks) const {
    return record_map_.IsKnownAbsent(layer, blocks) && (layer != kTopLayer || HasLease());
  }

  // Only while the gateway does not own the disk.
  void SuspendWrites() { writer_.Suspend(); }
  bool HasFinalOutcomes() const { return writer_.HasFinalOutcomes(); }
  // Only while the gateway does not own the disk, or the writes are suspended.
  std::deque<SegmentWrite> TakeWrites() { return writer_.TakeWrites(); }
  void AbortReads(Layer layer, const Status& status) { reader_.Abort(layer, status); }

  void CompleteDurableWrites() {
    if (writer_.CompleteDurableWrites()) RetryUnless(writer_.Send());
  }
  void HandleReply(const IoReply& reply, ByteSpan payload);
  void HandleLinkLoss(const ServerLink& link);

  // Renews the leases that end within `margin`.
  bool HasLease() const { return write_set_.HasLease(); }
  void VoidLease() { write_set_.VoidLease(); }
  Time GetVoidLeaseEnd() const { return write_set_.GetVoidLeaseEnd(); }
  void RenewLease(Duration margin) { RetryUnless(write_set_.RenewLease(margin)); }
  // Sends each member this client's present SpaceReservation, ahead of any later write.
  void SendReservations();

  // Serves no more requests under epochs up to `epoch`, and returns the last acknowledged version.
  Version Seal(Epoch epoch);
  void SetStoredWatermark(StoredWatermark& stored) { write_set_.SetStoredWatermark(stored); }
  Version GetLastAcknowledged() const { return write_set_.GetLastAcknowledged(); }

  std::span<const Member> GetMembers() { return write_set_.GetMembers(); }
  // No current replica has the space for its next write, which blocks the later ones.
  bool IsOutOfSpace();
  bool NeedsNewGeneration() const { return patch_fallback_.NeedsNewGeneration(); }
  // Its writes wait for a second server.
  bool IsHoldingWrites() const {
    return IsOwned() && !writer_.IsIdle() && !write_set_.AdmitAcknowledgement();
  }
  bool HasRequests() const { return !writer_.IsIdle() || !reader_.IsIdle(); }
  // Returns whether a new request for `blocks` must wait for an unfinished one. If not, call
  // WithdrawRefusedReads before a write.
  bool HasConflict(BlockRange blocks, bool is_write) const {
    return writer_.Overlaps(blocks) || (is_write && reader_.Overlaps(blocks));
  }
  bool HasRefusedRead(BlockRange blocks) const { return reader_.HasRefusedRead(blocks); }
  void WithdrawRefusedReads(BlockRange blocks) { reader_.WithdrawRefusedReads(blocks); }
  bool IsStuck() const { return write_set_.IsStuck(); }
  std::string DescribeState() const;

  void SetReadShares(const ReadShares& shares) { reader_.GetBalancer().SetShares(shares); }

  // A successor process restores the writes, then the state, and then sends.
  const std::deque<SegmentWrite>& GetWrites() const { return writer_.GetWrites(); }
  void SaveState(pb::SavedSegment& saved) const;
  void RestoreWrite(SegmentWrite write) { writer_.RestoreWrite(std::move(write)); }
  void RestoreState(const pb::SavedSegment& saved, Generation generation);
  void ResumeSending();

 private:
  void ProcessReply(const IoReply& reply, ByteSpan payload);
  void SendAll();
  void RetryUnless(bool has_sent_all) {
    if (!has_sent_all) ScheduleRetry();
  }
  void ScheduleRetry();

  ClientContext& context_;
  WriteSet write_set_;
  SegmentWriter writer_;
  SegmentReader reader_;
  PatchFallback patch_fallback_;
  RecordMap record_map_;
  Duration retry_delay_;
  Timer retry_timer_;
};

}  // namespace petal
