#include "metadata/rules/store_relation.h"

#include <fmt/format.h>

#include <algorithm>

namespace petal {
namespace {

bool IsWitness(const GlobalState& state, const pb::RegisterServer::Store& store) {
  const StoreRelation relation = ClassifyStore(state, store);
  return relation == StoreRelation::kMember || relation == StoreRelation::kUnlisted;
}

}  // namespace

StoreRelation ClassifyStore(const GlobalState& state, const pb::RegisterServer::Store& store) {
  if (state.store_ids.contains(store.uuid())) return StoreRelation::kMember;
  const auto former = state.former_stores.find(store.uuid());
  if (former != state.former_stores.end()) {
    return former->second ? StoreRelation::kMember : StoreRelation::kRemoved;
  }
  if (!store.was_registered()) return StoreRelation::kBlank;
  if (state.installation_id == 0) return StoreRelation::kUnknown;
  return store.installation_id() == state.installation_id ? StoreRelation::kUnlisted
                                                          : StoreRelation::kForeign;
}

std::string GetStoreRefusal(const GlobalState& state, const pb::RegisterServer::Store& store) {
  const std::string remedy =
      "; run `petal metadata recover` if the metadata servers have lost their data, or format the "
      "device if its data is not needed";
  switch (ClassifyStore(state, store)) {
    case StoreRelation::kForeign:
      return "it belongs to another installation" + remedy;
    case StoreRelation::kUnlisted:
    case StoreRelation::kUnknown:
      return "it was registered before, but the global state has no record of it" + remedy;
    default:
      return "";
  }
}

Epoch GetWitnessedEpoch(const GlobalState& state, const pb::RegisterServer& request) {
  Epoch server_epoch = request.process_epoch();
  const auto has_only_local_epochs = [&](const pb::RegisterServer::Store& store) {
    return GetStoreRefusal(state, store).empty();
  };
  // Before 0.5.0, a server reports only the maximum over all its stores.
  if (!request.has_process_epoch() &&
      std::ranges::all_of(request.stores(), has_only_local_epochs)) {
    server_epoch = request.highest_epoch();
  }
  Epoch epoch = 0;
  for (const pb::RegisterServer::Store& store : request.stores()) {
    if (IsWitness(state, store)) epoch = std::max({epoch, server_epoch, store.highest_epoch()});
  }
  return epoch;
}

bool ProvesStateRollback(const GlobalState& state, const pb::RegisterServer& request) {
  return GetWitnessedEpoch(state, request) > state.epoch ||
         std::ranges::any_of(request.stores(), [&](const pb::RegisterServer::Store& store) {
           return IsWitness(state, store) && !(state.IsOnHistory(store.last_update()) &&
                                               state.IsOnHistory(store.host_last_update()));
         });
}

Status MakeRollbackError(const std::string& witness) {
  return absl::FailedPreconditionError(
      fmt::format("the global state lacks changes that {} has seen; stop the metadata servers, "
                  "and run `petal metadata recover` on one",
                  witness));
}

bool IsRefutedByHost(const pb::RegisterServer::Store& store) {
  return std::ranges::count(store.earlier_boots(), pb::Boot::ROLLED_BACK, &pb::Boot::integrity) !=
         0;
}

}  // namespace petal
