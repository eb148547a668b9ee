#include "storage/repair/gap_closing.h"

#include "protocol/range_set.h"
#include "storage/scrub/block_repairer.h"

namespace petal {
namespace {

constexpr Duration kDamagePollInterval = 10ms;

}  // namespace

Task<Status> RestoreFromReplacedBlocks(Replica& replica) {
  LocalStore& store = replica.GetStore();
  if (store.GetBlocks().GetKeptBlockCount(replica.GetId()) == 0) co_return absl::OkStatus();
  RangeSet blocks;
  for (const BlockRange range : store.GetBlocks().ListDamagedBlocks(replica.GetId()))
    blocks.Add(range);
  const auto restore = [&](std::vector<BlockRecord>& damaged) {
    return RestoreOwnReplacedRecords(store, replica.GetId(), damaged);
  };
  co_return co_await VisitDamagedRecords(replica, std::move(blocks), restore);
}

Task<Status> CloseReplicaGap(Replica& replica) {
  PETAL_CO_RETURN_IF_ERROR(co_await RestoreFromReplacedBlocks(replica));
  // A seal may make a complete replica current, and drop the one with the last intact copy.
  while (replica.HasUnreportedDamage())
    co_await Sleep(replica.GetStore().GetContext().node.loop, kDamagePollInterval);
  BlockStore& blocks = replica.GetStore().GetBlocks();
  ReplicaProgress progress = replica.GetProgress();
  progress.gap.reset();
  blocks.SetProgress(replica.GetId(), progress);
  // A failed store keeps the gap.
  co_return blocks.GetHealth();
}

}  // namespace petal
