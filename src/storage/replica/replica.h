#pragma once

#include <memory>
#include <vector>

#include "protocol/channel.h"
#include "protocol/io_messages.h"
#include "protocol/segment_config.h"
#include "runtime/task.h"
#include "storage/local_store.h"
#include "storage/replica/patch_queue.h"

namespace petal {

class DeferredMerge;
class BlockRepairer;

// One store's copy of one segment. It decides which requests to accept, applies the owner's writes
// in sequence, and runs the repair that its view calls for.
class Replica {
 public:
  Replica(LocalStore& store, SegmentId id);
  ~Replica();

  // Ignores a view that is not newer. Deletes the data if the view no longer names this store.
  void ApplyView(const SegmentView& view);
  void ApplyLayers(const LayerSet& layers);

  // Checks the epoch, the seal and the watermark of a request from `gateway`.
  IoResult AdmitRequest(const IoRequest& request, const std::string& gateway);
  // Applies an admitted kWrite or kZero. After kOk it may be acknowledged once durable.
  IoResult ApplyWrite(const IoRequest& request, ByteSpan data);
  PatchQueue& GetPatchQueue() { return patch_queue_; }

  // Refuses writes until a view above `epoch` arrives. Fails if a later seal or view exists.
  Status Seal(Epoch epoch);
  bool IsSealed() const { return seal_epoch_ > view_.config.epoch; }
  pb::SealReports::Report BuildSealReport() const;
  // The next config may make it current on the basis of its report, which must then be durable. A
  // replica that is current already holds every acknowledged write durably.
  bool MayBecomeCurrent() const {
    return GetProgress().IsComplete() && (!IsCurrent() || IsMerging());
  }
  void StartCatchUp(const pb::CatchUp& request, Responder responder);

  // Restores damaged records within `blocks` from any replica that has them intact.
  void StartBlockRepair(BlockRange blocks);
  // As StartBlockRepair, for records that are known to be damaged.
  void RecordDamage(std::span<const BlockRecord> records);
  bool HasUnreportedDamage() const;
  // Null until the replica has had damage.
  const BlockRepairer* FindBlockRepairer() const { return block_repairer_.get(); }

  // Frees the replaced blocks that it can prove to be unneeded, some of them in the background.
  void ReleaseReplacedBlocks();
  // Drops the changes that no replica can need any more.
  void TrimChanges();
  // A dropped replica is kept for a while, to pass its last view to an owner that lacks it.
  bool IsLongDropped() const;

  // The owner has not sent the writes that repair is waiting for.
  void SetStalled(bool is_stalled);
  void ReportCondition(pb::ServerHeartbeat::Store& heartbeat) const;
  void ReportDamage(pb::ServerHeartbeat::Store& heartbeat) const;
  // Has the next heartbeat sent at once if there is a condition to report.
  void UpdateReport();

  SegmentId GetId() const { return id_; }
  LocalStore& GetStore() const { return store_; }
  const SegmentView& GetView() const { return view_; }
  const ReplicaProgress& GetProgress() const { return store_.GetBlocks().GetProgress(id_); }
  const std::deque<Change>& GetChanges() const { return store_.GetBlocks().GetChanges(id_); }
  // Returns ListWrittenBlocks for the logged part of its run. The result is cached between writes.
  const std::vector<ZeroRun>& GetLoggedWrites();
  bool IsMember() const { return entry_ != nullptr; }
  // In the write set, under this incarnation of the store.
  bool IsActive() const;
  bool IsCurrent() const { return IsActive() && entry_->IsCurrent(); }
  // The segment would stay available if its one current replica failed.
  bool IsCovered() const { return view_.config.is_covered && !view_.config.HasMergingReplica(); }

  // Continues from `version` without the writes up to it, which opens or widens the gap.
  void SkipTo(Version version);

 private:
  // The owner has contacted this non-current replica since it joined the write set.
  bool IsAttached() const;
  bool IsMerging() const { return IsActive() && entry_->IsMerging(); }
  // Replaces Gap::Content::kUnverifiedRun by what the change log proves.
  void VerifyStoredRun();
  void EnterGeneration();
  // Makes the replica need a full copy, from the beginning of the history.
  void ForgetHistory();
  void Attach(Version watermark);
  // Returns whether the blocks that StoreWatermark frees are worth a commit.
  bool NeedsWatermark() const;
  // Logs the highest watermark, if the store keeps blocks for writes below it.
  void StoreWatermark();
  Task<> RunRelease();
  void MarkFaulty();
  void CancelRepair();
  void UpdateRepair();
  BlockRepairer& GetBlockRepairer();
  Task<> RunSync();
  Task<> RunMerge();
  Task<> ReportSynced();
  Task<Status> DeferMerge(const pb::CatchUp& request);
  Task<> RunCatchUp(pb::CatchUp request, Responder responder);

  LocalStore& store_;
  const SegmentId id_;
  SegmentView view_;
  const ReplicaEntry* entry_ = nullptr;  // Points into view_.
  Epoch seal_epoch_ = 0;
  Version highest_watermark_;
  Time view_time_;
  Time lease_time_;
  bool is_faulty_ = false;
  bool is_stalled_ = false;
  // RunSync or RunMerge has been started for the present membership, and has made it ready for
  // promotion.
  bool is_syncing_ = false;
  bool is_synced_ = false;
  // The owner's watermark when the replica last joined the write set.
  Version attach_watermark_;
  // Set from a catch-up that defers a merge, for as long as the replica is merging.
  std::unique_ptr<DeferredMerge> merge_;
  // The progress at an earlier TrimChanges.
  Version sampled_last_;
  Version sampled_acknowledged_;
  std::vector<ZeroRun> logged_writes_;
  // The versions between which logged_writes_ lie.
  std::pair<Version, Version> logged_versions_;
  std::unique_ptr<BlockRepairer> block_repairer_;
  PatchQueue patch_queue_{store_, id_};
  // At most one sync or catch-up.
  TaskScope repair_;
  // At most one RunRelease.
  TaskScope release_;
};

}  // namespace petal
