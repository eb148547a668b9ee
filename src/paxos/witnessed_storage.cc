#include "paxos/witnessed_storage.h"

#include <algorithm>
#include <string>
#include <utility>

#include "paxos/learner.h"
#include "paxos/state.pb.h"

namespace petal::paxos {
namespace {

// Returns an empty state if `member_state` is malformed, which LogStore::Recover reports.
MemberState ParseMemberState(const std::string& member_state) {
  MemberState state;
  return state.ParseFromString(member_state) ? state : MemberState();
}

// The member state identifies a commit, because it holds the boot nonce and the vote count.
class WitnessedStorage final : public Storage {
 public:
  WitnessedStorage(std::unique_ptr<Storage> storage, std::shared_ptr<CommitWitness> witness,
                   std::shared_ptr<HistoryWitness> history)
      : witness_(std::move(witness)), history_(std::move(history)), storage_(std::move(storage)) {}

  StatusOr<StorageImage> Load() override {
    PETAL_ASSIGN_OR_RETURN(StorageImage image, storage_->Load());
    const uint64_t checksum = ComputeChecksum(image.member_state);
    const MemberState state = ParseMemberState(image.member_state);
    const VoteHistory& history = state.history();
    if (checksum == witness_->durable_checksum || checksum == witness_->pending_checksum) {
      image.is_latest = true;
      RecordDurableCommit(checksum, state);
    } else if (witness_->durable_checksum != 0 && !HasLaterBoot(history) &&
               !IsUnusedIdentity(history)) {
      image.is_latest = false;
    }
    return image;
  }

  void Commit(StorageBatch batch, Callback on_durable) override {
    witness_->pending_checksum = ComputeChecksum(batch.member_state);
    MemberState state = ParseMemberState(batch.member_state);
    storage_->Commit(std::move(batch), [this, state = std::move(state),
                                        on_durable = std::move(on_durable)]() mutable {
      RecordDurableCommit(witness_->pending_checksum, state);
      on_durable();
    });
  }

  void SaveSnapshot(std::shared_ptr<const std::string> snapshot, Callback on_durable) override {
    storage_->SaveSnapshot(std::move(snapshot), std::move(on_durable));
  }

 private:
  void RecordDurableCommit(uint64_t checksum, const MemberState& state) {
    const VoteHistory& history = state.history();
    history_->checksum = 0;
    // The commits of a refuted image must not let a second, newer image pass.
    if (history_->member_id != history.member_id() && !state.doubt().is_old_image()) {
      history_->boot_count = history_->vote_count = 0;
      history_->member_id = history.member_id();
    }
    if (history_->member_id == history.member_id()) {
      history_->boot_count = std::max<uint64_t>(history_->boot_count, history.boot_count());
      history_->vote_count = std::max<uint64_t>(history_->vote_count, history.vote_count());
    }
    history_->checksum = checksum;
    witness_->durable_checksum = checksum;
  }

  // Returns whether `history` has a boot that began after the last commit on this host.
  bool HasLaterBoot(const VoteHistory& history) const {
    return history_->checksum == witness_->durable_checksum &&
           history.member_id() == history_->member_id &&
           history.boot_count() > history_->boot_count &&
           history.initial_vote_count() >= history_->vote_count;
  }

  // Returns whether `history` belongs to another identity that has never run, as after a
  // ForceNewGroup without this host memory.
  bool IsUnusedIdentity(const VoteHistory& history) const {
    return history_->checksum == witness_->durable_checksum && history.member_id() != 0 &&
           history.member_id() != history_->member_id && history.boot_count() == 0;
  }

  std::shared_ptr<CommitWitness> witness_;
  std::shared_ptr<HistoryWitness> history_;
  std::unique_ptr<Storage> storage_;
};

}  // namespace

std::unique_ptr<Storage> AddCommitWitness(std::unique_ptr<Storage> storage,
                                          std::shared_ptr<CommitWitness> witness,
                                          std::shared_ptr<HistoryWitness> history) {
  return std::make_unique<WitnessedStorage>(std::move(storage), std::move(witness),
                                            std::move(history));
}

}  // namespace petal::paxos
