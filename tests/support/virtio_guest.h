#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "gateway/vhost_user/block_device.h"
#include "support/memory_disk.h"

namespace petal::vhost_user {

// A guest's memory and virtio driver, with a BlockDevice that can be replaced as after a crash.
// The memory is two adjacent regions. Queue i has its rings in page i.
class VirtioGuest final : public BlockDevice::Delegate {
 public:
  static constexpr uint32_t kQueueCount = 2;
  static constexpr uint16_t kQueueSize = 16;
  static constexpr uint64_t kDataAddress = 2 * kBlockSize;
  static constexpr uint8_t kNoStatus = 0xff;

  VirtioGuest(EventLoop& loop, uint64_t memory_size, uint64_t disk_size)
      : disk(std::make_shared<MemoryDisk>(loop, "disk", disk_size)),
        file(SharedMemory::CreateFile(memory_size).value()),
        loop_(loop),
        mapping_(SharedMemory::Map(file, 0, memory_size).value()) {
    const uint64_t half = memory_size / 2;
    const std::array<MemoryRegion, 2> regions{{{0, half, 0, 0}, {half, half, half, half}}};
    const std::array files{FileDescriptor(dup(file.Get())), FileDescriptor(dup(file.Get()))};
    PETAL_CHECK(memory.SetRegions(regions, files).ok());
    ClearInflightTables();
  }

  static VringAddress GetRingAddress(uint32_t queue) {
    const uint64_t page = queue * kBlockSize;
    return {queue, /*flags=*/0, page, page + 512, page + 256};
  }
  static uint64_t GetHeaderAddress(uint16_t head, uint32_t queue = 0) {
    return queue * kBlockSize + kKiB + head * uint64_t{32};
  }
  static uint64_t GetStatusAddress(uint16_t head, uint32_t queue = 0) {
    return GetHeaderAddress(head, queue) + sizeof(virtio_blk_outhdr);
  }

  MutableByteSpan GetBytes() const { return mapping_->GetBytes(); }
  template <typename T>
  T& GetObject(uint64_t address) const {
    return *reinterpret_cast<T*>(&GetBytes()[address]);
  }
  vring_desc& GetDescriptor(uint16_t index, uint32_t queue = 0) const {
    return GetObject<vring_desc>(GetRingAddress(queue).descriptors + index * sizeof(vring_desc));
  }
  AvailableRing GetAvailableRing(uint32_t queue = 0) const {
    return {&GetBytes()[GetRingAddress(queue).available], kQueueSize};
  }
  UsedRing GetUsedRing(uint32_t queue = 0) const {
    return {&GetBytes()[GetRingAddress(queue).used], kQueueSize};
  }
  uint8_t GetStatus(uint16_t head, uint32_t queue = 0) const {
    return GetBytes()[GetStatusAddress(head, queue)];
  }

  // Fills the three descriptors from `head`.
  void PrepareRequest(uint16_t head, uint32_t type, uint64_t sector, GuestBuffer::Range data,
                      uint32_t queue = 0) const {
    GetObject<virtio_blk_outhdr>(GetHeaderAddress(head, queue)) = {type, 0, sector};
    GetBytes()[GetStatusAddress(head, queue)] = kNoStatus;
    const uint16_t data_index = head + 1;
    const uint16_t status_index = head + 2;
    GetDescriptor(head, queue) = {GetHeaderAddress(head, queue), sizeof(virtio_blk_outhdr),
                                  VRING_DESC_F_NEXT, data_index};
    GetDescriptor(data_index, queue) = {data.address, data.length, VRING_DESC_F_NEXT, status_index};
    if (type == VIRTIO_BLK_T_IN || type == VIRTIO_BLK_T_GET_ID) {
      GetDescriptor(data_index, queue).flags |= VRING_DESC_F_WRITE;
    }
    GetDescriptor(status_index, queue) = {GetStatusAddress(head, queue), 1, VRING_DESC_F_WRITE, 0};
  }

  void PublishRequest(uint16_t head, uint32_t queue = 0) const {
    const AvailableRing ring = GetAvailableRing(queue);
    ring.GetEntry(ring.GetIndex()++) = head;
  }

  void ClearInflightTables() {
    inflight_bytes.assign(kQueueCount * InflightTable::GetByteCount(kQueueSize), 0);
  }

  // Closes the present device, and starts every queue on a new one.
  void StartDevice(BlockDevice::Limits limits = {}) {
    if (device != nullptr) device->Close();
    device = &devices_.emplace_back(loop_, disk, memory, buffers_, *this, limits);
    for (uint32_t queue = 0; queue < kQueueCount; ++queue) StartQueue(queue);
  }

  void StartQueue(uint32_t queue) {
    const auto stop = stopped_indexes.extract(queue);
    const uint16_t base = stop ? stop.mapped() : GetUsedRing(queue).GetIndex().load();
    device->StartQueue(
        {kQueueSize, base, GetRingAddress(queue), uses_event_index},
        InflightTable(&inflight_bytes[queue * InflightTable::GetByteCount(kQueueSize)],
                      kQueueSize));
  }

  void NotifyGuest(uint32_t /*queue_index*/) override { ++interrupt_count; }
  void OnQueueStopped(uint32_t queue_index, uint16_t next_available_index) override {
    stopped_indexes[queue_index] = next_available_index;
  }

  const std::shared_ptr<MemoryDisk> disk;
  const FileDescriptor file;
  GuestMemory memory;
  std::vector<uint8_t> inflight_bytes;
  bool uses_event_index = true;
  BlockDevice* device = nullptr;
  int interrupt_count = 0;
  std::map<uint32_t, uint16_t> stopped_indexes;

 private:
  EventLoop& loop_;
  std::unique_ptr<SharedMemory> mapping_;
  BufferPool buffers_{0};
  std::deque<BlockDevice> devices_;
};

}  // namespace petal::vhost_user
