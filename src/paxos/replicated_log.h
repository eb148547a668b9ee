#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "paxos/storage.h"
#include "runtime/event_loop.h"

namespace petal::paxos {

inline constexpr size_t kMaxCommandBytes = 2 * kMiB;

// The deterministic application that the log replicates. Calls come from the event loop, never
// from inside a ReplicatedLog method other than Start and ReceiveMessage.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies the next chosen command, and returns the result for its proposer.
  virtual std::string ApplyCommand(std::string_view command) = 0;
  virtual std::string SaveSnapshot() const = 0;
  virtual void RestoreSnapshot(std::string_view snapshot) = 0;

  // With `is_leader`, every command chosen under earlier leaders has been applied. A member that
  // loses leadership and regains it always sees false in between.
  virtual void OnLeadershipChanged(bool is_leader) = 0;
};

// Carries messages to other members. It may lose, delay, duplicate and reorder them.
class Transport {
 public:
  virtual ~Transport() = default;

  // `message` is at most 4 MiB.
  virtual void SendMessage(const std::string& address, std::string message) = 0;
};

struct LogOptions {
  // The address of this member, as it appears in `addresses`.
  std::string address;
  // The members with which the cluster is bootstrapped, or through which a new member finds it.
  std::vector<std::string> addresses;
  Duration heartbeat_interval = 50ms;
  // A follower starts an election after between one and two times this long without a leader.
  Duration election_timeout = 350ms;
  // Commands applied between snapshots.
  uint64_t snapshot_interval = 4096;
  // How long a restarted member waits, beyond a quorum, for silent peers that may know that its
  // storage is an old image.
  Duration history_check_timeout = 350ms;
  // The size at which a batch, a page of entries or a snapshot chunk is cut. At most 1 MiB.
  size_t page_bytes = kMiB;
};

struct MemberStatus {
  std::string address;
  bool is_voter = false;
  bool is_leader = false;
  // As seen from the leader.
  bool is_reachable = false;
  // Only while the log is unproven: the member has restarted, and nothing vouches for its storage.
  bool may_be_old_image = false;
  bool is_old_image = false;
  // With may_be_old_image: the storage is complete unless a later start has been undone.
  bool follows_clean_stop = false;
  // It runs, and has chosen a value that this member's log lacks.
  bool has_forked_log = false;
};

// One member of a Multi-Paxos group, on one event loop. Callbacks come from the event loop, and
// are dropped on destruction. They may call any method, but must not destroy the log.
class ReplicatedLog {
 public:
  using ProposalCallback = absl::AnyInvocable<void(StatusOr<std::string> result)>;

  // Recovers from `storage`. A member with empty storage bootstraps the group if all of
  // options.addresses are empty too. A member whose storage is empty or older than its peers know
  // it to be catches up without voting, and then replaces its former identity.
  static StatusOr<std::unique_ptr<ReplicatedLog>> Start(EventLoop& loop, Storage& storage,
                                                        Transport& transport,
                                                        StateMachine& state_machine,
                                                        LogOptions options);

  virtual ~ReplicatedLog() = default;

  // Ignores a malformed message.
  virtual void ReceiveMessage(std::string_view message) = 0;
  // For a sender before 0.6.0, which knows no proofs. As a leader it counts as proven.
  virtual void ReceiveLegacyMessage(std::string_view message) = 0;
  // A hint that the process at `address` has exited, which starts an election early.
  virtual void ReportConnectionRefused(const std::string& address) = 0;
  // A hint that the leader at `address` leaves a client's request unanswered. Unless this member
  // hears from it again, it starts an election after two thirds of election_timeout.
  virtual void ReportSilentLeader(const std::string& address) = 0;

  // The applied commands of one leadership are a prefix of those proposed, with no other command
  // between them. Unavailable means that this member is not the leader or has ceased to be; the
  // command may still be chosen. InvalidArgument (over kMaxCommandBytes) and ResourceExhausted (the
  // queue is full) mean that it was not proposed.
  virtual void Propose(std::string command, ProposalCallback on_done) = 0;

  // Succeeds once the state machine reflects every command chosen before this call. Uses no clock.
  virtual void ConfirmLeadership(StatusCallback on_done) = 0;

  // Replaces the member at `old_address` by the empty member that runs at `new_address`.
  // Succeeds once the new member has caught up, and at once if it has already replaced the old one.
  virtual void ReplaceMember(const std::string& old_address, const std::string& new_address,
                             StatusCallback on_done) = 0;

  // Hands leadership, if it holds it, to an up-to-date member; for a planned shutdown.
  virtual void TransferLeadership() = 0;
  // Stops voting and leading for good, and records that durably. Before MarkProven, the application
  // of a sole member must record its next start on other nodes, which can then refute an image of
  // this stop.
  virtual void RecordStop(Callback on_done) = 0;

  // Whether the log provably holds every value that was ever chosen. A leader that relies on a
  // member which may have started from an old image is unproven, until all members or a majority of
  // those that have kept running have voted with logs that agree, or until MarkProven.
  virtual bool IsProven() const = 0;
  // Whether this leader's log is complete unless a copy of a member has run on another host: a
  // majority has kept running, or has restarted with the last commit that its host remembers.
  virtual bool IsProvenUnlessMoved() const = 0;
  // Changes whenever this leader begins to rely on another start of a member. Evidence from before
  // that proves nothing, because this leader may have been paused and replaced meanwhile.
  virtual uint64_t GetProofRound() const = 0;
  // For a leader whose application has other evidence.
  virtual void MarkProven() = 0;
  // Whether this member leads, and every other voter has stored the last chosen value.
  virtual bool IsStoredOnAllVoters() const = 0;
  // Whether this member leads, and every quorum includes two voters that have stored the last
  // chosen value. No election then loses the value, even if one voter returns as an old image.
  virtual bool IsStoredTwiceInEveryQuorum() const = 0;
  virtual size_t GetVoterCount() const = 0;
  // Multiplies election_timeout. It exceeds 1 while members have been taken for failed repeatedly.
  virtual int64_t GetTimeoutFactor() const = 0;

  // A leader that has not heard from a majority for an election timeout steps down.
  virtual bool IsLeader() const = 0;
  // False until this member has joined the group and its peers have verified its storage.
  virtual bool IsVoter() const = 0;
  // Empty if unknown.
  virtual std::string GetLeaderAddress() const = 0;
  virtual std::vector<MemberStatus> ListMembers() const = 0;
};

}  // namespace petal::paxos
