#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>
#include <utility>

#include "base/units.h"
#include "protocol/identifiers.h"

namespace petal {

// Every reason for which the leader keeps a store out of write sets, and the pure function by which
// they start and end.

enum class ExclusionReason : uint8_t {
  kDown,         // Its process has exited, nobody reaches it, or its device has failed.
  kIsolated,     // It does not reach the leader, but may still serve gateways.
  kStopping,     // It is about to shut down.
  kMaintenance,  // Its server is in maintenance, and has not restarted since that began.
  kSlow,         // It answers much later than its peers, or has just fallen silent.
  kUnreachable,  // One gateway has no path to it.
  kFaulty,       // One of its replicas lacks acknowledged writes or space.
  kFlapping,     // It has failed repeatedly.
  kReturning,    // It rejoins one group of gateways at a time, which spreads their TLS handshakes.
};

// The gateway instance for kUnreachable, GetSegmentScope for kFaulty, and otherwise kWholeStore.
using ExclusionScope = uint64_t;
inline constexpr ExclusionScope kWholeStore = 0;

inline ExclusionScope GetSegmentScope(SegmentId id) { return uint64_t{id.disk} << 32 | id.index; }

struct Exclusion {
  Time start_time;
  // Time::max() if only an event ends it.
  Time end_time = Time::max();
  // The cause, for the operator.
  std::string detail;
  // It is an outage that follows kStopping or kMaintenance.
  bool is_announced = false;
};

// One store's rows of the exclusion table. Only the failure history is replicated.
struct StoreExclusions {
  absl::btree_map<std::pair<ExclusionReason, ExclusionScope>, Exclusion> rows;
  // False until this leader has a heartbeat or a verdict.
  bool is_known = false;
  // The next return starts a kFlapping exclusion.
  bool has_pending_delay = false;
  // Recent failures, as of `usable_time`.
  uint32_t failure_count = 0;
  // Of the outage that earlier leaders have seen, until the store's next heartbeat.
  Duration earlier_outage_time = Duration::zero();
  bool was_outage_announced = false;
  // When this leader last saw it go down or come up.
  Time change_time;
  // From this time on it is in the write sets, and its failures are forgotten one by one.
  Time usable_time = Time::max();
  // When it last left the write sets. A return that ends within kFlapping does not change it.
  Time unusable_time = Time::max();
  // Until this time, a gateway's failure to reach it may predate its return.
  Time grace_end_time;

  // Returns null if there is no such exclusion.
  const Exclusion* Find(ExclusionReason reason, ExclusionScope scope = kWholeStore) const {
    if (rows.empty()) return nullptr;
    const auto row = rows.find({reason, scope});
    return row == rows.end() ? nullptr : &row->second;
  }
  bool Contains(ExclusionReason reason, ExclusionScope scope = kWholeStore) const {
    return Find(reason, scope) != nullptr;
  }

  // Returns the kDown or kIsolated exclusion, or null.
  const Exclusion* FindOutage() const {
    const Exclusion* down = Find(ExclusionReason::kDown);
    return down != nullptr ? down : Find(ExclusionReason::kIsolated);
  }
  // Returns the exclusion that counts towards the expulsion timeout, or null.
  const Exclusion* FindAbsence() const {
    const Exclusion* outage = FindOutage();
    return outage != nullptr ? outage : Find(ExclusionReason::kSlow);
  }

  bool IsHandingOver() const {
    return Contains(ExclusionReason::kStopping) || Contains(ExclusionReason::kMaintenance);
  }
  bool IsUp() const { return is_known && FindOutage() == nullptr; }
  uint32_t CountRecentFailures(Time now) const;
  // Returns for how long it has been down without notice, slow or flapping, without a break.
  Duration GetUnplannedAbsence(Time now) const;
};

struct ExclusionEvent {
  enum class Kind {
    kStart,      // Starts or extends the exclusion.
    kEnd,        // Ends it.
    kHeartbeat,  // The store reports that it works.
    kTick,       // Ends the exclusions whose time is over.
  };

  Kind kind = Kind::kStart;
  ExclusionReason reason = ExclusionReason::kDown;
  ExclusionScope scope = kWholeStore;
  std::string detail;
  // For kHeartbeat: the end of kReturning, should the store have been down.
  Time join_end_time;
};

// Returns `state` after `event`. No kFlapping exclusion lasts longer than `max_rejoin_delay`.
StoreExclusions ApplyExclusionEvent(StoreExclusions state, const ExclusionEvent& event, Time now,
                                    Duration max_rejoin_delay);

}  // namespace petal
