#include "metadata/leader/membership/expulsion_fence.h"

#include <fmt/format.h>

#include <algorithm>

namespace petal {

bool ExpulsionFence::IsInAnyWriteSet(const StoreState& store) const {
  return std::ranges::any_of(store.segments, [&](SegmentId id) {
    return context_.state.FindSegment(id)->config.FindReplica(store.record.id())->IsInWriteSet();
  });
}

bool ExpulsionFence::IsFenced(const StoreState& store) const {
  const auto exit = exits_.find(store.record.id());
  return store.record.is_expelled() &&
         (store.record.is_fenced() || (exit != exits_.end() && exit->second.is_fenced)) &&
         !IsInAnyWriteSet(store);
}

Epoch ExpulsionFence::FindFencedEpoch() {
  Epoch fenced_epoch = context_.state.epoch;
  for (const auto& [id, disk] : context_.state.disks) {
    const GatewaySession* owner = gateways_.FindSession(disk.record.owner(), id);
    for (const SegmentRecord& segment : disk.segments) {
      const SegmentConfig& config = segment.config;
      const bool is_owner = owner != nullptr && config.generation == disk.record.generation();
      Epoch applied_epoch = is_owner ? owner->applied_epoch : 0;
      if (!config.has_owner || applied_epoch >= config.epoch) continue;
      for (const ReplicaEntry& entry : config.replicas) {
        const ServerSession* server = servers_.FindSession(entry.store);
        if (server != nullptr && entry.IsCurrent()) {
          applied_epoch = std::max(applied_epoch, server->applied_epoch);
        }
      }
      if (applied_epoch < config.epoch) fenced_epoch = std::min(fenced_epoch, applied_epoch);
    }
  }
  return fenced_epoch;
}

Task<> ExpulsionFence::RecordFencedStores() {
  const GlobalState& state = context_.state;
  std::optional<Epoch> fenced_epoch;
  std::map<std::string, std::vector<StoreId>> fenced_stores;
  const std::map<StoreId, Exit> earlier_exits = std::exchange(exits_, {});
  for (const auto& [id, store] : state.stores) {
    if (!store.record.is_expelled() || store.record.is_fenced() || IsInAnyWriteSet(store)) continue;
    Exit& exit = exits_[id] = earlier_exits.contains(id) ? earlier_exits.at(id) : Exit{state.epoch};
    if (exit.is_fenced) continue;
    if (!fenced_epoch) fenced_epoch = FindFencedEpoch();
    exit.is_fenced = exit.epoch <= *fenced_epoch;
    if (exit.is_fenced) fenced_stores[state.GetServerOf(id).name()].push_back(id);
  }
  if (fenced_stores.empty()) co_return;
  pb::Command command;
  for (const auto& [server, stores] : fenced_stores) {
    command.add_events(fmt::format("{} devices of {} are expelled", stores.size(), server));
    command.mutable_set_expelled()->mutable_stores()->Add(stores.begin(), stores.end());
    command.mutable_set_expelled()->set_is_expelled(true);
    command.mutable_set_expelled()->set_is_fenced(true);
  }
  const Status status = co_await context_.log.Commit(std::move(command));
  status.IgnoreError();
}

}  // namespace petal
