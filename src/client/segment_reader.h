#pragma once

#include <memory>
#include <vector>

#include "client/read_balancer.h"
#include "client/write_set.h"

namespace petal {

// Tells the parts of a clone's read, also those in its ancestors, that their result is not needed.
struct ReadCancellation {
  bool IsCancelled() const { return is_cancelled || (outer != nullptr && outer->IsCancelled()); }

  bool is_cancelled = false;
  std::shared_ptr<const ReadCancellation> outer;
};

// Part of a client's read or extent query that lies in one segment.
struct SegmentRead {
  // `payload` is valid during the call.
  using DoneCallback = absl::AnyInvocable<void(const Status&, ByteSpan payload)>;

  IoOperation operation = IoOperation::kRead;
  BlockRange blocks;
  // A snapshot's layer, or kTopLayer.
  Layer layer = kTopLayer;
  DoneCallback on_done;
  // If it is not 0, extents are shared as for a write in this layer.
  Layer write_layer = 0;
  // If it is not 0, the changes since this layer are listed; see IoRequest::kChangesFlag.
  Layer base_layer = 0;
  // See SegmentReader::WithdrawRefusedReads.
  bool may_be_withdrawn = false;
  // See IoRequest::kCloneFlag.
  bool is_clone_read = false;
  // May be null. A cancelled read ends with Cancelled instead of being retried.
  std::shared_ptr<const ReadCancellation> cancellation;
  // The DiskRequestId of a client's read or query, or 0.
  uint64_t request_id = 0;

  bool IsCancelled() const { return cancellation != nullptr && cancellation->IsCancelled(); }
  // A read for a clone outlives the attachments of its own layer.
  bool IsAbortedWith(Layer detached_layer) const {
    return layer == detached_layer && (cancellation == nullptr || IsCancelled());
  }
};

// Sends each of a segment's reads to one current replica, and to another if that one is slow,
// refuses or holds damaged data. Methods that return false need a later call of Retry.
class SegmentReader {
 public:
  SegmentReader(ClientContext& context, WriteSet& write_set)
      : context_(context),
        write_set_(write_set),
        hedge_timer_(context.GetLoop()),
        hedge_retry_timer_(context.GetLoop()) {}

  bool Add(SegmentRead read);
  // Sends the reads that no replica is working on.
  bool Send();
  // As Send, and asks again the replicas that have refused.
  bool Retry();
  // `member` is null if the reply is from an earlier epoch.
  bool HandleReply(const Member* member, const IoReply& reply, ByteSpan payload);
  // The member will not answer what it was sent.
  void ForgetMember(const Member& member);
  // The members have changed.
  void ForgetAllMembers();

  // Fails the reads of `layer`.
  void Abort(Layer layer, const Status& status);

  ReadBalancer& GetBalancer() { return balancer_; }
  // Considers only reads of the writable disk that WithdrawRefusedReads would leave.
  bool Overlaps(BlockRange blocks) const;
  // These concern the reads of `blocks` with `may_be_withdrawn` that every replica has refused.
  // A withdrawn read ends with Cancelled.
  bool HasRefusedRead(BlockRange blocks) const;
  void WithdrawRefusedReads(BlockRange blocks);
  bool IsIdle() const { return reads_.empty(); }

 private:
  struct PendingRead {
    SegmentRead read;
    uint64_t id = 0;
    Time send_time;
    // Bit i stands for member i.
    uint32_t asked_mask = 0;
    uint32_t refused_mask = 0;
    uint32_t damaged_mask = 0;
    // At most one member declines a read, and it remains the second choice.
    uint32_t declined_mask = 0;
    // The members in `damaged_mask` are not asked again before this time.
    Time damage_retry_time;
    Duration damage_retry_delay = 1ms;
    // A member of the present view has refused it, and no other was left to ask.
    bool was_refused = false;

    bool IsWithdrawable(BlockRange blocks) const {
      return was_refused && read.may_be_withdrawn && HaveCommonBlock(read.blocks, blocks);
    }
  };

  struct Choice {
    Member* member = nullptr;
    // Another responsive replica, if reads follow the load.
    const Member* alternative = nullptr;
  };

  uint32_t GetMask(const Member& member) const;
  Choice ChooseMember(const PendingRead& pending);
  bool SendRead(PendingRead& pending);
  bool MayRead(const PendingRead& pending) const;
  // The disk is heavy, and the segment has its limit of blocks outstanding.
  bool IsWindowFull() const;
  bool IsDamagedEverywhere(const PendingRead& pending) const;
  bool SplitRead(std::vector<PendingRead>::iterator pending);
  void HedgeSlowReads();
  // The replica that a read still waits for may never answer, so one that refused is asked again.
  void ScheduleHedgeRetry(const PendingRead& pending);
  template <typename Predicate>
  void FailReads(Predicate is_selected, const Status& status);
  void Finish(std::vector<PendingRead>::iterator pending, const Status& status, ByteSpan payload);

  ClientContext& context_;
  WriteSet& write_set_;
  ReadBalancer balancer_;
  // Ascending by id.
  std::vector<PendingRead> reads_;
  bool has_unsent_reads_ = false;
  Timer hedge_timer_;
  Timer hedge_retry_timer_;
};

}  // namespace petal
