#include "metadata/planner/rebalancing.h"

#include "metadata/placement.h"

namespace petal {

PlacementChange PlanRebalancing(const PlacementInput& input) {
  using planner::BalancingMode;
  auto model = planner::ClusterModel::BuildForMoves(input);
  if (model.server_count == 0 || model.disks.empty()) return {};
  planner::RepairHomeSpread(model);
  planner::RelieveStores(model);
  planner::RepairRacks(model);
  planner::SplitHeavyRings(model);
  planner::BalanceServers(model, BalancingMode::kStrict);
  planner::BalanceStores(model, BalancingMode::kStrict);
  // While copies are under way, a strict move may only be waiting for a busy server.
  const bool is_copying =
      std::ranges::any_of(model.stores, [](const auto& store) { return store.copy_count > 0; });
  if (!is_copying) {
    planner::BalanceServers(model, BalancingMode::kRelaxed);
    if (model.GetMoveCount() == 0) planner::BalanceStores(model, BalancingMode::kRelaxed);
  }
  return model.BuildChange();
}

PlacementChange PlanRelief(const PlacementInput& input, StoreId store, double max_fill) {
  auto model = planner::ClusterModel::BuildForMoves(input);
  planner::RelieveStore(model, model.GetStoreIndex(store), max_fill);
  return model.BuildChange();
}

std::set<ServerId> ListServersWithFailedShares(const PlacementInput& input) {
  const auto model = planner::ClusterModel::BuildForMoves(input);
  std::set<ServerId> servers;
  for (const planner::Server& server : model.servers) {
    if (planner::KeepsFailedShare(model, server)) servers.insert(server.id);
  }
  return servers;
}

}  // namespace petal
