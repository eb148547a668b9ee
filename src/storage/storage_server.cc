#include "storage/storage_server.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "blockstore/index_loading.h"
#include "protocol/channel_listener.h"
#include "protocol/conversions.h"
#include "protocol/leader_link.h"
#include "protocol/load_report.h"
#include "protocol/problem_kinds.h"
#include "storage/clock_reporter.h"
#include "storage/device_changer.h"
#include "storage/gateway_connection.h"
#include "storage/peer_prober.h"
#include "storage/recovery_records.h"
#include "storage/repair/repair_source.h"
#include "storage/replica/replica.h"
#include "storage/replica/snapshot_requests.h"
#include "storage/replica/tail_verifier.h"
#include "storage/revocation_poller.h"
#include "storage/scrub/replica_comparison.h"
#include "storage/scrub/scrubber.h"
#include "storage/server_announcer.h"
#include "storage/store_metrics.h"
#include "storage/store_set.h"
#include "storage/write_limit_updater.h"

namespace petal {
namespace {

constexpr Duration kHealthCheckInterval = 100ms;
constexpr Duration kSweepInterval = 5s;
constexpr Duration kDiskUsageInterval = 5s;
constexpr Duration kHandOverPollInterval = 5ms;
constexpr Duration kFinalScrubTimeout = 250ms;

class StorageNode final : public StorageServer,
                          private LeaderLink::Delegate,
                          private DeviceChanger::Delegate {
 public:
  StorageNode(EventLoop& loop, Network& network, DeviceHost& host,
              std::vector<StorageDevice> devices, StorageOptions options)
      : options_(std::move(options)),
        host_(host),
        node_{loop, network, options_.cluster, pb::ROLE_STORAGE, options_.name},
        context_{node_, options_, peers_, [this] { leader_.RequestHeartbeat(); }},
        stores_(context_, std::move(devices)),
        listener_(
            node_, [this](Channel& channel) { return AcceptPeer(channel); },
            [this](const std::string& address) {
              return stores_.IsKnownAddress(address) || prober_.IsVerified(address);
            }),
        leader_(node_, *this) {}

  Status Start() {
    PETAL_RETURN_IF_ERROR(listener_.Listen(
        options_.listen_address.empty() ? options_.address : options_.listen_address));
    for (const auto& store : stores_.GetStores()) PETAL_RETURN_IF_ERROR(store->BeginBoot());
    tasks_.Spawn(Run());
    return absl::OkStatus();
  }

  void HandOver(Callback on_done) override { tasks_.Spawn(RunHandOver(std::move(on_done))); }
  void RecordStop(Callback on_done) override { tasks_.Spawn(RunStop(std::move(on_done))); }

  void ReportMetrics(MetricSink& sink) override {
    for (const auto& store : stores_.GetStores()) ReportStoreMetrics(*store, sink);
  }

 private:
  // A registered boot must be on the device, or the next one would look like a rollback.
  Task<> FinishBoot(LocalStore& store) {
    ++booting_count_;
    const Status status = co_await store.WaitDurable();
    --booting_count_;
    if (store.IsRetired()) co_return;
    store.GetMonitor().CheckHealth();
    if (!status.ok()) device_changer_.HandleRegistration(store, status);
    if (!status.ok()) co_return;
    store.GetProperties().StartHostCounter();
    booted_stores_.push_back(&store);
    leader_.RegisterAgain();
  }

  StatusOr<LocalStore*> AddStore(StorageDevice device) override {
    if (is_stopping_) return absl::UnavailableError("the server is stopping");
    LocalStore& store = stores_.AddStore(std::move(device));
    if (Status status = store.BeginBoot(); !status.ok()) {
      stores_.RetireStore(store);
      return status;
    }
    recovery_records_.AddStore(store);
    tasks_.Spawn(FinishBoot(store));
    return &store;
  }

  void RetireStore(LocalStore& store) override {
    std::erase(booted_stores_, &store);
    stores_.RetireStore(store);
    leader_.RegisterAgain();
  }

  Task<> Run() {
    for (const auto& store : stores_.GetStores()) tasks_.Spawn(FinishBoot(*store));
    // A device that hangs joins later, if it recovers.
    const Time deadline = node_.loop.GetTime() + node_.GetTiming().device_timeout;
    while (booting_count_ != 0 && node_.loop.GetTime() < deadline) co_await Sleep(node_.loop, 1ms);
    tasks_.Spawn(announcer_.LoadTargets());
    leader_.Start();
    tasks_.Spawn(PollRevocations(node_, leader_, stores_.GetKnownAddresses(),
                                 [this] { recovery_records_.SaveRevocations(); }));

    Time sweep_time = node_.loop.GetTime() + kSweepInterval;
    while (true) {
      const Time sleep_time = node_.loop.GetTime();
      co_await Sleep(node_.loop, kHealthCheckInterval);
      // After a pause of the process, completions are waiting and their operations look overdue.
      if (node_.loop.GetTime() - sleep_time > 2 * kHealthCheckInterval) {
        co_await Sleep(node_.loop, kHealthCheckInterval);
      }
      for (LocalStore* store : booted_stores_) {
        store->GetMonitor().CheckHealth();
      }
      device_changer_.RetireForgottenStores();
      if (node_.loop.GetTime() < sweep_time) continue;
      sweep_time = node_.loop.GetTime() + kSweepInterval;
      for (LocalStore* store : booted_stores_) {
        store->Sweep(leader_.GetChannel() && store->GetId() != 0 ? leader_.GetEpoch() : 0);
      }
      recovery_records_.Sweep();
      peers_.CloseIdleConnections();
      prober_.CloseIdleConnections();
    }
  }

  Task<> RunHandOver(Callback on_done) {
    is_stopping_ = true;
    leader_.RequestHeartbeat();
    const auto is_needed = [](LocalStore* store) { return store->HasReplaceableReplica(); };
    bool has_warned = false;
    do {
      // The first pause also lets the heartbeat leave.
      co_await Sleep(node_.loop, kHandOverPollInterval);
      has_warned = has_warned || WarnOfOnlyCopies();
    } while (std::any_of(booted_stores_.begin(), booted_stores_.end(), is_needed));
    // The state in memory can still replace damaged metadata.
    const Time deadline = node_.loop.GetTime() + kFinalScrubTimeout;
    const std::vector<LocalStore*> stores = booted_stores_;
    for (LocalStore* store : stores) {
      if (store->GetId() != 0) co_await store->GetScrubber().ScrubMetadata(deadline);
    }
    node_.loop.StartTimer(Duration::zero(), std::move(on_done));
  }

  Task<> RunStop(Callback on_done) {
    for (const auto& store : stores_.GetStores()) store->GetProperties().EndBoot();
    const std::vector<LocalStore*> stores = booted_stores_;
    for (LocalStore* store : stores) {
      if (!store->GetHealth().ok()) continue;
      const Status status = co_await store->WaitDurable();
      status.IgnoreError();
    }
    if (const std::shared_ptr<Channel> channel = leader_.GetChannel()) {
      pb::Request request = BuildHeartbeat();
      request.mutable_server_heartbeat()->set_has_stopped(true);
      const CallResult result = co_await channel->Call(request, leader_.GetCallTimeout());
      result.IgnoreError();
    }
    node_.loop.StartTimer(Duration::zero(), std::move(on_done));
  }

  // Returns whether this server holds the only current copy of a segment.
  bool WarnOfOnlyCopies() const {
    size_t segment_count = 0;
    for (const LocalStore* store : booted_stores_) segment_count += store->CountOnlyCopies();
    if (segment_count == 0) return false;
    MarkCovered("storage.stop_with_only_copy");
    spdlog::warn(
        "this server holds the only current copy of {} segments; unless a peer finishes syncing "
        "first, their requests wait until it is started again",
        segment_count);
    return true;
  }

  Task<Status> Register(Channel& channel) override {
    pb::Request request;
    pb::RegisterServer& registration = *request.mutable_register_server();
    registration.set_name(options_.name);
    registration.set_rack(options_.rack);
    registration.set_address(options_.address);
    registration.set_first_thread_address(
        options_.first_thread_address.empty() ? options_.address : options_.first_thread_address);
    const DeviceInventory inventory = host_.ListDevices();
    registration.set_has_opened_all_devices(inventory.is_complete);
    std::set<std::string> uuids(inventory.store_uuids.begin(), inventory.store_uuids.end());
    for (const auto& store : stores_.GetStores()) uuids.insert(store->GetBlocks().GetUuid());
    registration.mutable_process_store_uuids()->Add(uuids.begin(), uuids.end());
    registration.set_highest_epoch(stores_.GetHighestEpoch());
    registration.set_process_epoch(stores_.GetProcessEpoch());
    registration.set_was_refused(leader_.WasRefused());
    const std::vector<LocalStore*> stores = booted_stores_;
    for (LocalStore* store : stores) {
      auto& description = *registration.add_stores() = store->GetProperties().DescribeBoot();
      description.set_has_failed(!store->GetHealth().ok());
    }
    const CallResult answer = co_await channel.Call(request, LeaderLink::kRegistrationTimeout);
    // An added device must not keep the others from registering.
    if (absl::IsAlreadyExists(answer.status()) || absl::IsInvalidArgument(answer.status())) {
      for (LocalStore* store : stores) device_changer_.HandleRegistration(*store, answer.status());
    }
    PETAL_CO_RETURN_IF_ERROR(answer.status());
    if (stores != booted_stores_) co_return absl::UnavailableError("the registration has changed");
    const pb::Response& response = *answer;
    const auto& results = response.server_registration().stores();
    if (results.size() != registration.stores_size()) {
      co_return absl::InvalidArgumentError("malformed registration");
    }
    // Disks in use keep serving beside metadata servers that were started empty.
    const auto is_accepted = [](const auto& result) { return result.refusal().empty(); };
    if (std::ranges::none_of(results, is_accepted) && !results.empty() &&
        std::ranges::any_of(booted_stores_, &LocalStore::GetId)) {
      co_return absl::FailedPreconditionError("every device is refused: " + results[0].refusal());
    }
    announcer_.SetTargets(response);
    store_refusals_.clear();
    for (int i = 0; i < results.size(); ++i) {
      ApplyRegistration(*stores[i], results[i], response.server_registration().installation_id());
    }
    disk_usage_time_ = {};
    co_return absl::OkStatus();
  }

  void ApplyRegistration(LocalStore& store, const pb::ServerRegistration::Store& result,
                         uint64_t installation_id) {
    store.GetProperties().SetRegistration(result.id(), result.incarnation(),
                                          result.is_rolled_back());
    store.GetProperties().SetInstallationId(installation_id);
    if (result.id() != 0) return device_changer_.HandleRegistration(store, absl::OkStatus());
    const std::string removal(kRemovedStoreMessage);
    const std::string& refusal = result.refusal();
    device_changer_.HandleRegistration(
        store, absl::FailedPreconditionError(refusal.empty() ? "it " + removal : refusal));
    if (store.IsRetired()) return;
    const std::string& label = store.GetDevice().label;
    if (refusal.empty()) return spdlog::error("device {} {}", label, removal);
    store_refusals_[label] = refusal;
    spdlog::error("device {} is not used: {}", label, refusal);
  }

  void ReportUnusableDevices(pb::ServerHeartbeat& heartbeat) const {
    for (const auto& [label, reason] : store_refusals_) {
      AddProblemReport(heartbeat, ProblemKind::kDeviceUnusable, reason).set_device(label);
    }
    const DeviceInventory inventory = host_.ListDevices();
    for (const auto& [label, reason] : inventory.failures) {
      AddProblemReport(heartbeat, ProblemKind::kDeviceUnusable, reason).set_device(label);
    }
  }

  pb::Request BuildHeartbeat() override {
    write_limits_.RecordHeartbeat();
    const Time now = node_.loop.GetTime();
    const bool includes_disk_usage = now >= disk_usage_time_;
    if (includes_disk_usage) disk_usage_time_ = now + kDiskUsageInterval;
    pb::Request request;
    pb::ServerHeartbeat& heartbeat = *request.mutable_server_heartbeat();
    heartbeat.set_is_stopping(is_stopping_);
    heartbeat.set_applied_epoch(leader_.GetEpoch());
    ReportUnusableDevices(heartbeat);
    for (LocalStore* store : booted_stores_) {
      if (store->GetId() != 0) *heartbeat.add_stores() = store->BuildHeartbeat(includes_disk_usage);
    }
    return request;
  }

  void HandleHeartbeatResponse(const pb::Response& response) override {
    write_limits_.ApplyLimits(response.write_limits());
    announcer_.SetTargets(response);
  }

  void HandleAnnouncedServer(const AnnouncedServer& server) override {
    announcer_.GetReceivedAnnouncements().AddServer(server.server(), server.address());
  }

  void ApplyUpdate(const pb::MapUpdate& update) override {
    stores_.ApplyUpdate(update);
    peers_.SetViewKey(update.view_key());
    recovery_records_.ApplyUpdate(update);
  }

  StatusOr<Channel::Handlers> AcceptPeer(Channel& channel) {
    const auto on_request = [this](Channel& self, const pb::Request& request) {
      if (request.has_find_path())
        return leader_.AnswerPathQuery(request.find_path(), Responder(self, request));
      if (request.has_watch_server())
        return leader_.GetAnnouncementForwarder().HandleRequest(self, request);
      if (self.GetPeer().role() != pb::ROLE_STORAGE) return HandleLeaderRequest(self, request);
      if (!request.has_announce_server())
        return HandlePeerRequest(request, Responder(self, request));
      announcer_.GetReceivedAnnouncements().AddServer(self.GetPeer().name(),
                                                      request.announce_server());
      Responder(self, request).SendStatus(absl::OkStatus());
    };
    switch (channel.GetPeer().role()) {
      case pb::ROLE_GATEWAY: {
        Channel::Handlers handlers = GatewayConnection::CreateHandlers(stores_, channel);
        AddClockReports(node_, handlers);
        handlers.on_request = std::bind_front(&StorageNode::HandleGatewayRequest, this);
        handlers.on_tunnel = std::bind_front(&StorageNode::ConnectForGateway, this);
        return handlers;
      }
      case pb::ROLE_STORAGE:
      case pb::ROLE_METADATA:
        return Channel::Handlers{
            .on_request = on_request,
            .on_tunnel = std::bind_front(&LeaderLink::ConnectForPeer, &leader_)};
      default:
        return absl::UnauthenticatedError(
            "this is a storage server; check the metadata addresses in the configuration file");
    }
  }

  ChannelList ListTunnelProxies() override { return listener_.ListChannels(pb::ROLE_GATEWAY); }

  ChannelList ListAnnouncementPeers() override {
    ChannelList channels = announcer_.ListChannels();
    for (const pb::Role role : {pb::ROLE_GATEWAY, pb::ROLE_STORAGE})
      std::ranges::copy(listener_.ListChannels(role), std::back_inserter(channels));
    return channels;
  }

  // A gateway that reaches this server only through a relay extends other servers' tunnels to it.
  std::unique_ptr<Stream> ConnectForGateway(const std::string& address) {
    return address == options_.address ? node_.network.ConnectTransport(address)
                                       : leader_.ConnectForPeer(address);
  }

  void HandleGatewayRequest(Channel& channel, const pb::Request& request) {
    if (request.has_find_path()) {
      announcer_.ForwardAnnouncements(channel);
      return leader_.AnswerPathQuery(request.find_path(), Responder(channel, request));
    }
    if (request.has_watch_server())
      return leader_.GetAnnouncementForwarder().HandleRequest(channel, request);
    if (request.has_request_space()) {
      return write_limits_.ForwardSpaceRequest(channel.GetPeer().name(), request,
                                               Responder(channel, request));
    }
    if (request.has_check_devices()) {
      pb::Response response;
      response.set_has_working_device(std::ranges::any_of(
          booted_stores_, [](const LocalStore* store) { return store->GetHealth().ok(); }));
      return Responder(channel, request).Send(std::move(response));
    }
    if (!request.has_probe()) return HandleRelayedRequest(channel, request);
    const std::string& address = request.probe().address();
    prober_.AnswerProbe(request.probe(),
                        stores_.IsKnownAddress(address) ||
                            announcer_.GetReceivedAnnouncements().HasAddress(address),
                        Responder(channel, request));
  }

  void HandleRelayedRequest(Channel& channel, const pb::Request& request) {
    Responder responder(channel, request);
    const StatusOr<pb::Request> relayed =
        stores_.OpenRelayedRequest(request.relayed_request(), responder);
    if (!relayed.ok() || relayed->has_ping()) return responder.SendStatus(relayed.status());
    if (relayed->has_list_missed() || relayed->has_list_tail() || relayed->has_fetch_records()) {
      return HandlePeerRequest(*relayed, std::move(responder), channel.GetPeer().name());
    }
    DispatchLeaderRequest(channel, *relayed, std::move(responder));
  }

  void HandleLeaderRequest(Channel& channel, const pb::Request& request) override {
    DispatchLeaderRequest(channel, request, Responder(channel, request));
  }

  void DispatchLeaderRequest(const Channel& channel, const pb::Request& request,
                             Responder responder) {
    if (request.has_seal()) {
      tasks_.Spawn(SealReplicas(request.seal(), std::move(responder)));
    } else if (request.has_catch_up()) {
      const pb::CatchUp& catch_up = request.catch_up();
      Replica* replica = stores_.FindReplica(catch_up.store(), Decode(catch_up.segment()));
      if (replica != nullptr) replica->StartCatchUp(catch_up, std::move(responder));
    } else if (request.has_probe()) {
      prober_.AnswerProbe(request.probe(), /*is_verified=*/true, std::move(responder));
    } else if (request.has_test_store()) {
      LocalStore* store = stores_.FindStore(request.test_store());
      if (store == nullptr || !store->GetHealth().ok()) return;
      store->GetMonitor().StartTest(
          [responder = std::move(responder)](const Status& status) mutable {
            responder.SendStatus(status);
          });
    } else if (request.has_measure_queue()) {
      LocalStore* store = stores_.FindStore(request.measure_queue());
      if (store != nullptr) responder.Send(store->GetMonitor().MeasureQueue());
    } else if (request.has_scrub()) {
      LocalStore* store = stores_.FindStore(request.scrub().store());
      if (store != nullptr)
        store->GetScrubber().HandleRequest(request.scrub(), std::move(responder));
    } else if (request.has_measure_snapshots()) {
      tasks_.Spawn(AnswerIndexQuery(request.measure_snapshots(), std::move(responder),
                                    AnswerMeasureSnapshots));
    } else if (request.has_recovery()) {
      recovery_records_.HandleRequest(request.recovery(), channel.GetPeer(), std::move(responder));
    } else if (request.has_measure_load()) {
      tasks_.Spawn(AnswerMeasureLoad(
          node_.loop, request.measure_load(), [this] { return SampleLoad(); },
          std::move(responder)));
    } else if (request.has_open_device() || request.has_close_device() ||
               request.has_release_device()) {
      device_changer_.HandleRequest(request, std::move(responder));
    } else if (request.has_refresh_write_limits()) {
      write_limits_.RefreshLimits(std::move(responder));
    } else if (request.has_announce_leader()) {
      leader_.FollowLeader(request.announce_leader());
      responder.SendStatus(absl::OkStatus());
    }
  }

  template <typename Query>
  Task<> AnswerIndexQuery(Query query, Responder responder,
                          CallResult (*answer)(const Replica&, const Query&)) {
    const SegmentId segment = Decode(query.segment());
    if (LocalStore* store = stores_.FindStore(query.store())) {
      const Status loaded =
          co_await LoadIndexPrefix(node_.loop, store->GetBlocks(), segment, query.first_block());
      if (!loaded.ok()) co_return responder.Send(loaded);
    }
    const Replica* replica = stores_.FindReplica(query.store(), segment);
    if (replica == nullptr)
      co_return responder.Send(absl::UnavailableError("the store has no such replica"));
    responder.Send(answer(*replica, query));
  }

  // `gateway` has relayed the request, unless it is empty. Only a segment's owner may see its data.
  void HandlePeerRequest(const pb::Request& request, Responder responder,
                         const std::string& gateway = "") {
    const auto find_source = [&](const auto& query) -> Replica* {
      Replica* replica = stores_.FindReplica(query.store(), Decode(query.segment()));
      if (replica != nullptr && !gateway.empty() && gateway != replica->GetView().owner)
        return nullptr;
      return replica != nullptr && replica->GetStore().GetHealth().ok() ? replica : nullptr;
    };
    if (request.has_list_missed()) {
      const Replica* source = find_source(request.list_missed());
      if (source != nullptr) responder.Send(ListMissedBlocks(*source, request.list_missed()));
    } else if (request.has_list_tail()) {
      const Replica* source = find_source(request.list_tail());
      if (source != nullptr) responder.Send(ListTailWrites(*source, request.list_tail()));
    } else if (request.has_list_records()) {
      if (find_source(request.list_records()) == nullptr) return;
      tasks_.Spawn(AnswerIndexQuery(request.list_records(), std::move(responder), ListRecords));
    } else if (request.has_fetch_records()) {
      const Replica* source = find_source(request.fetch_records());
      if (source == nullptr) return;
      tasks_.Spawn(SendRecords(source->GetStore(), request.fetch_records(), std::move(responder)));
    }
  }

  LoadSample SampleLoad() {
    LoadSample sample;
    for (const auto& store : stores_.GetStores()) {
      sample[options_.name].reads.Merge(store->GetStatistics().reads);
      sample[options_.name].writes.Merge(store->GetStatistics().writes);
    }
    return sample;
  }

  Task<> SealReplicas(pb::Seal request, Responder responder) {
    pb::Response response;
    std::vector<LocalStore*> committing_stores;
    std::vector<std::pair<pb::SealReports::Report*, Future<Version>>> verifications;
    for (const pb::Seal::Segment& segment : request.segments()) {
      const SegmentView view = Decode(segment.view());
      // A view without replicas only names a config. Applying it would delete the replica.
      if (!view.config.replicas.empty()) stores_.ApplyForwardedView(view);
      LocalStore* store =
          stores_.FindStore(segment.store() != 0 ? segment.store() : request.store());
      Replica* replica =
          store != nullptr && store->GetHealth().ok() ? store->FindReplica(view.id) : nullptr;
      pb::SealReports::Report& report = *response.mutable_seal_reports()->add_reports();
      // A report without progress tells the leader that this replica is not sealed.
      if (replica != nullptr && replica->GetView().config.epoch == view.config.epoch &&
          replica->Seal(segment.epoch()).ok()) {
        report = replica->BuildSealReport();
        if (segment.has_verify_above()) {
          const Version watermark =
              std::max(Decode(segment.verify_above()), Decode(report.highest_watermark()));
          verifications.emplace_back(&report, FindDamagedWrite(*store, view.id, watermark));
        }
        if (!replica->IsActive()) store->GetRepairBudget().PauseForCatchUp();
        const bool needs_commit = !segment.keeps_generation() || replica->MayBecomeCurrent();
        if (needs_commit && std::ranges::count(committing_stores, store) == 0)
          committing_stores.push_back(store);
      }
    }
    for (auto& verification : verifications) {
      Future<Version>& result = verification.second;
      const Version version = co_await result;
      if (version != Version()) EncodeInto(version, *verification.first->mutable_damaged_version());
    }
    Status durable;
    for (LocalStore* store : committing_stores) {
      const Status status = co_await store->WaitDurable();
      durable.Update(status);
    }
    responder.Send(durable.ok() ? CallResult(std::move(response)) : durable);
  }

  const StorageOptions options_;
  DeviceHost& host_;
  Node node_;
  PeerRouter peers_{node_, leader_, [this] { return ListTunnelProxies(); }};
  StorageContext context_;
  StoreSet stores_;
  size_t booting_count_ = 0;
  std::vector<LocalStore*> booted_stores_;
  // Why the leader has refused each store that was registered elsewhere, by label.
  std::map<std::string, std::string> store_refusals_;
  ChannelListener listener_;
  LeaderLink leader_;
  PeerProber prober_{node_, leader_};
  ServerAnnouncer announcer_{node_, options_.address, booted_stores_,
                             leader_.GetAnnouncementForwarder()};
  RecoveryRecords recovery_records_{node_, stores_, [this] { leader_.RegisterAgain(); }};
  DeviceChanger device_changer_{node_.loop, host_, stores_, *this};
  bool is_stopping_ = false;
  Time disk_usage_time_;
  WriteLimitUpdater write_limits_{node_, stores_, leader_};
  TaskScope tasks_;
};

}  // namespace

StatusOr<std::unique_ptr<StorageServer>> StorageServer::Start(EventLoop& loop, Network& network,
                                                              DeviceHost& host,
                                                              std::vector<StorageDevice> devices,
                                                              StorageOptions options) {
  auto server =
      std::make_unique<StorageNode>(loop, network, host, std::move(devices), std::move(options));
  PETAL_RETURN_IF_ERROR(server->Start());
  return std::unique_ptr<StorageServer>(std::move(server));
}

}  // namespace petal
