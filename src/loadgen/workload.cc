#include "loadgen/workload.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

namespace petal::bench {

ZipfDistribution::ZipfDistribution(uint64_t count, double exponent)
    : count_(count),
      exponent_(exponent),
      min_area_(Integrate(1.5) - 1),
      max_area_(Integrate(static_cast<double>(count) + 0.5)) {}

// The integral of x^-exponent from 1 to `rank`.
double ZipfDistribution::Integrate(double rank) const {
  const double power = 1 - exponent_;
  return power == 0 ? std::log(rank) : std::expm1(power * std::log(rank)) / power;
}

double ZipfDistribution::InvertIntegral(double area) const {
  const double power = 1 - exponent_;
  return std::exp(power == 0 ? area : std::log1p(power * area) / power);
}

uint64_t ZipfDistribution::DrawRank(Random& random) const {
  while (true) {
    const double area = std::lerp(min_area_, max_area_, random.DrawFraction());
    const double rank =
        std::clamp(std::round(InvertIntegral(area)), 1.0, static_cast<double>(count_));
    if (area >= Integrate(rank + 0.5) - std::pow(rank, -exponent_)) {
      return static_cast<uint64_t>(rank);
    }
  }
}

Workload::Workload(const WorkloadOptions& options, uint64_t seed)
    : options_(options),
      random_(seed),
      block_count_(options.working_set_bytes / kBlockSize),
      zipf_distribution_(block_count_, options.zipf_exponent),
      rank_stride_(block_count_ / 4 + random_.DrawBelow(block_count_ / 2)) {
  while (std::gcd(rank_stride_, block_count_) != 1) ++rank_stride_;
  std::vector<double> weights;
  weights.reserve(options.sizes.size());
  for (const WeightedSize& size : options.sizes) weights.push_back(size.weight);
  size_distribution_ = {weights.begin(), weights.end()};
}

uint64_t Workload::DrawBlock() {
  if (options_.zipf_exponent == 0) return random_.DrawBelow(block_count_);
  const __uint128_t rank = zipf_distribution_.DrawRank(random_);
  return rank * rank_stride_ % block_count_;
}

uint64_t Workload::DrawOffset(uint64_t length) {
  if (options_.is_sequential) {
    if (next_sequential_offset_ + length > options_.working_set_bytes) next_sequential_offset_ = 0;
    return std::exchange(next_sequential_offset_, next_sequential_offset_ + length);
  }
  const uint64_t last_block = block_count_ - DivideRoundingUp(length, kBlockSize);
  uint64_t block = DrawBlock();
  if (block > last_block) block = random_.DrawBelow(last_block + 1);
  return block * kBlockSize + length * random_.DrawBelow(kBlockSize / length);
}

Operation Workload::DrawOperation() {
  Operation operation;
  operation.is_read = random_.DrawFraction() < options_.read_fraction;
  operation.length = options_.sizes[size_distribution_(random_)].bytes;
  operation.offset = DrawOffset(operation.length);
  if (!operation.is_read && random_.DrawFraction() < options_.misaligned_fraction) {
    const uint64_t unit = options_.misalignment_bytes;
    const uint64_t shift = unit * (1 + random_.DrawBelow(kBlockSize / unit - 1));
    operation.offset =
        std::min(operation.offset + shift, options_.working_set_bytes - operation.length);
  }
  return operation;
}

}  // namespace petal::bench
