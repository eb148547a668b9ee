#include "client/session_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr int kRenewedDisksPerStep = 8;

// A session that no longer concerns this gateway has a default view.
bool HasEnded(const DiskSession& session) {
  return session.GetView().id() == 0 && !session.HasRequests() && !session.HasReadOfClone();
}

pb::Request BuildWatermarkReport(uint64_t instance, const DiskSession& session) {
  pb::Request request;
  request.mutable_earlier_watermarks()->set_instance(instance);
  session.AddWatermarks(*request.mutable_earlier_watermarks()->mutable_watermarks());
  return request;
}

}  // namespace

void SessionTable::ApplySegmentViews(const pb::MapUpdate& update) {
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
}

DiskViews SessionTable::ListChangedViews(const pb::MapUpdate& update) const {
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
  return views;
}

pb::Response SessionTable::SealSegments(const pb::Seal& seal) {
  pb::Response response;
  for (const pb::Seal::Segment& segment : seal.segments()) {
    pb::SealReports::Report& report = *response.mutable_seal_reports()->add_reports();
    const std::optional<Version> watermark = SealSegment(Decode(segment.view()), segment.epoch());
    if (watermark) EncodeInto(*watermark, *report.mutable_highest_watermark());
  }
  return response;
}

DiskSession& SessionTable::AddSession(DiskId id, uint32_t segment_count) {
  return sessions_
      .try_emplace(id, context_, leader_, options_.instance_id, id, segment_count,
                   CreateWatermarks(id, segment_count))
      .first->second;
}

WatermarkArray SessionTable::CreateWatermarks(DiskId disk, uint32_t segment_count) {
  if (options_.watermark_store) {
    StatusOr<WatermarkArray> stored =
        options_.watermark_store->CreateArray(options_.instance_id, disk, segment_count);
    if (stored.ok()) return *std::move(stored);
    spdlog::error("the watermarks of disk {} will not survive a restart: {}", disk,
                  GetMessage(stored.status()));
  }
  return std::make_unique<StoredWatermark[]>(segment_count);
}

// Two histories of the global state may have given one identifier to different disks.
void SessionTable::CheckSegmentCount(DiskId id, uint32_t segment_count) {
  if (sessions_.at(id).GetSegmentCount() == segment_count) return;
  if (!mismatched_disks_.insert(id).second) return;
  spdlog::error(
      "disk {} has another slot count since a metadata recovery; restart this gateway to serve "
      "it",
      id);
}

// Takes a third of the lease. All renewals of a thousand disks at once would stall their
// requests.
Task<> SessionTable::RenewLeases() {
  // The leader may name any lease, and a tiny one must not make this a busy loop.
  const Duration period = std::max<Duration>(context_.GetTiming().read_lease / 3, 10ms);
  const Time start_time = context_.GetLoop().GetTime();
  const int64_t step_count = std::ssize(sessions_) / kRenewedDisksPerStep + 1;
  DiskId next_disk = 0;
  for (int64_t step = 1; step <= step_count; ++step) {
    co_await Sleep(context_.GetLoop(),
                   start_time + period * step / step_count - context_.GetLoop().GetTime());
    auto entry = sessions_.lower_bound(next_disk);
    for (int count = 0;
         entry != sessions_.end() && (count < kRenewedDisksPerStep || step == step_count);
         ++count, ++entry) {
      entry->second.RenewLeases();
      next_disk = entry->first + 1;
    }
  }
}

Task<> SessionTable::RunPeriodicWork() {
  while (true) {
    co_await RenewLeases();
    if (removal_task_.GetTaskCount() == 0) removal_task_.Spawn(RemoveEndedSessions());
  }
}

// A deposed owner's report may have reached no leader, so the watermarks are reported once more.
Task<> SessionTable::RemoveEndedSessions() {
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    // Only this task erases sessions.
    const auto current = entry++;
    const DiskId id = current->first;
    DiskSession& session = current->second;
    if (!HasEnded(session)) continue;
    const pb::Request report = BuildWatermarkReport(options_.instance_id, session);
    if (options_.watermark_store && !report.earlier_watermarks().watermarks().empty()) {
      const std::shared_ptr<Channel> channel = leader_.GetChannel();
      if (!channel) continue;
      const CallResult result = co_await channel->Call(report, leader_.GetCallTimeout());
      const pb::Request latest = BuildWatermarkReport(options_.instance_id, session);
      if (!result.ok() || !HasEnded(session) ||
          latest.SerializeAsString() != report.SerializeAsString()) {
        continue;
      }
    }
    sessions_.erase(current);
    context_.GetStatistics().erase(id);
    if (options_.watermark_store)
      options_.watermark_store->RetireArray(options_.instance_id, id, last_update_.installation_id);
  }
}

void SessionTable::ApplySegmentView(const SegmentView& view) {
  RecordEpoch(view.config.epoch);
  const auto session = sessions_.find(view.id.disk);
  if (session == sessions_.end() || mismatched_disks_.contains(view.id.disk)) return;
  session->second.ApplySegmentView(view);
}

Segment* SessionTable::FindSegment(SegmentId id) {
  const auto session = sessions_.find(id.disk);
  return session == sessions_.end() ? nullptr : session->second.FindSegment(id.index);
}

pb::Response SessionTable::ListOwnedSegments(const pb::ListOwnedSegments& page) {
  pb::Response response;
  for (auto entry = sessions_.lower_bound(page.first_disk()); entry != sessions_.end(); ++entry) {
    auto& [id, session] = *entry;
    if (page.max_segment_count() != 0 &&
        std::cmp_greater_equal(response.owned_segments().segments_size(),
                               page.max_segment_count())) {
      response.set_next_owned_disk(id);
      break;
    }
    for (uint32_t index = 0; index < session.GetSegmentCount(); ++index) {
      session.FindSegment(index)->ReportOwnership(*response.mutable_owned_segments());
    }
  }
  if (options_.watermark_store && page.first_disk() == 0) {
    options_.watermark_store->AddRetainedWatermarks(options_.shard_index, options_.shard_count,
                                                    response);
  }
  return response;
}

// Returns the watermark, or nothing if this gateway is not the owner under `view`.
std::optional<Version> SessionTable::SealSegment(const SegmentView& view, Epoch seal_epoch) {
  ApplySegmentView(view);
  Segment* segment = FindSegment(view.id);
  if (segment == nullptr || segment->GetView().config.epoch != view.config.epoch)
    return std::nullopt;
  // Only a session that has lived through the whole generation knows its watermark.
  if (!sessions_.at(view.id.disk).HasOwned(view.config.generation)) return std::nullopt;
  return segment->Seal(seal_epoch);
}

void SessionTable::HandleReply(const IoReply& reply, ByteSpan payload) {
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
void SessionTable::SendSnapshotGrant(const SegmentView& view, const IoTag& refused) {
  const bool is_read =
      refused.operation == IoOperation::kRead || refused.operation == IoOperation::kListExtents;
  const std::string& grant = sessions_.at(refused.segment.disk).GetView().snapshot_grant();
  if (is_read) SendGrant(view, refused.store, grant);
}

void SessionTable::SendGrant(const SegmentView& view, StoreId store, const std::string& grant) {
  const ReplicaEntry* entry = view.config.FindReplica(store);
  if (grant.empty() || entry == nullptr) return;
  if (const auto& channel = context_.GetLink(view.GetAddress(*entry)).GetChannel()) {
    channel->SendFrame(FrameType::kRequest, AsBytes(grant));
  }
}

void SessionTable::VoidLeases() {
  for (auto& [id, session] : sessions_) {
    for (uint32_t index = 0; index < session.GetSegmentCount(); ++index)
      session.FindSegment(index)->VoidLease();
  }
}

void SessionTable::CompleteHeldWrites() {
  for (auto& [id, session] : sessions_) {
    if (!session.HasRequests()) continue;
    for (uint32_t index = 0; index < session.GetSegmentCount(); ++index)
      session.FindSegment(index)->CompleteDurableWrites();
  }
}

}  // namespace petal
