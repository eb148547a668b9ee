#pragma once

#include "metadata/leader/admin/reported_problems.h"
#include "metadata/leader/admin/store_reports.h"
#include "metadata/leader/membership/feature_gate.h"
#include "metadata/leader/membership/membership_manager.h"
#include "metadata/leader/membership/state_proof.h"

namespace petal {

// Derives the present problems from what the leader knows, except for those that need a scan of the
// segments, which StatusReporter adds.
class ProblemFinder {
 public:
  ProblemFinder(LeaderContext& context, const StoreMonitor& monitor, const StoreReports& reports,
                GatewaySessions& gateways, const MembershipManager& membership,
                const FeatureGate& feature_gate, const StateProof& proof)
      : context_(context),
        monitor_(monitor),
        reports_(reports),
        gateways_(gateways),
        membership_(membership),
        feature_gate_(feature_gate),
        proof_(proof),
        reported_(context) {}

  ReportedProblems& GetReportedProblems() { return reported_; }

  // Runs every few seconds, so it may visit each store and disk, but not each segment.
  void AddProblems(ProblemSet& problems);
  const FeatureGate& GetFeatureGate() const { return feature_gate_; }

 private:
  void AddMetadataProblems(ProblemSet& problems) const;
  void AddServerProblems(const pb::ServerRecord& server, ProblemSet& problems) const;
  void AddSpaceProblems(ProblemSet& problems) const;
  void AddGatewayProblems(ProblemSet& problems) const;
  void AddUnfinishedRestores(ProblemSet& problems) const;

  LeaderContext& context_;
  const StoreMonitor& monitor_;
  const StoreReports& reports_;
  GatewaySessions& gateways_;
  const MembershipManager& membership_;
  const FeatureGate& feature_gate_;
  const StateProof& proof_;
  ReportedProblems reported_;
};

}  // namespace petal
