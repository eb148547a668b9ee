#pragma once

#include <cstdint>
#include <random>

#include "loadgen/options.h"
#include "loadgen/random.h"

namespace petal::bench {

struct Operation {
  bool is_read = false;
  uint64_t offset = 0;
  uint64_t length = 0;

  friend bool operator==(const Operation&, const Operation&) = default;
};

// Draws ranks 1 to `count` with probability proportional to rank^-exponent, in constant time and
// memory, by rejection-inversion. Abseil's distribution needs an exponent above 1.
class ZipfDistribution {
 public:
  ZipfDistribution(uint64_t count, double exponent);
  uint64_t DrawRank(Random& random) const;

 private:
  double Integrate(double rank) const;
  double InvertIntegral(double area) const;

  uint64_t count_;
  double exponent_;
  double min_area_;
  double max_area_;
};

// The sequence of operations on one disk, which depends only on the options and the seed.
class Workload {
 public:
  // `options` must be valid and outlive the workload.
  Workload(const WorkloadOptions& options, uint64_t seed);
  Operation DrawOperation();

 private:
  uint64_t DrawBlock();
  uint64_t DrawOffset(uint64_t length);

  const WorkloadOptions& options_;
  Random random_;
  uint64_t block_count_;
  std::discrete_distribution<size_t> size_distribution_;
  ZipfDistribution zipf_distribution_;
  // Coprime with `block_count_`. Scatters the popular blocks over the working set.
  uint64_t rank_stride_;
  uint64_t next_sequential_offset_ = 0;
};

}  // namespace petal::bench
