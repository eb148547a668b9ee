#include "storage/replica/tail_verifier.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "storage/replica/replica.h"

namespace petal {
namespace {

std::vector<Change> ListVerifiedWrites(LocalStore& store, SegmentId segment, Version watermark) {
  std::vector<Change> writes;
  const std::deque<Change>& changes = store.GetBlocks().GetChanges(segment);
  for (auto change = changes.rbegin(); change != changes.rend() && change->version > watermark;
       ++change) {
    if (change->kind == ChangeKind::kWrite && change->blocks.GetCount() != 0)
      writes.push_back(*change);
  }
  // Another replica may have applied the patch to the last intact copy of the block. If the segment
  // continued without that write, a sync would replace that copy by the damaged one.
  Replica& replica = *store.FindReplica(segment);
  if (const std::optional<uint64_t> block = replica.GetPatchQueue().GetRefusedBlock()) {
    const Version last = replica.GetProgress().last;
    writes.push_back({{last.generation, last.sequence + 1}, {*block, *block + 1}, kTopLayer});
  }
  return writes;
}

}  // namespace

Future<Version> FindDamagedWrite(LocalStore& store, SegmentId segment, Version watermark) {
  struct Verification {
    size_t pending_read_count = 0;
    Version damaged_version;
  };
  BlockStore& blocks = store.GetBlocks();
  Future<Version> result(store.GetContext().node.loop);
  const auto verification = std::make_shared<Verification>();
  for (const Change& write : ListVerifiedWrites(store, segment, watermark)) {
    ++verification->pending_read_count;
    const auto finish_read = [&store, segment, write, verification,
                              set_result = result.GetSetter()](const Status& status, ByteSpan) {
      if (absl::IsDataLoss(status)) {
        verification->damaged_version = std::max(verification->damaged_version, write.version);
        if (Replica* replica = store.FindReplica(segment)) replica->StartBlockRepair(write.blocks);
      }
      if (--verification->pending_read_count == 0) set_result(verification->damaged_version);
    };
    blocks.Read(segment, write.layer, write.blocks, finish_read);
  }
  if (verification->pending_read_count == 0) result.GetSetter()(Version());
  return result;
}

}  // namespace petal
