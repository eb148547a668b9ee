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

}  // namespace

bool PatchFallback::AcceptsPatches() const {
  const auto is_current = [](const ReplicaEntry& entry) {
    return entry.state == ReplicaState::kCurrent;
  };
  return context_.GetFeatureLevel() >= kFeatureLevelV06 &&
         std::ranges::all_of(write_set_.GetView().config.replicas, is_current) &&
         context_.GetLoop().GetEventTime() >= resume_time_;
}

void PatchFallback::HandleRefusal() {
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
  if (patch == writes.begin()) has_lost_base_ = absl::IsDataLoss(status) && patch->is_sent;
  if (status.ok()) {
    MarkCovered("client.convert_patch");
    ConvertToWrite(*patch, base);
  } else if (absl::IsDataLoss(status) && !patch->is_sent) {
    // No later write has been sent in this generation either, so they may be renumbered.
    MarkCovered("client.drop_patch");
    StatusCallback on_done = std::move(patch->on_done);
    writes.erase(patch);
    on_done(status);
  }
  send_writes_();
}

// A read reports no loss while a replica is absent. That matters here: the replica may have applied
// the patch to the last intact copy, and a new generation would abandon that write.
bool PatchFallback::NeedsNewGeneration() const {
  return has_lost_base_ && write_set_.IsOwned() && !writer_.IsIdle() &&
         writer_.GetWrites().front().needs_base;
}

}  // namespace petal
