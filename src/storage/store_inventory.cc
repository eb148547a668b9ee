#include "storage/store_inventory.h"

#include <algorithm>

#include "protocol/conversions.h"
#include "storage/replica/replica.h"

namespace petal {
namespace {

// Entering a generation changes the version, but not the content.
Version FindContentVersion(const BlockStore& blocks, SegmentId segment) {
  const ReplicaProgress& progress = blocks.GetProgress(segment);
  if (progress.last.sequence != 0) return progress.last;
  const auto& changes = blocks.GetChanges(segment);
  const auto write = std::find_if(changes.rbegin(), changes.rend(), [](const Change& change) {
    return change.kind != ChangeKind::kRepair && change.version.sequence != 0;
  });
  const Version last_write = write == changes.rend() ? Version() : write->version;
  return std::min(progress.last, std::max({last_write, progress.horizon, progress.run_start}));
}

// Above its horizon and the start of its run, the change log has every write of the segment.
void AddGenerationEnds(const BlockStore& blocks, SegmentId segment,
                       pb::StoreInventory::Replica& description) {
  // A shared disk can have a generation for each write. A replica that is absent left in the first
  // ones, because the log is trimmed until then.
  constexpr int kMaxEndCount = 64;
  const ReplicaProgress& progress = blocks.GetProgress(segment);
  Version last = std::max(progress.horizon, progress.run_start);
  for (const Change& change : blocks.GetChanges(segment)) {
    if (change.kind == ChangeKind::kRepair || change.version <= last) continue;
    if (change.version.generation != last.generation) {
      EncodeInto(last, *description.add_generation_ends());
      if (description.generation_ends_size() == kMaxEndCount) return;
    }
    last = change.version;
  }
}

}  // namespace

pb::StoreInventory::Replica DescribeStoredReplica(LocalStore& store, SegmentId segment) {
  const BlockStore& blocks = store.GetBlocks();
  pb::StoreInventory::Replica description;
  *description.mutable_segment() = Encode(segment);
  *description.mutable_progress() = Encode(blocks.GetProgress(segment));
  *description.mutable_layers() = Encode(blocks.GetLayers(segment));
  *description.mutable_content_version() = Encode(FindContentVersion(blocks, segment));
  description.set_end_block(blocks.FindRecordBounds(segment).end_block);
  AddGenerationEnds(blocks, segment, description);
  const Replica* replica = store.FindReplica(segment);
  if (replica == nullptr) return description;
  const SegmentConfig& config = replica->GetView().config;
  if (!replica->IsSealed()) EncodeInto(config, *description.mutable_config());
  const ReplicaEntry* entry = config.FindReplica(store.GetId());
  description.set_is_admitted(entry != nullptr &&
                              entry->incarnation >=
                                  store.GetProperties().GetRecoveryHints().incarnation());
  return description;
}

}  // namespace petal
