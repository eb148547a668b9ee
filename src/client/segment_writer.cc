#include "client/segment_writer.h"

#include <algorithm>

namespace petal {
namespace {

using enum SegmentWrite::Outcome;

// A regained disk waits this long for the repair of a kUnreplicated write, which then fails.
constexpr Duration kReplicationTimeout = 3s;

bool HasTwoMembers(const SegmentConfig& config) {
  return std::ranges::count_if(config.replicas, &ReplicaEntry::IsInWriteSet) >= 2;
}

// Returns whether the write set of `config` or that of the preceding `old_config` has config.base.
bool IsBaseReplicated(const SegmentConfig& old_config, const SegmentConfig& config) {
  const auto lacks_base = [&](const ReplicaEntry& member) {
    if (!member.IsInWriteSet()) return false;
    const ReplicaEntry* entry = config.FindReplica(member.store);
    const ReplicaEntry* old_entry = old_config.FindReplica(member.store);
    if (entry != nullptr && entry->state == ReplicaState::kCurrent) return false;
    // Any other member keeps its join_epoch only if it has reached the base.
    return entry == nullptr || old_entry == nullptr || entry->state != old_entry->state ||
           entry->join_epoch != old_entry->join_epoch;
  };
  return (HasTwoMembers(old_config) && std::ranges::none_of(old_config.replicas, lacks_base)) ||
         std::ranges::none_of(config.replicas, lacks_base);
}

}  // namespace

bool SegmentWriter::Add(SegmentWrite write) {
  writes_.push_back(std::move(write));
  return Send();
}

size_t SegmentWriter::GetSendableCount() const {
  if (write_set_.GetBlockLimit() == 0) return writes_.size();
  size_t count = 0;
  for (size_t block_count = 0; count < writes_.size() && block_count < IoReply::kHeavySegmentBlocks;
       ++count) {
    block_count += std::max<size_t>(1, writes_[count].data.size() / kBlockSize);
  }
  return count;
}

bool SegmentWriter::IsOutOfOrder(const Member& member, uint64_t sequence) const {
  return std::ranges::any_of(write_set_.GetMembers(), [&](const Member& other) {
    return other.entry.store < member.entry.store && other.durable_sequence < sequence;
  });
}

void SegmentWriter::SendNeededWatermarks(uint64_t former_watermark) {
  for (Member& member : write_set_.GetMembers()) {
    // After a failure, the next renewal of the lease carries the watermark.
    if (member.needed_watermark > former_watermark)
      write_set_.Send(member, {{.operation = IoOperation::kRenewLease}});
  }
}

bool SegmentWriter::Send() {
  if (!write_set_.IsActive() || is_suspended_) return true;
  const uint64_t watermark = write_set_.GetWatermark();
  const uint64_t last_sequence = watermark + GetSendableCount();
  bool has_sent_all = true;
  for (Member& member : write_set_.GetMembers()) {
    while (member.sent_sequence < last_sequence) {
      SegmentWrite& write = writes_[member.sent_sequence - watermark];
      const IoRequest request{
          .tag = {.operation = write.operation, .sequence = member.sent_sequence + 1},
          .blocks = write.blocks,
          .layer = write.operation == IoOperation::kFill ? kBaseLayer : write.layer,
          .flags =
              write.patch_offset << IoRequest::kPatchOffsetShift |
              (IsOutOfOrder(member, member.sent_sequence + 1) ? IoRequest::kOutOfOrderFlag : 0)};
      if (member.is_refusing || !write_set_.Send(member, request, write.data)) {
        has_sent_all = false;
        break;
      }
      write.is_sent = true;
      ++member.sent_sequence;
    }
  }
  return has_sent_all;
}

void SegmentWriter::Rewind(Member& member) {
  member.sent_sequence = member.durable_sequence;
  member.is_refusing = false;
  member.retry_time = context_.GetLoop().GetTime();
}

bool SegmentWriter::HandleReply(Member& member, const IoReply& reply) {
  const uint64_t sequence = reply.tag.sequence;
  if (!write_set_.IsActive() || sequence <= member.durable_sequence ||
      sequence > write_set_.GetWatermark() + writes_.size()) {
    return true;
  }
  if (reply.result != IoResult::kOk) {
    if (reply.result == IoResult::kNoSpace) member.no_space_sequence = sequence;
    if (reply.tag.GetSendTime() >= member.retry_time) member.is_refusing = true;
    return !member.is_refusing;
  }
  // A replica applies writes in order, so one acknowledgement covers the earlier ones.
  member.durable_sequence = sequence;
  if ((reply.flags & IoReply::kNeedsWatermarkFlag) != 0) member.needed_watermark = sequence;
  member.sent_sequence = std::max(member.sent_sequence, sequence);
  CompleteDurableWrites();
  return true;
}

bool SegmentWriter::CompleteDurableWrites() {
  if (!write_set_.IsActive()) return false;
  uint64_t durable_everywhere = write_set_.GetWatermark() + writes_.size();
  for (const Member& each : write_set_.GetMembers()) {
    durable_everywhere = std::min(durable_everywhere, each.durable_sequence);
  }
  if (durable_everywhere <= write_set_.GetWatermark() || !write_set_.AdmitAcknowledgement())
    return false;
  const uint64_t former_watermark = write_set_.GetWatermark();
  while (write_set_.GetWatermark() < durable_everywhere) {
    StatusCallback on_done = std::move(writes_.front().on_done);
    writes_.pop_front();
    write_set_.AdvanceWatermark();
    on_done(absl::OkStatus());
  }
  SendNeededWatermarks(former_watermark);
  return true;
}

void SegmentWriter::SetLayer(Layer layer) {
  for (SegmentWrite& write : writes_) write.layer = layer;
}

void SegmentWriter::RecordOutcomes(const SegmentConfig& config) {
  const SegmentConfig& old_config = write_set_.GetView().config;
  const auto lacks_writes = [](const ReplicaEntry& entry) {
    return entry.IsInWriteSet() && entry.state != ReplicaState::kCurrent;
  };
  if (std::ranges::none_of(config.replicas, lacks_writes)) {
    for (SegmentWrite& write : writes_) {
      if (write.outcome == kUnreplicated) write.outcome = kStored;
    }
  } else if (!HasTwoMembers(old_config)) {
    for (SegmentWrite& write : writes_) {
      if (write.outcome == kStored) write.outcome = kUnreplicated;
    }
  }
  if (config.generation == old_config.generation) return;
  Version version{old_config.generation, write_set_.GetWatermark()};
  // A recovery may have changed the history, and a base from a later generation hides this one's.
  const bool is_history_intact = config.generation > old_config.generation &&
                                 config.reset_generation == old_config.reset_generation &&
                                 (version.sequence == 0 || config.base >= version);
  const bool is_end_known = config.base.generation <= old_config.generation;
  for (SegmentWrite& write : writes_) {
    ++version.sequence;
    const bool was_sent = std::exchange(write.is_sent, false);
    if (!is_history_intact || (was_sent && !is_end_known)) {
      write.outcome = kUnknown;
    } else if (was_sent && version <= config.base) {
      write.outcome = IsBaseReplicated(old_config, config) ? kStored : kUnreplicated;
    }
  }
}

bool SegmentWriter::HasFinalOutcomes() const {
  if (!is_suspended_) return false;
  const bool awaits_repair =
      !write_set_.IsOwned() ||
      context_.GetLoop().GetTime() < write_set_.GetHandoverTime() + kReplicationTimeout;
  return std::ranges::none_of(writes_, [&](const SegmentWrite& write) {
    return write.is_sent || (write.outcome == kUnreplicated && awaits_repair) ||
           (write.outcome == kStored && !write_set_.AdmitAcknowledgement());
  });
}

std::deque<SegmentWrite> SegmentWriter::TakeWrites() {
  is_suspended_ = false;
  return std::exchange(writes_, {});
}

bool SegmentWriter::Overlaps(BlockRange blocks) const {
  return std::ranges::any_of(
      writes_, [&](const SegmentWrite& write) { return HaveCommonBlock(write.blocks, blocks); });
}

}  // namespace petal
