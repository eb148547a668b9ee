#include "metadata/recovery/recovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "metadata/commands/commands.h"
#include "metadata/recovery/backup.h"
#include "metadata/recovery/store_survey.h"
#include "metadata/state_snapshot.h"
#include "paxos/forced_group.h"
#include "protocol/leader_finder.h"
#include "protocol/view_signer.h"

namespace petal {
namespace {

constexpr Duration kPollInterval = 100ms;
// Longer than the interval at which storage servers look for a leader.
constexpr Duration kMinSurveyTime = 3s;
constexpr size_t kMaxListedStoreCount = 8;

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
  if (!backup) return state;
  PETAL_ASSIGN_OR_RETURN(GlobalState saved, DecodeBackup(*backup, member.cluster.cluster_id));
  return saved.epoch > state.epoch ? std::move(saved) : std::move(state);
}

Status MakeMissingStoresError(std::vector<std::string> descriptions) {
  if (const size_t count = descriptions.size(); count > kMaxListedStoreCount) {
    descriptions.resize(kMaxListedStoreCount);
    descriptions.push_back(fmt::format("and {} more", count - kMaxListedStoreCount));
  }
  return absl::FailedPreconditionError(fmt::format(
      "{}; the newest writes may be missing, so start every storage server with its latest data, "
      "or pass --accept-data-loss",
      fmt::join(descriptions, ", ")));
}

Task<Status> WaitForStores(EventLoop& loop, StoreSurvey& survey, const RecoveryOptions& options,
                           GlobalState& state) {
  const Time deadline = loop.GetTime() + options.timeout;
  co_await Sleep(loop, kMinSurveyTime);
  while (true) {
    co_await survey.LoadNewerBackup(state);
    std::vector<std::string> missing = ListMissingStores(state, survey.GetStores());
    const bool has_store = !survey.GetStores().empty();
    if (has_store && missing.empty() && !survey.HasPendingStores()) co_return absl::OkStatus();
    if (loop.GetTime() >= deadline) {
      if (!has_store) co_return absl::FailedPreconditionError("no storage server has connected");
      if (missing.empty() || options.accepts_data_loss) co_return absl::OkStatus();
      co_return MakeMissingStoresError(std::move(missing));
    }
    co_await Sleep(loop, kPollInterval);
  }
}

Task<Status> CheckNoLeader(Node& node) {
  LeaderFinder finder(node);
  const auto leader = co_await finder.Connect();
  if (!leader.ok()) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(
      fmt::format("{} leads a majority; if its data is lost or stale, stop every metadata server "
                  "first, and otherwise start this one with an empty data directory",
                  finder.GetLeaderAddress()));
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
  PETAL_CO_RETURN_IF_ERROR(co_await CheckNoLeader(node));
  node.revocations.Add(state.revoked_serials);
  StoreSurvey survey(node);
  PETAL_CO_RETURN_IF_ERROR(survey.Listen(member.GetListenAddress()));
  PETAL_CO_RETURN_IF_ERROR(co_await WaitForStores(loop, survey, options, state));
  PETAL_CO_RETURN_IF_ERROR(co_await CheckNoLeader(node));

  const Epoch source_epoch = state.epoch;
  SurveyedStores stores = survey.GetStores();
  const Epoch fence_epoch = ChooseFenceEpoch(state, stores);
  PETAL_CO_RETURN_IF_ERROR(co_await survey.FenceStores(stores, fence_epoch));
  if (member.get_unix_time_ms) state.command_time_ms = member.get_unix_time_ms();
  PETAL_CO_RETURN_IF_ERROR(RebuildState(state, stores, fence_epoch));
  state.view_key = ViewSigner::GenerateKey(loop);
  state.AddEvent(fmt::format("an operator recovered the metadata on {} from epoch {}",
                             member.address, source_epoch));
  co_await paxos::ForceNewGroup(loop, storage, member.address, addresses, SaveState(state));
  co_return RecoverySummary{source_epoch, stores.size(), state.disks.size()};
}

}  // namespace petal
