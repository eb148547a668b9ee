// Writes overtake a clone's reads that wait for its parent, beside reads that must fail.

#include <fmt/format.h>

#include "base/coverage.h"
#include "protocol/geometry.h"
#include "simulation/cluster/stored_writes.h"
#include "simulation/seeded_run/disk_steps.h"
#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

constexpr char kParent[] = "stalled";
constexpr char kClone[] = "stalled-clone";
constexpr uint64_t kSegmentCount = 4;
// The damaged block ends a stripe, and the contended blocks are two stripes later.
constexpr uint64_t kStripeDistance = 2;
constexpr uint64_t kDiskSize = (kSegmentCount + kStripeDistance) * kStripeSize;

class StalledParent {
 public:
  explicit StalledParent(Run& run)
      : run_(run),
        random_(run.random),
        gateway_(random_.DrawElement(run.cluster.GetGatewayNodes())) {}

  Status CreateClone();
  Status DamageAllCopies();
  Status OvertakeReads();

 private:
  uint64_t GetDamagedOffset() const {
    return (stripe_ - kStripeDistance + 1) * kStripeSize - kBlockSize;
  }
  // Submits 1 to 3 requests of one of `kinds` for the second and third block of stripe_.
  void SubmitContendedRequests(std::initializer_list<RequestKind> kinds);
  void SubmitRequest(const DiskRequest& request);
  // Returns false after `timeout`.
  bool WaitForRequests(const std::vector<RequestId>& ids, Duration timeout);

  Run& run_;
  Random& random_;
  GatewayNode& gateway_;
  uint64_t stripe_ = 0;
  // The servers of stripe_.
  std::vector<StorageNode*> parent_servers_;
  std::vector<StorageNode*> clone_servers_;
  // The first error of a request without the damaged block. Requests can outlive this object.
  const std::shared_ptr<Status> error_ = std::make_shared<Status>();
};

// Prefers a stripe whose parent is on other servers.
Status StalledParent::CreateClone() {
  const std::string fields = fmt::format("size_bytes: {} slot_count: {}", kDiskSize, kSegmentCount);
  PETAL_RETURN_IF_ERROR(CreateAttachedDisk(run_, kParent, gateway_, fields));
  PETAL_RETURN_IF_ERROR(
      run_.cluster.RunRequest(gateway_, kParent, {RequestKind::kWrite, 0, kDiskSize}));
  PETAL_RETURN_IF_ERROR(
      run_.cluster.CallAdmin("create_snapshot", fmt::format("disk: '{}' snapshot: 'base'", kParent))
          .status());
  PETAL_RETURN_IF_ERROR(CreateAttachedDisk(run_, kClone, gateway_,
                                           fmt::format("parent: '{}@base' copy_count: {}", kParent,
                                                       run_.admin_workload.DrawCopyCount())));
  PETAL_ASSIGN_OR_RETURN(const auto parent_servers, ListSegmentServers(run_, kParent));
  PETAL_ASSIGN_OR_RETURN(const auto clone_servers, ListSegmentServers(run_, kClone));
  for (uint64_t index = 0; index < kSegmentCount; ++index) {
    stripe_ = kStripeDistance + index;
    parent_servers_ = parent_servers[stripe_ % kSegmentCount];
    clone_servers_ = clone_servers[stripe_ % kSegmentCount];
    if (std::ranges::find_first_of(parent_servers_, clone_servers_) == parent_servers_.end()) break;
  }
  return absl::OkStatus();
}

Status StalledParent::DamageAllCopies() {
  PETAL_RETURN_IF_ERROR(
      run_.cluster.RunRequest(gateway_, kClone, {RequestKind::kWrite, GetDamagedOffset()}));
  const RequestId write = run_.cluster.GetHistory().GetRequestCount();
  run_.simulation.RunFor(2s);
  RecordFault("damage of all copies of a block");
  for (const StorageNode* node : run_.faults.ListStorageNodes()) {
    for (SimulatedDrive* drive : node->GetDrives())
      CorruptStoredWrite(*drive, write, GetDamagedOffset());
  }
  return absl::OkStatus();
}

void StalledParent::SubmitRequest(const DiskRequest& request) {
  const bool must_fail = request.offset == GetDamagedOffset();
  gateway_.SubmitRequest(kClone, request, [error = error_, must_fail](const Status& status) {
    if (must_fail && absl::IsDataLoss(status)) return MarkCovered("simulator.damaged_read_failed");
    error->Update(must_fail && status.ok()
                      ? absl::InternalError("a read of a block without an intact copy succeeded")
                      : status);
  });
}

void StalledParent::SubmitContendedRequests(std::initializer_list<RequestKind> kinds) {
  for (uint64_t count = random_.DrawBetween(1, 3); count > 0; --count) {
    SubmitRequest(
        {random_.DrawOneOf(kinds), stripe_ * kStripeSize + random_.DrawBetween(1, 2) * kBlockSize});
  }
}

bool StalledParent::WaitForRequests(const std::vector<RequestId>& ids, Duration timeout) {
  const auto is_pending = [&](RequestId id) { return gateway_.IsPending(id); };
  return run_.simulation.RunUntil([&] { return std::ranges::none_of(ids, is_pending); }, timeout);
}

Status StalledParent::OvertakeReads() {
  using enum RequestKind;
  Simulation& simulation = run_.simulation;
  RecordFault("stalled parent");
  for (StorageNode* node : parent_servers_) node->Pause();
  SubmitContendedRequests({kRead, kRead, kRead, kGetExtents});
  const std::vector<RequestId> stalled_reads = gateway_.ListPendingRequests(kClone);
  simulation.RunFor(random_.DrawDuration(1s, 2500ms));
  for (StorageNode* node : clone_servers_) node->Pause();
  SubmitContendedRequests({kWrite, kWrite, kWrite, kWriteZeroes});
  const std::vector<RequestId> contended_requests = gateway_.ListPendingRequests(kClone);
  simulation.RunFor(random_.DrawDuration(0ms, 300ms));
  for (StorageNode* node : parent_servers_) node->Start();
  if (WaitForRequests(stalled_reads, 2s) && gateway_.CanStartHandover() &&
      random_.DrawChance(0.4)) {
    gateway_.StartHandover();
    simulation.RunFor(1s);
  }
  // They end in the first block of stripe_, and so fail only once its servers resume.
  for (uint64_t count = random_.DrawBetween(1, 3); count > 0; --count)
    SubmitRequest(
        {kRead, GetDamagedOffset(), (kStripeDistance - 1) * kStripeSize + 2 * kBlockSize});
  simulation.RunFor(random_.DrawDuration(0s, 1s));
  run_.faults.Heal();
  if (!WaitForRequests(contended_requests, Run::kStallBound))
    return absl::DeadlineExceededError("P4: a request for an intact block waits after healing");
  // A read of the damaged block fails only once every bypassed replica has rejoined.
  if (!WaitForRequests(gateway_.ListPendingRequests(kClone), SimulatedCluster::kRequestTimeout))
    return absl::DeadlineExceededError("a read of the damaged block waits after healing");
  PETAL_RETURN_IF_ERROR(*error_);
  return run_.cluster.RunRequest(gateway_, kClone, {kWrite, GetDamagedOffset()});
}

}  // namespace

Status RunStalledParent(Run& run) {
  // A handover starts an overtaken read again, in an order that the History rejects.
  if (run.config.cluster.cluster.max_feature_level < kFeatureLevelV06 ||
      run.config.cluster.has_gateway_handovers) {
    return absl::OkStatus();
  }
  StalledParent episode(run);
  const Status status = episode.CreateClone();
  if (LacksServers(status)) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(status);
  PETAL_RETURN_IF_ERROR(episode.DamageAllCopies());
  run.cluster.GetHistory().AllowError(StatusCode::kDataLoss);
  PETAL_RETURN_IF_ERROR(episode.OvertakeReads());
  run.cluster.GetHistory().ForbidError(StatusCode::kDataLoss);
  return absl::OkStatus();
}

}  // namespace petal
