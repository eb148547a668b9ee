#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <optional>
#include <string>

#include "metadata/rules/segment_rules.h"

namespace petal {

// An owned segment in generation 1, current on its homes 1 and 2. Store 3 is the possible spare.
// Each store is up, on its own server and in incarnation 1.
class SegmentFixture : public ::testing::Test {
 protected:
  SegmentFixture() {
    for (const StoreId id : {1, 2, 3}) AddStore(id);
    config_ = {.epoch = 10, .generation = 1, .has_owner = true};
    config_.replicas = {{1, ReplicaState::kCurrent, 1}, {2, ReplicaState::kCurrent, 1}};
  }

  // Store 2 is down and offline, and store 3 has been its spare since epoch 10.
  void BypassSecondStore() {
    stores_[2].liveness = Liveness::kDown;
    config_.replicas[1].state = ReplicaState::kOffline;
    config_.replicas.push_back({3, ReplicaState::kSpare, 1, 10});
    config_.is_covered = true;
  }

  // Returns text such as "1:current 2:offline", or "none".
  static std::string FormatReplicas(const std::optional<SegmentConfig>& config) {
    if (!config) return "none";
    std::vector<std::string> words;
    for (const ReplicaEntry& entry : config->replicas) {
      words.push_back(fmt::format("{}:{}", entry.store, GetStateName(entry)));
    }
    return fmt::format("{}", fmt::join(words, " "));
  }

  // Returns `facts_` with the present `stores_`.
  const SegmentFacts& GetFacts() {
    facts_.stores.assign(stores_.begin(), stores_.end());
    return facts_;
  }

  void AddStore(StoreId id) {
    stores_[id] = {.server = id,
                   .incarnation = 1,
                   .liveness = Liveness::kUp,
                   .is_leaving = true,
                   .undamaged_incarnation = 1};
  }

  std::map<StoreId, StoreFacts> stores_;
  SegmentFacts facts_{.generation = 1, .has_owner = true, .homes = {1, 2}, .candidates = {3}};
  RuleActions actions_;
  SegmentConfig& config_ = facts_.segment.config;
};

}  // namespace petal
