#include "simulation/environment/simulated_process.h"

#include "simulation/environment/simulated_network.h"

namespace petal {

SimulatedProcess::SimulatedProcess(Simulation& simulation, std::string host)
    : simulation_(simulation),
      host_(std::move(host)),
      network_(simulation.GetNetwork().CreateInterface(*this)) {
  DrawClockOffset();
  Restart();
}

SimulatedProcess::~SimulatedProcess() {
  if (is_running_) Crash(CrashKind::kKill);
  simulation_.CancelProcessEvents(*this);
}

EventLoop::TimerId SimulatedProcess::StartTimer(Duration delay, Callback callback) {
  constexpr TimerId kDroppedTimerId = 1;  // Generation 0 matches no event.
  return is_running_ ? simulation_.Schedule(delay, std::move(callback), this) : kDroppedTimerId;
}

SimulatedDrive& SimulatedProcess::AddDrive(uint64_t size) {
  return *drives_.emplace_back(std::make_unique<SimulatedDrive>(simulation_, *this, size));
}

void SimulatedProcess::Crash(CrashKind kind) {
  PETAL_CHECK(simulation_.GetCurrentProcess() != this);
  is_running_ = false;
  is_paused_ = false;
  held_events_.clear();
  simulation_.GetNetwork().StopHost(host_, /*is_powered=*/kind == CrashKind::kKill);
  for (const auto& drive : drives_) {
    drive->Close();
    if (kind == CrashKind::kPowerLoss) drive->LosePower();
  }
  if (kind == CrashKind::kPowerLoss) DrawClockOffset();
  while (!objects_.empty()) objects_.pop_back();
  simulation_.CancelProcessEvents(*this);
}

void SimulatedProcess::Restart() {
  PETAL_CHECK(!is_running_);
  is_running_ = true;
  simulation_.GetNetwork().StartHost(*this);
}

void SimulatedProcess::Resume() {
  is_paused_ = false;
  for (const auto& entry : std::exchange(held_events_, {})) simulation_.queue_.push(entry);
}

void SimulatedProcess::DrawClockOffset() {
  clock_offset_ = simulation_.GetRandom().DrawDuration(10s, 1000h) - simulation_.GetElapsedTime();
}

}  // namespace petal
