#pragma once

#include <array>
#include <functional>
#include <optional>

#include "metadata/global_state.h"

namespace petal {

// The pure rules by which a segment's config changes. A planned change only adds replicas that are
// not current, promotes synced ones, drops surplus ones or follows bypass_rules.h, so it is
// activated at once. Any other change first seals the replicas; see seal_rules.h.

enum class Liveness { kUnknown, kUp, kDown };

// From best to worst.
enum class Usability { kHealthy, kStraggler, kAvoided, kDown };

// What the leader knows about one store, with respect to one segment.
struct StoreFacts {
  ServerId server = 0;
  Epoch incarnation = 0;
  Epoch trusted_since = 0;
  Epoch move_epoch = 0;
  Epoch intact_since = 0;
  Liveness liveness = Liveness::kUnknown;
  // It works, but is to stay out of the write set unless the segment cannot do without it.
  bool is_avoided = false;
  // It is avoided only for being late, so it leaves a write set only at no cost in redundancy.
  bool is_straggler = false;
  // It is avoided because its replica has refused a write.
  bool is_faulty = false;
  // The leader reaches it only through the segment's owner.
  bool is_relayed = false;
  // It has failed repeatedly or has only just returned, and joins a write set only where a write
  // would otherwise be at risk.
  bool is_delayed = false;
  // It has been down for so long that a spare without cover should copy everything.
  bool is_long_down = false;
  // The owner has not reached it for so long that another store should copy the segment.
  bool is_long_unreachable = false;
  // The join_epoch under which it has reported that it holds every acknowledged write; or 0.
  Epoch synced_join_epoch = 0;

  // Returns whether the store is known to have lost nothing since the incarnation `earlier`.
  bool IsIntactSince(Epoch earlier) const {
    return earlier >= (intact_since != 0 ? intact_since : incarnation);
  }
  bool MayJoin() const { return liveness == Liveness::kUp && !is_avoided; }
  bool MustLeave() const { return is_avoided && !is_straggler; }
  Usability GetUsability() const {
    if (liveness == Liveness::kDown) return Usability::kDown;
    if (MustLeave()) return Usability::kAvoided;
    return is_avoided ? Usability::kStraggler : Usability::kHealthy;
  }
};

struct SegmentFacts {
  SegmentRecord segment;
  // The disk's generation, which the segment is to enter.
  Generation generation = 0;
  bool has_owner = false;
  // An operator has accepted data loss for this change of generation.
  bool accepts_data_loss = false;
  Homes homes;
  std::function<StoreFacts(StoreId)> get_store;
  // Returns a store on a server that the config does not use; 0 if there is none.
  std::function<StoreId(const SegmentConfig&)> choose_spare;
  // Returns whether a new home may start its copy now, while a spare takes the second copies.
  std::function<bool(StoreId)> admit_copy = [](StoreId) { return true; };
  // Reserves the space for a copy to a new home that replaces a replica. Returns false without it.
  std::function<bool(StoreId)> reserve_replacement = [](StoreId) { return true; };
  // Returns whether the whole segment fits on the store, beside its reservations.
  std::function<bool(StoreId)> has_space_for_copy = [](StoreId) { return true; };
  std::function<bool(StoreId)> is_out_of_space = [](StoreId) { return false; };
  // Returns whether the config's spare on the store may copy everything before an expulsion.
  std::function<bool(const SegmentConfig&, StoreId)> may_copy_to_spare =
      [](const SegmentConfig&, StoreId) { return true; };
  // Returns whether the store is expelled or draining.
  std::function<bool(StoreId)> is_leaving = [](StoreId) { return true; };
  // Returns whether a current replica of the config may have a damaged block that is intact on the
  // store.
  std::function<bool(const SegmentConfig&, StoreId)> may_hold_last_copy =
      [](const SegmentConfig&, StoreId) { return false; };
  // The owner is not connected to the leader, so it may never contact a new member.
  bool is_owner_absent = false;
  // The gateway of the config's owner has a new process. Set only if the config is covered.
  bool has_owner_restarted = false;
  // That owner has applied the config, and so has sent its unfinished writes to the write set.
  bool is_config_confirmed = false;

  bool IsHome(StoreId store) const { return std::ranges::count(homes, store) != 0; }
  bool ChangesGeneration() const { return generation != segment.config.generation; }
};

// Only for a segment without a planned bypass.
bool NeedsSeal(const SegmentFacts& facts);

// Returns nothing if the config is to stay. Only for a segment that needs no seal.
std::optional<SegmentConfig> PlanChange(const SegmentFacts& facts);

// Returns whether `entry` stays in the config as kOffline when it is bypassed. A spare does too,
// because it may hold the only intact copy of a write.
bool IsKeptOffline(const SegmentFacts& facts, const ReplicaEntry& entry);
// Returns that entry. A spare's has incarnation 0, because no delta sync could complete it.
ReplicaEntry MakeOfflineEntry(const ReplicaEntry& entry);

bool HasTwoCopiesOfNewWrites(const SegmentFacts& facts, const SegmentConfig& config);

// Returns whether `config` only shrinks the write set to one server, for an owner that is absent.
// If that server failed too, nothing could show that it took no writes.
bool DropsLastWitness(const SegmentFacts& facts, const SegmentConfig& config);

// Moves `config` towards the segment's homes, with the steps that a planned change allows.
void AdjustReplicas(const SegmentFacts& facts, SegmentConfig& config);

}  // namespace petal
