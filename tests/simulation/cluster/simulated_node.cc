#include "simulation/cluster/simulated_node.h"

#include <spdlog/spdlog.h>

namespace petal {

SimulatedNode::SimulatedNode(Simulation& simulation, const ClusterConfig& config, std::string name)
    : config_(config), process_(simulation, std::move(name)) {
  process_.Crash(CrashKind::kKill);
}

void SimulatedNode::Start() {
  if (process_.IsPaused() || !IsRunning()) ++start_count_;
  if (process_.IsPaused()) {
    spdlog::info("resuming {}", GetName());
    process_.Resume();
  }
  if (IsRunning()) return;
  spdlog::info("starting {}", GetName());
  process_.Restart();
  process_.StartTimer(Duration::zero(), [this] { Launch(); });
}

void SimulatedNode::Kill() {
  spdlog::info("killing {}", GetName());
  process_.Crash(CrashKind::kKill);
}

void SimulatedNode::PowerOff() {
  ClearHostMemory();
  spdlog::info("powering off {}", GetName());
  process_.Crash(CrashKind::kPowerLoss);
}

void SimulatedNode::Pause() {
  spdlog::info("pausing {}", GetName());
  process_.Pause();
}

void SimulatedNode::ReportStartError(const Status& status) {
  start_error_.Update(absl::InternalError(GetName() + " failed to start: " + status.ToString()));
}

ClusterOptions SimulatedNode::GetClusterOptions() const {
  ClusterOptions options = config_.cluster;
  options.max_feature_level = max_feature_level_;
  options.timing.read_lease = read_lease_;
  return options;
}

}  // namespace petal
