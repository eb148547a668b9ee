#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "client/client_context.h"
#include "client/watermark_store.h"
#include "protocol/segment_config.h"

namespace petal {

namespace pb {
class SavedSegment;
}  // namespace pb

inline bool HaveCommonBlock(BlockRange first, BlockRange second) {
  return first.begin < second.end && second.begin < first.end;
}

// A gateway's knowledge of one replica in a segment's write set.
struct Member {
  ReplicaEntry entry;
  ServerLink* link = nullptr;
  StoreCondition* condition = nullptr;
  // The connection on which it was sent the present view.
  uint64_t view_connection = 0;

  // The owner's writes that it was sent, and that it has reported durable.
  uint64_t sent_sequence = 0;
  uint64_t durable_sequence = 0;
  // It refused a write, and gets no more until the next retry.
  bool is_refusing = false;
  // Refusals of requests sent before this time are outdated.
  Time retry_time;
  // The last write for which it had no space.
  uint64_t no_space_sequence = 0;
  // The last patch for which it has answered IoResult::kNeedsBlock.
  uint64_t refused_patch_sequence = 0;

  // The last write whose reply had IoReply::kNeedsWatermarkFlag.
  uint64_t needed_watermark = 0;

  // See IoReply::kBlockLimitShift.
  uint32_t block_limit = 0;

  Time lease_expiry;
  // It has accepted the present epoch.
  bool has_accepted = false;
  bool is_renewing = false;
};

// The replicas of one segment as a gateway addresses them, and the owner's read lease.
class WriteSet {
 public:
  explicit WriteSet(ClientContext& context) : context_(context) {}

  const SegmentView& GetView() const { return view_; }
  // Rebuilds the members. `view` must be newer.
  void SetView(const SegmentView& view);

  // The generation under which this gateway owns the disk; 0 if it does not.
  void SetGeneration(Generation generation) {
    generation_ = generation;
    StoreFirstWatermark();
  }
  // The segment has been handed over to this gateway.
  bool IsOwned() const { return generation_ != 0 && view_.config.generation == generation_; }

  // When the first view of the present generation arrived. No earlier owner has served since.
  Time GetHandoverTime() const { return handover_time_; }
  // Another gateway may serve the segment in any generation below this one.
  void SetExclusiveGeneration(Generation generation);
  // No other gateway has served the segment since this time; Time::max() while one may do so.
  Time GetExclusiveTime() const { return exclusive_time_; }

  // Completes no write and starts no read until the view's epoch is above `epoch`.
  void Seal(Epoch epoch) { seal_epoch_ = std::max(seal_epoch_, epoch); }
  bool IsActive() const { return IsOwned() && view_.config.epoch > seal_epoch_; }

  // Every member has acknowledged the writes of the view's generation up to this sequence.
  uint64_t GetWatermark() const { return watermark_; }
  void AdvanceWatermark() {
    ++watermark_;
    StoreWatermark();
  }
  // The watermark of the last generation in which this gateway has owned the segment.
  Version GetLastAcknowledged() const { return last_acknowledged_; }
  // From now on, `stored` follows the watermark.
  void SetStoredWatermark(StoredWatermark& stored) { stored_watermark_ = &stored; }

  std::span<Member> GetMembers() { return members_; }
  // Returns null if `tag` is from another epoch or names no member.
  Member* FindMember(const IoTag& tag);

  // The most blocks in one request, if a member has reported the disk as heavy; otherwise 0.
  uint32_t GetBlockLimit() const {
    uint32_t limit = 0;
    for (const Member& member : members_) {
      if (member.block_limit != 0 && (limit == 0 || member.block_limit < limit))
        limit = member.block_limit;
    }
    return limit;
  }

  // Completes the header of `request` and sends it. Returns false if the link is down.
  bool Send(Member& member, IoRequest request, ByteSpan data = {});

  // Returns whether a write that every member holds may be acknowledged. If not, the client
  // completes it later; see SecondServerWatch.
  bool AdmitAcknowledgement() const;

  bool IsViewAccepted() const { return std::ranges::all_of(members_, &Member::has_accepted); }
  // No other gateway can have written while this holds.
  bool HasLease() const;
  // Voids every grant that has been requested so far.
  void VoidLease();
  // The latest expiry of such a grant.
  Time GetVoidLeaseEnd() const { return void_lease_end_; }
  // Contacts the members that have not accepted the epoch or whose lease ends within `margin`.
  // Returns false if a link is down.
  bool RenewLease(Duration margin);
  // Records an accepted request of the present epoch.
  void ExtendLease(Member& member, const IoReply& reply);

  // A member fails to answer, or this gateway owns the disk but has no lease.
  bool IsStuck() const;
  // Returns the epoch and each member's lease, writes and connection, for a diagnostic message.
  std::string DescribeState() const;

  // Defined in saved_session.cc.
  void SaveState(pb::SavedSegment& saved) const;
  void RestoreState(const pb::SavedSegment& saved);

 private:
  // Once in each owned generation, so never in a handover, whose old process may still continue.
  void StoreFirstWatermark() {
    if (IsOwned() && last_acknowledged_.generation != generation_) StoreWatermark();
  }
  void StoreWatermark() {
    last_acknowledged_ = {view_.config.generation, watermark_};
    if (stored_watermark_ != nullptr)
      stored_watermark_->Store(last_acknowledged_, view_.config.base);
  }
  Duration GetLeasePeriod() const;
  // Returns the name of the server that has all members; null if they span two.
  const std::string* FindSoleServer() const;

  ClientContext& context_;
  Time void_lease_end_ = Time::min();
  SegmentView view_;
  Generation generation_ = 0;
  Time handover_time_;
  Generation exclusive_generation_ = 0;
  Time exclusive_time_;
  Epoch seal_epoch_ = 0;
  uint64_t watermark_ = 0;
  Version last_acknowledged_;
  StoredWatermark* stored_watermark_ = nullptr;
  std::vector<Member> members_;
};

}  // namespace petal
