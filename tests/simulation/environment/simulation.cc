#include "simulation/environment/simulation.h"

#include "simulation/environment/simulated_network.h"
#include "simulation/environment/simulated_process.h"

namespace petal {

Simulation::Simulation(uint64_t seed)
    : random_(seed), network_(std::make_unique<SimulatedNetwork>(*this)) {}

Simulation::~Simulation() = default;

Simulation::EventId Simulation::Schedule(Duration delay, Callback callback,
                                         SimulatedProcess* process) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  Slot& slot = slots_[index];
  slot.callback = std::move(callback);
  slot.process = process;
  const EventId id = uint64_t{slot.generation} << 32 | index;
  const Duration bounded_delay = std::clamp(delay, Duration::zero(), Duration::max() - now_);
  queue_.push({now_ + bounded_delay, next_sequence_++, id});
  return id;
}

void Simulation::Cancel(EventId id) {
  if (Slot* slot = FindSlot(id)) ReleaseSlot(*slot);
}

void Simulation::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool Simulation::RunUntil(absl::FunctionRef<bool()> predicate, Duration timeout) {
  PETAL_CHECK(!is_running_);
  const Duration deadline = now_ + timeout;
  while (!predicate()) {
    if (queue_.empty() || queue_.top().deadline > deadline) {
      now_ = deadline;
      return predicate();
    }
    const QueueEntry entry = queue_.top();
    queue_.pop();
    now_ = std::max(now_, entry.deadline);  // A held event is overdue.
    RunEvent(entry);
  }
  return true;
}

void Simulation::CancelProcessEvents(const SimulatedProcess& process) {
  // NOLINTNEXTLINE(modernize-loop-convert): a callback's destructor may add slots.
  for (size_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].process == &process) ReleaseSlot(slots_[index]);
  }
}

Simulation::Slot* Simulation::FindSlot(EventId id) {
  const auto index = static_cast<uint32_t>(id);
  return index < slots_.size() && slots_[index].generation == id >> 32 ? &slots_[index] : nullptr;
}

Callback Simulation::ReleaseSlot(Slot& slot) {
  ++slot.generation;
  slot.process = nullptr;
  free_slots_.push_back(&slot - slots_.data());
  return std::exchange(slot.callback, nullptr);
}

void Simulation::RunEvent(const QueueEntry& entry) {
  Slot* slot = FindSlot(entry.id);
  if (slot == nullptr) return;
  if (slot->process != nullptr && slot->process->IsPaused()) {
    slot->process->held_events_.push_back(entry);
    return;
  }
  ++event_count_;
  trace_hash_ = (trace_hash_ ^ now_.count()) * 0x100000001b3;  // FNV-1a over words.
  current_process_ = slot->process;
  is_running_ = true;
  ReleaseSlot (*slot)();
  is_running_ = false;
  current_process_ = nullptr;
}

}  // namespace petal
