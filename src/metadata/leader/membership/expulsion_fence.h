#pragma once

#include <map>

#include "metadata/leader/sessions/gateway_sessions.h"
#include "metadata/leader/sessions/server_sessions.h"

namespace petal {

// Decides when an expelled store is reported as such: once it can complete no more writes. A
// planned bypass seals nothing, so the old write set works until one of its nodes learns of it.
class ExpulsionFence {
 public:
  ExpulsionFence(LeaderContext& context, ServerSessions& servers, GatewaySessions& gateways)
      : context_(context), servers_(servers), gateways_(gateways) {}

  bool IsFenced(const StoreState& store) const;

  // Records the stores that have become fenced, with an event for each server.
  Task<> RecordFencedStores();

 private:
  struct Exit {
    // From this epoch on, no write set contains the store.
    Epoch epoch = 0;
    // Feature level 0 has no StoreRecord.is_fenced.
    bool is_fenced = false;
  };

  bool IsInAnyWriteSet(const StoreState& store) const;
  // Returns an epoch such that each segment has an owner or a current replica that refuses the
  // configs that had been superseded by then. It reads all segments, because those that have
  // dropped a store no longer name it.
  Epoch FindFencedEpoch();

  LeaderContext& context_;
  ServerSessions& servers_;
  GatewaySessions& gateways_;
  std::map<StoreId, Exit> exits_;
};

}  // namespace petal
