#include "simulation/cluster/gateway_node.h"

#include <fmt/core.h>

namespace petal {

GatewayNode::GatewayNode(Simulation& simulation, const ClusterConfig& config, History& history,
                         DurabilityChecker& checker, size_t index)
    : SimulatedNode(simulation, config, fmt::format("gateway-{}", index)),
      simulation_(simulation),
      history_(history),
      checker_(checker) {}

GatewayNode::Instance::~Instance() {
  for (auto& [id, request] : pending_requests) {
    node.history_.AbandonRequest(id);
    request.disk = nullptr;
  }
  // Disks must not outlive the client, and buffers must.
  tasks.CancelAll();
  sessions.clear();
  client = nullptr;
  node.instance_ = nullptr;
}

void GatewayNode::Launch() {
  SimulatedProcess& process = GetProcess();
  ClientOptions options{
      .cluster = GetClusterOptions(),
      .name = GetRegisteredName(),
      .instance_id = process.GetRandom() | 1,
      .watermark_store = watermarks_,
      .earlier_watermarks = watermarks_->LoadArrays(),
      .earlier_update = last_update_,
      .save_update_position = [this](const UpdatePosition& position) { last_update_ = position; },
      .uri_template = "nbd://" + GetName() + "/{}"};
  // A real gateway cannot always prove that its predecessors have exited.
  if (proves_exits_.value_or(process.GetRandom() % 2 == 0)) {
    options.exited_instance_ids = exited_instance_ids_;
  }
  exited_instance_ids_.push_back(options.instance_id);
  options.known_servers = known_servers_;
  instance_ = &process.Emplace<Instance>(*this);
  instance_->options = options;
  instance_->client = Client::Start(process, process.GetNetwork(), std::move(options));
  instance_->client->WaitUntilReady([this] { instance_->is_ready = true; });
  if (GetConfig().has_gateway_handovers) instance_->tasks.Spawn(RepeatHandovers());
}

std::vector<std::shared_ptr<Disk>> GatewayNode::ListDisks() const {
  if (instance_ == nullptr) return {};
  std::vector<std::string> names = instance_->client->ListDisks();
  std::ranges::sort(names);
  std::vector<std::shared_ptr<Disk>> disks;
  disks.reserve(names.size());
  for (const std::string& name : names) disks.push_back(instance_->client->FindDisk(name));
  return disks;
}

bool GatewayNode::SubmitRequest(const std::string& export_name, const DiskRequest& request,
                                StatusCallback on_done) {
  PETAL_CHECK(!GetProcess().IsPaused());
  const auto disk = instance_ != nullptr ? instance_->client->FindDisk(export_name) : nullptr;
  if (disk == nullptr) return false;
  const auto [session, is_new] = instance_->sessions.try_emplace(disk);
  if (is_new) session->second = history_.OpenSession(GetRegisteredName(), export_name);
  const RequestId id = history_.BeginRequest(session->second, request);
  PendingRequest& pending = instance_->pending_requests[id] = {
      disk, request, {}, std::move(on_done), simulation_.GetElapsedTime()};
  switch (request.kind) {
    case RequestKind::kRead:
      pending.buffer.assign(request.length, 0xEE);  // A byte that the read skips matches no write.
      disk->Read(request.offset, pending.buffer, BindCompletion(id));
      break;
    case RequestKind::kWrite:
      pending.buffer.resize(request.length);
      FillWritePattern(id, request.offset, pending.buffer);
      disk->Write(request.offset, pending.buffer, BindCompletion(id));
      break;
    case RequestKind::kWriteZeroes:
      disk->WriteZeroes(request.offset, request.length, BindCompletion(id));
      break;
    case RequestKind::kWriteAllocatedZeroes:
      disk->WriteAllocatedZeroes(request.offset, request.length, BindCompletion(id));
      break;
    case RequestKind::kGetExtents:
      disk->GetExtents(request.offset, request.length, BindExtentsCompletion(id));
      break;
  }
  pending.disk_request = disk->GetLastRequestId();
  return true;
}

StatusCallback GatewayNode::BindCompletion(RequestId id) {
  return [this, id](const Status& status) {
    const PendingRequest& pending = instance_->pending_requests.at(id);
    history_.EndRequest(id, status, pending.buffer);
    if (status.ok() && pending.parameters.kind == RequestKind::kWrite) {
      checker_.CheckWrite(history_, id, pending.parameters, ListOverwrites(id),
                          {GetName(), pending.start_time});
    }
    FinishRequest(id, status);
  };
}

Disk::ExtentsCallback GatewayNode::BindExtentsCompletion(RequestId id) {
  return [this, id](const auto& extents) {
    history_.EndExtentsRequest(id, extents);
    if (extents.ok()) last_extents_ = *extents;
    FinishRequest(id, extents.status());
  };
}

std::vector<RequestId> GatewayNode::ListPendingRequests(const std::string& export_name) const {
  std::vector<RequestId> ids;
  if (instance_ == nullptr) return ids;
  for (const auto& [id, request] : instance_->pending_requests) {
    if (export_name.empty() || request.disk->GetName() == export_name) ids.push_back(id);
  }
  return ids;
}

bool GatewayNode::MatchesPendingWrite(ByteSpan block) const {
  for (const RequestId id : ListPendingRequests()) {
    const DiskRequest& request = instance_->pending_requests.at(id).parameters;
    if (request.kind != RequestKind::kWrite) continue;
    const uint64_t end = request.offset + request.length;
    std::vector<uint8_t> bytes;
    for (uint64_t offset = request.offset; offset < end; offset += bytes.size()) {
      bytes.resize(std::min(end - offset, kBlockSize - offset % kBlockSize));
      // A shorter fragment would also match unrelated blocks.
      if (bytes.size() < sizeof(uint64_t)) continue;
      FillWritePattern(id, offset, bytes);
      if (std::ranges::equal(bytes, block.subspan(offset % kBlockSize, bytes.size()))) return true;
    }
  }
  return false;
}

std::vector<RequestId> GatewayNode::ListOverwrites(RequestId id) const {
  const auto& requests = instance_->pending_requests;
  const PendingRequest& write = requests.at(id);
  std::vector<RequestId> ids;
  if (write.parameters.length != kBlockSize) return ids;
  for (auto later = requests.upper_bound(id); later != requests.end(); ++later) {
    if (later->second.disk == write.disk && later->second.parameters == write.parameters) {
      ids.push_back(later->first);
    }
  }
  return ids;
}

void GatewayNode::FinishRequest(RequestId id, const Status& status) {
  StatusCallback on_done = std::move(instance_->pending_requests.extract(id).mapped().on_done);
  if (on_done != nullptr) on_done(status);
}

}  // namespace petal
