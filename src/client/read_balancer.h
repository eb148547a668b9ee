#pragma once

#include <vector>

#include "base/units.h"

namespace petal {

// Returns, for each segment of a ring, the share of its reads that its left slot serves so that all
// readable slots carry the same load. Segment i lies on slots i (left) and i + 1 (right).
std::vector<double> ComputeChainShares(const std::vector<bool>& is_slot_readable);

// Splits one segment's reads between its two replicas: by the chained-declustering share, corrected
// by the load that the two stores report.
class ReadBalancer {
 public:
  void SetChainShare(double left_share) { chain_share_ = left_share; }

  // Returns true if the left replica is to serve the next read. Loads range from 0 to 1.
  bool ChooseLeft(Time now, double left_load, double right_load);

 private:
  double chain_share_ = 0.5;
  double correction_ = 0;
  // Accumulates the share, so that the two replicas alternate evenly.
  double credit_ = 0;
  Time time_;
};

}  // namespace petal
