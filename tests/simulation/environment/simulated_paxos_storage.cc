#include "simulation/environment/simulated_paxos_storage.h"

#include "base/check.h"

namespace petal {

class SimulatedPaxosStorage::OpenStorage final : public paxos::Storage {
 public:
  OpenStorage(SimulatedPaxosStorage& owner, EventLoop& loop)
      : owner_(owner), loop_(loop), commit_timer_(loop), snapshot_timer_(loop) {}

  StatusOr<paxos::StorageImage> Load() override { return owner_.image_; }

  void Commit(paxos::StorageBatch batch, Callback on_durable) override {
    ++owner_.commit_count_;
    auto write = [&image = owner_.image_, batch = std::move(batch)]() mutable {
      image.member_state = std::move(batch.member_state);
      for (auto& [slot, entry] : batch.entries) image.entries[slot] = std::move(entry);
      image.entries.erase(image.entries.begin(), image.entries.upper_bound(batch.compacted_slot));
    };
    StartWrite(commit_timer_, std::move(write), std::move(on_durable));
  }

  void SaveSnapshot(std::shared_ptr<const std::string> snapshot, Callback on_durable) override {
    StartWrite(
        snapshot_timer_, [this, snapshot] { owner_.image_.snapshot = *snapshot; },
        std::move(on_durable));
  }

 private:
  void StartWrite(Timer& timer, Callback write, Callback on_durable) {
    PETAL_CHECK(!timer.IsPending());
    const uint64_t range = (owner_.max_latency_ - owner_.min_latency_).count() + 1;
    const Duration half_latency = (owner_.min_latency_ + Duration(loop_.GetRandom() % range)) / 2;
    timer.Start(half_latency, [&timer, half_latency, write = std::move(write),
                               on_durable = std::move(on_durable)]() mutable {
      write();
      timer.Start(half_latency, std::move(on_durable));
    });
  }

  SimulatedPaxosStorage& owner_;
  EventLoop& loop_;
  Timer commit_timer_;
  Timer snapshot_timer_;
};

std::unique_ptr<paxos::Storage> SimulatedPaxosStorage::Open(EventLoop& loop) {
  return paxos::AddCommitWitness(std::make_unique<OpenStorage>(*this, loop), witness_, history_);
}

}  // namespace petal
