#include "metadata/leader/admin/removal_checks.h"

#include <fmt/format.h>

namespace petal {

Status CheckHoldsNoOnlyCopy(const LeaderContext& context, const StoreMonitor& monitor,
                            const StatusReporter& reporter, StoreId store) {
  const GlobalState& state = context.state;
  PETAL_RETURN_IF_ERROR(monitor.CheckKnowsAllStores());
  for (const SegmentId id : state.stores.at(store).segments) {
    if (state.HasConflict(store, id)) {
      return absl::FailedPreconditionError(fmt::format(
          "{0} holds acknowledged writes that disk \"{1}\" lacks; give them up with `petal disk "
          "recover {1} --accept-data-loss`",
          state.GetServerOf(store).name(), state.disks.at(id.disk).record.name()));
    }
    const SegmentConfig& config = state.FindSegment(id)->config;
    const bool may_complete_merge =
        config.HasMergingReplica() &&
        context.damage.MayHoldLastCopy(id, config, store, /*gives_up_unreadable=*/false);
    if (reporter.GetSegmentHealth(id) != Health::kUnavailable && !may_complete_merge) continue;
    return absl::FailedPreconditionError(
        fmt::format("{0} may hold the only copy of data of disk \"{1}\"; start it, or run `petal "
                    "disk recover {1} --accept-data-loss`",
                    state.GetServerOf(store).name(), state.disks.at(id.disk).record.name()));
  }
  return absl::OkStatus();
}

Status CheckHoldsNoOnlyIntactBlock(const LeaderContext& context, StoreId store) {
  const GlobalState& state = context.state;
  for (const SegmentId id : state.stores.at(store).segments) {
    const std::optional<DamageReports::Damage> damage = context.damage.FindDamage(id);
    if (!damage || damage->is_lost) continue;
    return absl::FailedPreconditionError(fmt::format(
        "{0} may hold the only copy of damaged blocks of disk \"{1}\"; start it, or wait until "
        "health is unavailable and run `petal disk recover {1} --accept-data-loss`",
        state.GetServerOf(store).name(), state.disks.at(id.disk).record.name()));
  }
  return absl::OkStatus();
}

Status AddExpulsionNote(const GlobalState& state, StoreId id, const Status& refusal) {
  const StoreState* store = state.FindStore(id);
  if (!absl::IsFailedPrecondition(refusal) || store == nullptr || !store->record.is_expelled())
    return refusal;
  return absl::FailedPreconditionError(
      GetMessage(refusal) + "; it is expelled until it returns, so its other data is being copied");
}

}  // namespace petal
