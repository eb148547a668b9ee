#include "client/segment_reader.h"

#include <algorithm>
#include <bit>
#include <memory>

#include "base/coverage.h"

namespace petal {
namespace {

constexpr Duration kHedgeRetryDelay = 50ms;
// Each retry reads the device, and the repair that the read waits for needs that time.
constexpr Duration kMaxDamageRetryDelay = 4s;

bool IsReplyWhole(const SegmentRead& read, ByteSpan payload) {
  if (read.operation == IoOperation::kListExtents) return payload.size() % sizeof(IoExtent) == 0;
  if (read.operation == IoOperation::kPrepareFill) return payload.size() >= sizeof(FillHeader);
  const uint64_t data_size = read.blocks.GetCount() * kBlockSize;
  if (!read.is_clone_read) return payload.size() == data_size;
  return payload.size() >= sizeof(uint64_t) &&
         payload.size() == sizeof(uint64_t) + (LoadStruct<uint64_t>(payload) == 0 ? 0 : data_size);
}

}  // namespace

uint32_t SegmentReader::GetMask(const Member& member) const {
  return uint32_t{1} << (&member - write_set_.GetMembers().data());
}

bool SegmentReader::Add(SegmentRead read) {
  reads_.push_back({.read = std::move(read), .id = context_.GetNextReadId()});
  if (write_set_.GetBlockLimit() == 0) return SendRead(reads_.back());
  has_unsent_reads_ = true;
  return Send();
}

SegmentReader::Choice SegmentReader::ChooseMember(const PendingRead& pending) {
  const uint32_t excluded_mask = pending.asked_mask | pending.refused_mask;
  absl::InlinedVector<Member*, 4> responsive;
  Member* fallback = nullptr;
  for (Member& member : write_set_.GetMembers()) {
    if (!member.entry.IsCurrent() || (excluded_mask & GetMask(member)) != 0) continue;
    fallback = &member;
    if (!member.link->IsFailing() &&
        member.link->GetSilence() <= context_.GetHedgePolicy().GetDelay()) {
      responsive.push_back(&member);
    }
  }
  if (responsive.size() < 2) return {responsive.empty() ? fallback : responsive[0]};
  if (!context_.ShiftsReads())
    return {responsive[context_.GetLoop().GetRandom() % responsive.size()]};
  const auto find_least_loaded = [&](uint32_t omitted_mask) {
    return std::ranges::min(responsive, {}, [&](const Member* member) {
      return std::pair(GetMask(*member) == omitted_mask, member->condition->load);
    });
  };
  if (pending.declined_mask != 0) return {find_least_loaded(pending.declined_mask)};
  absl::InlinedVector<ReadBalancer::Candidate, 4> candidates;
  for (const Member* member : responsive)
    candidates.push_back({member->entry.store, member->condition->load});
  Member* member =
      responsive[balancer_.ChooseReplica(context_.GetLoop().GetEventTime(), candidates)];
  return {member, find_least_loaded(GetMask(*member))};
}

bool SegmentReader::MayRead(const PendingRead& pending) const {
  return pending.read.layer != kTopLayer || write_set_.HasLease();
}

bool SegmentReader::IsWindowFull() const {
  if (write_set_.GetBlockLimit() == 0) return false;
  uint64_t block_count = 0;
  for (const PendingRead& pending : reads_) {
    if (pending.asked_mask != 0) block_count += pending.read.blocks.GetCount();
    if (block_count >= IoReply::kHeavySegmentBlocks) return true;
  }
  return false;
}

bool SegmentReader::SendRead(PendingRead& pending) {
  if (!MayRead(pending)) {
    has_unsent_reads_ = true;
    return write_set_.RenewLease(Duration::zero());
  }
  const SegmentRead& read = pending.read;
  const uint32_t flags = (read.layer == kTopLayer ? 0 : IoRequest::kSnapshotFlag) |
                         (read.base_layer != 0 ? IoRequest::kChangesFlag : 0) |
                         (read.is_clone_read ? IoRequest::kCloneFlag : 0);
  IoRequest request{.tag = {.operation = read.operation, .sequence = pending.id},
                    .blocks = read.blocks,
                    .layer = read.layer};
  const Layer other_layer = read.base_layer != 0 ? read.base_layer : read.write_layer;
  const ByteSpan data = other_layer != 0 ? GetStructBytes(other_layer) : ByteSpan();
  while (true) {
    const auto [member, alternative] = ChooseMember(pending);
    if (member == nullptr) break;
    request.flags = flags;
    if (alternative != nullptr) {
      const auto load = static_cast<uint32_t>(alternative->condition->load * IoReply::kLoadScale);
      request.flags |= IoRequest::kMayDeclineFlag | load << IoRequest::kPeerLoadShift;
    }
    if (!write_set_.Send(*member, request, data)) {
      pending.refused_mask |= GetMask(*member);
      continue;
    }
    if (pending.asked_mask == 0) pending.send_time = context_.GetLoop().GetEventTime();
    pending.asked_mask |= GetMask(*member);
    hedge_timer_.StartIfIdle(context_.GetHedgePolicy().GetDelay(), [this] { HedgeSlowReads(); });
    return true;
  }
  ScheduleHedgeRetry(pending);
  if (pending.asked_mask != 0) return true;
  has_unsent_reads_ = true;
  return false;
}

bool SegmentReader::Send() {
  if (!std::exchange(has_unsent_reads_, false)) return true;
  bool has_sent_all = true;
  for (PendingRead& pending : reads_) {
    if (pending.asked_mask != 0) continue;
    if (IsWindowFull()) {
      has_unsent_reads_ = true;
      break;
    }
    if (!SendRead(pending)) has_sent_all = false;
  }
  return has_sent_all;
}

bool SegmentReader::Retry() {
  FailReads([](const PendingRead& pending) { return pending.read.IsCancelled(); },
            absl::CancelledError());
  const Time now = context_.GetLoop().GetTime();
  for (PendingRead& pending : reads_) {
    pending.refused_mask &= now < pending.damage_retry_time ? pending.damaged_mask : 0;
  }
  return Send();
}

void SegmentReader::HedgeSlowReads() {
  HedgePolicy& policy = context_.GetHedgePolicy();
  const Time now = context_.GetLoop().GetTime();
  const std::span<Member> members = write_set_.GetMembers();
  const auto current_count =
      std::ranges::count_if(members, [](const Member& member) { return member.entry.IsCurrent(); });
  Duration next_check = Duration::max();
  for (PendingRead& pending : reads_) {
    const int asked_count = std::popcount(pending.asked_mask);
    if (asked_count == 0 || asked_count >= current_count || !MayRead(pending)) continue;
    const Duration remaining = pending.send_time + policy.GetDelay() - now;
    const bool is_suspected = std::ranges::all_of(members, [&](const Member& member) {
      return (pending.asked_mask & GetMask(member)) == 0 ||
             member.link->GetSilence() >= context_.GetTiming().suspicion_timeout;
    });
    if (remaining <= Duration::zero() &&
        (is_suspected || (asked_count == 1 && policy.TakeToken()))) {
      MarkCovered("client.hedge");
      ++context_.GetStatistics()[write_set_.GetView().id.disk].hedge_count;
      SendRead(pending);
    } else {
      next_check =
          std::min(next_check, remaining > Duration::zero() ? remaining : policy.GetDelay());
    }
  }
  if (next_check != Duration::max()) hedge_timer_.Start(next_check, [this] { HedgeSlowReads(); });
}

void SegmentReader::ScheduleHedgeRetry(const PendingRead& pending) {
  if (pending.asked_mask == 0 || (pending.refused_mask & ~pending.damaged_mask) == 0) return;
  hedge_retry_timer_.StartIfIdle(kHedgeRetryDelay, [this] {
    for (PendingRead& each : reads_) {
      if (each.asked_mask != 0) each.refused_mask &= each.damaged_mask;
    }
    HedgeSlowReads();
  });
}

bool SegmentReader::Overlaps(BlockRange blocks) const {
  return std::ranges::any_of(reads_, [&](const PendingRead& pending) {
    return pending.read.layer == kTopLayer && HaveCommonBlock(pending.read.blocks, blocks) &&
           !pending.IsWithdrawable(blocks) && !pending.read.IsCancelled();
  });
}

bool SegmentReader::HasRefusedRead(BlockRange blocks) const {
  return std::ranges::any_of(
      reads_, [&](const PendingRead& pending) { return pending.IsWithdrawable(blocks); });
}

// A replica that is not current may hold the data and restore it later, so the read waits for it.
bool SegmentReader::IsDamagedEverywhere(const PendingRead& pending) const {
  return static_cast<size_t>(std::popcount(pending.damaged_mask)) ==
         write_set_.GetView().config.replicas.size();
}

// Reads each block separately, because the replicas may be damaged in different blocks.
bool SegmentReader::SplitRead(std::vector<PendingRead>::iterator pending) {
  struct Assembly {
    SegmentRead read;
    uint64_t pending_block_count;
    std::vector<uint8_t> data;
    Status status;
  };
  const BlockRange blocks = pending->read.blocks;
  const auto assembly = std::make_shared<Assembly>(
      Assembly{.read = std::move(pending->read),
               .pending_block_count = blocks.GetCount(),
               .data = std::vector<uint8_t>(blocks.GetCount() * kBlockSize)});
  reads_.erase(pending);
  bool has_sent_all = true;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    const auto on_done = [assembly, offset = (block - blocks.begin) * kBlockSize](
                             const Status& status, ByteSpan data) {
      assembly->status.Update(status);
      std::copy(data.begin(), data.end(), &assembly->data[offset]);
      if (--assembly->pending_block_count != 0) return;
      assembly->read.on_done(assembly->status,
                             assembly->status.ok() ? ByteSpan(assembly->data) : ByteSpan());
    };
    has_sent_all &= Add({.blocks = {block, block + 1},
                         .layer = assembly->read.layer,
                         .on_done = on_done,
                         .cancellation = assembly->read.cancellation});
  }
  return has_sent_all;
}

bool SegmentReader::HandleReply(const Member* member, const IoReply& reply, ByteSpan payload) {
  const auto pending =
      std::lower_bound(reads_.begin(), reads_.end(), reply.tag.sequence,
                       [](const PendingRead& each, uint64_t id) { return each.id < id; });
  // The slower answer to a hedged read may already include a later write, and is discarded.
  if (pending == reads_.end() || pending->id != reply.tag.sequence) return true;
  // The read is repeated if it may have been sent under a void lease.
  const bool is_leased =
      reply.tag.GetSendTime() > write_set_.GetVoidLeaseEnd() || MayRead(*pending);
  if (reply.result == IoResult::kOk && is_leased && IsReplyWhole(pending->read, payload)) {
    context_.GetHedgePolicy().RecordRead(context_.GetLoop().GetEventTime() - pending->send_time);
    Finish(pending, absl::OkStatus(), payload);
    return true;
  }
  if (member == nullptr) return true;
  pending->asked_mask &= ~GetMask(*member);
  const bool is_declined = reply.result == IoResult::kBusy && pending->declined_mask == 0;
  (is_declined ? pending->declined_mask : pending->refused_mask) |= GetMask(*member);
  if (reply.result == IoResult::kDataLoss) {
    MarkCovered("client.damaged_replica");
    pending->damaged_mask |= GetMask(*member);
    pending->damage_retry_delay = std::min(2 * pending->damage_retry_delay, kMaxDamageRetryDelay);
    pending->damage_retry_time = context_.GetLoop().GetTime() + pending->damage_retry_delay;
    if (IsDamagedEverywhere(*pending)) {
      if (pending->read.operation == IoOperation::kRead && !pending->read.is_clone_read &&
          pending->read.blocks.GetCount() > 1) {
        return SplitRead(pending);
      }
      Finish(pending, absl::DataLossError("no replica has an intact copy of the block"), {});
      return true;
    }
  }
  ScheduleHedgeRetry(*pending);
  if (pending->asked_mask != 0 || SendRead(*pending)) return true;
  if (!std::exchange(pending->was_refused, true)) MarkCovered("client.read_refused");
  return false;
}

void SegmentReader::Finish(std::vector<PendingRead>::iterator pending, const Status& status,
                           ByteSpan payload) {
  SegmentRead::DoneCallback on_done = std::move(pending->read.on_done);
  reads_.erase(pending);
  if (reads_.empty()) hedge_timer_.Cancel();
  on_done(status, payload);
}

void SegmentReader::ForgetMember(const Member& member) {
  for (PendingRead& pending : reads_) {
    pending.asked_mask &= ~GetMask(member);
    pending.refused_mask |= GetMask(member);
    ScheduleHedgeRetry(pending);
  }
  has_unsent_reads_ = true;
}

void SegmentReader::ForgetAllMembers() {
  for (PendingRead& pending : reads_) {
    pending.asked_mask = pending.refused_mask = pending.damaged_mask = pending.declined_mask = 0;
    pending.was_refused = false;
  }
  has_unsent_reads_ = true;
}

template <typename Predicate>
void SegmentReader::FailReads(Predicate is_selected, const Status& status) {
  std::vector<SegmentRead::DoneCallback> callbacks;
  std::erase_if(reads_, [&](PendingRead& pending) {
    if (!is_selected(pending)) return false;
    callbacks.push_back(std::move(pending.read.on_done));
    return true;
  });
  for (SegmentRead::DoneCallback& on_done : callbacks) on_done(status, {});
}

void SegmentReader::Abort(Layer layer, const Status& status) {
  FailReads([&](const PendingRead& pending) { return pending.read.IsAbortedWith(layer); }, status);
}

void SegmentReader::WithdrawRefusedReads(BlockRange blocks) {
  FailReads([&](const PendingRead& pending) { return pending.IsWithdrawable(blocks); },
            absl::CancelledError("the read was withdrawn"));
}

}  // namespace petal
