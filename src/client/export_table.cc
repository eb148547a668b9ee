#include "client/export_table.h"

#include <spdlog/spdlog.h>

#include "protocol/problem_kinds.h"

namespace petal {

std::shared_ptr<Disk> ExportTable::FindDisk(const std::string& name) {
  const auto disk = exports_.find(name);
  return disk == exports_.end() ? nullptr : disk->second;
}

std::vector<std::string> ExportTable::ListDisks() const {
  std::vector<std::string> names;
  names.reserve(exports_.size());
  for (const auto& [name, disk] : exports_) names.push_back(name);
  return names;
}

void ExportTable::AddExports(DiskSession& session) {
  const DiskId id = session.GetView().id();
  for (const pb::DiskView::Export& description : session.GetView().exports()) {
    std::shared_ptr<ExportedDisk>& disk = exports_[description.name()];
    if (disk) continue;
    spdlog::info("attached {}", description.name());
    context_.GetStatistics()[id].name = description.name().substr(0, description.name().find('@'));
    disk = std::make_shared<ExportedDisk>(context_, session, id, description);
  }
}

void ExportTable::RemoveExports(const DiskViews& views) {
  std::erase_if(exports_, [&](const auto& entry) {
    const std::shared_ptr<ExportedDisk>& disk = entry.second;
    const auto view = views.find(disk->GetId());
    if (view == views.end()) return false;
    for (const pb::DiskView::Export& description : view->second->exports()) {
      if (disk->Update(view->first, description)) return false;
    }
    spdlog::info("detached {}", disk->GetName());
    disk->Detach();
    ReleaseEndpoint(entry.first);
    context_.Post([this, disk] {
      if (on_detached_) on_detached_(*disk);
    });
    return true;
  });
}

LoadSample ExportTable::SampleLoad() {
  LoadSample sample;
  for (const auto& [name, disk] : exports_) {
    const DiskStatistics& statistics = context_.GetStatistics().at(disk->GetId());
    sample[statistics.name] = {statistics.reads, statistics.writes};
  }
  return sample;
}

CallResult ExportTable::DescribeEndpoint(const std::string& name) {
  if (!exports_.contains(name)) {
    return absl::FailedPreconditionError("another command has detached the disk; attach it again");
  }
  pb::Response response;
  if (describe_endpoint_) {
    PETAL_ASSIGN_OR_RETURN(*response.mutable_endpoint(), describe_endpoint_(name));
  }
  *response.mutable_endpoint()->mutable_attachment() = GetAttachment(name);
  return response;
}

CallResult ExportTable::HoldEndpoint(const std::string& name) {
  CallResult result = DescribeEndpoint(name);
  // An endpoint that the gateway cannot serve has no client.
  if (!result.ok() && exports_.contains(name))
    result.emplace().mutable_endpoint()->set_lists_clients(true);
  if (result.ok() && result->endpoint().clients().empty() && list_recorded_clients_) {
    for (const pb::ConnectedClient& client : list_recorded_clients_(name))
      *result->mutable_endpoint()->add_clients() = client;
  }
  if (result.ok() && result->endpoint().clients().empty()) held_names_.insert(name);
  return result;
}

void ExportTable::AddProblems(pb::GatewayHeartbeat& heartbeat) {
  for (const auto& [name, disk] : exports_) {
    if (const auto problem = check_serving_ ? check_serving_(name) : std::nullopt)
      AddProblemReport(heartbeat, problem->kind, problem->detail, disk->GetId());
  }
}

}  // namespace petal
