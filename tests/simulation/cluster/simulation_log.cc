#include "simulation/cluster/simulation_log.h"

#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include "simulation/environment/simulated_process.h"

namespace petal {
namespace {

class TimeAndHostFlag final : public spdlog::custom_flag_formatter {
 public:
  explicit TimeAndHostFlag(const Simulation& simulation) : simulation_(simulation) {}

  void format(const spdlog::details::log_msg&, const std::tm&,
              spdlog::memory_buf_t& line) override {
    const SimulatedProcess* process = simulation_.GetCurrentProcess();
    fmt::format_to(std::back_inserter(line), "{:11.6f} {:<10}",
                   ToSeconds(simulation_.GetElapsedTime()),
                   process != nullptr ? process->GetHost() : "simulator");
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<TimeAndHostFlag>(simulation_);
  }

 private:
  const Simulation& simulation_;
};

}  // namespace

SimulationLog::SimulationLog(const Simulation& simulation) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<TimeAndHostFlag>('*', simulation).set_pattern("%* %L %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
}

SimulationLog::~SimulationLog() { spdlog::set_pattern("%+"); }

}  // namespace petal
