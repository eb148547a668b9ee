#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "paxos/boot_verifier.h"
#include "paxos/bootstrapper.h"
#include "paxos/catch_up.h"
#include "paxos/election.h"
#include "paxos/membership.h"
#include "paxos/replicated_log.h"

namespace petal::paxos {

// The ReplicatedLog: owns the member's identity, and routes messages and ticks to its roles.
class Member final : public ReplicatedLog {
 public:
  // options.addresses must be sorted.
  Member(EventLoop& loop, Storage& storage, Transport& transport, StateMachine& state_machine,
         LogOptions options);

  Status Recover();

  void ReceiveMessage(std::string_view bytes) override {
    HandleMessage(bytes, /*is_legacy=*/false);
  }
  void ReceiveLegacyMessage(std::string_view bytes) override {
    HandleMessage(bytes, /*is_legacy=*/true);
  }
  void ReportConnectionRefused(const std::string& address) override;
  void ReportSilentLeader(const std::string& address) override { election_.SuspectLeader(address); }
  void Propose(std::string command, ProposalCallback on_done) override;
  void ConfirmLeadership(StatusCallback on_done) override;
  void ReplaceMember(const std::string& old_address, const std::string& new_address,
                     StatusCallback on_done) override;
  void TransferLeadership() override { leader_.TransferLeadership(); }
  void RecordStop(Callback on_done) override;
  bool IsProven() const override { return !context_.store.GetState().has_doubt(); }
  bool IsProvenUnlessMoved() const override { return leader_.IsProvenUnlessMoved(); }
  uint64_t GetProofRound() const override { return leader_.GetProofSequence(); }
  void MarkProven() override { context_.store.EditState().clear_doubt(); }
  bool IsStoredOnAllVoters() const override {
    return IsLeader() && leader_.GetFollowers().CountWithoutSlot(context_.GetChosenSlot()) == 0;
  }
  bool IsStoredTwiceInEveryQuorum() const override {
    return IsLeader() && leader_.CountVotersWithoutLastValue() + 2 <= context_.GetQuorumSize();
  }
  size_t GetVoterCount() const override { return context_.configuration.voters_size(); }
  int64_t GetTimeoutFactor() const override {
    return static_cast<int64_t>(context_.backoff.GetFactor());
  }
  bool IsLeader() const override { return leader_.IsReady(); }
  bool IsVoter() const override { return context_.IsVoter(); }
  std::string GetLeaderAddress() const override;
  std::vector<MemberStatus> ListMembers() const override;

 private:
  bool HasStopped() const { return context_.store.GetState().has_stopped(); }
  // `is_latest` is that of the StorageImage.
  void RecordRestart(std::optional<bool> is_latest);
  void HandleMessage(std::string_view bytes, bool is_legacy);
  void HandleOtherGroup(const Header& header);
  // Returns whether the sender has chosen a value that differs from this member's.
  bool HasForkedLog(const Header& header) const;
  void ReportForkedLog(const Header& header);
  void ObserveHeader(const Header& header);
  // A log becomes unproven before it depends on an unproven one, and proven once it equals that of
  // a proven leader.
  void UpdateDoubt(const Message& message, bool is_legacy);
  void DispatchGroupMessage(const Message& message);
  void HandleProbe(const Header& header, const Probe& probe);
  void SendProbeReply(const std::string& address, const Probe& probe, bool is_boot_recorded);
  void HandleTick();
  void SearchForGroup();
  // Takes every step that the latest event has enabled.
  void Advance();
  void TakeNewIdentity();

  Context context_;
  Learner learner_;
  Leader leader_;
  Election election_;
  CatchUp catch_up_;
  Bootstrapper bootstrapper_;
  BootVerifier boot_verifier_;
  Membership membership_;
  uint64_t tick_count_ = 0;
  uint64_t reported_group_id_ = 0;
  // Those that have been reported.
  std::set<uint64_t> forked_member_ids_;
  // By address, the tick of the last message from a member with a forked log.
  std::map<std::string, uint64_t> fork_ticks_;
  Timer tick_timer_;
};

}  // namespace petal::paxos
