#include "metadata/recovery/ring_rebuilder.h"

#include <algorithm>

namespace petal {
namespace {

// For one slot: how much of its segments each candidate holds.
using SlotScores = std::map<StoreId, int>;

struct ScoredRing {
  // Negative if there is no ring.
  int score = -1;
  std::vector<StoreId> slots;
};

std::vector<SlotScores> ScoreCandidates(const DiskEvidence& evidence,
                                        const std::vector<StoreId>& planned_slots) {
  const size_t slot_count = planned_slots.size();
  std::vector<SlotScores> scores(slot_count);
  for (size_t slot = 0; slot < slot_count; ++slot) {
    // Two of them may be on the servers of the slot's neighbours.
    for (size_t offset = 0; offset < 3; ++offset) {
      scores[slot].emplace(planned_slots[(slot + offset) % slot_count], 0);
    }
  }
  for (const auto& [index, replicas] : evidence.segments) {
    for (const StoredReplica& replica : replicas) {
      const int score = replica.progress.IsComplete() ? 3 : 1;
      scores[index % slot_count][replica.store] += score;
      scores[(index + 1) % slot_count][replica.store] += score;
      // A third home may have skipped this slot, so it is weaker evidence.
      if (DecodeCopyCount(evidence.record.copy_count()) > kMinCopyCount) {
        ++scores[(index + 2) % slot_count][replica.store];
      }
    }
  }
  return scores;
}

// Dynamic programming over the slots, whose neighbours must be on other servers.
ScoredRing FindBestRing(const PlacementInput& input, const std::vector<SlotScores>& scores,
                        StoreId first_store) {
  const auto may_be_adjacent = [&](StoreId left, StoreId right) {
    return input.stores.at(left).server != input.stores.at(right).server;
  };
  std::vector<ScoredRing> prefixes = {{scores.front().at(first_store), {first_store}}};
  const auto find_best_prefix = [&](StoreId next_store) {
    ScoredRing best;
    for (const ScoredRing& prefix : prefixes) {
      if (prefix.score > best.score && may_be_adjacent(prefix.slots.back(), next_store)) {
        best = prefix;
      }
    }
    return best;
  };
  for (size_t slot = 1; slot < scores.size(); ++slot) {
    std::vector<ScoredRing> extended;
    for (const auto& [store, score] : scores[slot]) {
      ScoredRing ring = find_best_prefix(store);
      if (ring.slots.empty()) continue;
      ring.score += score;
      ring.slots.push_back(store);
      extended.push_back(std::move(ring));
    }
    prefixes = std::move(extended);
  }
  return find_best_prefix(first_store);
}

}  // namespace

DiskPlacement RebuildRing(const PlacementInput& input, const DiskEvidence& evidence,
                          const DiskPlacement& planned) {
  const std::vector<SlotScores> scores = ScoreCandidates(evidence, planned.slots);
  ScoredRing best;
  for (const auto& [store, score] : scores.front()) {
    ScoredRing ring = FindBestRing(input, scores, store);
    if (ring.score > best.score) best = std::move(ring);
  }
  std::vector<ServerId> servers;
  servers.reserve(best.slots.size());
  for (const StoreId store : best.slots) servers.push_back(input.stores.at(store).server);
  for (const auto& [id, template_servers] : input.ring_templates) {
    if (template_servers == servers) return {.ring_template = id, .slots = best.slots};
  }
  const TemplateId last_id =
      input.ring_templates.empty() ? 0 : input.ring_templates.rbegin()->first;
  return {last_id + 1, std::move(servers), std::move(best.slots)};
}

}  // namespace petal
