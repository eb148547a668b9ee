#pragma once

#include "metadata/leader/admin/status_reporter.h"

namespace petal {

// The steps of `disk recover` before and after its command is committed.
class DiskRecoverer {
 public:
  DiskRecoverer(LeaderContext& context, const StoreMonitor& monitor, const StoreReports& reports,
                Reconciler& reconciler, MembershipManager& membership,
                const StatusReporter& reporter, const FeatureGate& feature_gate,
                GatewaySessions& gateways)
      : context_(context),
        monitor_(monitor),
        reports_(reports),
        reconciler_(reconciler),
        losses_(reconciler.GetAcceptedLosses()),
        membership_(membership),
        reporter_(reporter),
        feature_gate_(feature_gate),
        gateways_(gateways) {}

  // Returns whether the command is new, and finds a conflict but no segment to recover.
  bool GivesUpConflicts(const DiskState& disk, uint64_t idempotency_key) const;
  // The first call for `idempotency_key` decides what is given up. Succeeds once that is due.
  Status AdmitCommand(const DiskState& disk, uint64_t idempotency_key,
                      const std::set<std::string>& given_up_servers, bool is_gateway_stopped,
                      bool includes_clones);
  // Data is given up only while this is being polled. Succeeds once the disk is recovered.
  Status ContinueRecovery(const DiskState& disk, uint64_t idempotency_key);
  // Moves the slots without which a segment cannot continue.
  Task<Status> ExpelLostHomes(std::string disk_name);

 private:
  // Returns whether the segment is unavailable, or has damaged blocks that wait for a down store.
  bool NeedsRecovery(SegmentId id) const;
  std::set<uint32_t> ListSegmentsToRecover(const DiskState& disk) const;
  // Returns whether repair makes progress, and a segment that the command covers waits for it.
  bool IsRemirroring(const DiskState& disk) const;
  std::string DescribeWait(const DiskState& disk) const;

  LeaderContext& context_;
  const StoreMonitor& monitor_;
  const StoreReports& reports_;
  Reconciler& reconciler_;
  AcceptedLosses& losses_;
  MembershipManager& membership_;
  const StatusReporter& reporter_;
  const FeatureGate& feature_gate_;
  GatewaySessions& gateways_;
};

}  // namespace petal
