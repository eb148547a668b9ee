#include "client/patch_fallback.h"

#include <algorithm>

#include "base/coverage.h"
#include "client/requests/request.h"
#include "protocol/feature_level.h"

namespace petal {
namespace {

// After a refusal, so that a damaged or slow device does not stall its segment at every patch.
constexpr Duration kPatchSuspensionTime = 10s;

// The data of a patch lies in its block of Request::edge_blocks, which gets the other bytes.
void ConvertToWrite(SegmentWrite& patch, ByteSpan base) {
  const MutableByteSpan edges(patch.request->edge_blocks);
  const MutableByteSpan block =
      edges.subspan(patch.data.data() - edges.data() - patch.patch_offset, kBlockSize);
  const size_t end_offset = patch.patch_offset + patch.data.size();
  std::ranges::copy(base.first(patch.patch_offset), block.begin());
  std::ranges::copy(base.subspan(end_offset), block.subspan(end_offset).begin());
  patch.data = block;
  patch.operation = IoOperation::kWrite;
  patch.patch_offset = 0;
  patch.needs_base = false;
}

// The empty write takes the patch's version, so that the later writes can be applied.
void ConvertToEmptyWrite(SegmentWrite& patch, const Status& error) {
  patch.request->status.Update(error);
  patch.blocks.end = patch.blocks.begin;
  patch.data = {};
  patch.operation = IoOperation::kZero;
  patch.patch_offset = 0;
  patch.needs_base = false;
}

}  // namespace

bool PatchFallback::AcceptsPatches() const {
  const auto is_current = [](const ReplicaEntry& entry) {
    return entry.state == ReplicaState::kCurrent;
  };
  return context_.GetFeatureLevel() >= kFeatureLevelV06 &&
         std::ranges::all_of(write_set_.GetView().config.replicas, is_current) &&
         context_.GetLoop().GetEventTime() >= resume_time_;
}

void PatchFallback::HandleRefusal(Member& member, uint64_t sequence) {
  member.refused_patch_sequence = sequence;
  resume_time_ = context_.GetLoop().GetEventTime() + kPatchSuspensionTime;
  for (SegmentWrite& write : writer_.GetWrites())
    write.needs_base = write.operation == IoOperation::kPatch;
}

bool PatchFallback::ReadBaseBlocks() {
  if (!write_set_.IsActive() || writer_.IsSuspended()) return true;
  bool has_sent_all = true;
  for (SegmentWrite& write : writer_.GetWrites()) {
    if (!write.needs_base || write.base_read_id != 0) continue;
    write.base_read_id = context_.GetNextReadId();
    has_sent_all &= reader_.Add(
        {.blocks = write.blocks,
         .on_done = [this, id = write.base_read_id](const Status& status, ByteSpan base) {
           FinishRead(id, status, base);
         }});
  }
  return has_sent_all;
}

void PatchFallback::FinishRead(uint64_t read_id, const Status& status, ByteSpan base) {
  std::deque<SegmentWrite>& writes = writer_.GetWrites();
  const auto patch = std::ranges::find(writes, read_id, &SegmentWrite::base_read_id);
  if (patch == writes.end()) return;
  patch->base_read_id = 0;
  if (writer_.IsSuspended()) return;
  if (status.ok()) {
    MarkCovered("client.convert_patch");
    ConvertToWrite(*patch, base);
  } else if (absl::IsDataLoss(status) && patch == writes.begin()) {
    HandleLostBase(*patch, status);
  }
  send_writes_();
}

// A read reports no loss while a replica is absent, so the members are all the replicas.
void PatchFallback::HandleLostBase(SegmentWrite& patch, const Status& error) {
  const uint64_t sequence = write_set_.GetWatermark() + 1;
  const auto has_refused = [&](const Member& member) {
    return member.refused_patch_sequence == sequence;
  };
  const auto has_applied = [&](const Member& member) {
    return member.durable_sequence >= sequence;
  };
  if (std::ranges::all_of(write_set_.GetMembers(), has_refused)) {
    MarkCovered("client.drop_patch");
    ConvertToEmptyWrite(patch, error);
  } else if (std::ranges::any_of(write_set_.GetMembers(), has_applied)) {
    lost_sequence_ = sequence;
  }
}

bool PatchFallback::NeedsNewGeneration() const {
  return lost_sequence_ > write_set_.GetWatermark() && write_set_.IsOwned() && !writer_.IsIdle() &&
         writer_.GetWrites().front().needs_base;
}

}  // namespace petal
