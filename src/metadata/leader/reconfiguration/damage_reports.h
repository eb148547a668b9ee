#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/id_map.h"
#include "metadata/global_state.h"

namespace petal {

// The damaged blocks that stores report in their heartbeats.
class DamageReports {
 public:
  struct Damage {
    SegmentId segment;
    // The blocks of which no reachable replica has an intact copy.
    uint64_t block_count = 0;
    // Every replica has been asked, and reads of the blocks fail. Otherwise a replica that is away
    // may still hold them, and reads wait for it.
    bool is_lost = false;
    // No replica is away, but one may keep failing to read the blocks or to prove them current.
    bool is_unreadable = false;
  };

  explicit DamageReports(const GlobalState& state) : state_(state) {}

  void RecordHeartbeat(const pb::ServerHeartbeat::Store& heartbeat);

  // Returns whether a current replica of `config` may need a block of the replica on `store`.
  // With `gives_up_unreadable`, blocks that keep giving read errors do not count.
  bool MayHoldLastCopy(SegmentId id, const SegmentConfig& config, StoreId store,
                       bool gives_up_unreadable) const;

  // Returns the incarnation of the last heartbeat of `store`, unless that reported such a block.
  std::optional<Epoch> FindUndamagedIncarnation(SegmentId id, StoreId store,
                                                bool gives_up_unreadable) const;

  // As GlobalState::HasConflict, but also for a reported conflict that is not yet recorded.
  bool HasConflict(SegmentId id, StoreId store) const;

  // Returns nothing if some current replica knows of no block that it could not restore.
  std::optional<Damage> FindDamage(SegmentId id) const;
  // Returns whether a running replica that is syncing or offline may hold blocks that no current
  // one has, but cannot supply them. A sync does not pass such a block of a lost index leaf.
  bool HasUnprovenBlocks(SegmentId id) const;
  // Ascending.
  std::vector<Damage> ListDamagedSegments() const;

 private:
  const Damage* FindReport(SegmentId id, StoreId store) const;

  const GlobalState& state_;
  // Of each store's last heartbeat.
  IdMap<StoreId, Epoch> incarnations_;
  std::map<StoreId, std::map<SegmentId, Damage>> reports_;
  std::map<StoreId, std::map<SegmentId, pb::SegmentWatermark>> conflicts_;
};

}  // namespace petal
