#include "loadgen/vhost_user_disk.h"

#include <fmt/format.h>

#include <array>
#include <cstring>
#include <deque>
#include <utility>
#include <vector>

#include "gateway/vhost_user/shared_memory.h"
#include "gateway/vhost_user/virtio.h"
#include "loadgen/vhost_user_front_end.h"
#include "runtime/future.h"

namespace petal::bench {
namespace {

using vhost_user::kSectorSize;
using vhost_user::SharedMemory;

// KVM's default halt_poll_ns on x86.
constexpr Duration kHaltPollingTime = 200us;
constexpr uint16_t kQueueSize = 256;
constexpr vhost_user::VringAddress kRingAddress{
    .descriptors = kBlockSize, .used = 2 * kBlockSize, .available = 3 * kBlockSize};

// Each head has a slot: this block, and then room for its data. Untouched pages take no memory.
struct SlotHeader {
  std::array<vring_desc, 3> descriptors;
  virtio_blk_outhdr request;
  virtio_blk_discard_write_zeroes range;
  uint8_t status;
};

constexpr uint64_t GetSlotAddress(uint32_t head) {
  return 4 * kBlockSize + head * (kBlockSize + Disk::kMaxTransferBytes);
}

constexpr uint64_t kMemorySize = GetSlotAddress(kQueueSize);

class VhostUserDisk final : public Disk {
 public:
  VhostUserDisk(UringLoop& loop, std::string name, std::string socket_path, FileDescriptor file,
                std::unique_ptr<SharedMemory> memory, std::function<void(Status)> on_opened)
      : loop_(loop),
        name_(std::move(name)),
        memory_(std::move(memory)),
        available_(GetPointer(kRingAddress.available), kQueueSize),
        used_(GetPointer(kRingAddress.used), kQueueSize),
        front_end_(loop, {std::move(socket_path), std::move(file), kMemorySize, kQueueSize,
                          kRingAddress, [this] { ReapCompletions(); }}) {
    for (uint16_t head = kQueueSize; head-- > 0;) free_heads_.push_back(head);
    tasks_.Spawn(front_end_.Run(std::move(on_opened)));
  }

  const std::string& GetName() const override { return name_; }
  uint64_t GetSize() const override { return front_end_.GetDiskSize(); }
  bool IsReadOnly() const override { return front_end_.IsReadOnly(); }

  void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) override {
    Submit({VIRTIO_BLK_T_IN, 0, offset, buffer.size(), buffer, {}, std::move(on_done)});
  }
  void Write(uint64_t offset, ByteSpan data, StatusCallback on_done, Requester*) override {
    Submit({VIRTIO_BLK_T_OUT, 0, offset, data.size(), {}, data, std::move(on_done)});
  }
  void WriteZeroes(uint64_t offset, uint64_t length, StatusCallback on_done, Requester*) override {
    constexpr uint32_t kFlags = VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP;
    Submit({VIRTIO_BLK_T_WRITE_ZEROES, kFlags, offset, length, {}, {}, std::move(on_done)});
  }
  void WriteAllocatedZeroes(uint64_t offset, uint64_t length, StatusCallback on_done,
                            Requester*) override {
    Submit({VIRTIO_BLK_T_WRITE_ZEROES, 0, offset, length, {}, {}, std::move(on_done)});
  }
  void GetExtents(uint64_t /*offset*/, uint64_t length, ExtentsCallback on_done) override {
    loop_.StartTimer(0s, [length, on_done = std::move(on_done)]() mutable {
      on_done(std::vector<DiskExtent>{{length, true}});
    });
  }

 private:
  struct Request {
    uint32_t type = 0;
    uint32_t zero_flags = 0;
    uint64_t offset = 0;
    uint64_t length = 0;
    MutableByteSpan read_buffer;
    ByteSpan write_data;
    StatusCallback on_done;
  };

  uint8_t* GetPointer(uint64_t address) const { return &memory_->GetBytes()[address]; }
  SlotHeader& GetSlot(uint16_t head) const {
    return *reinterpret_cast<SlotHeader*>(GetPointer(GetSlotAddress(head)));
  }

  void Submit(Request request) {
    PETAL_CHECK((request.offset | request.length) % kSectorSize == 0 && request.length < 4 * kGiB);
    waiting_requests_.push_back(std::move(request));
    batch_timer_.StartIfIdle(Duration::zero(), [this] { PublishRequests(); });
  }

  void PublishRequests() {
    const uint16_t old_index = available_index_;
    for (; !waiting_requests_.empty() && !free_heads_.empty(); waiting_requests_.pop_front()) {
      const uint16_t head = free_heads_.back();
      free_heads_.pop_back();
      FillSlot(head, requests_[head] = std::move(waiting_requests_.front()));
      available_.GetEntry(available_index_++) = head;
    }
    if (available_index_ == old_index) return;
    available_.GetIndex().store(available_index_, std::memory_order_release);
    if (used_.ExpectsNotification(old_index, available_index_)) front_end_.Kick();
    loop_.SetPollingDeadline(loop_.GetTime() + kHaltPollingTime);
  }

  void FillSlot(uint16_t head, const Request& request) {
    const uint64_t address = GetSlotAddress(head);
    SlotHeader& slot = GetSlot(head);
    slot.request = {.type = request.type, .sector = request.offset / kSectorSize};
    slot.range = {slot.request.sector, static_cast<uint32_t>(request.length / kSectorSize),
                  request.zero_flags};
    slot.status = VIRTIO_BLK_S_IOERR;
    vring_desc data{address + kBlockSize, static_cast<uint32_t>(request.length), VRING_DESC_F_NEXT,
                    2};
    if (request.type == VIRTIO_BLK_T_IN) {
      data.flags |= VRING_DESC_F_WRITE;
    } else if (request.type == VIRTIO_BLK_T_OUT) {
      std::memcpy(GetPointer(data.addr), request.write_data.data(), request.length);
    } else {
      data.addr = address + offsetof(SlotHeader, range);
      data.len = sizeof(slot.range);
    }
    slot.descriptors[0] = {address + offsetof(SlotHeader, request), sizeof(slot.request),
                           VRING_DESC_F_NEXT, 1};
    slot.descriptors[1] = data;
    slot.descriptors[2] = {address + offsetof(SlotHeader, status), 1, VRING_DESC_F_WRITE, 0};
    reinterpret_cast<vring_desc*>(GetPointer(kRingAddress.descriptors))[head] = {
        address, sizeof(slot.descriptors), VRING_DESC_F_INDIRECT, 0};
  }

  void ReapCompletions() {
    do {
      while (used_index_ != used_.GetIndex().load()) Complete(used_.GetEntry(used_index_++).id);
      available_.GetEventIndex().store(used_index_);
    } while (used_index_ != used_.GetIndex().load());
    PublishRequests();
  }

  void Complete(uint32_t head) {
    // A back end that completes a request twice would corrupt a real guest.
    PETAL_CHECK(head < kQueueSize && requests_[head].on_done != nullptr);
    Request request = std::exchange(requests_[head], {});
    free_heads_.push_back(head);
    if (!request.read_buffer.empty()) {
      std::memcpy(request.read_buffer.data(), GetPointer(GetSlotAddress(head) + kBlockSize),
                  request.length);
    }
    const uint8_t status = GetSlot(head).status;
    request.on_done(status == VIRTIO_BLK_S_OK
                        ? absl::OkStatus()
                        : absl::UnknownError(fmt::format("virtio-blk status {}", status)));
  }

  EventLoop& loop_;
  const std::string name_;
  const std::unique_ptr<SharedMemory> memory_;
  const vhost_user::AvailableRing available_;
  const vhost_user::UsedRing used_;
  uint16_t available_index_ = 0;
  uint16_t used_index_ = 0;
  // By head.
  std::array<Request, kQueueSize> requests_;
  std::vector<uint16_t> free_heads_;
  std::deque<Request> waiting_requests_;
  VhostUserFrontEnd front_end_;
  Timer batch_timer_{loop_};
  TaskScope tasks_;
};

}  // namespace

Task<StatusOr<std::unique_ptr<Disk>>> OpenVhostUserDisk(UringLoop& loop, std::string name,
                                                        std::string socket_path, Duration timeout) {
  PETAL_CO_ASSIGN_OR_RETURN(FileDescriptor file, SharedMemory::CreateFile(kMemorySize));
  PETAL_CO_ASSIGN_OR_RETURN(auto memory, SharedMemory::Map(file, 0, kMemorySize));
  Future<Status> opened(loop);
  opened.SetAfter(timeout, absl::DeadlineExceededError("no answer within --timeout"));
  std::unique_ptr<Disk> disk = std::make_unique<VhostUserDisk>(
      loop, std::move(name), socket_path, std::move(file), std::move(memory), opened.GetSetter());
  const Status status = co_await opened;
  if (status.ok()) co_return disk;
  co_return Status(status.code(),
                   fmt::format("cannot open {}: {}", socket_path, GetMessage(status)));
}

}  // namespace petal::bench
