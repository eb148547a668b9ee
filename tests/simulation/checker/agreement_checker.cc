#include "simulation/checker/agreement_checker.h"

#include <fmt/core.h>

#include "base/check.h"
#include "paxos/state.pb.h"

namespace petal {

class AgreementChecker::ObservedStorage final : public paxos::Storage {
 public:
  ObservedStorage(AgreementChecker& checker, std::unique_ptr<paxos::Storage> storage)
      : checker_(checker), storage_(std::move(storage)) {}

  StatusOr<paxos::StorageImage> Load() override {
    PETAL_ASSIGN_OR_RETURN(paxos::StorageImage image, storage_->Load());
    unchecked_entries_ = image.entries;
    return image;
  }

  void Commit(paxos::StorageBatch batch, Callback on_durable) override {
    auto& entries = unchecked_entries_;
    for (const auto& [slot, entry] : batch.entries) entries[slot] = entry;
    // A compacted entry may be one that a transferred snapshot has superseded.
    entries.erase(entries.begin(), entries.upper_bound(batch.compacted_slot));
    paxos::MemberState state;
    PETAL_CHECK(state.ParseFromString(batch.member_state));
    while (!entries.empty() && entries.begin()->first <= state.chosen_slot()) {
      CheckChosenEntry(entries.extract(entries.begin()).mapped(), state.address());
    }
    storage_->Commit(std::move(batch), std::move(on_durable));
  }

  void SaveSnapshot(std::shared_ptr<const std::string> snapshot, Callback on_durable) override {
    storage_->SaveSnapshot(std::move(snapshot), std::move(on_durable));
  }

 private:
  void CheckChosenEntry(const std::string& bytes, const std::string& address) {
    paxos::Entry entry;
    PETAL_CHECK(entry.ParseFromString(bytes));
    const std::string value = entry.value().SerializeAsString();
    if (checker_.chosen_values_.try_emplace(entry.slot(), value).first->second == value) return;
    checker_.violation_.Update(absl::InternalError(fmt::format(
        "Paxos agreement: {} chose a different value for slot {}", address, entry.slot())));
  }

  AgreementChecker& checker_;
  const std::unique_ptr<paxos::Storage> storage_;
  std::map<uint64_t, std::string> unchecked_entries_;
};

std::unique_ptr<paxos::Storage> AgreementChecker::Observe(std::unique_ptr<paxos::Storage> storage) {
  return std::make_unique<ObservedStorage>(*this, std::move(storage));
}

}  // namespace petal
