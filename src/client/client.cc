#include "client/client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/coverage.h"
#include "client/exported_disk.h"
#include "client/routing/call_relay.h"
#include "client/routing/suspect_reporter.h"
#include "client/routing/tunnel_carrier.h"
#include "client/saved_client.pb.h"
#include "client/saved_time.h"
#include "client/stuck_segments.h"
#include "protocol/conversions.h"
#include "protocol/load_report.h"
#include "protocol/problem_kinds.h"

namespace petal {
namespace {

constexpr int kRenewedDisksPerStep = 8;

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
    const auto disk = exports_.find(name);
    return disk == exports_.end() ? nullptr : disk->second;
  }

  std::vector<std::string> ListDisks() const override {
    std::vector<std::string> names;
    names.reserve(exports_.size());
    for (const auto& [name, disk] : exports_) names.push_back(name);
    return names;
  }

  void WaitUntilReady(Callback on_ready) override {
    if (leader_.GetEpoch() != 0) return context_.Post(std::move(on_ready));
    ready_callbacks_.push_back(std::move(on_ready));
  }

  void SetExportsCallback(Callback on_changed) override {
    on_exports_changed_ = std::move(on_changed);
  }

  const pb::Attachment& GetAttachment(const std::string& name) const override {
    return exports_.at(name)->GetAttachment();
  }

  void SetEndpointCallback(EndpointCallback describe_endpoint) override {
    describe_endpoint_ = std::move(describe_endpoint);
  }

  void SetServingCallback(ServingCallback check_serving) override {
    check_serving_ = std::move(check_serving);
  }

  void SetDetachCallback(absl::AnyInvocable<void(const Disk&)> on_detached) override {
    on_detached_ = std::move(on_detached);
  }

  void ReportMetrics(MetricSink& sink) override {
    for (const auto& [id, statistics] : context_.GetStatistics()) {
      // A deleted disk's name may have been reused while its session ends.
      if (!sessions_.at(id).GetView().exports().empty()) statistics.Report(sink, options_.name);
    }
  }

  Status CheckNotRevoked(const Identity& credential) const override {
    return node_.revocations.Check(credential);
  }

  void SetRevocationCallback(Callback on_revoked) override { on_revoked_ = std::move(on_revoked); }

  Status CheckSavable() const override {
    if (leader_.GetEpoch() == 0) return absl::FailedPreconditionError("it is not registered");
    if (mismatched_disks_.empty()) return absl::OkStatus();
    return absl::FailedPreconditionError("a metadata recovery has replaced one of its disks");
  }

  std::vector<std::string> ListConnectedServers() const override {
    std::vector<std::string> addresses;
    for (const auto& [address, link] : context_.GetLinks()) {
      if (link.GetAnswerTime() != Time::min() && !link.IsAbandoned() && !link.IsRelayed())
        addresses.push_back(address);
    }
    return addresses;
  }

  Status ConnectToServers(const std::vector<std::string>& addresses) override {
    Status status;
    size_t failure_count = 0;
    for (const std::string& address : addresses) {
      ServerLink& link = context_.GetLink(address);
      if (link.IsFailing()) {
        ++failure_count;
      } else if (link.GetAnswerTime() == Time::min()) {
        link.SendPing();
        status = absl::UnavailableError("a connection is being opened");
      }
    }
    if (failure_count == 0 || failure_count < addresses.size()) return status;
    return absl::FailedPreconditionError(
        "no storage server accepts this process; check its credential and its network access");
  }

  void SaveState(pb::SavedClient& saved) override {
    while (context_.RunPostedCallbacks()) {
    }
    pb::MapUpdate& cluster = *saved.mutable_cluster();
    leader_.SaveClusterState(cluster);
    cluster.set_installation_id(last_update_.installation_id);
    cluster.set_term_id(last_update_.term_id);
    for (const auto& [address, link] : context_.GetLinks()) {
      if (link.IsRelayed()) saved.add_relayed_servers(address);
    }
    for (const auto& [id, condition] : context_.GetConditions()) {
      pb::SavedStoreCondition& entry = *saved.add_store_conditions();
      entry.set_id(id);
      entry.set_writable_bytes(condition.writable_bytes);
      entry.set_allowance_bytes(condition.allowance_bytes);
      entry.set_time(SaveTime(condition.time));
    }
    saved.set_highest_epoch(highest_epoch_);
    context_.GetSecondServerWatch().SaveState(*saved.mutable_second_server_watch());
    saved.set_read_lease_ns(node_.GetTiming().read_lease.count());
    for (const auto& [id, session] : sessions_) session.SaveState(*saved.add_sessions());
  }

  Status RestoreState(pb::SavedClient& saved) override {
    const pb::MapUpdate& cluster = saved.cluster();
    if (cluster.feature_level() > node_.cluster.max_feature_level) {
      return absl::FailedPreconditionError(fmt::format(
          "this release does not support the cluster's feature level {}", cluster.feature_level()));
    }
    leader_.ApplyClusterState(cluster);
    last_update_ = {cluster.installation_id(), cluster.epoch(), cluster.term_id()};
    highest_epoch_ = saved.highest_epoch();
    LimitReadLease(saved.read_lease_ns());
    for (const pb::SavedStoreCondition& entry : saved.store_conditions()) {
      context_.GetCondition(entry.id()) = {.id = entry.id(),
                                           .writable_bytes = entry.writable_bytes(),
                                           .allowance_bytes = entry.allowance_bytes(),
                                           .time = RestoreTime(entry.time())};
    }
    for (const std::string& address : saved.relayed_servers()) {
      context_.Post([this, address] { context_.GetLink(address).StartPathSearch(); });
    }
    context_.GetSecondServerWatch().RestoreState(saved.second_server_watch());
    for (pb::SavedSession& saved_session : *saved.mutable_sessions()) {
      DiskSession& session = AddSession(saved_session.id(), saved_session.segments_size());
      session.RestoreState(saved_session);
      AddExports(session);
    }
    return absl::OkStatus();
  }

  void ResumeRestoredRequests() override {
    for (auto& [id, session] : sessions_) session.ResumeRestoredRequests();
    StartTasks();
  }

 private:
  void StartTasks() {
    leader_.Start();
    tasks_.Spawn(RunPeriodicWork());
  }

  // A lease that outlasted the leader's wait would allow stale reads after a takeover.
  void LimitReadLease(uint64_t nanoseconds) {
    Duration& read_lease = node_.cluster.timing.read_lease;
    read_lease = Duration(std::min<uint64_t>(read_lease.count(), nanoseconds));
  }

  DiskSession& AddSession(DiskId id, uint32_t segment_count) {
    return sessions_
        .try_emplace(id, context_, leader_, options_.instance_id, id, segment_count,
                     CreateWatermarks(id, segment_count))
        .first->second;
  }

  void AddExports(DiskSession& session) {
    const DiskId id = session.GetView().id();
    for (const pb::DiskView::Export& description : session.GetView().exports()) {
      std::shared_ptr<ExportedDisk>& disk = exports_[description.name()];
      if (disk) continue;
      spdlog::info("attached {}", description.name());
      context_.GetStatistics()[id].name =
          description.name().substr(0, description.name().find('@'));
      disk = std::make_shared<ExportedDisk>(context_, session, id, description);
    }
  }

  // Takes a third of the lease. All renewals of a thousand disks at once would stall their
  // requests.
  Task<> RenewLeases() {
    // The leader may name any lease, and a tiny one must not make this a busy loop.
    const Duration period = std::max<Duration>(node_.GetTiming().read_lease / 3, 10ms);
    const Time start_time = node_.loop.GetTime();
    const int64_t step_count = std::ssize(sessions_) / kRenewedDisksPerStep + 1;
    DiskId next_disk = 0;
    for (int64_t step = 1; step <= step_count; ++step) {
      co_await Sleep(node_.loop, start_time + period * step / step_count - node_.loop.GetTime());
      auto entry = sessions_.lower_bound(next_disk);
      for (int count = 0;
           entry != sessions_.end() && (count < kRenewedDisksPerStep || step == step_count);
           ++count, ++entry) {
        entry->second.RenewLeases();
        next_disk = entry->first + 1;
      }
    }
  }

  Task<> RunPeriodicWork() {
    while (true) {
      co_await RenewLeases();
      // A session that no longer concerns this gateway has a default view.
      std::erase_if(sessions_, [this](const auto& entry) {
        if (entry.second.GetView().id() != 0 || entry.second.HasRequests() ||
            entry.second.HasReadOfClone())
          return false;
        if (options_.watermark_store)
          options_.watermark_store->RemoveArray(options_.instance_id, entry.first);
        return true;
      });
      std::erase_if(context_.GetStatistics(),
                    [this](const auto& entry) { return !sessions_.contains(entry.first); });
    }
  }

  WatermarkArray CreateWatermarks(DiskId disk, uint32_t segment_count) {
    if (options_.watermark_store) {
      StatusOr<WatermarkArray> stored =
          options_.watermark_store->CreateArray(options_.instance_id, disk, segment_count);
      if (stored.ok()) return *std::move(stored);
      spdlog::error("the watermarks of disk {} will not survive a restart: {}", disk,
                    GetMessage(stored.status()));
    }
    return std::make_unique<StoredWatermark[]>(segment_count);
  }

  Task<Status> Register(Channel& channel) override {
    // Each thread reports every disk, since the first registration ends all earlier generations.
    if (options_.watermark_store) {
      PETAL_CO_RETURN_IF_ERROR(co_await ReportEarlierWatermarks(channel, *options_.watermark_store,
                                                                unreported_watermarks_));
    }
    pb::Request request;
    pb::RegisterGateway& registration = *request.mutable_register_gateway();
    registration.set_name(options_.name);
    registration.set_instance(options_.instance_id);
    registration.mutable_exited_instances()->Add(options_.exited_instance_ids.begin(),
                                                 options_.exited_instance_ids.end());
    registration.set_uri_template(options_.uri_template);
    registration.set_shard_index(options_.shard_index);
    registration.set_shard_count(options_.shard_count);
    registration.set_highest_epoch(highest_epoch_);
    registration.mutable_last_update()->set_epoch(last_update_.epoch);
    registration.mutable_last_update()->set_term_id(last_update_.term_id);
    if (highest_epoch_ == 0) registration.set_installation_id(last_update_.installation_id);
    registration.set_was_refused(leader_.WasRefused());
    const CallResult result = co_await channel.Call(request, LeaderLink::kRegistrationTimeout);
    if (absl::IsAlreadyExists(result.status())) {
      MarkCovered("client.superseded");
      ApplyDiskViews(pb::MapUpdate());
    }
    if (result.ok() && result->read_lease_ns() != 0) LimitReadLease(result->read_lease_ns());
    co_return result.status();
  }

  pb::Request BuildHeartbeat() override {
    pb::Request request;
    request.mutable_gateway_heartbeat()->set_applied_epoch(leader_.GetEpoch());
    request.mutable_gateway_heartbeat()->set_server_sample_size(carrier_.GetServerSampleSize());
    for (const auto& [id, session] : sessions_) {
      session.AddProblems(*request.mutable_gateway_heartbeat());
    }
    request.mutable_gateway_heartbeat()->set_has_sole_copy(
        context_.GetSecondServerWatch().HasRecentSoleCopy());
    for (const auto& [name, disk] : exports_) {
      const Status status = check_serving_ ? check_serving_(name) : absl::OkStatus();
      if (status.ok()) continue;
      AddProblemReport(*request.mutable_gateway_heartbeat(), ProblemKind::kVmDeviceStopped,
                       GetMessage(status), disk->GetId());
    }
    LimitProblems(*request.mutable_gateway_heartbeat());
    AddStuckSegments(sessions_, node_.loop, *request.mutable_gateway_heartbeat());
    return request;
  }

  void HandleHeartbeatResponse(const pb::Response& response) override {
    if (response.has_server_sample()) carrier_.SetServerSample(response.server_sample());
    context_.GetSecondServerWatch().SetReport(response.has_server_reachability()
                                                  ? std::optional(response.server_reachability())
                                                  : std::nullopt);
  }

  void RequestServerReport() override { leader_.RequestHeartbeat(); }

  void CompleteHeldWrites() override {
    for (auto& [id, session] : sessions_) {
      if (!session.HasRequests()) continue;
      for (uint32_t index = 0; index < session.GetSegmentCount(); ++index)
        session.FindSegment(index)->CompleteDurableWrites();
    }
  }

  void ApplyUpdate(const pb::MapUpdate& update) override {
    if (options_.save_revocations && !update.revoked_serials().empty()) {
      options_.save_revocations(node_.revocations.GetSerials());
    }
    highest_epoch_ = std::max(highest_epoch_, update.epoch());
    last_update_ = {update.installation_id(), update.epoch(), update.term_id()};
    if (options_.save_update_position && update.installation_id() != 0) {
      options_.save_update_position(last_update_);
    }
    for (const pb::DiskView& view : update.disks()) {
      const uint32_t segment_count = std::clamp(view.slot_count(), 1U, kMaxSlotCount);
      if (sessions_.contains(view.id())) {
        CheckSegmentCount(view.id(), segment_count);
        continue;
      }
      AddSession(view.id(), segment_count);
    }
    // A snapshot may be read only through segment views that are at least as new as it is.
    for (const pb::SegmentView& view : update.segments()) ApplySegmentView(Decode(view));
    ApplyDiskViews(update);
    if (on_revoked_ && !update.revoked_serials().empty()) context_.Post([this] { on_revoked_(); });
    for (Callback& on_ready : std::exchange(ready_callbacks_, {}))
      context_.Post(std::move(on_ready));
  }

  // Two histories of the global state may have given one identifier to different disks.
  void CheckSegmentCount(DiskId id, uint32_t segment_count) {
    if (sessions_.at(id).GetSegmentCount() == segment_count) return;
    if (!mismatched_disks_.insert(id).second) return;
    spdlog::error(
        "disk {} has another slot count since a metadata recovery; restart this gateway to serve "
        "it",
        id);
  }

  void ApplyDiskViews(const pb::MapUpdate& update) {
    const std::set<DiskId> ids(update.disk_ids().begin(), update.disk_ids().end());
    std::map<DiskId, const pb::DiskView*> views;
    for (const auto& [id, session] : sessions_) {
      if (!ids.contains(id) && session.GetView().id() != 0) {
        views[id] = &pb::DiskView::default_instance();
      }
    }
    for (const pb::DiskView& view : update.disks()) {
      // The identifier 0 marks a session as unused, so it must not get an export.
      if (view.id() == 0) continue;
      views[view.id()] =
          mismatched_disks_.contains(view.id()) ? &pb::DiskView::default_instance() : &view;
    }
    if (views.empty()) return;

    RemoveExports(views);
    for (const auto& [id, view] : views) {
      DiskSession& session = sessions_.at(id);
      session.ApplyDiskView(*view);
      AddExports(session);
    }
    if (on_exports_changed_) on_exports_changed_();
    // An attach command waits for this.
    leader_.RequestHeartbeat();
  }

  // Detaches the exports that `views` no longer list, and updates the others.
  void RemoveExports(const std::map<DiskId, const pb::DiskView*>& views) {
    std::erase_if(exports_, [&](const auto& entry) {
      const std::shared_ptr<ExportedDisk>& disk = entry.second;
      const auto view = views.find(disk->GetId());
      if (view == views.end()) return false;
      for (const pb::DiskView::Export& description : view->second->exports()) {
        if (disk->Update(view->first, description)) return false;
      }
      spdlog::info("detached {}", disk->GetName());
      disk->Detach();
      context_.Post([this, disk] {
        if (on_detached_) on_detached_(*disk);
      });
      return true;
    });
  }

  void ApplySegmentView(const SegmentView& view) {
    highest_epoch_ = std::max(highest_epoch_, view.config.epoch);
    const auto session = sessions_.find(view.id.disk);
    if (session == sessions_.end() || mismatched_disks_.contains(view.id.disk)) return;
    session->second.ApplySegmentView(view);
  }

  Segment* FindSegment(SegmentId id) {
    const auto session = sessions_.find(id.disk);
    return session == sessions_.end() ? nullptr : session->second.FindSegment(id.index);
  }

  LoadSample SampleLoad() {
    LoadSample sample;
    for (const auto& [name, disk] : exports_) {
      const DiskStatistics& statistics = context_.GetStatistics().at(disk->GetId());
      sample[statistics.name] = {statistics.reads, statistics.writes};
    }
    return sample;
  }

  CallResult DescribeEndpoint(const std::string& name) {
    if (!exports_.contains(name)) {
      return absl::FailedPreconditionError(
          "another command has detached the disk; attach it again");
    }
    pb::Response response;
    if (describe_endpoint_) {
      PETAL_ASSIGN_OR_RETURN(*response.mutable_endpoint(), describe_endpoint_(name));
    }
    *response.mutable_endpoint()->mutable_attachment() = GetAttachment(name);
    return response;
  }

  pb::Response ListOwnedSegments() {
    pb::Response response;
    for (auto& [id, session] : sessions_) {
      for (uint32_t index = 0; index < session.GetSegmentCount(); ++index) {
        session.FindSegment(index)->AddIfActive(*response.mutable_owned_segments());
      }
    }
    return response;
  }

  void HandleLeaderRequest(Channel& channel, const pb::Request& request) override {
    Responder responder(channel, request);
    if (request.has_get_endpoint()) return responder.Send(DescribeEndpoint(request.get_endpoint()));
    if (request.has_measure_load()) {
      return tasks_.Spawn(AnswerMeasureLoad(
          node_.loop, request.measure_load(), [this] { return SampleLoad(); },
          std::move(responder)));
    }
    if (request.has_relay_call())
      return call_relay_.ForwardCall(request.relay_call(), std::move(responder));
    if (request.has_list_owned_segments()) return responder.Send(ListOwnedSegments());
    if (!request.has_seal_owned_segments()) return;
    pb::Response response;
    for (const pb::Seal::Segment& segment : request.seal_owned_segments().segments()) {
      pb::SealReports::Report& report = *response.mutable_seal_reports()->add_reports();
      const std::optional<Version> watermark = SealSegment(Decode(segment.view()), segment.epoch());
      if (watermark) EncodeInto(*watermark, *report.mutable_highest_watermark());
    }
    responder.Send(std::move(response));
  }

  // Returns the watermark, or nothing if this gateway is not the owner under `view`.
  std::optional<Version> SealSegment(const SegmentView& view, Epoch seal_epoch) {
    ApplySegmentView(view);
    Segment* segment = FindSegment(view.id);
    if (segment == nullptr || segment->GetView().config.epoch != view.config.epoch)
      return std::nullopt;
    // Only a session that has lived through the whole generation knows its watermark.
    if (!sessions_.at(view.id.disk).HasOwned(view.config.generation)) return std::nullopt;
    return segment->Seal(seal_epoch);
  }

  void HandleReply(const IoReply& reply, ByteSpan payload) override {
    if (reply.result == IoResult::kStaleEpoch) {
      MarkCovered("client.stale_epoch");
      pb::SegmentView view;
      if (ParseMessage(payload, view)) ApplySegmentView(Decode(view));
    }
    Segment* segment = FindSegment(reply.tag.segment);
    if (segment == nullptr) return;
    if (reply.result == IoResult::kRetry) SendSnapshotGrant(segment->GetView(), reply.tag);
    if (reply.result == IoResult::kOutOfBounds) {
      SendGrant(segment->GetView(), reply.tag.store,
                sessions_.at(reply.tag.segment.disk).GetView().write_grant());
    }
    segment->HandleReply(reply, payload);
  }

  // The server that has refused a read may not have heard of the snapshot's attachment.
  void SendSnapshotGrant(const SegmentView& view, const IoTag& refused) {
    const bool is_read =
        refused.operation == IoOperation::kRead || refused.operation == IoOperation::kListExtents;
    const std::string& grant = sessions_.at(refused.segment.disk).GetView().snapshot_grant();
    if (is_read) SendGrant(view, refused.store, grant);
  }

  void SendGrant(const SegmentView& view, StoreId store, const std::string& grant) {
    const ReplicaEntry* entry = view.config.FindReplica(store);
    if (grant.empty() || entry == nullptr) return;
    if (const auto& channel = context_.GetLink(view.GetAddress(*entry)).GetChannel()) {
      channel->SendFrame(FrameType::kRequest, AsBytes(grant));
    }
  }

  ChannelList ListCarriers() override {
    ChannelList channels;
    for (const auto& [address, link] : context_.GetLinks()) {
      if (link.GetChannel()) channels.push_back(link.GetChannel());
    }
    return channels;
  }

  std::unique_ptr<Stream> ConnectForServer(const std::string& address) override {
    return carrier_.ConnectForServer(address);
  }

  void HandleServerRequest(Channel& channel, const pb::Request& request) override {
    Responder responder(channel, request);
    if (request.has_find_path())
      return carrier_.AnswerPathQuery(request.find_path(), std::move(responder));
    if (request.has_relay_call())
      call_relay_.ForwardCall(request.relay_call(), std::move(responder));
  }

  void HandleLinkLoss(ServerLink& link) override {
    for (auto& [id, session] : sessions_) session.HandleLinkLoss(link);
  }

  PathFinder::Usage GetUsage(const std::string& address) override {
    return context_.GetSecondServerWatch().NeedsPathSearch(address) ? PathFinder::Usage::kInWriteSet
                                                                    : GetSegmentUsage(address);
  }

  PathFinder::Usage GetSegmentUsage(const std::string& address) {
    auto usage = PathFinder::Usage::kNone;
    for (auto& [id, session] : sessions_) {
      for (uint32_t index = 0; index < session.GetSegmentCount(); ++index) {
        const SegmentView& view = session.FindSegment(index)->GetView();
        for (const ReplicaEntry& entry : view.config.replicas) {
          if (view.GetAddress(entry) != address) continue;
          if (entry.IsInWriteSet() || call_relay_.HasRecentFailure(address) ||
              carrier_.IsAwaited(address))
            return PathFinder::Usage::kInWriteSet;
          usage = PathFinder::Usage::kOffline;
        }
      }
    }
    return usage;
  }

  void ReportSuspect(Suspicion suspicion) override {
    // Other gateways may still use a server that this one only watches.
    if (context_.GetSecondServerWatch().IsWatching(suspicion.address) &&
        GetSegmentUsage(suspicion.address) != PathFinder::Usage::kInWriteSet)
      return;
    suspect_reporter_.Report(std::move(suspicion));
  }

  const ClientOptions options_;
  std::vector<pb::EarlierWatermarks> unreported_watermarks_ = options_.earlier_watermarks;
  Node node_;
  ClientContext context_;
  LeaderLink leader_;
  SuspectReporter suspect_reporter_{node_, leader_};
  CallRelay call_relay_{context_};
  Epoch highest_epoch_ = 0;
  UpdatePosition last_update_ = options_.earlier_update;
  std::map<DiskId, DiskSession> sessions_;
  TunnelCarrier carrier_{context_, node_.network, leader_, sessions_, options_.known_servers.get()};
  // They are not served, because their sessions have the geometry of another disk.
  std::set<DiskId> mismatched_disks_;
  std::map<std::string, std::shared_ptr<ExportedDisk>> exports_;
  std::vector<Callback> ready_callbacks_;
  Callback on_exports_changed_;
  EndpointCallback describe_endpoint_;
  ServingCallback check_serving_;
  absl::AnyInvocable<void(const Disk&)> on_detached_;
  Callback on_revoked_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<Client> Client::Start(EventLoop& loop, Network& network, ClientOptions options) {
  return std::make_unique<ClientNode>(loop, network, std::move(options));
}

}  // namespace petal
