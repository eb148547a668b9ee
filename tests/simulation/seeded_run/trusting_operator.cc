#include "simulation/seeded_run/trusting_operator.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "base/coverage.h"
#include "runtime/future.h"

namespace petal {
namespace {

std::set<std::string> ListServersWithoutWitness(const pb::ClusterStatus& status) {
  // The gateway of a crashed BackupCommand never returns.
  static const std::regex kNoWitness("no other node|the return of export-[0-9a-f]+ can");
  std::set<std::string> names;
  for (const pb::ProblemInfo& problem : status.problem_details()) {
    if (problem.kind() == "witness_missing" &&
        std::regex_search(problem.description(), kNoWitness)) {
      names.insert(problem.node());
    }
  }
  return names;
}

// Returns the addresses that `metadata_unproven` names, if it waits only for lost stores.
std::set<std::string> ListUnprovenMembers(const Run& run, const pb::ClusterStatus& status) {
  const auto problem =
      std::ranges::find(status.problem_details(), "metadata_unproven", &pb::ProblemInfo::kind);
  if (problem == status.problem_details().end() ||
      !std::ranges::all_of(run.faults.ListNodes(), &SimulatedNode::IsRunning) ||
      std::ranges::any_of(run.faults.ListMetadataNodes(), &MetadataNode::MayHoldOldImage)) {
    return {};
  }
  return absl::StrSplit(problem->node(), ' ', absl::SkipEmpty());
}

// `server trust` of a storage server needs feature level 3.
void FinishUpgrade(Run& run) {
  MarkCovered("operator: finished the upgrade");
  for (SimulatedNode* node : run.faults.ListNodes()) {
    node->SetMaxFeatureLevel(kMaxFeatureLevel);
    node->Kill();
    node->Start();
  }
}

}  // namespace

Task<> RunTrustingOperator(Run& run) {
  std::set<std::string> waiting_names;
  std::set<std::string> waiting_members;
  while (true) {
    co_await Sleep(run.cluster.GetAdminProcess(), Run::kStallBound + 1s);
    const pb::AdminRequest query = MakeAdminRequest("get_status", "");
    const SimulatedCluster::AdminResult response = co_await run.cluster.SendAdminRequest(query);
    if (!response.ok()) continue;
    const std::set<std::string> earlier_names =
        std::exchange(waiting_names, ListServersWithoutWitness(response->status()));
    pb::AdminRequest request;
    for (const StorageNode* node : run.faults.ListStorageNodes()) {
      const std::string& name = node->GetName();
      if (run.allows_trust && earlier_names.contains(name) && waiting_names.contains(name) &&
          !node->MayHoldOldImage())
        request.mutable_trust_servers()->add_names(name);
    }
    const std::set<std::string> earlier_members =
        std::exchange(waiting_members, ListUnprovenMembers(run, response->status()));
    const bool trusts_members =
        run.allows_trust && !waiting_members.empty() && waiting_members == earlier_members;
    const bool is_upgraded = response->status().feature_level() >= kFeatureLevelV06;
    if (trusts_members) {
      // An upgrade restarts the gateways, and so cannot finish before the state is proven.
      if (!is_upgraded) request.clear_trust_servers();
      request.mutable_trust_servers()->mutable_names()->Add(waiting_members.begin(),
                                                            waiting_members.end());
    }
    if (!request.has_trust_servers()) continue;
    waiting_members.clear();
    waiting_names.clear();
    if (!is_upgraded && !trusts_members) {
      FinishUpgrade(run);
      continue;
    }
    const SimulatedCluster::AdminResult result = co_await run.cluster.SendAdminRequest(request);
    if (result.ok()) MarkCovered("operator: trusted a server");
  }
}

}  // namespace petal
