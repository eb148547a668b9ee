// Passes a simulated gateway's client state and requests to a successor, as the daemon does.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"
#include "client/saved_client.pb.h"
#include "runtime/future.h"
#include "simulation/cluster/gateway_node.h"

namespace petal {
namespace {

constexpr Duration kMaxHandoverInterval = 1s;
constexpr uint64_t kIdleIntervalFactor = 8;
constexpr Duration kSuccessorConnectionTimeout = 500ms;

void MarkSavedRequestsCovered(const pb::SavedClient& saved) {
  for (const pb::SavedSession& session : saved.sessions()) {
    const pb::SavedPipeline& pipeline = session.pipeline();
    if (!session.deferred_requests().empty()) MarkCovered("handover.deferred_request");
    if (!pipeline.segment_writes().empty()) MarkCovered("handover.issued_write");
    if (!pipeline.held_writes().empty()) MarkCovered("handover.write_held_for_cut");
    for (const pb::SavedRequest& request : pipeline.requests()) {
      if (request.is_merged()) MarkCovered("handover.merged_request");
      if (request.may_be_overwritten()) MarkCovered("handover.overtaken_write");
      if (request.was_withdrawn()) MarkCovered("handover.withdrawn_write");
    }
    for (const pb::SavedSegment& segment : session.segments()) {
      if (segment.are_writes_suspended()) MarkCovered("handover.write_of_earlier_owner");
    }
  }
}

}  // namespace

Task<> GatewayNode::RepeatHandovers() {
  while (true) {
    co_await Sleep(GetProcess(), Duration(GetProcess().GetRandom() % kMaxHandoverInterval.count()));
    const bool is_idle = instance_->pending_requests.empty();
    if (!is_idle || GetProcess().GetRandom() % kIdleIntervalFactor == 0) co_await HandOver();
  }
}

Task<> GatewayNode::HandOver() {
  SimulatedProcess& process = GetProcess();
  ClientOptions options = instance_->options;
  options.is_successor = true;
  options.exited_instance_ids.clear();
  options.earlier_watermarks.clear();
  std::unique_ptr<Client> successor = Client::Start(process, process.GetNetwork(), options);
  const std::vector<std::string> servers = instance_->client->ListConnectedServers();
  const Time deadline = process.GetTime() + kSuccessorConnectionTimeout;
  Status status;
  do {
    co_await Sleep(process, 5ms);
    status = successor->ConnectToServers(servers);
  } while (absl::IsUnavailable(status) && process.GetTime() < deadline);
  while (instance_->client->HasRestoredRequests()) co_await Sleep(process, 5ms);
  if ((status.ok() || absl::IsUnavailable(status)) && instance_->client->CheckSavable().ok()) {
    ReplaceClient(std::move(successor));
  }
}

void GatewayNode::ReplaceClient(std::unique_ptr<Client> successor) {
  MarkCovered("handover.completed");
  spdlog::info("{} hands over", GetName());
  pb::SavedClient saved;
  instance_->client->SaveState(saved);
  MarkSavedRequestsCovered(saved);
  PETAL_CHECK(successor->RestoreState(saved).ok());

  // Returns null for a disk that has been detached, whose connections a gateway has closed.
  const auto find_successor_disk = [&](const std::shared_ptr<Disk>& disk) {
    return instance_->client->FindDisk(disk->GetName()) == disk
               ? successor->FindDisk(disk->GetName())
               : nullptr;
  };
  for (const auto& [disk, session] : std::exchange(instance_->sessions, {})) {
    if (const auto new_disk = find_successor_disk(disk)) instance_->sessions[new_disk] = session;
  }
  std::vector<RequestId> abandoned_ids;
  for (auto& [id, request] : instance_->pending_requests) {
    request.disk = find_successor_disk(request.disk);
    if (request.disk == nullptr) {
      abandoned_ids.push_back(id);
    } else if (request.parameters.kind == RequestKind::kGetExtents) {
      request.disk->AdoptExtentsRequest(request.disk_request, BindExtentsCompletion(id));
    } else {
      if (request.parameters.kind == RequestKind::kRead) std::ranges::fill(request.buffer, 0xEE);
      request.disk->AdoptRequest(request.disk_request, request.buffer, BindCompletion(id), nullptr);
    }
  }
  std::vector<StatusCallback> abandoned_callbacks;
  for (const RequestId id : abandoned_ids) {
    history_.AbandonRequest(id);
    abandoned_callbacks.push_back(
        std::move(instance_->pending_requests.extract(id).mapped().on_done));
  }

  instance_->client = std::move(successor);
  instance_->client->ResumeRestoredRequests();
  for (StatusCallback& on_done : abandoned_callbacks) {
    if (on_done != nullptr) on_done(absl::AbortedError("the disk was detached"));
  }
}

}  // namespace petal
