#pragma once

#include <cstdint>
#include <vector>

#include "base/units.h"

namespace petal {

// Counts durations in 32 buckets per power of two. Bucket bounds are the same in every histogram,
// so merging loses nothing. Memory grows with the range of the recorded values.
class Histogram {
 public:
  // The values in [lower_bound, upper_bound).
  struct Bucket {
    Duration lower_bound;
    Duration upper_bound;
    uint64_t count;
  };

  void Record(Duration value);
  void Merge(const Histogram& other);
  // Removes the values of `earlier`, a past copy of this histogram. The maximum stays. Returns
  // false, and changes nothing, if `earlier` has values that this histogram lacks.
  bool Subtract(const Histogram& earlier);

  uint64_t GetCount() const { return count_; }
  Duration GetMax() const { return max_; }
  double GetSumSeconds() const { return sum_nanoseconds_ / 1e9; }
  Duration GetMean() const;
  // `fraction` is in (0, 1]. Interpolates within a bucket, so the error is at most 1/32. Returns 0
  // if the histogram is empty.
  Duration GetPercentile(double fraction) const;
  // The non-empty buckets, in ascending order.
  std::vector<Bucket> GetBuckets() const;

 private:
  void AddToBucket(size_t index, uint64_t count);

  size_t first_index_ = 0;
  std::vector<uint64_t> counts_;
  uint64_t count_ = 0;
  Duration max_{};
  double sum_nanoseconds_ = 0;
};

}  // namespace petal
