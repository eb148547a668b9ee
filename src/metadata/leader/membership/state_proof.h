#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "metadata/leader/sessions/gateway_sessions.h"
#include "metadata/leader/sessions/server_sessions.h"
#include "protocol/problem_set.h"

namespace petal {

// Whether storage servers record the starts of the metadata server, because it has no peer. An
// unproven leader then changes nothing until two of them have recorded its term. So all servers but
// one refute an image of the clean stop before that start.
bool HasStoresAsBootWitnesses(const GlobalState& state, const paxos::ReplicatedLog& log);

// While the Paxos log is unproven, holds back commands and collects the evidence of other nodes
// that the global state lacks no change. A node is a witness once it has registered, which compares
// its history with the state, and has answered in the present proof round. A store that has been
// rolled back is none. See docs/paxos.md.
class StateProof {
 public:
  StateProof(LeaderContext& context, const StoreMonitor& monitor, ServerSessions& servers,
             GatewaySessions& gateways);

  // Applies and removes the metadata servers that a trust_servers `request` names. A repetition
  // applies none.
  Task<Status> TakeTrustedMembers(pb::AdminRequest& request);
  // Returns Unavailable if the answer to `request` could be wrong.
  Status AdmitRequest(const pb::AdminRequest& request) const;
  void AddProblems(ProblemSet& problems) const;
  // Tells the sender of trust_servers what the cluster still waits for.
  void AddNotices(pb::AdminResponse& response) const;

 private:
  // Fails unless the present start of the member at `address` can be trusted.
  Status CheckTrustable(const std::string& address) const;
  Task<> RunChecks();
  Task<> RecordTerm();
  // Yields whether two storage servers, or the only one, have recorded an epoch of this round. If a
  // member is a copy, all servers but one then refute its original.
  Task<bool> RecordProof();
  void PingSession(const std::shared_ptr<Channel>& channel);
  template <typename Session>
  bool IsWitness(const Session* session) const;
  // Returns whether the gateways that could have used `disk` in a lost history are witnesses.
  bool HasOwnerWitness(const DiskState& disk) const;
  // Returns whether the configs of `disk` may change while the log is unproven.
  bool MayReconfigureDisk(const DiskState& disk) const;
  // The gateways for which HasOwnerWitness fails on a disk in use. `is_matched` means that only a
  // member's copy can have made a lost change. Library clients are then omitted, and a new process
  // counts if it knows what its predecessors have seen.
  std::set<std::string> ListMissingOwners(bool is_matched) const;
  // Returns whether each command is on two storage servers, and none has restarted while unproven.
  bool HasRedundantRunningServers() const;
  // Returns whether `store` was rolled back while the state was unproven, and may so have lost the
  // only record of a change.
  bool MayHaveForgottenChange(const pb::StoreRecord& store) const;
  // Returns whether a matched majority can do without one storage server only once any gateway is a
  // witness, and none is.
  bool NeedsGatewayWitness() const;
  // The servers with a store that is no witness.
  std::set<std::string> ListMissingServers() const;
  // The running nodes that know of changes which the state lacks.
  std::set<std::string> ListContradictingNodes() const;
  Status CheckNotContradicted() const;
  // The voters that an operator must trust.
  std::set<std::string> ListRestartedMembers() const;
  bool HasEnoughWitnesses() const;
  Problem DescribeWait() const;

  LeaderContext& context_;
  paxos::ReplicatedLog& log_;
  const StoreMonitor& monitor_;
  ServerSessions& servers_;
  GatewaySessions& gateways_;
  // See HasStoresAsBootWitnesses.
  bool needs_term_record_;
  // The fields below belong to this round.
  uint64_t round_ = 0;
  // Whether RecordProof has committed its command.
  bool has_proof_command_ = false;
  // Whether each pinged session has answered.
  std::map<std::shared_ptr<Channel>, std::shared_ptr<bool>> answers_;
  std::set<std::string> trusted_members_;
  TaskScope tasks_;
};

}  // namespace petal
