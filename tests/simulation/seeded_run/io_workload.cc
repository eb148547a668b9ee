#include "simulation/seeded_run/io_workload.h"

#include <array>

#include "protocol/geometry.h"
#include "simulation/seeded_run/swarm.h"

namespace petal {
namespace {

// Bounds the linearizability search, which is exponential in the abandoned writes to one block.
constexpr size_t kMaxPendingRequestCount = 10;

}  // namespace

IoWorkload::IoWorkload(Simulation& simulation, SimulatedCluster& cluster)
    : simulation_(simulation),
      random_(simulation.GetRandom()),
      cluster_(cluster),
      hot_probability_(random_.DrawOneOf({0.2, 0.7, 1.0})) {
  using enum RequestKind;
  kinds_ = DrawSwarm(random_, std::array{kRead, kWrite, kWriteZeroes, kGetExtents});
  kinds_.insert(kinds_.end(), {kRead, kRead, kWrite, kWrite, kWrite});
  using enum Shape;
  shapes_ = DrawSwarm(random_, std::array{kBlock, kSubBlock, kUnaligned, kBlocks});
  shapes_.insert(shapes_.end(), 8, kBlock);
  if (random_.DrawChance(0.5)) shapes_.push_back(kStripes);
  hot_blocks_.resize(random_.DrawBetween(1, 12));
  for (uint64_t& block : hot_blocks_) {
    // The last blocks of a stripe, so that short requests cross into the next segment.
    block = random_.DrawBetween(1, 16) * kStripeBlocks - random_.DrawBetween(1, 3);
  }
}

void IoWorkload::StartBursts() {
  Stop();
  is_stopped_ = false;
  StartBurst(/*remaining_burst_count=*/3);
}

void IoWorkload::StartDenseWrites() {
  is_stopped_ = false;
  for (GatewayNode& gateway : cluster_.GetGatewayNodes()) {
    for (int depth = 0; depth < 8; ++depth) {
      ScheduleRequest(gateway, random_.DrawBetween(1, 25), Duration::zero(), /*is_dense=*/true);
    }
  }
}

void IoWorkload::Stop() {
  is_stopped_ = true;
  simulation_.Cancel(next_burst_id_);
}

void IoWorkload::StartBurst(int remaining_burst_count) {
  for (GatewayNode& gateway : cluster_.GetGatewayNodes()) {
    const Duration max_think_time = random_.DrawOneOf<Duration>({0ms, 2ms, 50ms, 500ms});
    for (uint64_t depth = random_.DrawBelow(6); depth > 0; --depth) {
      ScheduleRequest(gateway, random_.DrawBetween(1, 20), max_think_time);
    }
  }
  if (remaining_burst_count == 0) return;
  const Duration idle_time = random_.DrawDuration(0s, random_.DrawOneOf({1s, 8s}));
  next_burst_id_ =
      simulation_.Schedule(idle_time, [=, this] { StartBurst(remaining_burst_count - 1); });
}

void IoWorkload::ScheduleRequest(GatewayNode& gateway, uint64_t remaining_count,
                                 Duration max_think_time, bool is_dense) {
  if (remaining_count == 0) return;
  gateway.GetProcess().StartTimer(random_.DrawDuration(0s, max_think_time), [=, this, &gateway] {
    if (is_stopped_ || gateway.ListPendingRequests().size() >= kMaxPendingRequestCount) return;
    const auto disks = gateway.ListDisks();
    if (disks.empty()) return;
    const Disk& disk = *random_.DrawElement(disks);
    const DiskRequest request = is_dense ? DrawDenseWrite(disk) : DrawRequest(disk);
    gateway.SubmitRequest(disk.GetName(), request, [=, this, &gateway](const Status&) {
      ScheduleRequest(gateway, remaining_count - 1, max_think_time, is_dense);
    });
  });
}

// The second to ninth blocks of the stripes: writes rarely wait for each other, but soon repeat.
DiskRequest IoWorkload::DrawDenseWrite(const Disk& disk) {
  const uint64_t stripe = random_.DrawBelow(std::min<uint64_t>(8, disk.GetSize() / kStripeSize));
  return {RequestKind::kWrite, stripe * kStripeSize + random_.DrawBetween(1, 8) * kBlockSize};
}

DiskRequest IoWorkload::DrawRequest(const Disk& disk) {
  const uint64_t block =
      random_.DrawChance(hot_probability_) ? random_.DrawElement(hot_blocks_) : random_.DrawBits();
  DiskRequest request{random_.DrawElement(kinds_),
                      block % (disk.GetSize() / kBlockSize) * kBlockSize};
  if (disk.IsReadOnly() && random_.DrawChance(0.9)) request.kind = RequestKind::kRead;
  switch (random_.DrawElement(shapes_)) {
    case Shape::kBlock:
      break;
    case Shape::kSubBlock:
      request.offset += 512 * random_.DrawBelow(8);
      request.length = 512;
      break;
    case Shape::kUnaligned:
      request.offset += random_.DrawBelow(kBlockSize);
      request.length = random_.DrawBetween(1, 3 * kBlockSize);
      break;
    case Shape::kBlocks:
      request.length = random_.DrawBetween(2, 16) * kBlockSize;
      break;
    case Shape::kStripes:
      request.length = random_.DrawBetween(kStripeSize, 3 * kStripeSize) / 512 * 512;
      break;
  }
  const bool has_payload =
      request.kind == RequestKind::kRead || request.kind == RequestKind::kWrite;
  if (!has_payload && random_.DrawChance(0.03)) request.length = 4 * kMiB;
  request.length = std::min(request.length, disk.GetSize() - request.offset);
  return request;
}

}  // namespace petal
