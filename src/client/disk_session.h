#pragma once

#include <algorithm>
#include <deque>
#include <memory>

#include "client/clones/flattener.h"
#include "client/disk.h"
#include "client/group_cut.h"
#include "client/requests/rate_limiter.h"
#include "client/requests/request_pipeline.h"
#include "protocol/leader_link.h"

namespace petal {

namespace pb {
class SavedSession;
}  // namespace pb

// A gateway's state for one disk: its segments, its requests and its ownership.
class DiskSession {
 public:
  DiskSession(ClientContext& context, LeaderLink& leader, uint64_t instance_id, DiskId id,
              uint32_t segment_count, WatermarkArray watermarks);

  // A view without exports and without this owner ends all requests.
  void ApplyDiskView(const pb::DiskView& view);
  void ApplySegmentView(const SegmentView& view);
  const pb::DiskView& GetView() const { return view_; }

  // Returns null if `index` is out of range.
  Segment* FindSegment(uint32_t index);
  uint32_t GetSegmentCount() const { return static_cast<uint32_t>(segments_.size()); }
  void HandleLinkLoss(const ServerLink& link);

  Request& CreateRequest() { return pipeline_.CreateRequest(); }
  // A request waits for the disk's limits, and one for the writable disk until this gateway owns
  // it.
  void Submit(Request& request) {
    if (limiter_.TryAdmit(request)) SubmitAdmitted(request);
  }
  bool IsThrottled() const { return !limiter_.IsEmpty(); }
  bool IsRequestThrottled(DiskRequestId id) const {
    return std::ranges::count(limiter_.GetQueue(), id, &Request::id) != 0;
  }
  // See the methods of Disk.
  bool RequestExclusiveAccess();
  void ExtendExclusiveAccess(Time negotiation_end);
  SegmentHistory GetSegmentHistory(uint32_t index) const;
  // See Disk::DescribeWait.
  std::string DescribeWait(uint64_t offset) const;
  // Reports a stalled request and recent errors.
  void AddProblems(pb::GatewayHeartbeat& heartbeat) const;

  // Adds the addresses of all replicas of the segments that may need a server without a leader
  // session. The value is true if `is_overdue`, and a request may wait for that server.
  void ListNeededServers(bool is_overdue, std::map<std::string, bool>& servers);
  // A segment lacks a member, or the disk's ring has no server that could be a spare.
  bool MayNeedOtherServer() const;
  bool HasRequestBefore(Time time) const;
  bool IsCutFromStorage() const { return is_cut_from_storage_; }

  // Keeps the read leases of a disk in use. Call it three times per lease period.
  void RenewLeases();

  bool HasRequests() const {
    return pipeline_.HasRequests() || clone_reader_.HasStuckReadOfClone();
  }
  bool HasReadOfClone() const { return clone_reader_.HasReadOfClone(); }
  bool HasOwned(Generation generation) const { return generation == last_generation_; }
  // Adds the last version that this session has acknowledged in each segment that it has owned.
  void AddWatermarks(google::protobuf::RepeatedPtrField<pb::SegmentWatermark>& messages) const;

  // See Client::SaveState and the methods that follow it. Defined in saved_session.cc.
  void SaveState(pb::SavedSession& saved) const;
  void ListPayloads(std::vector<WritePayload>& payloads) const { pipeline_.ListPayloads(payloads); }
  void RestoreState(pb::SavedSession& saved);
  void AdoptRequest(DiskRequestId id, MutableByteSpan read_buffer, StatusCallback on_done,
                    Requester* requester) {
    pipeline_.AdoptRequest(id, read_buffer, std::move(on_done), requester);
  }
  Request& GetRestoredRequest(DiskRequestId id) { return pipeline_.GetRestoredRequest(id); }
  void ResumeRestoredRequests();
  // See Client::HasRestoredRequests.
  bool HasRestoredRequests() const;

 private:
  void SubmitAdmitted(Request& request);
  bool HasExport(Layer snapshot_layer) const;
  bool IsAdmitting() const {
    // A restored session has `is_release_postponed_`, but no hold.
    return generation_ != 0 &&
           (!view_.release_requested() ||
            (is_release_postponed_ && (!view_.is_shared() || IsHeldForNegotiation())));
  }
  bool IsHeldForNegotiation() const {
    return hold_timer_.IsPending() && generation_ != 0 && view_.is_shared();
  }
  // Postpones a release, so that a negotiation can end and its client's first write can arrive.
  void HoldForNegotiation();
  void RestartHoldTimer();
  // Admits requests during that hold, and while one is stuck and the gateway that asked for the
  // disk has been detached.
  void UpdateReleasePostponement();
  void SetGeneration(Generation generation);
  // Tells the segments if another gateway may have served a client of this attachment.
  // `skipped_count` generations lie between `view_` and the previous view of the attachment.
  void UpdateExclusiveGeneration(Generation skipped_count);
  void UpdateFlattener() { flattener_.Update(view_, generation_); }
  void ResolveAllWrites();
  void ReleaseIfWriteIsBlocked();
  // Pings the disk's servers while it holds up another gateway, or has done so for lack of a path.
  void CheckStoragePaths();
  // Returns whether the leader would bypass the members that do not answer this gateway.
  bool CanBypassSilentMembers() const;
  Task<> AskLeaderAboutServer(const ServerLink& link);
  // Returns whether the leader's last answer was that the server is down, and it has been silent
  // since.
  bool IsReportedDown(const ServerLink& link) const;
  void UpdateOwnership();
  std::optional<pb::OwnerRequest::Action> ChooseAction();
  Task<> SendOwnerRequests();
  // Spares the next owner the wait for the lease of `generation`, which is no longer used.
  void StartEndingLease(Generation generation);
  Task<> EndLease(Generation generation);
  pb::Request BuildOwnerRequest(pb::OwnerRequest::Action action, Generation generation) const;
  void UpdateChainShares();

  ClientContext& context_;
  LeaderLink& leader_;
  const uint64_t instance_id_;
  const DiskId id_;
  pb::DiskView view_;
  const WatermarkArray watermarks_;
  std::deque<Segment> segments_;
  RateLimiter limiter_;
  CloneReader clone_reader_;
  RequestPipeline pipeline_;
  Flattener flattener_;
  GroupCut group_cut_{context_, pipeline_, [this] { UpdateOwnership(); }};
  // The generation under which it acts as the owner, or 0; and the last one under which it did.
  Generation generation_ = 0;
  Generation last_generation_ = 0;
  // The last generation whose unfinished writes it has failed, because another owner followed.
  Generation ended_generation_ = 0;
  // The segments for which it releases the disk, to withdraw their writes when it regains it.
  std::vector<uint32_t> full_segments_;
  // Requests that wait for ownership.
  std::deque<Request*> deferred_;
  // False only if every segment has been handed over and has two members.
  bool may_lack_members_ = true;
  Time last_request_time_;
  // When this process took the session over.
  Time resume_time_;
  // Since when those pings have had too few answers; Time::max() while none are sent.
  Time storage_silence_start_ = Time::max();
  // The servers that it needs do not answer, so it leaves the disk to the other gateways.
  bool is_cut_from_storage_ = false;
  // When the leader last said that a server which does not answer those pings is down; Time() if it
  // has denied that since.
  std::map<const ServerLink*, Time> down_times_;
  // See pb::Response::usable_server_count; 0 if it is unknown.
  uint32_t usable_server_count_ = 0;
  // The last generation in which an attachment to this gateway ended.
  Generation detached_generation_ = 0;
  bool is_release_postponed_ = false;
  // The disk has had no owner since this attachment began.
  bool awaits_first_owner_ = false;
  // Another gateway may have had the disk attached since this one last owned it alone.
  bool may_have_been_shared_ = false;
  // While it is the owner, no other instance has owned the disk in a generation above this one.
  Generation foreign_generation_ = 0;
  // Until this time, RequestExclusiveAccess acquires the disk as a request does.
  Time access_request_deadline_;
  // When `last_generation_` began.
  Time acquisition_time_;
  // The last generation in which RequestExclusiveAccess has returned true.
  Generation negotiated_generation_ = 0;
  // When the last HoldForNegotiation expires, without extensions.
  Time negotiation_hold_end_;
  Timer hold_timer_{context_.GetLoop()};
  Timer chain_timer_;
  Timer action_timer_;
  TaskScope tasks_;
  TaskScope lease_task_;
  TaskScope probe_tasks_;
};

}  // namespace petal
