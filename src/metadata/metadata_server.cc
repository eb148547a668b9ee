#include "metadata/metadata_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <iterator>

#include "base/coverage.h"
#include "metadata/cluster_metrics.h"
#include "metadata/commands/commands.h"
#include "metadata/leader/leader.h"
#include "metadata/paxos_transport.h"
#include "metadata/recovery/surveyed_store.h"
#include "metadata/rules/store_relation.h"
#include "metadata/state_snapshot.h"
#include "protocol/announced_servers.h"
#include "protocol/announcement_forwarder.h"
#include "protocol/arena_message.h"
#include "protocol/channel_listener.h"

namespace petal {
namespace {

constexpr Duration kMeasurementDelayPerByte = 100us;
constexpr std::array kForwardingRoles{pb::ROLE_METADATA, pb::ROLE_STORAGE, pb::ROLE_GATEWAY};

// A member that skipped a command or a snapshot would diverge from the others.
void ExitOnError(const Status& status) {
  if (status.ok()) return;
  // The log is asynchronous.
  fmt::print(stderr, "petal: {}\n", GetMessage(status));
  std::_Exit(EXIT_FAILURE);
}

class MetadataNode final : public MetadataServer, private paxos::StateMachine {
 public:
  MetadataNode(EventLoop& loop, Network& network, MetadataOptions options)
      : options_(std::move(options)),
        node_{loop, network, options_.cluster, pb::ROLE_METADATA, options_.address},
        transport_(
            node_, *options_.change_witness,
            [this](const std::string& address) { log_->ReportConnectionRefused(address); },
            [this] { return log_->GetTimeoutFactor(); }),
        listener_(
            node_, [this](Channel&) { return CreateHandlers(); },
            [this](const std::string& address) { return IsClusterAddress(address); }) {}

  Status Start(paxos::Storage& storage) {
    PETAL_RETURN_IF_ERROR(listener_.Listen(options_.GetListenAddress()));
    options_.log.election_timeout =
        node_.GetTiming().ScaleLeaderTimeout(options_.log.election_timeout);
    options_.log.address = options_.address;
    member_levels_[options_.address] = options_.cluster.max_feature_level;
    options_.log.addresses = options_.cluster.metadata_addresses;
    PETAL_ASSIGN_OR_RETURN(
        log_, paxos::ReplicatedLog::Start(node_.loop, storage, transport_, *this, options_.log));
    return absl::OkStatus();
  }

  bool IsLeader() const override { return leader_ != nullptr; }
  bool IsSoleVoter() const override { return log_->GetVoterCount() == 1; }
  void HandOver() override { log_->TransferLeadership(); }

  void RecordStop(Callback on_done) override {
    const bool has_peers = state_.feature_level >= kFeatureLevelV06 && log_->GetVoterCount() > 1;
    if (!has_peers && !HasStoresAsBootWitnesses(state_, *log_)) return on_done();
    log_->RecordStop(std::move(on_done));
  }

  void ReportMetrics(MetricSink& sink) override {
    // Measuring serializes the state, so it is repeated less often as the state grows.
    if (node_.loop.GetTime() >= next_measurement_time_) {
      state_bytes_ = SaveState(state_, workers_).size();
      next_measurement_time_ =
          node_.loop.GetTime() + kMeasurementDelayPerByte * static_cast<int64_t>(state_bytes_);
    }
    sink.AddGauge("metadata_state_bytes", "The size of a snapshot of the global state.", {},
                  static_cast<double>(state_bytes_));
    sink.AddGauge("metadata_leader", "1 if this server leads, otherwise 0.", {},
                  IsLeader() ? 1 : 0);
    ReportStateMetrics(state_, sink);
    if (leader_) ReportClusterMetrics(leader_->DescribeCluster(), sink);
  }

 private:
  std::string ApplyCommand(std::string_view bytes) override {
    ArenaMessage<pb::Command> arena;
    pb::Command& command = *arena;
    ExitOnError(ParseCommand(bytes, command));
    const pb::CommandResult result = petal::ApplyCommand(state_, command);
    if (leader_ && !state_.terms.empty() && state_.terms.back().epoch() == state_.epoch)
      leader_->SendTermToServers();
    // A recovery keeps a snapshot whose commit the stores have missed.
    const bool commits_snapshot =
        command.owner().request().action() == pb::OwnerRequest::COMMIT_SNAPSHOT;
    // `log_` is null while the stored commands are replayed.
    if (log_ && log_->IsProven() && !commits_snapshot)
      options_.change_witness->RecordCommand(state_);
    if (command.admin().request().has_revoke_credentials()) {
      node_.revocations.Add(state_.revoked_serials);
    }
    return result.SerializeAsString();
  }

  std::string SaveSnapshot() const override { return SaveState(state_, workers_); }

  void RestoreSnapshot(std::string_view snapshot) override {
    PETAL_CHECK(leader_ == nullptr);
    StatusOr<GlobalState> state = RestoreState(snapshot, workers_);
    ExitOnError(state.status());
    state_ = *std::move(state);
    node_.revocations.Add(state_.revoked_serials);
  }

  void OnLeadershipChanged(bool is_leader) override {
    spdlog::info("{} at epoch {}", is_leader ? "leading" : "no longer leading", state_.epoch);
    leader_.reset();
    if (!is_leader || is_superseded_) return;
    leader_ = std::make_unique<Leader>(node_, workers_, state_, *log_, member_levels_,
                                       options_.get_unix_time_ms,
                                       [this](Channel& channel) { listener_.Disconnect(channel); });
    leader_->CheckChangeWitness(*options_.change_witness);
    pb::Request announcement;
    announcement.set_announce_leader(options_.address);
    listener_.NotifyNodes(announcement);
  }

  bool IsClusterAddress(const std::string& address) const {
    return address == log_->GetLeaderAddress() ||
           std::any_of(state_.stores.begin(), state_.stores.end(),
                       [&](const auto& entry) { return entry.second.record.address() == address; });
  }

  ChannelList ListAnnouncementChannels() const {
    ChannelList channels = transport_.ListChannels();
    for (const pb::Role role : {pb::ROLE_GATEWAY, pb::ROLE_STORAGE})
      std::ranges::copy(listener_.ListChannels(role), std::back_inserter(channels));
    return channels;
  }

  Channel::Handlers CreateHandlers() {
    const auto on_frame = [this](Channel& channel, FrameType type, ByteSpan body) {
      if (type == FrameType::kPaxos && channel.GetPeer().role() == pb::ROLE_METADATA) {
        member_levels_[channel.GetPeer().name()] = channel.GetPeer().feature_level();
        // Its answers would make it a voter before it finds that it cannot apply the log.
        if (leader_ && channel.GetPeer().feature_level() < state_.feature_level) {
          return spdlog::warn("metadata server {} does not support feature level {}; upgrade it",
                              channel.GetPeer().name(), state_.feature_level);
        }
        channel.GetPeer().feature_level() < kFeatureLevelV06
            ? log_->ReceiveLegacyMessage(AsStringView(body))
            : log_->ReceiveMessage(AsStringView(body));
      }
    };
    const auto on_closed = [this](Channel& channel, const Status&) {
      if (leader_) leader_->HandleClosedChannel(channel);
      const std::string& peer = channel.GetPeer().name();
      if (channel.GetPeer().role() == pb::ROLE_METADATA && peer == log_->GetLeaderAddress()) {
        transport_.CheckMember(peer);
      }
    };
    return {.on_request = [this](Channel& channel,
                                 const pb::Request& request) { HandleRequest(channel, request); },
            .on_frame = on_frame,
            .on_closed = on_closed};
  }

  // Storage servers would otherwise alternate between this group and its successor.
  void StopLeadingIfSuperseded(const Channel& channel, const pb::RegisterServer& registration) {
    if (!leader_ || channel.GetPeer().role() != pb::ROLE_STORAGE ||
        !IsBeforeRecovery(state_.epoch, GetWitnessedEpoch(state_, registration))) {
      return;
    }
    MarkCovered("metadata.group_superseded");
    spdlog::critical(
        "`petal metadata recover` has replaced this group; restart this server with an empty data "
        "directory");
    is_superseded_ = true;
    leader_.reset();
  }

  void HandleRequest(Channel& channel, const pb::Request& request) {
    StopLeadingIfSuperseded(channel, request.register_server());
    if (request.has_find_leader()) {
      pb::Response response;
      response.mutable_leader_hint()->set_is_leader(IsLeader());
      response.mutable_leader_hint()->set_leader_address(log_->GetLeaderAddress());
      if (log_->GetLeaderAddress().empty())
        *response.mutable_leader_hint()->mutable_announced_servers() =
            announced_servers_.ListServers();
      const auto& serials = state_.revoked_serials;
      if (request.find_leader().has_revocation_count() &&
          request.find_leader().revocation_count() < serials.size()) {
        response.mutable_leader_hint()->mutable_revoked_serials()->Add(serials.begin(),
                                                                       serials.end());
      }
      channel.Respond(request.id(), std::move(response));
    } else if (request.has_list_revocations()) {
      pb::Response response;
      response.mutable_admin()->mutable_revoked_serials()->Add(state_.revoked_serials.begin(),
                                                               state_.revoked_serials.end());
      channel.Respond(request.id(), std::move(response));
    } else if (request.has_witnessed_change() && channel.GetPeer().role() == pb::ROLE_METADATA) {
      options_.change_witness->RecordPeerPosition(state_, request.witnessed_change());
      if (leader_) leader_->CheckChangeWitness(*options_.change_witness);
    } else if (request.has_announce_server() && channel.GetPeer().role() == pb::ROLE_STORAGE) {
      announced_servers_.AddServer(channel.GetPeer().name(), request.announce_server());
      forwarder_.AddServer(channel.GetPeer().name(), request.announce_server());
      channel.Respond(request.id(), pb::Response());
    } else if (request.has_watch_server() &&
               std::ranges::count(kForwardingRoles, channel.GetPeer().role()) != 0) {
      forwarder_.HandleRequest(channel, request);
    } else if (leader_) {
      leader_->HandleRequest(channel, request);
    } else if (request.has_suspect() && channel.GetPeer().role() == pb::ROLE_GATEWAY &&
               request.id() == 0) {
      log_->ReportSilentLeader(request.suspect().address());
    } else {
      channel.Respond(request.id(), absl::UnavailableError("the metadata server no longer leads"));
    }
  }

  MetadataOptions options_;
  Node node_;
  mutable ThreadPool workers_{options_.worker_count};
  GlobalState state_;
  AnnouncedServers announced_servers_{node_.loop};
  AnnouncementForwarder forwarder_{
      node_.loop,
      {.list_channels = [this] { return ListAnnouncementChannels(); },
       .get_leader_name = [this] { return log_->GetLeaderAddress(); }}};
  bool is_superseded_ = false;
  MemberFeatureLevels member_levels_;
  size_t state_bytes_ = 0;
  Time next_measurement_time_;
  PaxosTransport transport_;
  ChannelListener listener_;
  std::unique_ptr<paxos::ReplicatedLog> log_;
  std::unique_ptr<Leader> leader_;
};

}  // namespace

StatusOr<std::unique_ptr<MetadataServer>> MetadataServer::Start(EventLoop& loop, Network& network,
                                                                paxos::Storage& storage,
                                                                MetadataOptions options) {
  auto server = std::make_unique<MetadataNode>(loop, network, std::move(options));
  PETAL_RETURN_IF_ERROR(server->Start(storage));
  return std::unique_ptr<MetadataServer>(std::move(server));
}

}  // namespace petal
