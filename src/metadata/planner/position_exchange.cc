#include "metadata/planner/position_exchange.h"

#include <algorithm>

#include "metadata/planner/position_moves.h"

namespace petal::planner {
namespace {

// Among more servers, two neighbors hold too little of the free space to matter.
constexpr size_t kMaxServerCount = 16;
// Each attempt copies the model.
constexpr int kMaxAttemptsPerCall = 64;

double SumBytes(const ClusterModel& model, Position position) {
  const Ring& ring = model.rings[position.ring];
  return ring.load - model.slot_allowance * static_cast<double>(ring.disks.size());
}

// Returns whether adjacent positions differ once `target` has `passed`, and its server has
// `failed`.
bool KeepsNeighborsDistinct(const ClusterModel& model, Position failed, Position passed,
                            ServerIndex target) {
  const auto get_new_server = [&](Position position) {
    if (position == passed) return target;
    if (position == failed) position = passed;
    return model.rings[position.ring].servers[position.slot];
  };
  for (const Position position : {failed, passed}) {
    const auto size = static_cast<uint32_t>(model.rings[position.ring].servers.size());
    for (const uint32_t step : {1U, size - 1}) {
      const Position neighbor = {position.ring, (position.slot + step) % size};
      if (get_new_server(neighbor) == get_new_server(position)) return false;
    }
  }
  return true;
}

void ExchangePosition(ClusterModel& model, Position failed, int& attempt_count) {
  for (ServerIndex server = 0; server < model.servers.size(); ++server) {
    const double free_bytes = model.servers[server].free_bytes[kRequired];
    for (const Position passed : model.servers[server].positions) {
      const double passed_bytes = SumBytes(model, passed);
      if (free_bytes < 0 || free_bytes + passed_bytes < SumBytes(model, failed)) continue;
      for (ServerIndex target = 0; target < model.servers.size(); ++target) {
        if (target == server || model.servers[target].free_bytes[kRequired] < passed_bytes ||
            !KeepsNeighborsDistinct(model, failed, passed, target)) {
          continue;
        }
        if (++attempt_count > kMaxAttemptsPerCall) return;
        ClusterModel trial = model;
        if (MoveToServer(trial, passed, ListSlots(trial, passed), target, kRequired) &&
            MoveToServer(trial, failed, ListSlots(trial, failed), server, kRequired)) {
          model = std::move(trial);
          return;
        }
      }
    }
  }
}

}  // namespace

void EvacuateByExchange(ClusterModel& model) {
  if (model.server_count > kMaxServerCount) return;
  std::vector<Position> failed_positions;
  for (const Server& server : model.servers) {
    const auto is_up = [&](StoreIndex store) { return model.stores[store].is_up; };
    if (server.capacity > 0 || std::ranges::any_of(server.stores, is_up)) continue;
    failed_positions.insert(failed_positions.end(), server.positions.begin(),
                            server.positions.end());
  }
  int attempt_count = 0;
  for (const Position position : failed_positions) ExchangePosition(model, position, attempt_count);
}

}  // namespace petal::planner
