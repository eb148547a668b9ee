#include "client/read_shares.h"

#include <algorithm>
#include <map>

namespace petal {
namespace {

// In k sweeps an excess spreads over about 3 * sqrt(k) slots in each direction.
constexpr int kLevelingSweepCount = 40;
// These first sweeps take growing parts of a full step. Otherwise the first segment would absorb a
// small imbalance alone, and leave one of its replicas without reads.
constexpr double kDampedSweepCount = 16;

void DivideAlongChain(std::span<const SegmentView* const> views, std::vector<ReadShares>& shares) {
  std::vector<bool> is_slot_readable(views.size());
  for (size_t index = 0; index < views.size(); ++index) {
    // While a slot moves, its old device still serves.
    is_slot_readable[index] =
        shares[index].size() > 1 ||
        std::ranges::count(shares[index], views[index]->left_store, &ReadShare::store) != 0;
  }
  const std::vector<double> left_shares = ComputeChainShares(is_slot_readable);
  for (size_t index = 0; index < views.size(); ++index) {
    ReadShares& replicas = shares[index];
    if (replicas.size() == 1) replicas[0].fraction = 1;
    if (replicas.size() < 2) continue;
    const size_t left = replicas[1].store == views[index]->left_store ? 1 : 0;
    replicas[left].fraction = left_shares[index];
    replicas[1 - left].fraction = 1 - left_shares[index];
  }
}

struct StoreReads {
  double GetSlotLoad() const { return segment_count / slot_count; }

  double slot_count = 0;
  // The sum of its fractions.
  double segment_count = 0;
};

struct ReplicaReads {
  StoreReads* store;
  double* fraction;
};
using SegmentReads = absl::InlinedVector<ReplicaReads, kMaxCopyCount>;

// Redistributes the fraction `step` of one segment's reads to its least loaded stores, towards a
// common load.
void LevelSegment(SegmentReads& replicas, double step) {
  for (const auto [store, fraction] : replicas) store->segment_count -= *fraction;
  std::ranges::sort(replicas, {},
                    [](ReplicaReads replica) { return replica.store->GetSlotLoad(); });
  StoreReads level = {.segment_count = 1};
  for (const auto [store, fraction] : replicas) {
    if (level.slot_count > 0 && level.GetSlotLoad() <= store->GetSlotLoad()) break;
    level.slot_count += store->slot_count;
    level.segment_count += store->segment_count;
  }
  for (const auto [store, fraction] : replicas) {
    const double target =
        std::max(0.0, level.GetSlotLoad() * store->slot_count - store->segment_count);
    *fraction += step * (target - *fraction);
    store->segment_count += *fraction;
  }
}

// Third homes skip slots, so three copies have no closed form like ComputeChainShares.
void DivideByLeveling(std::span<const SegmentView* const> views, std::vector<ReadShares>& shares) {
  std::map<StoreId, StoreReads> stores;
  for (const SegmentView* view : views) ++stores[view->left_store].slot_count;
  std::vector<SegmentReads> segments(shares.size());
  for (size_t index = 0; index < shares.size(); ++index) {
    for (ReadShare& share : shares[index]) {
      StoreReads& store = stores[share.store];
      // The old device of a moving slot may have no slot.
      store.slot_count = std::max(1.0, store.slot_count);
      share.fraction = 1 / static_cast<double>(shares[index].size());
      store.segment_count += share.fraction;
      segments[index].push_back({&store, &share.fraction});
    }
  }
  for (int sweep = 1; sweep <= kLevelingSweepCount; ++sweep) {
    for (SegmentReads& segment : segments)
      LevelSegment(segment, std::min(1.0, sweep / kDampedSweepCount));
  }
}

}  // namespace

std::vector<double> ComputeChainShares(const std::vector<bool>& is_slot_readable) {
  const size_t slot_count = is_slot_readable.size();
  std::vector<double> shares(slot_count, 0.5);
  for (size_t failed = 0; failed < slot_count; ++failed) {
    if (is_slot_readable[failed]) continue;
    // The `length` readable slots up to the next failure serve length + 1 segments.
    size_t length = 0;
    while (is_slot_readable[(failed + 1 + length) % slot_count]) ++length;
    shares[failed] = 0;
    for (size_t k = 1; k <= length; ++k) {
      shares[(failed + k) % slot_count] = static_cast<double>(k) / static_cast<double>(length);
    }
  }
  return shares;
}

std::vector<ReadShares> ComputeReadShares(std::span<const SegmentView* const> views) {
  std::vector<ReadShares> shares(views.size());
  uint32_t copy_count = kMinCopyCount;
  for (size_t index = 0; index < views.size(); ++index) {
    copy_count = std::max(copy_count, views[index]->config.copy_count);
    for (const ReplicaEntry& entry : views[index]->config.replicas) {
      if (entry.IsCurrent()) shares[index].push_back({.store = entry.store});
    }
  }
  (copy_count == kMinCopyCount ? DivideAlongChain : DivideByLeveling)(views, shares);
  return shares;
}

}  // namespace petal
