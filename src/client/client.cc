#include "client/client.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/coverage.h"
#include "client/clock_monitor.h"
#include "client/export_table.h"
#include "client/routing/gateway_proxy.h"
#include "client/routing/standby_connector.h"
#include "client/routing/suspect_reporter.h"
#include "client/saved_client.pb.h"
#include "client/saved_context.h"
#include "client/session_table.h"
#include "client/stuck_segments.h"
#include "protocol/load_report.h"
#include "protocol/peer_probe.h"

namespace petal {
namespace {

// The leader closes the session of a gateway whose request is too large. The last problems
// therefore lose their details, and are then omitted.
void LimitProblems(pb::GatewayHeartbeat& heartbeat) {
  constexpr int kMaxProblemCount = 1024;
  constexpr int kMaxDetailCount = 64;
  constexpr size_t kMaxDetailLength = 300;
  auto& problems = *heartbeat.mutable_problems();
  while (problems.size() > kMaxProblemCount) problems.RemoveLast();
  for (int index = 0; index < problems.size(); ++index) {
    std::string& detail = *problems[index].mutable_detail();
    detail.resize(std::min(detail.size(), index < kMaxDetailCount ? kMaxDetailLength : 0));
  }
}

// Keeps the session with the leader, and connects the parts of a client.
class ClientNode final : public Client,
                         private LeaderLink::Delegate,
                         private LinkMonitor::Delegate,
                         private SecondServerWatch::Delegate {
 public:
  ClientNode(EventLoop& loop, Network& network, ClientOptions options)
      : options_(std::move(options)),
        node_{loop, network, options_.cluster, pb::ROLE_GATEWAY, options_.name},
        context_(node_, *this, *this, options_.shifts_reads, options_.allows_polling),
        leader_(node_, *this) {
    node_.revocations.Add(options_.revoked_serials);
    if (!options_.is_successor) StartTasks();
  }

  std::shared_ptr<Disk> FindDisk(const std::string& name) override {
    return exports_.FindDisk(name);
  }

  std::vector<std::string> ListDisks() const override { return exports_.ListDisks(); }

  void WaitUntilReady(Callback on_ready) override {
    if (leader_.GetEpoch() != 0) return context_.Post(std::move(on_ready));
    ready_callbacks_.push_back(std::move(on_ready));
  }

  void SetExportsCallback(Callback on_changed) override {
    on_exports_changed_ = std::move(on_changed);
  }

  const pb::Attachment& GetAttachment(const std::string& name) const override {
    return exports_.GetAttachment(name);
  }

  const std::set<std::string>& GetHeldNames() const override { return exports_.GetHeldNames(); }
  void SetEndpointCallback(EndpointCallback describe_endpoint) override {
    exports_.SetEndpointCallback(std::move(describe_endpoint));
  }

  void SetRecordedClientsCallback(RecordedClientsCallback list_clients) override {
    exports_.SetRecordedClientsCallback(std::move(list_clients));
  }

  void SetServingCallback(ServingCallback check_serving) override {
    exports_.SetServingCallback(std::move(check_serving));
  }

  void SetDetachCallback(absl::AnyInvocable<void(const Disk&)> on_detached) override {
    exports_.SetDetachCallback(std::move(on_detached));
  }

  void ReportMetrics(MetricSink& sink) override {
    for (const auto& [id, statistics] : context_.GetStatistics()) {
      // A deleted disk's name may have been reused while its session ends.
      if (!sessions_.GetSessions().at(id).GetView().exports().empty())
        statistics.Report(sink, options_.name);
    }
  }

  Status CheckNotRevoked(const Identity& credential) const override {
    return node_.revocations.Check(credential);
  }

  void SetRevocationCallback(Callback on_revoked) override { on_revoked_ = std::move(on_revoked); }

  Status CheckSavable() const override {
    if (leader_.GetEpoch() == 0) return absl::FailedPreconditionError("it is not registered");
    if (!sessions_.HasMismatchedDisk()) return absl::OkStatus();
    return absl::FailedPreconditionError("a metadata recovery has replaced one of its disks");
  }

  bool HasRestoredRequests() override {
    return std::ranges::any_of(sessions_.GetSessions(), [](const auto& entry) {
      return entry.second.HasRestoredRequests();
    });
  }

  std::vector<std::string> ListConnectedServers() const override {
    return petal::ListConnectedServers(context_);
  }

  Status ConnectToServers(const std::vector<std::string>& addresses) override {
    return petal::ConnectToServers(context_, addresses);
  }

  std::vector<WritePayload> ListPayloads() override {
    std::vector<WritePayload> payloads;
    for (const auto& [id, session] : sessions_.GetSessions()) session.ListPayloads(payloads);
    return payloads;
  }

  void SetPayloadStore(PayloadStore* store) override { context_.SetPayloadStore(store); }

  void SaveState(pb::SavedClient& saved) override {
    while (context_.RunPostedCallbacks()) {
    }
    pb::MapUpdate& cluster = *saved.mutable_cluster();
    leader_.SaveClusterState(cluster);
    cluster.set_installation_id(last_update_.installation_id);
    cluster.set_term_id(last_update_.term_id);
    SaveContext(context_, saved);
    clock_monitor_.SaveState(saved);
    for (const std::string& name : exports_.GetHeldNames()) saved.add_held_names(name);
    saved.set_highest_epoch(sessions_.GetHighestEpoch());
    saved.set_read_lease_ns(node_.GetTiming().read_lease.count());
    for (const auto& [id, session] : sessions_.GetSessions())
      session.SaveState(*saved.add_sessions());
  }

  Status RestoreState(pb::SavedClient& saved) override {
    const pb::MapUpdate& cluster = saved.cluster();
    if (cluster.feature_level() > node_.cluster.max_feature_level) {
      return absl::FailedPreconditionError(fmt::format(
          "this release does not support the cluster's feature level {}", cluster.feature_level()));
    }
    leader_.ApplyClusterState(cluster);
    last_update_ = {cluster.installation_id(), cluster.epoch(), cluster.term_id()};
    sessions_.RecordEpoch(saved.highest_epoch());
    LimitReadLease(saved.read_lease_ns());
    RestoreContext(saved, context_);
    clock_monitor_.RestoreState(saved);
    for (const std::string& name : saved.held_names()) exports_.RestoreHold(name);
    for (pb::SavedSession& saved_session : *saved.mutable_sessions()) {
      DiskSession& session =
          sessions_.AddSession(saved_session.id(), saved_session.segments_size());
      session.RestoreState(saved_session);
      exports_.AddExports(session);
    }
    return absl::OkStatus();
  }

  void ResumeRestoredRequests() override {
    for (auto& [id, session] : sessions_.GetSessions()) session.ResumeRestoredRequests();
    StartTasks();
  }

 private:
  void StartTasks() {
    leader_.Start();
    sessions_.StartPeriodicWork();
  }

  // A lease that outlasted the leader's wait would allow stale reads after a takeover.
  void LimitReadLease(uint64_t nanoseconds) {
    Duration& read_lease = node_.cluster.timing.read_lease;
    read_lease = Duration(std::min<uint64_t>(read_lease.count(), nanoseconds));
  }

  Task<Status> Register(Channel& channel) override {
    is_new_session_ = true;
    // Each thread reports every disk, since the first registration ends all earlier generations.
    PETAL_CO_RETURN_IF_ERROR(co_await ReportEarlierWatermarks(channel, unreported_watermarks_));
    pb::Request request;
    pb::RegisterGateway& registration = *request.mutable_register_gateway();
    registration.set_name(options_.name);
    registration.set_instance(options_.instance_id);
    registration.mutable_exited_instances()->Add(options_.exited_instance_ids.begin(),
                                                 options_.exited_instance_ids.end());
    registration.set_uri_template(options_.uri_template);
    registration.set_shard_index(options_.shard_index);
    registration.set_shard_count(options_.shard_count);
    registration.set_highest_epoch(sessions_.GetHighestEpoch());
    registration.mutable_last_update()->set_epoch(last_update_.epoch);
    registration.mutable_last_update()->set_term_id(last_update_.term_id);
    if (sessions_.GetHighestEpoch() == 0)
      registration.set_installation_id(last_update_.installation_id);
    registration.set_update_installation_id(last_update_.installation_id);
    registration.set_was_refused(leader_.WasRefused());
    const CallResult result = co_await channel.Call(request, LeaderLink::kRegistrationTimeout);
    if (absl::IsAlreadyExists(result.status())) {
      MarkCovered("client.superseded");
      ApplyDiskViews(pb::MapUpdate());
    }
    PETAL_CO_RETURN_IF_ERROR(result.status());
    if (result->read_lease_ns() != 0) LimitReadLease(result->read_lease_ns());
    // Only the registration compares the histories. A leader with an old state ignores the reports.
    for (const pb::EarlierWatermarks& report : std::exchange(unreported_watermarks_, {}))
      options_.watermark_store->RetireArray(report.instance(),
                                            report.watermarks(0).segment().disk(),
                                            options_.earlier_update.installation_id);
    co_return absl::OkStatus();
  }

  pb::Request BuildHeartbeat() override {
    pb::Request request;
    request.mutable_gateway_heartbeat()->set_applied_epoch(leader_.GetEpoch());
    request.mutable_gateway_heartbeat()->set_server_sample_size(
        standby_connector_.GetServerSampleSize());
    for (const auto& [id, session] : sessions_.GetSessions()) {
      session.AddProblems(*request.mutable_gateway_heartbeat());
    }
    request.mutable_gateway_heartbeat()->set_has_sole_copy(
        context_.GetSecondServerWatch().HasRecentSoleCopy());
    exports_.AddProblems(*request.mutable_gateway_heartbeat());
    LimitProblems(*request.mutable_gateway_heartbeat());
    AddStuckSegments(sessions_.GetSessions(), node_.loop, *request.mutable_gateway_heartbeat());
    return request;
  }

  void HandleHeartbeatResponse(const pb::Response& response) override {
    if (response.has_server_sample()) standby_connector_.SetServerSample(response.server_sample());
    for (const std::string& address : response.last_server_addresses())
      context_.GetLink(address).SendPing();
    context_.GetSecondServerWatch().SetReport(response.has_server_reachability()
                                                  ? std::optional(response.server_reachability())
                                                  : std::nullopt);
  }

  void HandleAnnouncedServer(const AnnouncedServer& server) override {
    context_.GetSecondServerWatch().AddAnnouncedServer(server);
  }

  void HandleForwardedServer(const AnnouncedServer& server) override {
    HandleAnnouncedServer(server);
  }

  void RequestServerReport() override { leader_.RequestHeartbeat(); }

  void CompleteHeldWrites() override { sessions_.CompleteHeldWrites(); }

  void ApplyUpdate(const pb::MapUpdate& update) override {
    if (options_.save_revocations && !update.revoked_serials().empty()) {
      options_.save_revocations(node_.revocations.GetSerials());
    }
    sessions_.RecordEpoch(update.epoch());
    last_update_ = {update.installation_id(), update.epoch(), update.term_id()};
    if (options_.save_update_position && update.installation_id() != 0) {
      options_.save_update_position(last_update_);
    }
    sessions_.ApplySegmentViews(update);
    ApplyDiskViews(update);
    if (std::exchange(is_new_session_, false)) exports_.ReleaseAllEndpoints();
    if (on_revoked_ && !update.revoked_serials().empty()) context_.Post([this] { on_revoked_(); });
    for (Callback& on_ready : std::exchange(ready_callbacks_, {}))
      context_.Post(std::move(on_ready));
  }

  void ApplyDiskViews(const pb::MapUpdate& update) {
    const DiskViews views = sessions_.ListChangedViews(update);
    if (views.empty()) return;

    exports_.RemoveExports(views);
    for (const auto& [id, view] : views) {
      DiskSession& session = sessions_.GetSessions().at(id);
      session.ApplyDiskView(*view);
      exports_.AddExports(session);
    }
    if (on_exports_changed_) on_exports_changed_();
    // An attach command waits for this.
    leader_.RequestHeartbeat();
  }

  void HandleLeaderRequest(Channel& channel, const pb::Request& request) override {
    Responder responder(channel, request);
    if (request.has_get_endpoint())
      return responder.Send(exports_.DescribeEndpoint(request.get_endpoint()));
    if (request.has_hold_endpoint())
      return responder.Send(exports_.HoldEndpoint(request.hold_endpoint()));
    if (request.has_release_endpoint()) return exports_.ReleaseEndpoint(request.release_endpoint());
    if (request.has_measure_load()) {
      return tasks_.Spawn(AnswerMeasureLoad(
          node_.loop, request.measure_load(), [this] { return exports_.SampleLoad(); },
          std::move(responder)));
    }
    if (request.has_relay_call())
      return proxy_.ForwardCall(request.relay_call(), std::move(responder));
    if (request.has_list_owned_segments())
      return responder.Send(sessions_.ListOwnedSegments(request.list_owned_segments()));
    if (request.has_seal_owned_segments())
      responder.Send(sessions_.SealSegments(request.seal_owned_segments()));
  }

  void HandleReply(const IoReply& reply, ByteSpan payload) override {
    sessions_.HandleReply(reply, payload);
  }

  ChannelList ListTunnelProxies() override {
    ChannelList channels;
    for (const auto& [address, link] : context_.GetLinks()) {
      if (link.GetChannel()) channels.push_back(link.GetChannel());
    }
    return channels;
  }

  std::unique_ptr<Stream> ConnectForServer(const std::string& address) override {
    return proxy_.ConnectForServer(address);
  }

  void HandleServerRequest(Channel& channel, const pb::Request& request) override {
    if (request.has_clock_report()) {
      if (clock_monitor_.DetectLag(channel.GetPeer().name(), request.clock_report()))
        sessions_.VoidLeases();
      return;
    }
    if (request.has_watch_server())
      return leader_.GetAnnouncementForwarder().HandleRequest(channel, request);
    Responder responder(channel, request);
    if (request.has_find_path())
      return proxy_.AnswerPathQuery(request.find_path(), std::move(responder));
    if (request.has_relay_call()) proxy_.ForwardCall(request.relay_call(), std::move(responder));
  }

  void HandleLinkLoss(ServerLink& link) override {
    for (auto& [id, session] : sessions_.GetSessions()) session.HandleLinkLoss(link);
  }

  ServerRouter::Usage GetUsage(const std::string& address) override {
    return context_.GetSecondServerWatch().NeedsPathSearch(address)
               ? ServerRouter::Usage::kInWriteSet
               : GetSegmentUsage(address);
  }

  ServerRouter::Usage GetSegmentUsage(const std::string& address) {
    auto usage = ServerRouter::Usage::kNone;
    for (auto& [id, session] : sessions_.GetSessions()) {
      for (uint32_t index = 0; index < session.GetSegmentCount(); ++index) {
        const SegmentView& view = session.FindSegment(index)->GetView();
        for (const ReplicaEntry& entry : view.config.replicas) {
          if (view.GetAddress(entry) != address) continue;
          if (entry.IsInWriteSet() || proxy_.HasRecentFailure(address) ||
              standby_connector_.IsAwaited(address))
            return ServerRouter::Usage::kInWriteSet;
          usage = ServerRouter::Usage::kOffline;
        }
      }
    }
    return usage;
  }

  Task<bool> IsDeclaredDown(std::string address) override {
    const std::shared_ptr<Channel> channel = leader_.GetChannel();
    if (!channel) co_return false;
    const pb::Request request = MakeProbe(address);
    const CallResult result = co_await channel->Call(request, node_.GetTiming().probe_timeout);
    co_return result.ok() && !result->is_reachable();
  }

  void ReportSuspect(Suspicion suspicion) override {
    // Other gateways may still use a server that this one only watches.
    if (context_.GetSecondServerWatch().IsWatching(suspicion.address) &&
        GetSegmentUsage(suspicion.address) != ServerRouter::Usage::kInWriteSet)
      return;
    suspect_reporter_.Report(std::move(suspicion));
  }

  const ClientOptions options_;
  std::vector<pb::EarlierWatermarks> unreported_watermarks_ = options_.earlier_watermarks;
  Node node_;
  ClientContext context_;
  LeaderLink leader_;
  SuspectReporter suspect_reporter_{node_, leader_};
  GatewayProxy proxy_{context_, node_.network, leader_};
  UpdatePosition last_update_ = options_.earlier_update;
  SessionTable sessions_{context_, leader_, options_, last_update_};
  StandbyConnector standby_connector_{context_, leader_, sessions_.GetSessions(),
                                      options_.known_servers.get()};
  ClockMonitor clock_monitor_{node_};
  ExportTable exports_{context_};
  std::vector<Callback> ready_callbacks_;
  // True from a registration until its first update.
  bool is_new_session_ = false;
  Callback on_exports_changed_;
  Callback on_revoked_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<Client> Client::Start(EventLoop& loop, Network& network, ClientOptions options) {
  return std::make_unique<ClientNode>(loop, network, std::move(options));
}

}  // namespace petal
