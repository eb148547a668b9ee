#pragma once

#include <algorithm>

#include "metadata/rules/seal_rules.h"

namespace petal {

// One attempt at a sealed change. Each stage that suspends updates the stores of `facts` before it
// returns.
struct SealAttempt {
  SegmentId id;
  SegmentFacts facts;
  SealEvidence evidence;
  Time start_time;
  bool lacks_witness = false;

  // Returns whether exactly the replicas that are not down have reported, in their present boots.
  bool HasAllReports() const {
    return std::ranges::all_of(facts.segment.config.replicas, [&](const ReplicaEntry& entry) {
      const StoreFacts& store = facts.GetStore(entry.store);
      const auto report = std::ranges::find(evidence.reports, entry.store, &ReplicaReport::store);
      if (report == evidence.reports.end()) return store.liveness == Liveness::kDown;
      return store.liveness != Liveness::kDown && report->incarnation == store.incarnation;
    });
  }
};

}  // namespace petal
