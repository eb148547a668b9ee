#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/check.h"
#include "metadata/global_state.h"

// The input and the output of the rules in this directory, which change no other state.
namespace petal {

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
  // The owner has reported that it does not reach the store.
  bool is_unreachable = false;
  // The owner has not reached it for so long that another store should copy the segment.
  bool is_long_unreachable = false;
  // The join_epoch under which it has reported that it holds every acknowledged write; or 0.
  Epoch synced_join_epoch = 0;
  // It is expelled or draining.
  bool is_leaving = false;
  // It is one of many that are down together, so its data is not re-mirrored yet.
  bool is_remirroring_held = false;

  bool is_out_of_space = false;
  // All its reservations fit.
  bool has_space_for_reservations = true;
  // The whole segment fits beside them. This and the next two are set only for a home that has no
  // replica.
  bool has_space_for_copy = true;
  // It also has the space for a copy that frees another replica only when it ends.
  bool has_space_for_replacement = true;
  // Its load allows one more copy of a segment that has a covering spare.
  bool is_below_copy_limit = true;

  // The incarnation in which it has reported no damaged block that another replica may restore.
  std::optional<Epoch> undamaged_incarnation;
  // It has acknowledged writes that the segment's history lacks.
  bool has_conflict = false;
  // An operator has accepted the loss of its replica, or the store has been removed.
  bool is_given_up = false;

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
  // The disk's setting. `homes` is shorter while the disk's ring lacks a server.
  uint32_t copy_count = kMinCopyCount;
  Homes homes;
  // The stores that the leader has chosen after a RuleActions::candidate_request.
  absl::InlinedVector<StoreId, 2> candidates;
  // For every replica, home and candidate.
  absl::InlinedVector<std::pair<StoreId, StoreFacts>, 4> stores;
  // The owner is not connected to the leader, so it may never contact a new member.
  bool is_owner_absent = false;
  // Replicas that may be old images do not confirm each other, because the last owner can return.
  bool awaits_owner_witness = false;
  // The config is covered, and its owner has applied it. So that owner has sent its unfinished
  // writes to the spare.
  bool is_config_confirmed = false;

  const StoreFacts& GetStore(StoreId id) const {
    const auto* store = std::ranges::find(stores, id, &std::pair<StoreId, StoreFacts>::first);
    PETAL_CHECK(store != stores.end());
    return store->second;
  }
  bool IsHome(StoreId store) const { return std::ranges::count(homes, store) != 0; }
  bool ChangesGeneration() const { return generation != segment.config.generation; }
};

// What the leader is to do after a rule, beside proposing its config.
struct RuleActions {
  using StoreList = absl::InlinedVector<StoreId, kMaxCopyCount>;

  // This config needs a spare or a substitute, and no candidate suits it. If the leader finds one,
  // it adds that to the facts and runs the rule again.
  std::optional<SegmentConfig> candidate_request;
  // The new homes on which the segment's size is to be reserved.
  StoreList reserved_homes;
  // A home lacks that space, so the segment is to be reconciled again soon.
  bool waits_for_space = false;
  // The homes whose copy counts against their limit of concurrent copies, and those that wait.
  StoreList limited_homes;
  StoreList waiting_homes;

  friend bool operator==(const RuleActions&, const RuleActions&) = default;
};

}  // namespace petal
