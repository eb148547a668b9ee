#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/network.h"
#include "simulation/environment/simulated_drive.h"
#include "simulation/environment/simulation.h"

namespace petal {

enum class CrashKind {
  kKill,       // Peers see a reset, then refused connections. Drives keep their write caches.
  kPowerLoss,  // Peers see silence until Restart, then a reset. Drives lose unflushed writes.
};

// The only process on a simulated host, and its event loop. It is running after construction, and
// destruction kills it. Its addresses are "HOST:PORT".
class SimulatedProcess final : public EventLoop {
 public:
  SimulatedProcess(Simulation& simulation, std::string host);
  SimulatedProcess(const SimulatedProcess&) = delete;
  SimulatedProcess& operator=(const SimulatedProcess&) = delete;
  ~SimulatedProcess() override;

  // The clock has a random offset, which changes after a power loss.
  Time GetTime() const override { return Time(clock_offset_ + simulation_.GetElapsedTime()); }
  // The wall clock, which all processes share.
  int64_t GetUnixTimeMs() const { return simulation_.GetElapsedTime() / 1ms; }
  TimerId StartTimer(Duration delay, Callback callback) override;
  void CancelTimer(TimerId id) override { simulation_.Cancel(id); }
  uint64_t GetRandom() override { return simulation_.GetRandom().DrawBits(); }
  uint64_t GetSecretRandom() override { return GetRandom(); }

  const std::string& GetHost() const { return host_; }
  Simulation& GetSimulation() { return simulation_; }
  Network& GetNetwork() { return *network_; }

  // Adds a drive of zeroes, which survives crashes.
  SimulatedDrive& AddDrive(uint64_t size);

  // Crash destroys adopted objects, last first. An object that the caller owns instead gets no
  // more callbacks after Crash, and must be destroyed before the process is.
  template <typename T>
  T& Adopt(std::unique_ptr<T> object) {
    PETAL_CHECK(is_running_);
    T& reference = *object;
    objects_.emplace_back(std::move(object));
    return reference;
  }

  template <typename T, typename... Arguments>
  T& Emplace(Arguments&&... arguments) {
    return Adopt(std::make_unique<T>(std::forward<Arguments>(arguments)...));
  }

  // No pending callback runs afterwards. Must not be called from an event of this process.
  // A killed process may still lose power.
  void Crash(CrashKind kind);

  // Powers the host on and starts an empty process.
  void Restart();

  // As SIGSTOP and SIGCONT: events are held, while the host accepts connections and receives data.
  void Pause() { is_paused_ = is_running_; }
  void Resume();
  // Makes the clock omit `duration`, for which the process must have been paused.
  void DelayClock(Duration duration) { clock_offset_ -= duration; }

  bool IsRunning() const { return is_running_; }
  bool IsPaused() const { return is_paused_; }

 private:
  friend class Simulation;

  void DrawClockOffset();

  Simulation& simulation_;
  const std::string host_;
  const std::unique_ptr<Network> network_;
  Duration clock_offset_{};
  bool is_running_ = false;
  bool is_paused_ = false;
  std::vector<Simulation::QueueEntry> held_events_;
  std::vector<std::unique_ptr<SimulatedDrive>> drives_;
  std::vector<std::shared_ptr<void>> objects_;
};

}  // namespace petal
