#include "metadata/planner/position_exchange.h"

#include <algorithm>

#include "metadata/planner/position_moves.h"

namespace petal::planner {
namespace {

// Among more servers, two neighbors hold too little of the free space to matter.
constexpr size_t kMaxServerCount = 16;
// Each attempt copies the model. This bounds the disks and positions that one call copies.
constexpr size_t kMaxCopiedEntryCount = 1 << 19;
constexpr size_t kMaxChainLength = 32;

// Each position of `chain` goes to the server of the next one, and the last to `target`.
struct Exchange {
  ServerIndex GetNewServer(const ClusterModel& model, Position position) const {
    const auto link = std::ranges::find(chain, position);
    if (link == chain.end() - 1) return target;
    if (link != chain.end()) position = link[1];
    return model.rings[position.ring].servers[position.slot];
  }

  std::span<const Position> chain;
  ServerIndex target = kNoServer;
};

Position GetAdjacentPosition(const ClusterModel& model, Position position, int direction) {
  const auto size = static_cast<uint32_t>(model.rings[position.ring].servers.size());
  return {position.ring, (position.slot + size + direction) % size};
}

bool KeepsNeighborsDistinct(const ClusterModel& model, const Exchange& exchange) {
  return std::ranges::all_of(exchange.chain, [&](Position position) {
    const ServerIndex server = exchange.GetNewServer(model, position);
    return server != exchange.GetNewServer(model, GetAdjacentPosition(model, position, -1)) &&
           server != exchange.GetNewServer(model, GetAdjacentPosition(model, position, 1));
  });
}

// Returns false, and changes nothing, unless a server can take the last position of `chain`.
bool MoveChain(ClusterModel& model, std::span<const Position> chain, int& attempt_budget) {
  for (Exchange exchange{chain, 0}; exchange.target < model.servers.size(); ++exchange.target) {
    if (model.servers[exchange.target].free_bytes[kRequired] <
            model.GetPositionBytes(chain.back()) ||
        !KeepsNeighborsDistinct(model, exchange) || --attempt_budget < 0) {
      continue;
    }
    ClusterModel trial = model;
    const auto move_position = [&](Position position) {
      return MoveToServer(trial, position, ListSlots(trial, position),
                          exchange.GetNewServer(model, position), kRequired);
    };
    if (!std::all_of(chain.rbegin(), chain.rend(), move_position)) continue;
    model = std::move(trial);
    return true;
  }
  return false;
}

int GetAttemptBudget(const ClusterModel& model) {
  return static_cast<int>(kMaxCopiedEntryCount /
                          (1 + model.disks.size() + model.GetPositionCount()));
}

// Returns whether it has moved `failed`.
bool ExchangePosition(ClusterModel& model, Position failed, int& attempt_budget) {
  for (const Server& server : model.servers) {
    const double free_bytes = server.free_bytes[kRequired];
    for (const Position passed : server.positions) {
      if (free_bytes < 0 ||
          free_bytes + model.GetPositionBytes(passed) < model.GetPositionBytes(failed))
        continue;
      if (passed != failed && MoveChain(model, std::array{failed, passed}, attempt_budget))
        return true;
    }
  }
  // Where two servers alternate around the position, they all shift by one.
  for (const int direction : {1, -1}) {
    std::vector<Position> chain = {failed};
    while (chain.size() < std::min(kMaxChainLength, model.rings[failed.ring].servers.size())) {
      chain.push_back(GetAdjacentPosition(model, chain.back(), direction));
      if (MoveChain(model, chain, attempt_budget)) return true;
    }
  }
  return false;
}

}  // namespace

void ShedByExchange(ClusterModel& model, std::span<const Position> positions) {
  if (model.server_count > kMaxServerCount) return;
  int attempt_budget = GetAttemptBudget(model);
  for (const Position position : positions) {
    if (ExchangePosition(model, position, attempt_budget)) return;
  }
}

bool HasLostSlot(const ClusterModel& model, Position position) {
  const Server& server = model.servers[model.rings[position.ring].servers[position.slot]];
  const auto is_expected_back = [&](StoreIndex index) {
    return !model.stores[index].is_up && !model.stores[index].is_leaving;
  };
  const auto is_lost = [&](DiskSlot slot) { return !model.stores[model.GetStore(slot)].is_up; };
  return server.has_leaving_store && std::ranges::none_of(server.stores, is_expected_back) &&
         std::ranges::any_of(ListSlots(model, position), is_lost);
}

void EvacuateByExchange(ClusterModel& model) {
  if (model.server_count > kMaxServerCount) return;
  std::vector<Position> positions;
  for (const Server& server : model.servers) {
    positions.insert(positions.end(), server.positions.begin(), server.positions.end());
  }
  int attempt_budget = GetAttemptBudget(model);
  for (const Position position : positions) {
    if (HasLostSlot(model, position)) ExchangePosition(model, position, attempt_budget);
  }
}

}  // namespace petal::planner
