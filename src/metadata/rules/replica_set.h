#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>

#include "metadata/rules/segment_rules.h"

// The steps towards a segment's homes that do not depend on its copy count.
namespace petal {

// Returns the number of servers that hold a replica of `config` which satisfies `predicate`.
template <typename Predicate>
size_t CountServers(const SegmentFacts& facts, const SegmentConfig& config, Predicate predicate) {
  absl::InlinedVector<ServerId, 8> servers;
  for (const ReplicaEntry& entry : config.replicas) {
    if (!std::invoke(predicate, entry)) continue;
    const ServerId server = facts.GetStore(entry.store).server;
    if (std::ranges::count(servers, server) == 0) servers.push_back(server);
  }
  return servers.size();
}

// Returns whether a current replica of `config` may need a block of the replica on `id`.
bool MayHoldLastCopy(const SegmentFacts& facts, const SegmentConfig& config, StoreId id);

bool HasTwoCurrentCopies(const SegmentFacts& facts, const SegmentConfig& config);

// Returns the number of servers that are known to run a current replica of `config`. A replica
// stays current on a silent server until a gateway reports that server.
size_t CountRunningCopies(const SegmentFacts& facts, const SegmentConfig& config);

// Returns whether `home` has the space for its whole copy. One that stopped halfway would hold
// space that a second copy may need.
bool ReserveReplacement(const SegmentFacts& facts, StoreId home, RuleActions& actions);

// Makes `store` a new member in `state`, and returns its entry. It is appended unless it is listed.
ReplicaEntry& JoinWriteSet(const SegmentFacts& facts, StoreId store, ReplicaState state,
                           SegmentConfig& config);

// While the segment lacks a copy, lets the offline replicas that are no homes rejoin. The source of
// a move needs only a delta, while its target copies everything. With `may_delay`, it omits the
// delayed stores.
void AddReturnedSources(const SegmentFacts& facts, bool may_delay, SegmentConfig& config);

// Drops the replicas that are no homes, while the others are as many running copies as the disk has
// set. A current one stays until every home is current. One that may hold the last intact copy of
// a block stays.
void DropSurplusReplicas(const SegmentFacts& facts, SegmentConfig& config);

// Returns the candidate for a spare or a substitute; 0 if there is none. It is an offline replica
// of `config` only if new writes would otherwise have one copy.
StoreId ChooseAdditionalStore(const SegmentFacts& facts, const SegmentConfig& config,
                              RuleActions& actions);

// JoinWriteSet for such a store.
void JoinAsAdditionalMember(const SegmentFacts& facts, StoreId store, ReplicaState state,
                            SegmentConfig& config);

// Returns whether ChooseAdditionalStore may return the store of `entry`, which is in `config`.
bool MayBeReused(const SegmentFacts& facts, const SegmentConfig& config, const ReplicaEntry& entry);

}  // namespace petal
