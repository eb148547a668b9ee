#include "client/disk_session.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/coverage.h"
#include "protocol/peer_probe.h"
#include "protocol/problem_kinds.h"
#include "protocol/unseen_changes.h"

namespace petal {
namespace {

constexpr Duration kOwnerRetryInterval = 100ms;
// A disk without requests for this long lets its leases end; its next read renews them first.
constexpr Duration kIdleTimeout = 60s;
// Without the leader, only the replies to lease renewals bring new views. The leader revokes a
// silent owner that has not followed a view for 2 s.
constexpr int kMissedHeartbeatCount = 2;
// Above the longest wait that a failover or a change of owner may cause.
constexpr Duration kStallTime = 5s;
// A release that no other gateway awaits does not hold new requests behind one of this age.
constexpr Duration kNeedlessReleaseTimeout = 500ms;
// For how long the owner of a shared disk keeps it after a negotiation has polled or ended.
constexpr Duration kNegotiationHoldTime = 250ms;
// A negotiation waits this long for the handover of a further segment.
constexpr Duration kSegmentHandoverTimeout = 3s;
constexpr Duration kMinErrorReportTime = 1min;
// Requests this soon after an error may have been sent before the guest was paused for it.
constexpr Duration kGuestPauseDelay = 1s;

std::deque<Segment> CreateSegments(ClientContext& context, std::span<StoredWatermark> watermarks) {
  std::deque<Segment> segments;
  for (StoredWatermark& stored : watermarks)
    segments.emplace_back(context).SetStoredWatermark(stored);
  return segments;
}

bool HasOneMember(const Segment& segment) {
  return std::ranges::count_if(segment.GetView().config.replicas, &ReplicaEntry::IsInWriteSet) < 2;
}

Status MakeDetachedError() { return absl::AbortedError("the disk was detached from this gateway"); }

const pb::DiskView::Export* FindExport(const pb::DiskView& view, Layer snapshot_layer) {
  for (const pb::DiskView::Export& description : view.exports()) {
    if (description.snapshot_layer() == snapshot_layer) return &description;
  }
  return nullptr;
}

std::optional<uint64_t> FindAttachmentId(const pb::DiskView& view, Layer snapshot_layer) {
  const pb::DiskView::Export* description = FindExport(view, snapshot_layer);
  if (description == nullptr) return std::nullopt;
  return description->attachment().id();
}

// Only 0.5.0 and earlier create such an attachment. It never acquires the disk, because its QEMU
// may resubmit the writes of a VM that has since written through another gateway.
bool IsSharedVhostUserDisk(const pb::DiskView& view) {
  const pb::DiskView::Export* description = FindExport(view, 0);
  return view.is_shared() && description != nullptr &&
         description->attachment().protocol() == pb::Attachment::VHOST_USER;
}

}  // namespace

DiskSession::DiskSession(ClientContext& context, LeaderLink& leader, uint64_t instance_id,
                         DiskId id, uint32_t segment_count, WatermarkArray watermarks)
    : context_(context),
      leader_(leader),
      instance_id_(instance_id),
      id_(id),
      watermarks_(std::move(watermarks)),
      segments_(CreateSegments(context, {watermarks_.get(), segment_count})),
      limiter_(context.GetLoop(), [this](Request& request) { SubmitAdmitted(request); }),
      clone_reader_(context, id, segments_),
      pipeline_(
          context, segments_, clone_reader_, context.GetStatistics()[id], limiter_,
          [this] {
            if (view_.release_requested() || view_.has_pending_snapshot()) UpdateOwnership();
          },
          [this](Request& request) {
            // The deferred requests will precede it.
            if (!deferred_.empty()) request.overtake_time = context_.GetLoop().GetEventTime();
            SubmitAdmitted(request);
          }),
      flattener_(context.GetLoop(), leader, clone_reader_, pipeline_, segment_count,
                 [this] {
                   UpdateFlattener();
                   UpdateOwnership();
                 }),
      last_request_time_(context.GetLoop().GetTime()),
      chain_timer_(context.GetLoop()),
      action_timer_(context.GetLoop()) {}

Segment* DiskSession::FindSegment(uint32_t index) {
  return index < segments_.size() ? &segments_[index] : nullptr;
}

void DiskSession::ApplySegmentView(const SegmentView& view) {
  Segment* segment = FindSegment(view.id.index);
  if (segment == nullptr) return;
  segment->ApplyView(view);
  pipeline_.ResolveWrites(view.id.index);
  may_lack_members_ = true;
  chain_timer_.StartIfIdle(Duration::zero(), [this] { UpdateChainShares(); });
}

void DiskSession::UpdateChainShares() {
  std::vector<const SegmentView*> views;
  views.reserve(segments_.size());
  for (const Segment& segment : segments_) views.push_back(&segment.GetView());
  const std::vector<ReadShares> shares = ComputeReadShares(views);
  for (size_t i = 0; i < segments_.size(); ++i) segments_[i].SetReadShares(shares[i]);
}

void DiskSession::HandleLinkLoss(const ServerLink& link) {
  for (Segment& segment : segments_) segment.HandleLinkLoss(link);
}

bool DiskSession::HasExport(Layer snapshot_layer) const {
  return FindAttachmentId(view_, snapshot_layer).has_value();
}

void DiskSession::ResolveAllWrites() {
  for (uint32_t index = 0; index < segments_.size(); ++index) pipeline_.ResolveWrites(index);
}

void DiskSession::SetGeneration(Generation generation) {
  if (generation == 0) pipeline_.FlushReservations();
  generation_ = generation;
  may_lack_members_ = true;
  if (generation != 0) {
    if (last_generation_ == 0) foreign_generation_ = generation - 1;
    last_generation_ = generation;
    acquisition_time_ = context_.GetLoop().GetTime();
    for (const uint32_t index : std::exchange(full_segments_, {})) pipeline_.WithdrawWrites(index);
  }
  // Parts of the unfinished writes may be durable below a pending cut, so the rest goes there too.
  const Layer layer = view_.head_layer() - (view_.has_pending_snapshot() ? 1 : 0);
  for (Segment& segment : segments_) segment.SetGeneration(generation, layer);
  if (generation != 0) pipeline_.BeginGeneration(layer);
  UpdateFlattener();
}

void DiskSession::UpdateExclusiveGeneration(Generation skipped_count) {
  // A gateway that was paused or cut off can miss a whole attachment of another one.
  may_have_been_shared_ |=
      view_.is_shared() || (skipped_count != 0 && skipped_count != kUnseenChangeCount - 1);
  if (!may_have_been_shared_) return;
  const bool is_owner = view_.owner_instance() == instance_id_;
  if (is_owner ? view_.ownership_period_start() > last_generation_
               : last_generation_ == ended_generation_) {
    foreign_generation_ = is_owner ? view_.ownership_period_start() - 1 : view_.generation();
    for (Segment& segment : segments_) segment.SetExclusiveGeneration(foreign_generation_ + 1);
  }
  if (is_owner) may_have_been_shared_ = view_.is_shared();
}

SegmentHistory DiskSession::GetSegmentHistory(uint32_t index) const {
  const Segment& segment = segments_[index];
  const SegmentConfig& config = segment.GetView().config;
  const Generation base_generation = config.base.generation;
  const bool is_exclusive =
      (generation_ != 0 || !may_have_been_shared_) && segment.GetExclusiveTime() != Time::max();
  SegmentHistory history{.settled_generation = is_exclusive ? view_.generation() : base_generation};
  // A recovery that has lost the last write's version sets the base to the start of a later
  // generation. A write in that generation raises the base at the next seal.
  const bool is_base_unknown = base_generation != 0 && config.base.sequence == 0;
  history.last_write_generation = base_generation - (is_base_unknown ? 1 : 0);
  history.present_generation = config.generation;
  if (generation_ != 0 && generation_ == view_.generation()) {
    history.foreign_write_generation =
        segment.IsOwned() ? std::min(foreign_generation_, history.last_write_generation)
                          : foreign_generation_;
  }
  return history;
}

bool DiskSession::RequestExclusiveAccess() {
  const Time now = context_.GetLoop().GetTime();
  if (may_have_been_shared_ && generation_ == 0) {
    access_request_deadline_ = now + kOwnerRetryInterval;
    // The view that grants the disk may already request its release.
    HoldForNegotiation();
    UpdateOwnership();
    return false;
  }
  bool is_complete = true;
  std::optional<Time> last_handover_time;
  for (const Segment& segment : segments_) {
    const Time time = segment.GetExclusiveTime();
    if (time == Time::max()) {
      is_complete = false;
    } else {
      last_handover_time = std::max(last_handover_time.value_or(time), time);
    }
  }
  // The remaining segments are unavailable. A write to one of them will close its connection.
  const bool is_ready =
      is_complete || (last_handover_time && now > *last_handover_time + kSegmentHandoverTimeout);
  if (!view_.is_shared()) return is_ready;
  // A series of negotiations must not starve the gateway that has asked for the disk.
  const bool may_postpone_release =
      is_ready ? std::exchange(negotiated_generation_, generation_) != generation_
               : last_handover_time || now < acquisition_time_ + kStallTime;
  if (may_postpone_release || !view_.release_requested()) HoldForNegotiation();
  return is_ready;
}

void DiskSession::ExtendExclusiveAccess(Time negotiation_end) {
  // A later connection has got no hold, and a series of them must not starve the other gateway.
  if (IsHeldForNegotiation() && negotiation_end < negotiation_hold_end_) RestartHoldTimer();
}

void DiskSession::HoldForNegotiation() {
  negotiation_hold_end_ = context_.GetLoop().GetTime() + kNegotiationHoldTime;
  RestartHoldTimer();
}

void DiskSession::RestartHoldTimer() {
  hold_timer_.Start(kNegotiationHoldTime, [this] {
    UpdateReleasePostponement();
    UpdateOwnership();
  });
  UpdateReleasePostponement();
}

void DiskSession::ApplyDiskView(const pb::DiskView& view) {
  const pb::DiskView old_view = std::exchange(view_, view);
  const bool is_owner = view.owner_instance() == instance_id_;
  const pb::DiskView::Export* writable_export = FindExport(view, 0);
  pipeline_.SetDiskSize(writable_export == nullptr ? 0 : writable_export->size_bytes());
  if (generation_ != 0 && view.generation() != generation_) {
    MarkCovered("client.deposed");
    const Generation lost_generation = generation_;
    SetGeneration(0);
    StartEndingLease(lost_generation);
  } else if (old_view.generation() != 0 && view.generation() > old_view.generation() + 1) {
    // This gateway may have owned the generation that it never saw.
    StartEndingLease(view.generation() - 1);
  }
  const bool has_other_owner = view.owner_instance() != 0 && !is_owner;
  const bool had_other_owner = is_owner && view.ownership_period_start() > last_generation_;
  if (last_generation_ != ended_generation_ && (has_other_owner || had_other_owner)) {
    ended_generation_ = last_generation_;
    full_segments_.clear();
    pipeline_.EndOwnershipPeriod();
  }
  // One view can both end an attachment and begin the next.
  const auto is_still_attached = [&](Layer layer) {
    return HasExport(layer) && FindAttachmentId(view, layer) == FindAttachmentId(old_view, layer);
  };
  UpdateExclusiveGeneration(is_still_attached(0) && view.generation() > old_view.generation()
                                ? view.generation() - old_view.generation() - 1
                                : 0);
  awaits_first_owner_ =
      view.owner_instance() == 0 && (awaits_first_owner_ || !is_still_attached(0));
  if (!is_still_attached(0)) {
    detached_generation_ = generation_;
    // An attachment can return after another process has served it under this gateway's name.
    if (HasExport(0)) foreign_generation_ = view.generation() - (is_owner ? 1 : 0);
    for (Request* request : std::exchange(deferred_, {})) {
      pipeline_.Fail(*request, MakeDetachedError());
    }
    if (generation_ == 0) pipeline_.AbortAll(MakeDetachedError());
  }
  ResolveAllWrites();
  limiter_.RemoveIf([&](Request* request) {
    if (is_still_attached(request->layer == kTopLayer ? 0 : request->layer)) return false;
    pipeline_.Fail(*request, MakeDetachedError());
    return true;
  });
  limiter_.SetLimits(view.limits());
  for (const pb::DiskView::Export& old_export : old_view.exports()) {
    const Layer layer = old_export.snapshot_layer();
    if (layer == 0 || is_still_attached(layer)) continue;
    clone_reader_.AbortReads(layer, MakeDetachedError());
  }
  clone_reader_.ApplyDiskView(view);

  if (is_owner && view.generation() > last_generation_) {
    // They go ahead of a request to release, so that each change of owner makes progress, and
    // ahead of what the callbacks of held writes submit during SetGeneration.
    for (Request* request : std::exchange(deferred_, {})) pipeline_.Submit(*request);
    SetGeneration(view.generation());
  }
  const bool has_begun_cut = generation_ != 0 && pipeline_.BeginCut(view.head_layer());
  group_cut_.ApplyView(view, has_begun_cut);
  if (generation_ != 0 && !view.has_pending_snapshot()) pipeline_.CancelCut();
  UpdateReleasePostponement();
  UpdateFlattener();
  // A pending call was for the previous view.
  tasks_.CancelAll();
  UpdateOwnership();
}

void DiskSession::UpdateReleasePostponement() {
  is_release_postponed_ =
      view_.release_requested() && generation_ != 0 && generation_ != detached_generation_ &&
      (view_.is_shared()
           ? IsHeldForNegotiation()
           : HasRequestBefore(context_.GetLoop().GetTime() - kNeedlessReleaseTimeout));
  if (!is_release_postponed_) return;
  for (Request* request : std::exchange(deferred_, {})) pipeline_.Submit(*request);
}

void DiskSession::SubmitAdmitted(Request& request) {
  last_request_time_ = context_.GetLoop().GetEventTime();
  request.admission_time = last_request_time_;
  const bool is_snapshot_read = request.layer != kTopLayer;
  if (is_snapshot_read || IsAdmitting()) return pipeline_.Submit(request);
  deferred_.push_back(&request);
  UpdateOwnership();
}

void DiskSession::UpdateOwnership() {
  action_timer_.StartIfIdle(Duration::zero(), [this] {
    if (tasks_.GetTaskCount() == 0) tasks_.Spawn(SendOwnerRequests());
  });
}

std::optional<pb::OwnerRequest::Action> DiskSession::ChooseAction() {
  if (view_.owner_instance() != instance_id_) {
    if (IsSharedVhostUserDisk(view_)) return std::nullopt;
    const bool has_work = !deferred_.empty() || !pipeline_.IsIdle() ||
                          context_.GetLoop().GetTime() < access_request_deadline_;
    // An idle gateway must not end the ownership period of one that has unfinished writes.
    const bool is_free = !view_.is_shared() || awaits_first_owner_ ||
                         (view_.owner_instance() == 0 &&
                          (last_generation_ != ended_generation_ || view_.has_flatten_block()));
    if (HasExport(0) && ((has_work && !is_cut_from_storage_) || is_free))
      return pb::OwnerRequest::ACQUIRE;
    return std::nullopt;
  }
  // It has stopped serving, so it could complete no cut.
  if (!full_segments_.empty() || (generation_ == 0 && !pipeline_.IsIdle()))
    return pb::OwnerRequest::RELEASE;
  if (view_.release_requested() && is_cut_from_storage_) {
    SetGeneration(0);
    return pb::OwnerRequest::RELEASE;
  }
  if (view_.has_pending_snapshot()) return group_cut_.ChooseAction(view_);
  if (!view_.release_requested() || flattener_.IsRunning() || IsHeldForNegotiation() ||
      (generation_ != 0 && !pipeline_.IsIdle())) {
    return std::nullopt;
  }
  SetGeneration(0);
  return pb::OwnerRequest::RELEASE;
}

pb::Request DiskSession::BuildOwnerRequest(pb::OwnerRequest::Action action,
                                           Generation generation) const {
  pb::Request request;
  pb::OwnerRequest& message = *request.mutable_owner_request();
  message.set_action(action);
  message.set_disk(id_);
  message.set_generation(generation);
  message.set_head_layer(view_.head_layer());
  if (action == pb::OwnerRequest::RELEASE) AddWatermarks(*message.mutable_watermarks());
  return request;
}

void DiskSession::AddWatermarks(
    google::protobuf::RepeatedPtrField<pb::SegmentWatermark>& messages) const {
  std::vector<StoredWatermark> acknowledged(segments_.size());
  for (size_t index = 0; index < segments_.size(); ++index) {
    acknowledged[index].Store(segments_[index].GetLastAcknowledged());
  }
  EncodeWatermarks(id_, acknowledged, /*is_final=*/generation_ == 0, messages);
}

// The outcome arrives as a new view, which cancels this task.
Task<> DiskSession::SendOwnerRequests() {
  while (true) {
    const std::optional<pb::OwnerRequest::Action> action = ChooseAction();
    if (!action) co_return;
    if (const auto channel = leader_.GetChannel()) {
      const pb::Request request = BuildOwnerRequest(*action, view_.generation());
      const CallResult result = co_await channel->Call(request, leader_.GetCallTimeout());
      result.IgnoreError();
    }
    co_await Sleep(context_.GetLoop(), kOwnerRetryInterval);
  }
}

void DiskSession::StartEndingLease(Generation generation) {
  lease_task_.CancelAll();
  lease_task_.Spawn(EndLease(generation));
}

// A gateway that reconnects gets its first views before it can send requests.
Task<> DiskSession::EndLease(Generation generation) {
  const pb::Request request = BuildOwnerRequest(pb::OwnerRequest::RELEASE, generation);
  const Time deadline = context_.GetLoop().GetTime() + context_.GetTiming().read_lease;
  while (context_.GetLoop().GetTime() < deadline) {
    if (const auto channel = leader_.GetChannel()) {
      const CallResult result = co_await channel->Call(request, leader_.GetCallTimeout());
      if (result.ok()) co_return;
    }
    co_await Sleep(context_.GetLoop(), kOwnerRetryInterval);
  }
}

std::string DiskSession::DescribeWait(uint64_t offset) const {
  if (view_.owner_instance() != instance_id_ && IsSharedVhostUserDisk(view_)) {
    return "waits because a --shared vhost-user attachment cannot become the owner; detach the "
           "disk from each gateway on which its VM does not run";
  }
  std::string text = "waits for ownership of the disk";
  if (generation_ != 0) {
    const auto get_rank = [this](uint32_t index) {
      return segments_[index].HasRequests() ? (segments_[index].IsStuck() ? 2 : 1) : 0;
    };
    // The request's first parts may be done.
    const uint32_t first_index = Geometry(GetSegmentCount()).GetSegmentIndex(offset / kBlockSize);
    uint32_t index = first_index;
    for (uint32_t step = 1; step < GetSegmentCount(); ++step) {
      const uint32_t candidate = (first_index + step) % GetSegmentCount();
      if (get_rank(candidate) > get_rank(index)) index = candidate;
    }
    text = fmt::format("waits for segment {} {}", index, segments_[index].DescribeState());
  }
  if (clone_reader_.HasParent()) text += ", or for the clone's parent";
  if (IsThrottled()) text += "; the disk is throttled";
  if (!leader_.GetChannel()) text += "; no leader is connected";
  return text;
}

// A write that has a version may still reach a replica, and only a new generation rules that out.
// Until then it blocks its segment's later writes, also those that would free space.
void DiskSession::ReleaseIfWriteIsBlocked() {
  if (generation_ == 0 || pipeline_.IsIdle() || !leader_.GetChannel()) return;
  for (Segment& segment : segments_) {
    if (segment.GetView().config.generation == generation_ && segment.IsOutOfSpace()) {
      full_segments_.push_back(segment.GetView().id.index);
    }
  }
  if (full_segments_.empty() && std::ranges::none_of(segments_, &Segment::NeedsNewGeneration))
    return;
  SetGeneration(0);
  UpdateOwnership();
}

Task<> DiskSession::AskLeaderAboutServer(const ServerLink& link) {
  const auto channel = leader_.GetChannel();
  if (!channel) co_return;
  const pb::Request request = MakeProbe(link.GetAddress());
  const CallResult result = co_await channel->Call(request, leader_.GetCallTimeout());
  if (!result.ok()) co_return;
  down_times_[&link] = result->is_reachable() ? Time() : context_.GetLoop().GetTime();
  usable_server_count_ = result->usable_server_count();
}

bool DiskSession::CanBypassSilentMembers() const {
  std::set<std::string> answering_servers;
  for (const auto& [address, link] : context_.GetLinks()) {
    if (link.GetAnswerTime() > context_.GetLoop().GetTime() - kStallTime)
      answering_servers.insert(link.GetServerName());
  }
  return answering_servers.size() >= 2 || usable_server_count_ <= 1;
}

bool DiskSession::IsReportedDown(const ServerLink& link) const {
  const auto entry = down_times_.find(&link);
  return entry != down_times_.end() && entry->second > link.GetAnswerTime();
}

void DiskSession::CheckStoragePaths() {
  const Time now = context_.GetLoop().GetTime();
  if (!view_.release_requested() && !is_cut_from_storage_) {
    storage_silence_start_ = Time::max();
    return;
  }
  storage_silence_start_ = std::min(storage_silence_start_, now);
  std::map<const ServerLink*, Time> answer_times;
  std::map<std::string, Time> server_times;
  const bool is_silent = storage_silence_start_ < now - kStallTime / 2;
  // Every segment had a current replica that answered at this time or later.
  Time readable_time = now;
  for (Segment& segment : segments_) {
    // No gateway can use a segment whose current replicas are down, so it is no reason to leave the
    // disk to another one.
    const bool is_down = generation_ == 0 && !segment.GetMembers().empty() &&
                         std::ranges::all_of(segment.GetMembers(), [this](const Member& member) {
                           return !member.entry.IsCurrent() || IsReportedDown(*member.link);
                         });
    Time segment_time = Time::min();
    for (const Member& member : segment.GetMembers()) {
      const auto [entry, is_new] = answer_times.try_emplace(member.link);
      if (is_new) {
        entry->second = member.link->CheckTransferProgress() ? now : member.link->GetAnswerTime();
        member.link->SendPing();
        if ((generation_ != 0 || is_silent || IsReportedDown(*member.link)) &&
            entry->second < now - kStallTime / 2) {
          // A release would not help the other gateway, and can fail this one's writes.
          if (generation_ != 0) entry->second = std::max(entry->second, down_times_[member.link]);
          // Without requests, nothing else finds a relay or replaces a connection in TCP backoff.
          if (generation_ == 0 && is_cut_from_storage_) member.link->StartPathSearch();
          probe_tasks_.Spawn(AskLeaderAboutServer(*member.link));
        }
      }
      if (is_down) continue;
      if (member.entry.IsCurrent()) segment_time = std::max(segment_time, entry->second);
      const std::string& key =
          generation_ != 0 ? member.link->GetAddress() : member.link->GetServerName();
      Time& server_time = server_times.try_emplace(key, entry->second).first->second;
      server_time = std::max(server_time, entry->second);
    }
    if (is_down) continue;
    // The other gateway may reach a second server.
    if (segment.IsHoldingWrites()) segment_time = Time::min();
    readable_time = std::min(readable_time, segment_time);
  }
  std::multiset<Time, std::greater<>> newest_first;
  for (const auto& [key, time] : server_times) newest_first.insert(time);
  if (answer_times.empty()) return;
  if (newest_first.empty()) newest_first.insert(now);
  // An owner needs every member. For a new owner that reaches two, the leader bypasses the others.
  const ptrdiff_t needed_count = generation_ != 0
                                     ? std::ssize(newest_first)
                                     : std::min<ptrdiff_t>(2, std::ssize(newest_first));
  const Time writable_time = *std::next(newest_first.begin(), needed_count - 1);
  storage_silence_start_ = std::max(storage_silence_start_, std::min(readable_time, writable_time));
  // One server has every segment. Only an attempt shows whether the leader finds a spare.
  if (now - storage_silence_start_ > 2 * kStallTime && readable_time > now - kStallTime &&
      CanBypassSilentMembers()) {
    storage_silence_start_ = readable_time;
  }
  const bool is_cut = now - storage_silence_start_ > kStallTime;
  if (std::exchange(is_cut_from_storage_, is_cut) != is_cut) UpdateOwnership();
}

void DiskSession::AddProblems(pb::GatewayHeartbeat& heartbeat) const {
  const Time now = context_.GetLoop().GetTime();
  const Request* oldest = pipeline_.FindOldestRequest();
  if (oldest != nullptr && now - oldest->admission_time > kStallTime) {
    AddProblemReport(heartbeat, ProblemKind::kDiskStalled,
                     fmt::format("after {:.0f} s, it {}", ToSeconds(now - oldest->admission_time),
                                 DescribeWait(oldest->offset)),
                     id_);
  } else if (pipeline_.HasSuspendedWriteBefore(now - kStallTime)) {
    AddProblemReport(heartbeat, ProblemKind::kDiskStalled,
                     "a write waits for a TCP acknowledgement from its client's host", id_);
  }
  const auto add_error = [&](ProblemKind kind, const std::optional<RequestError>& error) {
    if (!error || error->status == MakeDetachedError()) return;
    const bool has_guest_resumed = last_request_time_ > error->time + kGuestPauseDelay;
    if (has_guest_resumed && now - error->time > kMinErrorReportTime) return;
    AddProblemReport(heartbeat, kind, GetMessage(error->status), id_);
  };
  const DiskStatistics& statistics = context_.GetStatistics().at(id_);
  add_error(ProblemKind::kDiskOutOfSpace, statistics.space_error);
  add_error(ProblemKind::kDiskErrors, statistics.other_error);
}

bool DiskSession::HasRequestBefore(Time time) const {
  const Request* oldest = pipeline_.FindOldestRequest();
  return oldest != nullptr && oldest->admission_time < time;
}

bool DiskSession::MayNeedOtherServer() const {
  return generation_ != 0 && (segments_.size() == 2 ||
                              (may_lack_members_ && std::ranges::any_of(segments_, HasOneMember)));
}

void DiskSession::ListNeededServers(bool is_overdue, std::map<std::string, bool>& servers) {
  is_overdue = is_overdue || clone_reader_.HasStuckReadOfClone();
  if (!std::exchange(may_lack_members_, false) && !is_overdue) return;
  for (const Segment& segment : segments_) {
    const SegmentConfig& config = segment.GetView().config;
    const bool lacks_members =
        generation_ != 0 && (config.generation != generation_ || HasOneMember(segment));
    may_lack_members_ = may_lack_members_ || lacks_members;
    const bool is_awaited = is_overdue && segment.IsStuck();
    // A gateway that waits for ownership may itself need a tunnel proxy.
    if (!lacks_members && !is_awaited && !(is_overdue && generation_ == 0)) continue;
    for (const std::string& address : segment.GetView().addresses) servers[address] |= is_awaited;
  }
}

void DiskSession::RenewLeases() {
  ReleaseIfWriteIsBlocked();
  if (!pipeline_.IsIdle()) {
    pipeline_.RepeatReservations();
    ResolveAllWrites();
  }
  CheckStoragePaths();
  const Time now = context_.GetLoop().GetTime();
  const Timing& timing = context_.GetTiming();
  const auto leader = leader_.GetChannel();
  const bool has_leader = leader && now - leader->GetLastReceiveTime() <
                                        kMissedHeartbeatCount * timing.heartbeat_interval;
  if (has_leader && now - last_request_time_ > kIdleTimeout) return;
  for (Segment& segment : segments_) segment.RenewLease(timing.read_lease * 2 / 3);
}

}  // namespace petal
