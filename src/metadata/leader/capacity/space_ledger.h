#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <optional>
#include <vector>

#include "base/id_map.h"
#include "metadata/usable_capacity.h"
#include "protocol/messages.pb.h"
#include "runtime/event_loop.h"

namespace petal {

// The leader's account of data-block space. A segment's extra replicas (see
// SegmentConfig::GetExtraReplicas) each reserve the segment's whole size, because overwrites and
// copies, which are never refused, can fill them. New data gets the space that remains.
class SpaceLedger {
 public:
  struct Totals {
    UsableCapacity capacity;
    // All copies that the disks are to have, however many they have at present.
    double data_bytes = 0;
    double mean_copy_count = kMinCopyCount;
  };

  // The new bytes that a write needs on each of its stores.
  using Demands = std::map<StoreId, double>;

  SpaceLedger(EventLoop& loop, const GlobalState& state, PlacementInput& placement);

  // Also updates the store's bytes in the planner's input.
  void RecordHeartbeat(const pb::ServerHeartbeat::Store& heartbeat);
  void RecordActivation(SegmentId id, const SegmentConfig& old_config);

  // Returns the mean bytes of a current replica of `disk`; 0 until one is reported.
  double EstimateReplicaBytes(DiskId disk) const;
  // With `converted_disk`, as if that disk had three copies.
  std::vector<DiskSize> EstimateDiskSizes(DiskId converted_disk = 0) const;
  // Returns the fraction of `store` that is used or reserved once it has a replica of `disk`.
  double PredictFill(StoreId store, DiskId disk) const;
  // Copies to it have stopped or are about to.
  bool IsOutOfSpace(StoreId store) const;
  // Returns whether `store` has a reservation for segment `id`, or the space for all of it.
  bool HasSpaceForCopy(SegmentId id, StoreId store) const;
  // For a copy that is to replace another extra replica. Returns false if `store` lacks the space
  // until earlier such copies have finished, and the replicas that they replace are dropped.
  bool HasSpaceForReplacement(SegmentId id, StoreId store) const;
  // A spare gets its reservation even if that does not fit.
  bool HasSpaceForReservations(StoreId store) const;

  // These reserve space for a config that is about to be activated.
  void ReserveSpare(SegmentId id, StoreId store) { Reserve(id, store, /*is_replacement=*/false); }
  void ReserveReplacement(SegmentId id, StoreId store) {
    Reserve(id, store, /*is_replacement=*/true);
  }

  const Totals& GetTotals();
  pb::WriteLimits::Store GetWriteLimit(StoreId store);

  bool FitsUsableCapacity(const Demands& demands) { return HasFreeBytes(demands, false); }
  // Also counts the data that lagging copies may lack. If only this returns false, the answer is
  // unknown, for at most kUncertaintyTimeout.
  bool FitsWithUncertainBytes(const Demands& demands) { return HasFreeBytes(demands, true); }
  bool FitsWriteLimits(const Demands& demands);
  // Returns the new data that `store` could take with any quota.
  double GetDeviceFreeBytes(StoreId store) const;
  // Returns the fill up to which a device like `store` could take `byte_count` new bytes.
  double GetMaxFillBefore(StoreId store, double byte_count) const {
    return GetMaxWriteFill() - byte_count / GetCapacityBytes(store);
  }
  // Lowers the limits of the other stores by `demands`, and by a part of the remaining space.
  void WithholdQuota(const Demands& demands);
  // Adds the withheld quota to the limits of its stores for a few seconds. Call it once the others
  // have applied theirs.
  void GrantQuota();

 private:
  struct DiskUsage {
    DiskId disk = 0;
    uint32_t replica_count = 0;
    uint64_t used_bytes = 0;
  };
  // The sum over the accounts' usages of one disk.
  struct DiskTotal {
    uint32_t replica_count = 0;
    uint64_t used_bytes = 0;
    // As of the last report, so it outlasts a restart of all of the disk's stores.
    double mean_bytes = 0;
  };
  struct Reservation {
    double bytes = 0;
    bool is_replacement = false;
    Time time;
  };
  // A store's limit beyond its share, without its extra replicas.
  struct Transfer {
    double withheld_limit_bytes = 0;
    double granted_limit_bytes = 0;
    Time expiry_time;
  };
  struct Account {
    void AddReservation(const Reservation& reservation, double sign);

    std::optional<Time> report_time;
    double used_bytes = 0;
    // Without the extra replicas.
    double data_bytes = 0;
    // The value of `data_bytes` before the present outage exceeded the reserve.
    double data_bytes_before_outage = 0;
    std::vector<DiskUsage> disk_usages;
    absl::btree_map<SegmentId, Reservation> reservations;
    // The sums over all of `reservations`, and over the replacements.
    double reserved_bytes = 0;
    double replacement_bytes = 0;
    // The sum over the spares at the last UpdateReservations.
    double spare_bytes = 0;
    Time next_update_time;
  };

  const Account& GetAccount(StoreId store) const;
  double GetCapacityBytes(StoreId store) const;
  bool IsReplacement(const SegmentConfig& config, const ReplicaEntry& entry) const;
  void Reserve(SegmentId id, StoreId store, bool is_replacement);
  void UpdateReservations(StoreId store, Account& account);
  void ForgetDiskUsages(Account& account);
  // `reported_bytes` is a lower bound of the data, and is exact if `is_complete`.
  void UpdateTotals(double reported_bytes, bool is_complete);
  // Returns whether a segment has a copy that is not current, and whose store reports too little.
  bool HasLaggingCopies();
  void UpdateQuota();
  bool HasFreeBytes(const Demands& demands, bool includes_uncertain_bytes);
  // The limit of the store's data, without its extra replicas, that keeps their reservations.
  double GetUnreservedBytes(StoreId store) const;
  double GetMaxWriteFill() const;
  // Lowers the usable capacity to what the reservations of an outage beyond the reserve leave.
  void LimitCapacityToReservations();

  EventLoop& loop_;
  const GlobalState& state_;
  PlacementInput& placement_;
  IdMap<StoreId, Account> accounts_;
  IdMap<DiskId, DiskTotal> disk_totals_;
  // Before the slack of large slots is subtracted.
  UsableCapacity capacity_;
  Totals totals_;
  FillQuota quota_;
  std::map<StoreId, Transfer> transfers_;
  bool is_outage_beyond_reserve_ = false;
  bool has_all_reports_ = false;
  // Includes all segments with a copy that is not current.
  absl::btree_set<SegmentId> lagging_segments_;
  // Bounds of the data. Both are totals_.data_bytes unless copies lag before uncertainty_expiry_.
  double min_data_bytes_ = 0;
  double max_data_bytes_ = 0;
  Time uncertainty_expiry_;
  // The sum of the reports when uncertainty_expiry_ was set.
  double baseline_bytes_ = 0;
  Time quota_expiry_;
  // At the last GetTotals, which must count a new device at once.
  size_t store_count_ = 0;
  // The sum of the changes of data_bytes that were reported since quota_ was computed.
  double changed_bytes_ = 0;
  // Until then, a lower usable capacity than capacity_ does not apply.
  Time capacity_expiry_;
};

}  // namespace petal
