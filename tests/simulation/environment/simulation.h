#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <queue>
#include <vector>

#include "runtime/event_loop.h"
#include "simulation/environment/random.h"

namespace petal {

class SimulatedNetwork;
class SimulatedProcess;

// The virtual clock, event queue, random generator and network of one deterministic run.
// It must outlive its processes. No method is thread-safe.
//
//   Simulation simulation(seed);
//   SimulatedProcess process(simulation, "storage-0");
//   process.Emplace<Server>(process, process.GetNetwork(), "storage-0:7000");
//   simulation.RunUntil([&] { return is_done; }, 10s);
//   process.Crash(CrashKind::kPowerLoss);
//   process.Restart();
class Simulation {
 public:
  using EventId = uint64_t;  // Never 0.

  explicit Simulation(uint64_t seed);
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;
  ~Simulation();

  Random& GetRandom() { return random_; }
  SimulatedNetwork& GetNetwork() { return *network_; }
  Duration GetElapsedTime() const { return now_; }
  uint64_t GetEventCount() const { return event_count_; }

  // A hash of the times of all events so far. Equal in two runs that replay exactly.
  uint64_t GetTraceHash() const { return trace_hash_; }

  // The process whose event is running, or null.
  const SimulatedProcess* GetCurrentProcess() const { return current_process_; }

  // Events with equal deadlines run in the order of scheduling. The event of a `process` is held
  // while that is paused and dropped when it crashes.
  EventId Schedule(Duration delay, Callback callback, SimulatedProcess* process = nullptr);
  void Cancel(EventId id);

  // These must not be called from an event. RunUntil evaluates `predicate` after every event, and
  // returns false if it is still false after `timeout`.
  void RunFor(Duration duration);
  bool RunUntil(absl::FunctionRef<bool()> predicate, Duration timeout);

 private:
  friend class SimulatedProcess;

  struct Slot {
    Callback callback;
    SimulatedProcess* process = nullptr;
    uint32_t generation = 1;
  };

  struct QueueEntry {
    Duration deadline;
    uint64_t sequence;
    EventId id;

    bool operator>(const QueueEntry& other) const {
      return deadline != other.deadline ? deadline > other.deadline : sequence > other.sequence;
    }
  };

  void CancelProcessEvents(const SimulatedProcess& process);
  Slot* FindSlot(EventId id);
  Callback ReleaseSlot(Slot& slot);
  void RunEvent(const QueueEntry& entry);

  Random random_;
  Duration now_{};
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  bool is_running_ = false;
  const SimulatedProcess* current_process_ = nullptr;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
  std::unique_ptr<SimulatedNetwork> network_;
};

}  // namespace petal
