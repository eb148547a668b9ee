#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "paxos/followers.h"
#include "paxos/learner.h"

namespace petal::paxos {

inline Status MakeNotLeaderError() {
  return absl::UnavailableError("this member is not the leader");
}

// Phase 2. Batches the commands of one event loop iteration into a slot, keeps several slots in
// flight, and writes each to its own storage while the followers write it to theirs.
class Leader {
 public:
  using ProposalCallback = ReplicatedLog::ProposalCallback;

  Leader(Context& context, Learner& learner, StateMachine& state_machine);

  // Proposes the `recovered` entries of phase 1, no-ops for the gaps, and then a barrier.
  void Start(Ballot ballot, const std::map<uint64_t, Entry>& recovered);
  // Fails all pending requests. Does nothing unless this member leads.
  void Stop();
  // Whether the barrier is chosen, so that the state machine has been told of the leadership.
  bool IsReady() const { return is_ready_; }
  bool IsTransferring() const { return transfer_ticks_ != 0; }
  const Followers& GetFollowers() const { return followers_; }
  // Counts the voters, including this one, that may not have stored the last chosen value.
  size_t CountVotersWithoutLastValue() const;
  uint64_t GetProofSequence() const { return proof_sequence_; }
  bool IsProvenUnlessMoved() const {
    return context_.is_leading && followers_.ProvesLogUnlessMoved(proof_sequence_, barrier_slot_);
  }

  void Propose(std::string command, ProposalCallback on_done);
  void ConfirmLeadership(StatusCallback on_done);
  void TransferLeadership();
  // Does nothing unless the leader is ready and no other configuration is in flight.
  void ProposeConfiguration(const Configuration& configuration);
  // Sends Accepts to `address` too, until it is set to the empty string.
  void SetLearnerAddress(std::string address) { learner_address_ = std::move(address); }

  void HandleAccepted(const Header& header, const Accepted& accepted);
  // A peer knows `entry`, in the next slot, to be chosen. Commits it if it is this leader's
  // proposal, and stops otherwise.
  void HandleChosenEntry(const Entry& entry);
  void HandleTick();

 private:
  // The front one is in the slot after the chosen slot.
  struct Proposal {
    std::set<std::string> voter_addresses;
    std::vector<ProposalCallback> callbacks;
    uint64_t age_ticks = 0;
  };

  struct QueuedCommand {
    std::string command;
    ProposalCallback on_done;
  };

  struct Read {
    uint64_t sequence;
    uint64_t slot;
    StatusCallback on_done;
  };

  bool CanAppend() const;
  bool IsStalledByOwnStorage() const;
  uint64_t GetLastSlot() const { return context_.GetChosenSlot() + proposals_.size(); }
  Value MakeValue() const;
  void Append(Value value, std::vector<ProposalCallback> callbacks = {});
  void AppendBatch();
  void ScheduleFlush();
  void Flush();
  // Returns the slot of the first entry that did not fit, or 0.
  uint64_t SendAccept(const std::string& address, uint64_t first_slot);
  void BroadcastAccepts(uint64_t first_slot);
  void RetransmitProposals(const std::string& address);
  std::vector<std::string> ListRecipients() const;
  void RecordVote(const std::string& address, uint64_t slot);
  // `header` is that of a vote which has not yet taken effect.
  void UpdateProof(const Header& header);
  void CommitProposals();
  void CommitFrontProposal();
  void EnterConfiguration(bool is_own_value);
  void FinishReads();
  void SendTakeOver() const;
  void FailProposal(ProposalCallback on_done, Status status);

  Context& context_;
  Learner& learner_;
  StateMachine& state_machine_;
  Followers followers_;
  std::string learner_address_;
  Ballot ballot_;
  bool is_ready_ = false;
  bool is_reconfiguring_ = false;
  // Until a leadership transfer is abandoned; 0 if there is none.
  uint64_t transfer_ticks_ = 0;
  // Of the latest Accept.
  uint64_t sequence_ = 0;
  // The first Accept that was sent after every voting boot had begun.
  uint64_t proof_sequence_ = 0;
  uint64_t barrier_slot_ = 0;
  uint64_t last_sent_slot_ = 0;
  // The last slot of this ballot that is durable on this member.
  uint64_t last_stored_slot_ = 0;
  std::deque<QueuedCommand> queue_;
  size_t queued_bytes_ = 0;
  std::deque<Proposal> proposals_;
  std::deque<Read> reads_;
  Timer flush_timer_;
};

}  // namespace petal::paxos
