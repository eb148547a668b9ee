#include "simulation/cluster/metadata_node.h"

#include <fmt/core.h>

namespace petal {

MetadataNode::MetadataNode(Simulation& simulation, const ClusterConfig& config,
                           AgreementChecker& checker, size_t index)
    : SimulatedNode(simulation, config, fmt::format("metadata-{}", index)), checker_(checker) {}

void MetadataNode::RestoreImage(const Image& image) {
  may_hold_old_image_ = true;
  PETAL_CHECK(!IsRunning());
  storage_.RestoreImage(image);
}

void MetadataNode::Launch() {
  SimulatedProcess& process = GetProcess();
  paxos::Storage& storage = process.Adopt(checker_.Observe(storage_.Open(process)));
  auto server =
      MetadataServer::Start(process, process.GetNetwork(), storage,
                            {.cluster = GetClusterOptions(),
                             .address = GetAddress(),
                             .log = GetConfig().log,
                             .get_unix_time_ms = [&process] { return process.GetUnixTimeMs(); },
                             .change_witness = storage_.GetChangeWitness()});
  if (!server.ok()) return ReportStartError(server.status());
  server_ = process.Emplace<std::shared_ptr<MetadataServer>>(*std::move(server));
}

}  // namespace petal
