#include "metadata/recovery/recovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "metadata/commands/commands.h"
#include "metadata/recovery/backup.h"
#include "metadata/recovery/lost_history.h"
#include "metadata/recovery/member_selection.h"
#include "metadata/recovery/missing_stores.h"
#include "metadata/recovery/store_survey.h"
#include "metadata/rules/store_relation.h"
#include "metadata/state_snapshot.h"
#include "paxos/forced_group.h"
#include "protocol/conversions.h"
#include "protocol/leader_finder.h"
#include "protocol/view_signer.h"

namespace petal {
namespace {

constexpr Duration kPollInterval = 100ms;
// The recoveries that only a gateway may know of. A compromised one could otherwise exhaust the
// epochs.
constexpr Epoch kMaxLostRecoveryCount = 256;

// Replays a stopped member's log.
class StateReader final : public paxos::StateMachine {
 public:
  StatusOr<GlobalState> TakeState() { return std::move(state_); }

 private:
  std::string ApplyCommand(std::string_view bytes) override {
    pb::Command command;
    if (const Status status = ParseCommand(bytes, command); !status.ok()) state_ = status;
    if (state_.ok()) petal::ApplyCommand(*state_, command);
    return "";
  }
  std::string SaveSnapshot() const override { return ""; }
  void RestoreSnapshot(std::string_view snapshot) override { state_ = RestoreState(snapshot); }
  void OnLeadershipChanged(bool /*is_leader*/) override {}

  StatusOr<GlobalState> state_ = GlobalState();
};

StatusOr<GlobalState> LoadLocalState(EventLoop& loop, paxos::Storage& storage,
                                     const MetadataOptions& member,
                                     const std::optional<std::string>& backup) {
  StateReader reader;
  PETAL_RETURN_IF_ERROR(paxos::ReplayStorage(loop, storage, member.address, reader));
  PETAL_ASSIGN_OR_RETURN(GlobalState state, reader.TakeState());
  // Members that start with empty data directories form a new installation without stores.
  if (state.last_store_id == 0) state = GlobalState{.revoked_serials = state.revoked_serials};
  if (!backup) return state;
  PETAL_ASSIGN_OR_RETURN(GlobalState saved, DecodeBackup(*backup, member.cluster.cluster_id));
  if (!IsSameInstallation(state, saved)) {
    return absl::FailedPreconditionError(
        "the backup belongs to another installation than this server's data; omit --backup, or "
        "empty the data directory");
  }
  return saved.epoch > state.epoch ? std::move(saved) : std::move(state);
}

Task<Status> CheckNoLeader(LeaderFinder& finder) {
  const auto leader = co_await finder.Connect();
  if (!leader.ok()) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(
      fmt::format("{} leads a majority; if its data is lost or stale, stop every metadata server "
                  "first, and otherwise start this one with an empty data directory",
                  finder.GetLeaderAddress()));
}

std::vector<std::string> DescribeMissingStores(const GlobalState& state, const StoreSurvey& survey,
                                               const SurveyedStores& members, size_t device_count) {
  std::vector<std::string> missing = FindMissingStores(state, members, device_count).descriptions;
  for (const auto& [uuid, store] : survey.GetSilentStores()) {
    const StoreRelation relation = ClassifyStore(state, store.description);
    if (relation == StoreRelation::kUnlisted || relation == StoreRelation::kUnknown) {
      missing.push_back(store.GetName() + " does not answer");
    }
  }
  return missing;
}

// Returns the stores that take part in the recovery, and replaces `state` by any newer backup.
Task<StatusOr<SurveyedStores>> WaitForStores(EventLoop& loop, StoreSurvey& survey,
                                             LeaderFinder& finder, const RecoveryOptions& options,
                                             GlobalState& state) {
  const Time start_time = loop.GetTime();
  const bool is_state_selected = !state.disks.empty();
  while (true) {
    co_await Sleep(loop, kPollInterval);
    // Each round without an answer lengthens the timeout of `finder`.
    PETAL_CO_RETURN_IF_ERROR(co_await CheckNoLeader(finder));
    if (loop.GetTime() - start_time < StoreSurvey::kMinSurveyTime) continue;
    PETAL_CO_RETURN_IF_ERROR(survey.GetDuplicateError());
    co_await survey.LoadNewerBackup(state);
    PETAL_CO_ASSIGN_OR_RETURN(SurveyedStores members,
                              SelectMembers(state, survey.GetStores(), is_state_selected));
    const size_t device_count = options.layout.device_count;
    if (device_count != 0 && members.size() > device_count) {
      co_return absl::InvalidArgumentError(
          fmt::format("--device-count is {}, but {} devices answer", device_count, members.size()));
    }
    std::vector<std::string> missing = DescribeMissingStores(state, survey, members, device_count);
    const bool is_complete = !members.empty() && missing.empty();
    if (!is_complete && loop.GetTime() - start_time < options.timeout) continue;
    if (members.empty()) {
      co_return absl::FailedPreconditionError(
          "no storage server has connected with a device of this cluster");
    }
    if (!is_complete && !options.accepts_data_loss) {
      co_return absl::FailedPreconditionError(fmt::format(
          "{}; the newest writes may be missing, so start every storage server with its latest "
          "data, or pass --accept-data-loss",
          JoinDescriptions(std::move(missing))));
    }
    PETAL_CO_RETURN_IF_ERROR(co_await survey.ListInventories(members));
    std::vector<uint64_t> serials;
    for (const auto& [uuid, store] : members) {
      const auto& revoked = store.inventory.revoked_serials();
      serials.insert(serials.end(), revoked.begin(), revoked.end());
    }
    if (!survey.RevokeCredentials(serials)) co_return members;
  }
}

// A restarted store may be an image from before it continued a segment alone, or from before the
// disk's creation, and any gateway may have attached the disk since. `state` was rebuilt from
// `stale_state` and `stores`.
std::set<std::string> ListWitnessGateways(const GlobalState& stale_state, const GlobalState& state,
                                          const SurveyedStores& stores,
                                          std::set<std::string> running_gateways) {
  if (!HasRestartedStore(stores)) return {};
  std::set<std::string> gateways = std::move(running_gateways);
  for (const auto& [name, gateway] : stale_state.gateways) {
    if (!gateway.uri_template().empty()) gateways.insert(name);
  }
  for (const auto& [id, disk] : state.disks) {
    const pb::DiskRecord& record = disk.record;
    gateways.insert(record.attachments().begin(), record.attachments().end());
    // A state that knows of the last gateway lists it, unless it has been gone for a day.
    const DiskState* stale_disk = stale_state.FindDisk(id);
    if (!record.last_gateway().empty() &&
        (stale_disk == nullptr || stale_disk->record.last_gateway() != record.last_gateway())) {
      gateways.insert(record.last_gateway());
    }
  }
  return gateways;
}

Task<Status> WaitForGateways(EventLoop& loop, const StoreSurvey& survey,
                             std::set<std::string> gateways, Time deadline) {
  while (true) {
    std::erase_if(gateways,
                  [&](const std::string& name) { return survey.HasSurveyedGateway(name); });
    if (gateways.empty()) co_return absl::OkStatus();
    if (loop.GetTime() >= deadline) break;
    co_await Sleep(loop, kPollInterval);
  }
  co_return absl::FailedPreconditionError(fmt::format(
      "only {} can confirm that the restarted storage servers have the newest writes; start every "
      "gateway, or pass --accept-data-loss, which loses nothing unless devices were restored from "
      "old images",
      JoinDescriptions({gateways.begin(), gateways.end()})));
}

// Returns a fence, at least `fence_epoch`, above the positions of the host and of the gateways,
// which would otherwise refute the recovered state.
Epoch RaiseFenceEpoch(Epoch fence_epoch, const SurveyedStores& stores,
                      const pb::HistoryPosition& host_position,
                      const std::map<std::string, pb::HistoryPosition>& gateway_positions) {
  const auto raise_above = [&](const pb::HistoryPosition& position) {
    if (HasInstallation(stores, position.installation_id()))
      fence_epoch = std::max(fence_epoch, position.stamp().epoch() + kRecoveryEpochGap);
  };
  raise_above(host_position);
  const Epoch max_gateway_epoch = fence_epoch + kMaxLostRecoveryCount * kRecoveryEpochGap;
  for (const auto& [name, position] : gateway_positions) {
    if (position.stamp().epoch() <= max_gateway_epoch) raise_above(position);
  }
  return fence_epoch;
}

// Returns the replicas of `store` that the rebuilt `state` omits, because another history has
// replaced them. Their versions could pass for current ones once the store rejoins the segment.
pb::RecoveryRequest::Segments ListSupersededReplicas(const GlobalState& state,
                                                     const SurveyedStore& store) {
  pb::RecoveryRequest::Segments segments;
  const StoreId store_id = state.store_ids.at(store.description.uuid());
  if (state.stores.at(store_id).record.was_recovered_whole()) return segments;
  for (const pb::StoreInventory::Replica& replica : store.inventory.replicas()) {
    const SegmentId id = Decode(replica.segment());
    const SegmentRecord* segment = state.FindSegment(id);
    if (segment != nullptr && segment->config.FindReplica(store_id) == nullptr &&
        state.absent_replicas.FindEntry(store_id, id) == nullptr) {
      *segments.add_ids() = replica.segment();
    }
  }
  return segments;
}

Status CheckReplicasCanBeDropped(const GlobalState& state, const SurveyedStores& stores) {
  for (const auto& [uuid, store] : stores) {
    if (store.max_feature_level < kFeatureLevelV07 &&
        !ListSupersededReplicas(state, store).ids().empty()) {
      return absl::FailedPreconditionError(
          fmt::format("{} has replicas of a superseded history, which its release cannot delete "
                      "safely; upgrade that server",
                      store.GetName()));
    }
  }
  return absl::OkStatus();
}

Task<Status> DropSupersededReplicas(StoreSurvey& survey, const GlobalState& state,
                                    const SurveyedStores& stores) {
  PETAL_CO_RETURN_IF_ERROR(CheckReplicasCanBeDropped(state, stores));
  for (const auto& [uuid, store] : stores) {
    pb::RecoveryRequest::Segments segments = ListSupersededReplicas(state, store);
    if (segments.ids().empty()) continue;
    PETAL_CO_RETURN_IF_ERROR(co_await survey.DropReplicas(store, std::move(segments)));
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<StatusOr<RecoverySummary>> RecoverMetadata(EventLoop& loop, Network& network,
                                                paxos::Storage& storage, MetadataOptions member,
                                                RecoveryOptions options) {
  const std::vector<std::string>& addresses = member.cluster.metadata_addresses;
  if (std::ranges::count(addresses, member.address) == 0) {
    co_return absl::InvalidArgumentError(
        fmt::format("the address {} is not in metadata_servers", member.address));
  }
  PETAL_CO_ASSIGN_OR_RETURN(GlobalState state,
                            LoadLocalState(loop, storage, member, options.backup));
  Node node{loop, network, member.cluster, pb::ROLE_METADATA, member.address};
  LeaderFinder finder(node);
  PETAL_CO_RETURN_IF_ERROR(co_await CheckNoLeader(finder));
  node.revocations.Add(state.revoked_serials);
  StoreSurvey survey(node);
  PETAL_CO_RETURN_IF_ERROR(survey.Listen(member.GetListenAddress()));
  PETAL_CO_ASSIGN_OR_RETURN(SurveyedStores stores,
                            co_await WaitForStores(loop, survey, finder, options, state));

  const Epoch source_epoch = state.epoch;
  const pb::HistoryPosition host_position = member.change_witness->GetPosition();
  const Epoch fence_epoch = RaiseFenceEpoch(ChooseFenceEpoch(state, stores), stores, host_position,
                                            survey.GetGatewayPositions());
  const auto rebuild_state = [&](GlobalState& target) {
    return RebuildState(target, stores, fence_epoch, options.layout,
                        survey.BuildOwnerReports(stores));
  };
  // Finds the reasons for a refusal while the stores still serve.
  PETAL_CO_ASSIGN_OR_RETURN(GlobalState copy, RestoreState(SaveState(state)));
  PETAL_CO_RETURN_IF_ERROR(rebuild_state(copy));
  PETAL_CO_RETURN_IF_ERROR(CheckReplicasCanBeDropped(copy, stores));
  if (!options.accepts_data_loss) {
    const std::set<std::string> gateways =
        ListWitnessGateways(state, copy, stores, survey.ListRunningGateways());
    const Time deadline = loop.GetTime() + StoreSurvey::kMinSurveyTime + options.timeout;
    PETAL_CO_RETURN_IF_ERROR(co_await WaitForGateways(loop, survey, gateways, deadline));
    PETAL_CO_RETURN_IF_ERROR(
        CheckNoHistoryIsLost(state, stores, host_position, survey.GetGatewayPositions()));
    RecordSurveyedHistory(state, stores, host_position, fence_epoch);
  } else {
    state.surveyed_histories.clear();
  }
  PETAL_CO_RETURN_IF_ERROR(co_await CheckNoLeader(finder));
  Status status = co_await survey.FenceStores(stores, fence_epoch);
  if (member.get_unix_time_ms) state.command_time_ms = member.get_unix_time_ms();
  if (status.ok()) status = rebuild_state(state);
  if (status.ok()) status = co_await DropSupersededReplicas(survey, state, stores);
  if (!status.ok()) {
    co_return Status(status.code(),
                     GetMessage(status) + "; disks wait until this command is run again");
  }
  RecoverySummary summary{source_epoch, stores.size(), state.disks.size()};
  for (const pb::Event& event : state.events) {
    if (event.epoch() == state.epoch) summary.warnings.push_back(event.text());
  }
  state.view_key = ViewSigner::GenerateKey(loop);
  state.AddEvent(fmt::format("an operator recovered the metadata on {} from epoch {}",
                             member.address, source_epoch));
  co_await paxos::ForceNewGroup(loop, storage, member.address, addresses, SaveState(state));
  co_return summary;
}

}  // namespace petal
