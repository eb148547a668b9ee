#include "blockstore/space/write_frequency.h"

#include <algorithm>
#include <limits>

#include "base/check.h"

namespace petal::blockstore {
namespace {

constexpr uint64_t kRangeBlockCount = 64;
// Twice as many counters as ranges fit on the device.
constexpr uint64_t kBlocksPerCounter = kRangeBlockCount / 2;
// What one written block adds to a counter.
constexpr uint32_t kBlockWeight = 16;
// Each counter loses 1/kDecaySteps, kDecaySteps times per overwrite of the device.
constexpr uint32_t kDecaySteps = 8;
// Below this median, chance alone would make many writes cold.
constexpr uint32_t kMinMedian = 16 * kBlockWeight;

}  // namespace

bool WriteFrequency::RecordWrite(SegmentId segment, uint64_t first_block, uint32_t block_count) {
  if (counters_.empty()) {
    const size_t count = device_block_count_ / kBlocksPerCounter + 1;
    counter_memory_.reset(std::calloc(count, sizeof(uint16_t)));
    PETAL_CHECK(counter_memory_ != nullptr);
    counters_ = {static_cast<uint16_t*>(counter_memory_.get()), count};
  }
  // absl::Hash differs between processes, and a simulator seed must replay exactly.
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  const uint64_t offset = (uint64_t{segment.disk} << 16 ^ segment.index) * kGoldenRatio >> 32;
  uint16_t& counter = counters_[(offset + first_block / kRangeBlockCount) % counters_.size()];
  const uint32_t count = counter;
  counter =
      std::min<uint32_t>(count + block_count * kBlockWeight, std::numeric_limits<uint16_t>::max());
  const uint32_t step = median_ / 256 + 1;
  if (count != median_) median_ = count > median_ ? median_ + step : median_ - step;
  DecayCounters(block_count);
  return median_ >= kMinMedian && count < median_ / 2;
}

void WriteFrequency::DecayCounters(uint32_t block_count) {
  constexpr uint64_t kBlocksPerDecay = kBlocksPerCounter / kDecaySteps;
  for (undecayed_block_count_ += block_count; undecayed_block_count_ >= kBlocksPerDecay;
       undecayed_block_count_ -= kBlocksPerDecay) {
    counters_[decay_index_] -= counters_[decay_index_] / kDecaySteps;
    if (++decay_index_ == counters_.size()) decay_index_ = 0;
  }
}

}  // namespace petal::blockstore
