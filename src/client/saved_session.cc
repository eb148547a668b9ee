// Passes a DiskSession to a successor process. It is the same owner in the same generation, so it
// continues each segment's sequence numbers and read lease.

#include "client/disk_session.h"
#include "client/saved_client.pb.h"
#include "client/saved_time.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr Duration kPossibleStallAge = 500ms;
constexpr Duration kRestoredRequestTimeout = 2s;

void SaveError(const RequestError& error, pb::SavedSession::RequestError& saved) {
  *saved.mutable_status() = Encode(error.status);
  saved.set_time(SaveTime(error.time));
}

RequestError RestoreError(const pb::SavedSession::RequestError& saved) {
  return {Decode(saved.status()), RestoreTime(saved.time())};
}

}  // namespace

void WriteSet::SaveState(pb::SavedSegment& saved) const {
  EncodeInto(view_, *saved.mutable_view());
  saved.set_handover_time(SaveTime(handover_time_));
  saved.set_exclusive_generation(exclusive_generation_);
  saved.set_exclusive_time(SaveTime(exclusive_time_));
  saved.set_seal_epoch(seal_epoch_);
  saved.set_watermark(watermark_);
  saved.set_is_view_accepted(IsViewAccepted());
  if (!members_.empty()) {
    const Time expiry = std::ranges::min_element(members_, {}, &Member::lease_expiry)->lease_expiry;
    if (expiry > GetVoidLeaseEnd()) saved.set_lease_expiry(SaveTime(expiry));
  }
  EncodeInto(last_acknowledged_, *saved.mutable_last_acknowledged());
}

void WriteSet::RestoreState(const pb::SavedSegment& saved) {
  SetView(Decode(saved.view()));
  handover_time_ = RestoreTime(saved.handover_time());
  exclusive_generation_ = saved.exclusive_generation();
  exclusive_time_ = RestoreTime(saved.exclusive_time());
  seal_epoch_ = saved.seal_epoch();
  watermark_ = saved.watermark();
  last_acknowledged_ = Decode(saved.last_acknowledged());
  for (Member& member : members_) {
    member.sent_sequence = member.durable_sequence = watermark_;
    member.has_accepted = saved.is_view_accepted();
    member.lease_expiry = RestoreTime(saved.lease_expiry());
    // A server that has restarted since then serves only under a later view.
    if (member.has_accepted) member.view_connection = member.link->GetConnectionNumber();
  }
}

void Segment::SaveState(pb::SavedSegment& saved) const {
  write_set_.SaveState(saved);
  saved.set_are_writes_suspended(writer_.IsSuspended());
}

void Segment::RestoreState(const pb::SavedSegment& saved, Generation generation) {
  write_set_.RestoreState(saved);
  write_set_.SetGeneration(generation);
  if (saved.are_writes_suspended()) writer_.Suspend();
}

void Segment::ResumeSending() {
  RetryUnless(writer_.Send());
  // A new member starts to sync only once it has heard from the owner, even of an idle disk.
  if (!write_set_.IsViewAccepted()) RenewLease(Duration::zero());
}

void DiskSession::SaveState(pb::SavedSession& saved) const {
  saved.set_id(id_);
  *saved.mutable_view() = view_;
  for (const Segment& segment : segments_) segment.SaveState(*saved.add_segments());
  pipeline_.SaveState(*saved.mutable_pipeline());
  limiter_.SaveState(*saved.mutable_limiter());
  SaveRequestIds(limiter_.GetQueue(), *saved.mutable_throttled_requests());
  SaveRequestIds(deferred_, *saved.mutable_deferred_requests());
  saved.set_generation(generation_);
  saved.set_last_generation(last_generation_);
  saved.set_ended_generation(ended_generation_);
  saved.set_detached_generation(detached_generation_);
  saved.mutable_full_segments()->Add(full_segments_.begin(), full_segments_.end());
  saved.set_last_request_time(SaveTime(last_request_time_));
  saved.set_storage_silence_start(SaveTime(storage_silence_start_));
  saved.set_is_cut_from_storage(is_cut_from_storage_);
  saved.set_is_release_postponed(is_release_postponed_);
  saved.set_awaits_first_owner(awaits_first_owner_);
  saved.set_may_have_been_shared(may_have_been_shared_);
  saved.set_foreign_generation(foreign_generation_);
  const DiskStatistics& statistics = context_.GetStatistics().at(id_);
  if (statistics.space_error) SaveError(*statistics.space_error, *saved.mutable_space_error());
  if (statistics.other_error) SaveError(*statistics.other_error, *saved.mutable_other_error());
}

void DiskSession::RestoreState(pb::SavedSession& saved) {
  view_ = saved.view();
  clone_reader_.ApplyDiskView(view_);
  generation_ = saved.generation();
  last_generation_ = saved.last_generation();
  ended_generation_ = saved.ended_generation();
  detached_generation_ = saved.detached_generation();
  pipeline_.RestoreState(*saved.mutable_pipeline());
  for (int index = 0; index < saved.segments_size(); ++index) {
    segments_.at(index).RestoreState(saved.segments(index), generation_);
  }
  limiter_.RestoreState(view_.limits(), saved.limiter());
  for (const DiskRequestId id : saved.throttled_requests()) {
    limiter_.RestoreRequest(pipeline_.GetRestoredRequest(id));
  }
  for (const DiskRequestId id : saved.deferred_requests()) {
    deferred_.push_back(&pipeline_.GetRestoredRequest(id));
  }
  full_segments_.assign(saved.full_segments().begin(), saved.full_segments().end());
  last_request_time_ = RestoreTime(saved.last_request_time());
  storage_silence_start_ = RestoreTime(saved.storage_silence_start());
  is_cut_from_storage_ = saved.is_cut_from_storage();
  is_release_postponed_ = saved.is_release_postponed();
  awaits_first_owner_ = saved.awaits_first_owner();
  may_have_been_shared_ = saved.may_have_been_shared() || view_.is_shared();
  foreign_generation_ = saved.foreign_generation();
  DiskStatistics& statistics = context_.GetStatistics().at(id_);
  if (saved.has_space_error()) statistics.space_error = RestoreError(saved.space_error());
  if (saved.has_other_error()) statistics.other_error = RestoreError(saved.other_error());
}

bool DiskSession::HasRestoredRequests() const {
  return context_.GetLoop().GetTime() < resume_time_ + kRestoredRequestTimeout &&
         HasRequestBefore(resume_time_);
}

void DiskSession::ResumeRestoredRequests() {
  resume_time_ = context_.GetLoop().GetTime();
  // The predecessor may have had no array in host memory. It no longer acknowledges writes.
  for (uint32_t index = 0; index < segments_.size(); ++index) {
    const Version watermark = segments_[index].GetLastAcknowledged();
    const SegmentConfig& config = segments_[index].GetView().config;
    if (watermarks_[index].Load() < watermark) {
      watermarks_[index].Store(watermark,
                               config.generation == watermark.generation ? config.base : Version());
    }
  }
  UpdateChainShares();
  pipeline_.RepeatReservations();
  for (Segment& segment : segments_) segment.ResumeSending();
  pipeline_.ResumeRestoredRequests();
  pipeline_.SetHoldsWrites(false);
  // A request overtakes a stalled one only in segments that have a lease.
  if (HasRequestBefore(context_.GetLoop().GetTime() - kPossibleStallAge)) RenewLeases();
  limiter_.SetLimits(view_.limits());
  UpdateFlattener();
  UpdateOwnership();
}

}  // namespace petal
