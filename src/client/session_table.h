#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "client/client.h"
#include "client/disk_session.h"

namespace petal {

// The default view stands for a disk that no longer concerns this gateway.
using DiskViews = std::map<DiskId, const pb::DiskView*>;

// A client's DiskSessions. It creates and removes them, renews their leases, and passes them the
// views, seals and replies for their segments.
class SessionTable {
 public:
  SessionTable(ClientContext& context, LeaderLink& leader, const ClientOptions& options,
               const UpdatePosition& last_update)
      : context_(context), leader_(leader), options_(options), last_update_(last_update) {}

  void StartPeriodicWork() { tasks_.Spawn(RunPeriodicWork()); }

  std::map<DiskId, DiskSession>& GetSessions() { return sessions_; }
  DiskSession& AddSession(DiskId id, uint32_t segment_count);
  // A metadata recovery has given the identifier of a session to another disk.
  bool HasMismatchedDisk() const { return !mismatched_disks_.empty(); }

  // Of all map updates and segment views so far.
  Epoch GetHighestEpoch() const { return highest_epoch_; }
  void RecordEpoch(Epoch epoch) { highest_epoch_ = std::max(highest_epoch_, epoch); }

  // First creates the sessions of the new disks in `update`.
  void ApplySegmentViews(const pb::MapUpdate& update);
  // The result points into `update`. Call it after ApplySegmentViews.
  DiskViews ListChangedViews(const pb::MapUpdate& update) const;

  pb::Response ListOwnedSegments(const pb::ListOwnedSegments& page);
  pb::Response SealSegments(const pb::Seal& seal);

  void HandleReply(const IoReply& reply, ByteSpan payload);
  // See SecondServerWatch::Delegate.
  void CompleteHeldWrites();
  // Makes reads wait for new leases.
  void VoidLeases();

 private:
  WatermarkArray CreateWatermarks(DiskId disk, uint32_t segment_count);
  void CheckSegmentCount(DiskId id, uint32_t segment_count);
  Task<> RenewLeases();
  Task<> RunPeriodicWork();
  Task<> RemoveEndedSessions();
  void ApplySegmentView(const SegmentView& view);
  Segment* FindSegment(SegmentId id);
  std::optional<Version> SealSegment(const SegmentView& view, Epoch seal_epoch);
  void SendSnapshotGrant(const SegmentView& view, const IoTag& refused);
  void SendGrant(const SegmentView& view, StoreId store, const std::string& grant);

  ClientContext& context_;
  LeaderLink& leader_;
  const ClientOptions& options_;
  const UpdatePosition& last_update_;
  Epoch highest_epoch_ = 0;
  std::map<DiskId, DiskSession> sessions_;
  // They are not served, because their sessions have the geometry of another disk.
  std::set<DiskId> mismatched_disks_;
  TaskScope removal_task_;
  TaskScope tasks_;
};

}  // namespace petal
