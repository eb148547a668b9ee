#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/disk.h"

namespace petal {

// A Disk in memory. A request takes effect when it is called, and completes from the event loop.
class MemoryDisk final : public Disk {
 public:
  MemoryDisk(EventLoop& loop, std::string name, uint64_t size)
      : contents(size, '\0'),
        name_(std::move(name)),
        is_allocated_(DivideRoundingUp(size, kBlockSize)),
        timer_(loop) {}

  const std::string& GetName() const override { return name_; }
  uint64_t GetSize() const override { return contents.size(); }
  bool IsReadOnly() const override { return is_read_only; }
  bool IsThrottled() const override { return is_throttled; }

  void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) override {
    PETAL_CHECK(buffer.size() <= kMaxTransferBytes);
    if (Enqueue(offset, buffer.size(), buffer, std::move(on_done))) {
      std::memcpy(buffer.data(), &contents[offset], buffer.size());
    }
  }

  void Write(uint64_t offset, ByteSpan data, StatusCallback on_done,
             Requester* requester) override {
    last_requester = requester;
    PETAL_CHECK(!is_read_only && data.size() <= kMaxTransferBytes);
    ++write_count;
    if (!Enqueue(offset, data.size(), data, std::move(on_done))) return;
    std::memcpy(&contents[offset], data.data(), data.size());
    SetAllocated(offset / kBlockSize, DivideRoundingUp(offset + data.size(), kBlockSize), true);
  }

  void WriteZeroes(uint64_t offset, uint64_t length, StatusCallback on_done, Requester*) override {
    PETAL_CHECK(!is_read_only);
    if (!Enqueue(offset, length, {}, std::move(on_done))) return;
    std::memset(&contents[offset], 0, length);
    SetAllocated(DivideRoundingUp(offset, kBlockSize), (offset + length) / kBlockSize, false);
  }

  void WriteAllocatedZeroes(uint64_t offset, uint64_t length, StatusCallback on_done,
                            Requester*) override {
    PETAL_CHECK(!is_read_only);
    if (!Enqueue(offset, length, {}, std::move(on_done))) return;
    std::memset(&contents[offset], 0, length);
    SetAllocated(offset / kBlockSize, DivideRoundingUp(offset + length, kBlockSize), true);
  }

  // Returns one extent for each block, so that the caller has to merge them.
  void GetExtents(uint64_t offset, uint64_t length, ExtentsCallback on_done) override {
    std::vector<DiskExtent> extents;
    for (uint64_t begin = offset; begin < offset + length; begin += extents.back().length) {
      extents.push_back({std::min(kBlockSize - begin % kBlockSize, offset + length - begin),
                         is_allocated_.at(begin / kBlockSize)});
    }
    Enqueue(
        offset, length, {},
        [extents = std::move(extents), on_done = std::move(on_done)](const Status& status) mutable {
          status.ok() ? on_done(extents) : on_done(status);
        });
  }

  // While stalled, no request completes.
  void SetStalled(bool is_stalled) {
    is_stalled_ = is_stalled;
    ScheduleCompletions();
  }

  size_t GetPendingCount() const { return pending_.size(); }

  std::string contents;
  bool is_read_only = false;
  bool is_throttled = false;
  bool completes_in_reverse_order = false;
  // Requests that include `failing_offset` fail with `failure`.
  std::optional<uint64_t> failing_offset;
  Status failure = absl::DataLossError("injected");
  size_t write_count = 0;
  // Of the latest call of Write.
  Requester* last_requester = nullptr;
  size_t pending_buffer_bytes = 0;

 private:
  struct PendingRequest {
    ByteSpan buffer;
    Status status;
    StatusCallback on_done;
  };

  // Returns whether the request succeeds.
  bool Enqueue(uint64_t offset, uint64_t length, ByteSpan buffer, StatusCallback on_done) {
    PETAL_CHECK(length != 0 && offset <= GetSize() && length <= GetSize() - offset);
    const bool is_failing = failing_offset >= offset && failing_offset < offset + length;
    pending_.push_back({buffer, is_failing ? failure : absl::OkStatus(), std::move(on_done)});
    pending_buffer_bytes += buffer.size();
    ScheduleCompletions();
    return !is_failing;
  }

  void ScheduleCompletions() {
    timer_.StartIfIdle(Duration::zero(), [this] {
      if (is_stalled_) return;
      if (completes_in_reverse_order) std::ranges::reverse(pending_);
      for (size_t count = pending_.size(); count > 0; --count) {
        PendingRequest request = std::move(pending_.front());
        pending_.pop_front();
        pending_buffer_bytes -= request.buffer.size();
        // AddressSanitizer reports this read if the buffer was released early.
        if (!request.buffer.empty()) last_buffer_byte_ = request.buffer.back();
        request.on_done(request.status);
      }
    });
  }

  void SetAllocated(uint64_t begin, uint64_t end, bool is_allocated) {
    for (uint64_t block = begin; block < end; ++block) is_allocated_[block] = is_allocated;
  }

  std::string name_;
  std::vector<bool> is_allocated_;
  bool is_stalled_ = false;
  volatile uint8_t last_buffer_byte_ = 0;
  std::deque<PendingRequest> pending_;
  Timer timer_;
};

struct MemoryDiskDirectory final : DiskDirectory {
  MemoryDisk& AddDisk(EventLoop& loop, const std::string& name, uint64_t size) {
    return *(disks[name] = std::make_shared<MemoryDisk>(loop, name, size));
  }

  std::shared_ptr<Disk> FindDisk(const std::string& name) override {
    const auto entry = disks.find(name);
    return entry == disks.end() ? nullptr : entry->second;
  }

  std::vector<std::string> ListDisks() const override {
    std::vector<std::string> names;
    names.reserve(disks.size());
    for (const auto& [name, disk] : disks) names.push_back(name);
    return names;
  }

  std::map<std::string, std::shared_ptr<MemoryDisk>> disks;
};

}  // namespace petal
