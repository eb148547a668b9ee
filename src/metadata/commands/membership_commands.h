#pragma once

#include "metadata/commands/commands.h"

namespace petal {

// Of a label, a UUID and an address.
inline constexpr size_t kMaxDeviceTextLength = 256;

// Commands on storage servers, their stores and the rings.

// Returns null if no store has `uuid`.
const pb::StoreRecord* FindStoreRecord(const GlobalState& state, const std::string& uuid);
// Returns whether the store's present boot continues from everything that was seen of its last one.
bool IsStoreIntact(const pb::StoreRecord& record, const pb::RegisterServer::Store& store,
                   const pb::Boot& observed_boot);

void TrustStores(GlobalState& state, const pb::Command::Admin& command);
StatusOr<Mutation> PrepareDrain(const GlobalState& state,
                                const pb::AdminRequest::DrainServer& request);
StatusOr<Mutation> PrepareRemoveServer(const GlobalState& state,
                                       const pb::AdminRequest::RemoveServer& request);
StatusOr<Mutation> PreparePlacementChange(const GlobalState& state,
                                          const pb::Command::Placement& command);
void SetExpelled(GlobalState& state, const pb::Command::SetExpelled& command);
void RecordCounters(GlobalState& state, const pb::Command::Counters& command);
void RecordFailureHistories(GlobalState& state, const pb::Command::FailureHistories& command);

pb::Command::Placement EncodePlacementChange(const PlacementChange& change);

}  // namespace petal
