#pragma once

#include <functional>
#include <optional>

#include "metadata/leader/capacity/copy_limiter.h"
#include "metadata/leader/membership/failure_detector.h"
#include "metadata/leader/reconfiguration/accepted_losses.h"
#include "metadata/leader/reconfiguration/reconciliation_state.h"
#include "metadata/leader/reconfiguration/spare_chooser.h"
#include "metadata/rules/segment_facts.h"

namespace petal {

// Connects the pure rules of metadata/rules/ to the leader: it collects their facts, and carries
// out their actions.
class RuleRunner {
 public:
  // `on_space_wait` is called when a copy waits for space, which no event announces.
  RuleRunner(LeaderContext& context, StoreMonitor& monitor, ServerSessions& servers,
             GatewaySessions& gateways, FailureDetector& detector, const AcceptedLosses& losses,
             CopyLimiter& copy_limiter, const ReconciliationStates& states,
             std::function<void()> on_space_wait);

  // Returns nothing once the disk is deleted. The facts are values, so a coroutine must call
  // UpdateStores after it has been suspended.
  std::optional<SegmentFacts> GetFacts(SegmentId id) const;
  void UpdateStores(SegmentId id, SegmentFacts& facts) const;
  // Returns the facts about the state of any store, without those about space and damage.
  StoreFacts GetStoreFacts(SegmentId id, StoreId store) const;
  bool HasDirectPath(StoreId store) const;

  // Returns rule(facts, arguments..., actions), with as many candidates as the rule requests.
  // Returns nothing if the disk has been deleted since the facts were collected.
  template <typename Rule, typename... Arguments>
  std::optional<SegmentConfig> RunRule(Rule rule, SegmentId id, SegmentFacts facts,
                                       const Arguments&... arguments) {
    if (context_.state.FindSegment(id) == nullptr) return std::nullopt;
    while (true) {
      RuleActions actions;
      std::optional<SegmentConfig> result = rule(facts, arguments..., actions);
      if (actions.candidate_request && AddCandidate(id, *actions.candidate_request, facts))
        continue;
      ExecuteActions(id, actions);
      return result;
    }
  }

  // Returns false if no further store can join `config`.
  bool AddCandidate(SegmentId id, const SegmentConfig& config, SegmentFacts& facts);
  void ExecuteActions(SegmentId id, const RuleActions& actions);

  // Sets `lacks_spare_space` of `config`, which is to follow that of `facts`.
  void UpdateSpareSpace(SegmentId id, SegmentFacts facts, SegmentConfig& config) const;

 private:
  // The store is isolated, but the owner has not reported it. It is not bypassed, since it could
  // not reach its spare if the other current replica failed.
  bool MayServeOwner(SegmentId id, StoreId store) const;
  StoreFacts CollectStoreFacts(SegmentId id, const SegmentFacts& segment, StoreId store) const;
  // Does nothing if `facts` has the store already.
  void AddStore(SegmentId id, StoreId store, SegmentFacts& facts) const;
  StoreId ChooseCandidate(SegmentId id, const SegmentConfig& config);

  LeaderContext& context_;
  StoreMonitor& monitor_;
  ServerSessions& servers_;
  GatewaySessions& gateways_;
  FailureDetector& detector_;
  const AcceptedLosses& losses_;
  CopyLimiter& copy_limiter_;
  const ReconciliationStates& states_;
  std::function<void()> on_space_wait_;
  SpareChooser spares_{context_, monitor_};
};

}  // namespace petal
