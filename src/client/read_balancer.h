#pragma once

#include <span>

#include "base/units.h"
#include "client/read_shares.h"

namespace petal {

// Splits one segment's reads between its replicas: by their shares, corrected by the load that
// their stores report.
class ReadBalancer {
 public:
  struct Candidate {
    StoreId store = 0;
    // From 0 to 1.
    double load = 0;
  };

  // A store that stays keeps its correction.
  void SetShares(const ReadShares& shares);

  // Returns the index of the candidate that is to serve the next read. There must be one.
  size_t ChooseReplica(Time now, std::span<const Candidate> candidates);

 private:
  struct Weight {
    StoreId store = 0;
    double share = 0;
    double correction = 0;
    // Accumulates the corrected share, so that the replicas alternate evenly.
    double credit = 0;
  };

  // Adds an entry with `default_share` for an unknown store, which invalidates references.
  Weight& GetWeight(StoreId store, double default_share = 0);

  absl::InlinedVector<Weight, kMaxCopyCount> weights_;
  Time time_;
};

}  // namespace petal
