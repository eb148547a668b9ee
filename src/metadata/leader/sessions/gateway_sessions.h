#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "metadata/leader/command_log.h"
#include "protocol/channel.h"

namespace petal {

// The connection of one gateway thread, and the changes that it has not yet been sent.
struct GatewaySession {
  std::string name;
  uint32_t shard_index = 0;
  uint64_t instance = 0;
  std::shared_ptr<Channel> channel;
  // The earlier processes of this gateway that have provably exited.
  std::set<uint64_t> exited_instances;
  bool is_subscribed = false;
  // Of the last update.
  Epoch sent_epoch = 0;
  Epoch applied_epoch = 0;
  absl::btree_set<DiskId> known_disks;
  std::set<DiskId> changed_disks;
  // With duplicates.
  std::vector<SegmentId> changed_segments;
  std::optional<EncodedChanges> encoded_changes;
  // Its entries in GatewaySessions::disk_sessions_.
  absl::btree_set<DiskId> indexed_disks;
  size_t sent_revocation_count = 0;
};

// Registers gateways and keeps them informed of their disks.
class GatewaySessions {
 public:
  // The gateway's name and the shard index.
  using Key = std::pair<std::string, uint32_t>;

  GatewaySessions(LeaderContext& context, std::function<void(Channel&)> disconnect);
  ~GatewaySessions();

  Task<CallResult> Register(std::shared_ptr<Channel> channel, pb::RegisterGateway request);
  // The two steps of a WorkQueue::Job.
  void EncodeSubscription(const Channel& channel, Epoch known_epoch);
  Status Subscribe(Channel& channel);
  void Close(const GatewaySession& session);

  // These return null if there is no such session.
  GatewaySession* FindSession(const Channel& channel);
  // Only a subscribed session of the gateway's present instance.
  GatewaySession* FindSession(const std::string& gateway, DiskId disk);

  const IndexedMap<Key, GatewaySession>& GetSessions() const { return sessions_; }

  // Returns for how long the gateway thread that serves `disk` has not been heard from.
  Duration GetSilence(const std::string& gateway, DiskId disk);
  // The gateway has not yet reached this leader, whose term has only just begun.
  bool MayStillRegister(const std::string& gateway, DiskId disk);
  bool IsConnected(const std::string& gateway, DiskId disk);
  // The running gateways that are refused, because they have seen changes that the state lacks.
  std::set<std::string> ListContradictingGateways() const;

  // Returns whether a new process of `gateway` has shown, in the present proof round, that its
  // predecessors since the recorded instance have seen no change that the state lacks.
  bool HasInheritedHistory(const std::string& gateway) const;

  // Forgets the gateways that have no disk and have been away for long.
  Task<Status> ForgetUnusedGateways();

  // The gateways and export names of unfinished hold_endpoint requests. Such a gateway cannot
  // register, because a new session would end the hold before the detach is committed.
  using HeldExports = std::set<std::pair<std::string, std::string>>;
  HeldExports& GetHeldExports() { return held_exports_; }

  void OnSegmentActivated(SegmentId id);
  void OnDiskChanged(const DiskState& disk, const std::set<std::string>& old_gateways);
  void UpdateAllSessions();
  // Sends the waiting changes now, unless the session has been sent all up to `epoch`.
  void FlushUpdate(GatewaySession& session, Epoch epoch) {
    if (session.sent_epoch < epoch) SendUpdate(session);
  }

 private:
  // Schedules an update of the gateway's sessions that may need `disk`, and returns them.
  absl::InlinedVector<GatewaySession*, 4> MarkChanged(const std::string& gateway, DiskId disk);
  // The disks of the session's shard, and their ancestors.
  absl::btree_set<DiskId> ListDisks(const GatewaySession& session) const;
  // Records the instance of `request`, but only if its process still runs after the latest other
  // instance has registered. A delayed registration would otherwise lock out its successor.
  Task<Status> CommitInstance(std::shared_ptr<Channel> channel, pb::RegisterGateway request);
  bool IsUnused(const pb::GatewayRecord& gateway);
  // Closes the sessions of `gateway` that are not of `kept_instance`. No instance is 0.
  void CloseSessions(const std::string& gateway, uint64_t kept_instance);
  void ScheduleUpdate(GatewaySession& session);
  // The gateway has the segment views of the disks that it had at `known_epoch`, as of then.
  void EncodeChanges(GatewaySession& session, Epoch known_epoch = 0) const;
  void SendUpdate(GatewaySession& session);
  void RemoveFromIndex(const GatewaySession& session);

  LeaderContext& context_;
  std::function<void(Channel&)> disconnect_;
  const Time start_time_;
  IndexedMap<Key, GatewaySession> sessions_;
  absl::flat_hash_map<const Channel*, GatewaySession*> channel_sessions_;
  // The sessions whose last update has listed each disk.
  absl::flat_hash_map<DiskId, absl::InlinedVector<GatewaySession*, 1>> disk_sessions_;
  std::map<std::string, Time> close_times_;
  std::map<std::string, Time> contradiction_times_;
  // By gateway name; see HasInheritedHistory.
  std::map<std::string, uint64_t> inherited_history_rounds_;
  // By gateway name, the instance whose registration command is under way.
  std::map<std::string, uint64_t> committing_instances_;
  // The new gateways whose term is being sent to the others. None of their shards gets a session.
  std::set<std::string> unannounced_gateways_;
  HeldExports held_exports_;
};

}  // namespace petal
