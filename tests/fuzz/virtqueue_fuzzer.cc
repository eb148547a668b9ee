// The input is a sequence of steps of a guest: valid requests, changes to any byte of its memory,
// kicks, stops, and crashes of the back end.

#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/driver.h"
#include "simulation/environment/simulated_process.h"
#include "support/virtio_guest.h"

namespace petal::fuzz {
namespace {

using vhost_user::VirtioGuest;

constexpr uint64_t kMemorySize = 32 * kKiB;
constexpr uint64_t kDiskSize = 16 * kKiB;

enum class Step {
  kRequest,
  kIndirectRequest,
  kChangeDescriptor,
  kChangeMemory,
  kChangeInflightTable,
  kKick,
  kRun,
  kStop,
  kCrash,
  kChangeDisk,
  kMaxValue = kChangeDisk,
};

void AddRequest(FuzzedDataProvider& input, VirtioGuest& guest, uint32_t queue, bool is_indirect) {
  const auto head = input.ConsumeIntegralInRange<uint16_t>(0, VirtioGuest::kQueueSize - 4);
  const auto type = input.ConsumeIntegralInRange<uint32_t>(0, VIRTIO_BLK_T_WRITE_ZEROES);
  const auto sector = input.ConsumeIntegralInRange<uint32_t>(0, 40);
  const auto length = input.PickValueInArray<uint32_t>({0, 16, 512, 4096, 16384, 1U << 31});
  const uint64_t address = VirtioGuest::kDataAddress + input.ConsumeIntegral<uint8_t>() * 64UL;
  guest.GetObject<virtio_blk_discard_write_zeroes>(address) = {sector, 8, sector % 2};
  guest.PrepareRequest(head, type, sector, {address, length}, queue);
  if (is_indirect) {
    // The queue's own table serves as the indirect one.
    guest.GetDescriptor(0, queue) = guest.GetDescriptor(head, queue);
    guest.GetDescriptor(head + 3, queue) = {VirtioGuest::GetRingAddress(queue).descriptors, 256,
                                            VRING_DESC_F_INDIRECT, 0};
  }
  guest.PublishRequest(is_indirect ? head + 3 : head, queue);
}

void ChangeByte(FuzzedDataProvider& input, MutableByteSpan bytes) {
  const auto offset = input.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1);
  bytes[offset] = input.ConsumeIntegral<uint8_t>();
}

void RunStep(FuzzedDataProvider& input, VirtioGuest& guest, Simulation& simulation) {
  const auto queue = input.ConsumeIntegralInRange<uint32_t>(0, VirtioGuest::kQueueCount - 1);
  switch (const auto step = input.ConsumeEnum<Step>()) {
    case Step::kRequest:
    case Step::kIndirectRequest:
      return AddRequest(input, guest, queue, step == Step::kIndirectRequest);
    case Step::kChangeDescriptor:
      return ChangeByte(input, guest.GetBytes().subspan(queue * kBlockSize, 300));
    case Step::kChangeMemory:
      return ChangeByte(input, guest.GetBytes());
    case Step::kChangeInflightTable:
      return ChangeByte(input, guest.inflight_bytes);
    case Step::kKick:
      return guest.device->IsStarted(queue) ? guest.device->KickQueue(queue)
                                            : guest.StartQueue(queue);
    case Step::kRun:
      return simulation.RunFor(input.ConsumeBool() ? 1s : 1ms);
    case Step::kStop:
      if (guest.device->IsStarted(queue)) guest.device->StopQueue(queue);
      return;
    case Step::kCrash:
      guest.uses_event_index = input.ConsumeBool();
      if (input.ConsumeBool()) guest.ClearInflightTables();
      return guest.StartDevice({.max_request_count = 3, .max_buffer_bytes = 8 * kKiB});
    case Step::kChangeDisk:
      guest.disk->SetStalled(input.ConsumeBool());
      guest.disk->completes_in_reverse_order = input.ConsumeBool();
      guest.disk->failing_offset = input.ConsumeIntegral<uint16_t>();
      guest.disk->failure =
          input.ConsumeBool() ? absl::ResourceExhaustedError("") : absl::DataLossError("");
      return;
  }
}

}  // namespace

std::vector<std::string> GenerateSeeds() { return GenerateRandomSeeds(32, 256); }

void RunInput(ByteSpan input) {
  FuzzedDataProvider provider(input.data(), input.size());
  Simulation simulation(1);
  SimulatedProcess process(simulation, "gateway");
  VirtioGuest guest(process, kMemorySize, kDiskSize);
  // MemoryDisk aborts on a request beyond its end, and on a write while it is read-only.
  guest.disk->is_read_only = provider.ConsumeBool();
  guest.StartDevice();
  while (provider.remaining_bytes() != 0) RunStep(provider, guest, simulation);

  guest.disk->SetStalled(false);
  guest.disk->failing_offset.reset();
  for (uint32_t queue = 0; queue < VirtioGuest::kQueueCount; ++queue) {
    if (guest.device->IsStarted(queue)) guest.device->StopQueue(queue);
  }
  simulation.RunFor(2s);
  PETAL_CHECK(guest.device->IsIdle() && !guest.device->HasStartedQueues());
}

}  // namespace petal::fuzz
