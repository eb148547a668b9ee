#include "storage/replica/tail_verifier.h"

#include <algorithm>
#include <memory>

namespace petal {

Future<Version> FindDamagedWrite(EventLoop& loop, BlockStore& blocks, SegmentId segment,
                                 Version watermark) {
  struct Verification {
    size_t pending_read_count = 0;
    Version damaged_version;
  };
  Future<Version> result(loop);
  const auto verification = std::make_shared<Verification>();
  const std::deque<Change>& changes = blocks.GetChanges(segment);
  for (auto change = changes.rbegin(); change != changes.rend() && change->version > watermark;
       ++change) {
    if (change->kind != ChangeKind::kWrite || change->blocks.GetCount() == 0) continue;
    ++verification->pending_read_count;
    blocks.Read(segment, change->layer, change->blocks,
                [verification, version = change->version, set_result = result.GetSetter()](
                    const Status& status, ByteSpan) {
                  Version& damaged_version = verification->damaged_version;
                  if (absl::IsDataLoss(status))
                    damaged_version = std::max(damaged_version, version);
                  if (--verification->pending_read_count == 0) set_result(damaged_version);
                });
  }
  if (verification->pending_read_count == 0) result.GetSetter()(Version());
  return result;
}

}  // namespace petal
