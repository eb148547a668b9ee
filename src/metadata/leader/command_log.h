#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/message_limiter.h"
#include "metadata/global_state.h"
#include "metadata/leader/capacity/space_ledger.h"
#include "metadata/leader/membership/store_counters.h"
#include "metadata/leader/reconfiguration/damage_reports.h"
#include "metadata/leader/segment_change.h"
#include "metadata/leader/sessions/encoded_changes.h"
#include "metadata/leader/sessions/update_pacer.h"
#include "metadata/leader/sessions/work_queue.h"
#include "paxos/replicated_log.h"
#include "protocol/arena_message.h"
#include "protocol/conversions.h"
#include "protocol/node.h"
#include "protocol/view_signer.h"
#include "runtime/future.h"
#include "runtime/task.h"

namespace petal {

class ChangeWitness;

// The leader's way to change the global state.
class CommandLog {
 public:
  CommandLog(Node& node, paxos::ReplicatedLog& log, FeatureLevel feature_level,
             std::function<int64_t()> get_unix_time_ms)
      : node_(node),
        log_(log),
        feature_level_(feature_level),
        get_unix_time_ms_(std::move(get_unix_time_ms)),
        flush_timer_(node.loop) {}

  // Returns once the command has been applied, with its error if it was refused.
  Task<Status> Commit(pb::Command command);

  // Commits `config` as the successor of facts.segment, or a new proposal if `config` is null.
  // Changes of one loop iteration share a command. Yields the epoch, or 0 if the change did not
  // apply or fails ValidateConfigTransition.
  Future<Epoch> CommitSegmentChange(SegmentId id, const SegmentFacts& facts,
                                    const SegmentConfig* config);

  // As above, in one command. Yields whether each change has applied.
  Future<std::vector<bool>> CommitSegmentChanges(std::span<const SegmentChange> changes);

  // Raises SegmentRecord::watermark, before any later CommitSegmentChange applies.
  void AddWatermark(SegmentId id, Version version);

  // Logs `text`, and adds it to the replicated event log unless it has been repeated too often.
  void AddEvent(std::string text);
  // As AddEvent, but adds the same text about once a minute at most.
  void AddRecurringEvent(const std::string& text);

  // Succeeds once the state reflects every command chosen before the call.
  Future<Status> ConfirmLeadership();

  // Gives the later commands a new term ID, as a change of leader does.
  void BeginTerm() { term_id_ = node_.loop.GetRandom(); }

  // From now on every command fails with `reason`.
  void Halt(const Status& reason) { halt_reason_ = reason; }
  const Status& GetHaltReason() const { return halt_reason_; }

  // With the next command, the stores up to `last_id` become witnesses; see IsWitnessStore.
  void AddWitnessStores(StoreId last_id) { last_witness_store_id_ = last_id; }

  paxos::ReplicatedLog& GetLog() { return log_; }
  int64_t GetUnixTimeMs() const { return get_unix_time_ms_ ? get_unix_time_ms_() : 0; }

 private:
  using ResultCallback = std::function<void(StatusOr<pb::CommandResult>)>;
  // No change has applied if the result lists none.
  using BatchCallback = std::function<void(const pb::CommandResult&)>;

  // `changes` is a serialized pb::Command, which completes `command`.
  void Propose(pb::Command& command, std::string changes, ResultCallback on_done);
  // Returns the index of `change` in the next command, or nothing if it is invalid.
  std::optional<int> BatchChange(const SegmentChange& change);
  void AddBatchCallback(BatchCallback on_done);
  void FlushBatch();
  bool AdmitEvent(const std::string& text);
  void BatchEvent(std::string text);
  void AddEventSummaries();

  Node& node_;
  paxos::ReplicatedLog& log_;
  // The highest that is committed or proposed.
  FeatureLevel feature_level_;
  std::function<int64_t()> get_unix_time_ms_;
  uint64_t term_id_ = node_.loop.GetRandom();
  Status halt_reason_;
  StoreId last_witness_store_id_ = 0;
  std::unique_ptr<ArenaMessage<pb::Command>> batch_ = std::make_unique<ArenaMessage<pb::Command>>();
  std::string batch_changes_;
  int batch_change_count_ = 0;
  std::vector<BatchCallback> batch_callbacks_;
  std::set<std::string> recurring_events_;
  Time recurring_events_expiry_;
  MessageLimiter event_limiter_{{.max_count = 60, .interval = 2h, .max_key_count = 16384}};
  Timer summary_timer_{node_.loop};
  Timer flush_timer_;
};

// For LeaderContext::RunInParallel.
inline constexpr size_t kSegmentsPerChunk = 32;

// What the parts of a leader share. They exist only while this server leads.
struct LeaderContext {
  Node& node;
  const GlobalState& state;
  CommandLog& log;
  ThreadPool& workers;
  // Follows state.placement, and adds the usage, load and liveness that this leader has observed.
  PlacementInput placement = state.placement;
  ViewSigner view_signer;
  StoreCounters counters;
  // Registrations and subscriptions.
  WorkQueue session_requests{node.loop, workers};
  // Closing a session closes its channel, so an update may refer to its session.
  WorkQueue urgent_updates{node.loop, workers};
  WorkQueue deferrable_updates{node.loop, workers};
  UpdatePacer pacer;
  SpaceLedger space{node.loop, state, placement};
  DamageReports damage{state};
  // The metadata servers that are about to become members.
  std::multiset<std::string> joining_addresses;
  // See MembershipManager::GetHeldServers. Unset until this leader knows the state of every store.
  std::optional<std::set<ServerId>> held_servers;
  // Whether the state provably has the latest configs of a disk. Set by StateProof.
  std::function<bool(DiskId)> is_disk_proven = [](DiskId) { return true; };
  // BackupWriter::RequestBackup. Set by Leader.
  std::function<Future<std::set<ServerId>>()> request_backup;
  // Of this leader's host. Null until the leader has started.
  ChangeWitness* change_witness = nullptr;
  // Set during RunInParallel.
  std::optional<Time> fixed_time;

  // Calls `body` for each index below `count`, on all of the leader's threads. `body` may read the
  // leader's state and call GetTime, but must not change that state or use the event loop.
  void RunInParallel(size_t count, size_t chunk_size, absl::FunctionRef<void(size_t)> body) {
    fixed_time = GetTime();
    workers.ForEachIndex(count, chunk_size, body);
    fixed_time.reset();
  }
  // Returns the segments that meet `predicate`, which runs as in RunInParallel.
  std::vector<SegmentId> ListSegments(
      absl::FunctionRef<bool(SegmentId, const SegmentRecord&)> predicate);

  Time GetTime() const { return fixed_time ? *fixed_time : node.loop.GetTime(); }
  // A gateway may still use the lease of an earlier leader.
  Duration GetMaxReadLease() const {
    return std::max(node.GetTiming().read_lease, state.max_read_lease);
  }

  // `request` has the other fields of the map update. Concatenated messages are parsed as one.
  void SendUpdate(const std::shared_ptr<Channel>& channel, const pb::Request& request,
                  const EncodedChanges& changes) {
    pacer.RecordSent(channel, state.epoch, changes.view_count);
    channel->NotifySerialized(request.SerializeAsString() + changes.bytes);
  }

  void AddMetadataAddresses(pb::MapUpdate& update) const {
    for (paxos::MemberStatus& member : log.GetLog().ListMembers()) {
      if (!joining_addresses.contains(member.address))
        update.add_metadata_addresses(std::move(member.address));
    }
    for (const std::string& address : joining_addresses) update.add_metadata_addresses(address);
  }

  // Adds to `update` the revocations from index `sent_count` on, and advances `sent_count`.
  void AddRevocations(pb::MapUpdate& update, size_t& sent_count) const {
    for (; sent_count < state.revoked_serials.size(); ++sent_count) {
      update.add_revoked_serials(state.revoked_serials[sent_count]);
    }
  }
};

}  // namespace petal
