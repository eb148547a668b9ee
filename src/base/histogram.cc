#include "base/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <span>

namespace petal {
namespace {

constexpr size_t kMantissaBits = 5;
constexpr size_t kBucketsPerOctave = 1 << kMantissaBits;

size_t GetBucketIndex(uint64_t value) {
  const size_t shift = std::bit_width(value >> (kMantissaBits + 1));
  return shift * kBucketsPerOctave + (value >> shift);
}

Duration GetLowerBound(size_t index) {
  const size_t shift = std::max<size_t>(index / kBucketsPerOctave, 1) - 1;
  return Duration((index - shift * kBucketsPerOctave) << shift);
}

}  // namespace

void Histogram::AddToBucket(size_t index, uint64_t count) {
  if (counts_.empty()) first_index_ = index;
  if (index < first_index_) {
    counts_.insert(counts_.begin(), first_index_ - index, 0);
    first_index_ = index;
  }
  if (index - first_index_ >= counts_.size()) counts_.resize(index - first_index_ + 1);
  counts_[index - first_index_] += count;
  count_ += count;
}

void Histogram::Record(Duration value) {
  value = std::max(value, Duration::zero());
  AddToBucket(GetBucketIndex(value.count()), 1);
  max_ = std::max(max_, value);
  sum_nanoseconds_ += static_cast<double>(value.count());
}

void Histogram::Merge(const Histogram& other) {
  for (size_t i = 0; i < other.counts_.size(); ++i) {
    AddToBucket(other.first_index_ + i, other.counts_[i]);
  }
  max_ = std::max(max_, other.max_);
  sum_nanoseconds_ += other.sum_nanoseconds_;
}

bool Histogram::Subtract(const Histogram& earlier) {
  if (earlier.counts_.empty()) return true;
  const size_t offset = earlier.first_index_ - first_index_;
  if (earlier.first_index_ < first_index_ || offset + earlier.counts_.size() > counts_.size()) {
    return false;
  }
  const std::span<uint64_t> counts = std::span(counts_).subspan(offset, earlier.counts_.size());
  if (!std::ranges::equal(counts, earlier.counts_, std::greater_equal())) return false;
  std::ranges::transform(counts, earlier.counts_, counts.begin(), std::minus());
  count_ -= earlier.count_;
  sum_nanoseconds_ -= earlier.sum_nanoseconds_;
  return true;
}

Duration Histogram::GetMean() const {
  if (count_ == 0) return {};
  return Duration(std::llround(sum_nanoseconds_ / static_cast<double>(count_)));
}

Duration Histogram::GetPercentile(double fraction) const {
  auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  for (const Bucket& bucket : GetBuckets()) {
    if (rank <= bucket.count) {
      const double position = static_cast<double>(rank) / static_cast<double>(bucket.count);
      const auto offset = (bucket.upper_bound - bucket.lower_bound) * position;
      return std::min(max_, bucket.lower_bound + std::chrono::duration_cast<Duration>(offset));
    }
    rank -= bucket.count;
  }
  return max_;
}

std::vector<Histogram::Bucket> Histogram::GetBuckets() const {
  std::vector<Bucket> buckets;
  for (size_t i = 0; i < counts_.size(); ++i) {
    if (counts_[i] == 0) continue;
    const size_t index = first_index_ + i;
    buckets.push_back({GetLowerBound(index), GetLowerBound(index + 1), counts_[i]});
  }
  return buckets;
}

}  // namespace petal
