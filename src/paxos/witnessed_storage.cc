#include "paxos/witnessed_storage.h"

#include <string>
#include <utility>

#include "paxos/learner.h"

namespace petal::paxos {
namespace {

// The member state identifies a commit, because it holds the boot nonce and the vote count.
class WitnessedStorage final : public Storage {
 public:
  WitnessedStorage(std::unique_ptr<Storage> storage, std::shared_ptr<CommitWitness> witness)
      : witness_(std::move(witness)), storage_(std::move(storage)) {}

  StatusOr<StorageImage> Load() override {
    PETAL_ASSIGN_OR_RETURN(StorageImage image, storage_->Load());
    const uint64_t checksum = ComputeChecksum(image.member_state);
    if (checksum == witness_->durable_checksum || checksum == witness_->pending_checksum) {
      image.is_latest = true;
      witness_->durable_checksum = checksum;
    } else if (witness_->durable_checksum != 0) {
      image.is_latest = false;
    }
    return image;
  }

  void Commit(StorageBatch batch, Callback on_durable) override {
    witness_->pending_checksum = ComputeChecksum(batch.member_state);
    storage_->Commit(std::move(batch), [this, on_durable = std::move(on_durable)]() mutable {
      witness_->durable_checksum = witness_->pending_checksum.load();
      on_durable();
    });
  }

  void SaveSnapshot(std::shared_ptr<const std::string> snapshot, Callback on_durable) override {
    storage_->SaveSnapshot(std::move(snapshot), std::move(on_durable));
  }

 private:
  std::shared_ptr<CommitWitness> witness_;
  std::unique_ptr<Storage> storage_;
};

}  // namespace

std::unique_ptr<Storage> AddCommitWitness(std::unique_ptr<Storage> storage,
                                          std::shared_ptr<CommitWitness> witness) {
  return std::make_unique<WitnessedStorage>(std::move(storage), std::move(witness));
}

}  // namespace petal::paxos
