#include "client/segment_writer.h"

#include <algorithm>

namespace petal {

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

bool SegmentWriter::Send() {
  if (!write_set_.IsActive()) return true;
  const uint64_t watermark = write_set_.GetWatermark();
  const uint64_t last_sequence = watermark + GetSendableCount();
  bool has_sent_all = true;
  for (Member& member : write_set_.GetMembers()) {
    while (member.sent_sequence < last_sequence) {
      const SegmentWrite& write = writes_[member.sent_sequence - watermark];
      const IoRequest request{
          .tag = {.operation = write.data.empty() ? IoOperation::kZero : IoOperation::kWrite,
                  .sequence = member.sent_sequence + 1},
          .blocks = write.blocks,
          .layer = write.layer};
      if (member.is_refusing || !write_set_.Send(member, request, write.data)) {
        has_sent_all = false;
        break;
      }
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
  member.sent_sequence = std::max(member.sent_sequence, sequence);
  uint64_t durable_everywhere = sequence;
  for (const Member& each : write_set_.GetMembers()) {
    durable_everywhere = std::min(durable_everywhere, each.durable_sequence);
  }
  while (write_set_.GetWatermark() < durable_everywhere) {
    StatusCallback on_done = std::move(writes_.front().on_done);
    writes_.pop_front();
    write_set_.AdvanceWatermark();
    on_done(absl::OkStatus());
  }
  return true;
}

void SegmentWriter::SetLayer(Layer layer) {
  for (SegmentWrite& write : writes_) write.layer = layer;
}

void SegmentWriter::Abort(const Status& status) {
  for (SegmentWrite& write : std::exchange(writes_, {})) write.on_done(status);
}

}  // namespace petal
