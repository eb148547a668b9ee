#include "storage/replica/tail_verifier.h"

#include <algorithm>
#include <memory>

#include "storage/replica/replica.h"

namespace petal {

Future<Version> FindDamagedWrite(LocalStore& store, SegmentId segment, Version watermark) {
  struct Verification {
    size_t pending_read_count = 0;
    Version damaged_version;
  };
  BlockStore& blocks = store.GetBlocks();
  Future<Version> result(store.GetContext().node.loop);
  const auto verification = std::make_shared<Verification>();
  const std::deque<Change>& changes = blocks.GetChanges(segment);
  for (auto change = changes.rbegin(); change != changes.rend() && change->version > watermark;
       ++change) {
    if (change->kind != ChangeKind::kWrite || change->blocks.GetCount() == 0) continue;
    ++verification->pending_read_count;
    const auto finish_read = [&store, segment, write = *change, verification,
                              set_result = result.GetSetter()](const Status& status, ByteSpan) {
      if (absl::IsDataLoss(status)) {
        verification->damaged_version = std::max(verification->damaged_version, write.version);
        if (Replica* replica = store.FindReplica(segment)) replica->StartHealing(write.blocks);
      }
      if (--verification->pending_read_count == 0) set_result(verification->damaged_version);
    };
    blocks.Read(segment, change->layer, change->blocks, finish_read);
  }
  if (verification->pending_read_count == 0) result.GetSetter()(Version());
  return result;
}

}  // namespace petal
