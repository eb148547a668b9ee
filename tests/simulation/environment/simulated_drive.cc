#include "simulation/environment/simulated_drive.h"

#include <algorithm>

namespace petal {
namespace {

constexpr size_t kSectorSize = 512;
constexpr DriveBlock kZeroBlock{};

}  // namespace

class SimulatedDrive::OpenDevice final : public Device {
 public:
  explicit OpenDevice(SimulatedDrive& drive) : drive_(drive) {}
  ~OpenDevice() override {
    if (drive_.open_device_ == this) drive_.Close();
  }

  uint64_t GetSize() const override { return drive_.size_; }

  void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) override {
    CheckRange(offset, buffer);
    Submit({OperationKind::kRead, offset, buffer, {}, std::move(on_done)});
  }

  void Write(uint64_t offset, ByteSpan data, StatusCallback on_done) override {
    CheckRange(offset, data);
    Submit({OperationKind::kWrite, offset, {}, data, std::move(on_done)});
  }

  void WriteDurably(uint64_t offset, ByteSpan data, StatusCallback on_done) override {
    if (!HasNativeDurableWrite()) return Device::WriteDurably(offset, data, std::move(on_done));
    CheckRange(offset, data);
    Operation operation{OperationKind::kWrite, offset, {}, data, std::move(on_done)};
    operation.is_durable_write = true;
    Submit(std::move(operation));
  }

  bool HasNativeDurableWrite() const override { return drive_.has_native_durable_write_; }

  bool SupportsDiscard() const override { return drive_.supports_discard_; }

  void Discard(uint64_t offset, uint64_t length, StatusCallback on_done) override {
    PETAL_CHECK((offset | length) % kBlockSize == 0 && offset + length <= drive_.size_);
    Operation operation{OperationKind::kDiscard, offset, {}, {}, std::move(on_done)};
    operation.discard_length = length;
    Submit(std::move(operation));
  }

  void Flush(StatusCallback on_done) override {
    Operation operation{OperationKind::kFlush, 0, {}, {}, std::move(on_done)};
    for (const auto& entry : drive_.operations_) operation.concurrent_ids.push_back(entry.first);
    Submit(std::move(operation));
  }

 private:
  void CheckRange(uint64_t offset, ByteSpan buffer) const {
    PETAL_CHECK(offset % kBlockSize == 0 && buffer.size() % kBlockSize == 0);
    PETAL_CHECK(reinterpret_cast<uintptr_t>(buffer.data()) % kBlockSize == 0);
    PETAL_CHECK(offset <= drive_.size_ && buffer.size() <= drive_.size_ - offset);
  }

  void Submit(Operation operation) {
    if (drive_.open_device_ == this) drive_.Submit(std::move(operation));
  }

  SimulatedDrive& drive_;
};

SimulatedDrive::SimulatedDrive(Simulation& simulation, EventLoop& loop, uint64_t size)
    : simulation_(simulation), random_(simulation.GetRandom()), loop_(loop), size_(size) {
  PETAL_CHECK(size % kBlockSize == 0);
}

std::unique_ptr<Device> SimulatedDrive::Open() {
  PETAL_CHECK(open_device_ == nullptr);
  auto device = std::make_unique<OpenDevice>(*this);
  open_device_ = device.get();
  return device;
}

void SimulatedDrive::SetHung(bool is_hung) {
  is_hung_ = is_hung;
  for (const uint64_t id : std::exchange(hung_ids_, {})) ScheduleExecution(id);
}

DriveImage SimulatedDrive::CopyImage() const {
  DriveImage image = durable_blocks_;
  for (const auto& [block_index, writes] : cache_) image[block_index] = writes.back().data;
  return image;
}

void SimulatedDrive::RestoreImage(DriveImage image) {
  durable_blocks_ = std::move(image);
  cache_.clear();
  unreadable_blocks_.clear();
}

void SimulatedDrive::FlipBit(uint64_t offset, unsigned bit_index) {
  const auto copy_with_flip = [&](const DriveBlock& original) {
    auto block = std::make_shared<DriveBlock>(original);
    (*block)[offset % kBlockSize] ^= 1U << bit_index;
    return block;
  };
  const uint64_t block_index = offset / kBlockSize;
  if (const auto cached = cache_.find(block_index); cached != cache_.end()) {
    cached->second.back().data = copy_with_flip(*cached->second.back().data);
  } else {
    durable_blocks_.insert_or_assign(block_index, copy_with_flip(GetDurableBlock(block_index)));
  }
}

void SimulatedDrive::MakeUnreadable(uint64_t offset) {
  unreadable_blocks_.insert(offset / kBlockSize);
}

void SimulatedDrive::Close() {
  open_device_ = nullptr;
  for (const auto& [id, operation] : std::exchange(operations_, {})) {
    const bool is_pending_write = operation.kind == OperationKind::kWrite && !operation.is_executed;
    if (is_pending_write && !is_hung_ && random_.DrawChance(0.5)) ExecuteWrite(id, operation);
  }
}

void SimulatedDrive::LosePower() {
  // Drawn per power loss, so that losing nothing, one write and everything are all common.
  const double survival_probability = random_.DrawOneOf({0.0, 0.5, 0.5, 0.9, 1.0});
  const double tear_probability = random_.DrawOneOf({0.0, 0.1, 0.5});
  for (const auto& [block_index, writes] : std::exchange(cache_, {})) {
    for (const CachedWrite& write : writes) {
      if (!random_.DrawChance(survival_probability)) continue;
      auto block = std::make_shared<DriveBlock>(*write.data);
      if (random_.DrawChance(tear_probability)) {
        ++counters_.torn_block_count;
        const DriveBlock& old_block = GetDurableBlock(block_index);
        for (size_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
          if (random_.DrawChance(0.5))
            std::copy_n(&old_block[offset], kSectorSize, &(*block)[offset]);
        }
      }
      on_durable_(*write.data);
      durable_blocks_[block_index] = std::move(block);
    }
  }
}

void SimulatedDrive::Submit(Operation operation) {
  operations_.emplace(next_operation_id_, std::move(operation));
  ScheduleExecution(next_operation_id_++);
}

void SimulatedDrive::ScheduleExecution(uint64_t id) {
  Duration delay = DrawHalfLatency();
  const auto entry = operations_.find(id);
  if (entry != operations_.end() && entry->second.kind == OperationKind::kWrite)
    delay += options_.added_write_latency;
  if (entry != operations_.end()) delay += ReserveService(entry->second, 2 * delay);
  // Not an event of the process: a drive keeps working while that is paused.
  simulation_.Schedule(delay, [weak_self = std::weak_ptr(self_), id] {
    if (const auto self = weak_self.lock()) (*self)->Execute(id);
  });
}

void SimulatedDrive::Execute(uint64_t id) {
  const auto entry = operations_.find(id);
  if (entry == operations_.end()) return;
  if (is_hung_) return hung_ids_.push_back(id);
  Operation& operation = entry->second;
  operation.is_executed = true;
  const bool is_ok = operation.kind == OperationKind::kRead      ? ExecuteRead(operation)
                     : operation.kind == OperationKind::kWrite   ? ExecuteWrite(id, operation)
                     : operation.kind == OperationKind::kDiscard ? ExecuteDiscard(id, operation)
                                                                 : ExecuteFlush(id, operation);
  if (!is_ok) ++counters_.error_count;
  if (is_ok && operation.is_durable_write) {
    PersistWrites([id](const CachedWrite& write) { return write.operation_id == id; });
  }
  const Duration delay = DrawHalfLatency() + (is_ok ? 0us : options_.added_error_latency);
  loop_.StartTimer(delay, [this, id, is_ok] {
    if (auto node = operations_.extract(id)) {
      node.mapped().on_done(is_ok ? Status() : Status(options_.error_code, "simulated I/O error"));
    }
  });
}

bool SimulatedDrive::ExecuteRead(const Operation& operation) {
  ++counters_.read_count;
  counters_.read_bytes += operation.read_buffer.size();
  if (random_.DrawChance(options_.read_error_probability)) return false;
  for (size_t offset = 0; offset < operation.read_buffer.size(); offset += kBlockSize) {
    const uint64_t block_index = (operation.offset + offset) / kBlockSize;
    if (unreadable_blocks_.contains(block_index)) return false;
    const auto cached = cache_.find(block_index);
    const DriveBlock& block =
        cached != cache_.end() ? *cached->second.back().data : GetDurableBlock(block_index);
    std::memcpy(&operation.read_buffer[offset], block.data(), kBlockSize);
  }
  if (options_.reads_zeros) std::ranges::fill(operation.read_buffer, 0);
  return true;
}

bool SimulatedDrive::ExecuteWrite(uint64_t id, const Operation& operation) {
  const ByteSpan data = operation.write_data;
  ++counters_.write_count;
  counters_.written_bytes += data.size();
  if (random_.DrawChance(options_.lost_write_probability)) {
    ++counters_.lost_write_count;
    for (size_t offset = 0; offset < data.size(); offset += kBlockSize) {
      on_durable_(data.subspan(offset, kBlockSize));
    }
    return true;
  }
  uint64_t block_index = operation.offset / kBlockSize;
  if (random_.DrawChance(options_.misdirected_write_probability)) {
    ++counters_.misdirected_write_count;
    block_index = random_.DrawBetween(0, (size_ - data.size()) / kBlockSize);
  }
  const bool is_ok = !random_.DrawChance(options_.write_error_probability);
  for (size_t offset = 0; offset < data.size(); offset += kBlockSize, ++block_index) {
    if (!is_ok && random_.DrawChance(0.5)) continue;
    auto block = std::make_shared<DriveBlock>();
    std::copy_n(&data[offset], kBlockSize, block->data());
    cache_[block_index].push_back({id, std::move(block)});
    unreadable_blocks_.erase(block_index);
  }
  return is_ok;
}

bool SimulatedDrive::ExecuteDiscard(uint64_t id, const Operation& operation) {
  counters_.discarded_bytes += operation.discard_length;
  const auto zeros = std::make_shared<const DriveBlock>();
  const uint64_t end_index = (operation.offset + operation.discard_length) / kBlockSize;
  for (uint64_t index = operation.offset / kBlockSize; index < end_index; ++index) {
    if (durable_blocks_.contains(index) || cache_.contains(index))
      cache_[index].push_back({id, zeros});
  }
  return !random_.DrawChance(options_.write_error_probability);
}

bool SimulatedDrive::ExecuteFlush(uint64_t id, const Operation& operation) {
  ++counters_.flush_count;
  if (random_.DrawChance(options_.flush_error_probability)) {
    if (options_.error_code == StatusCode::kResourceExhausted) cache_.clear();
    return false;
  }
  PersistWrites([&](const CachedWrite& write) {
    return write.operation_id < id &&
           !std::ranges::binary_search(operation.concurrent_ids, write.operation_id);
  });
  return true;
}

void SimulatedDrive::PersistWrites(const std::function<bool(const CachedWrite&)>& is_covered) {
  for (auto entry = cache_.begin(); entry != cache_.end();) {
    std::vector<CachedWrite>& writes = entry->second;
    const auto newest = std::find_if(writes.rbegin(), writes.rend(), is_covered);
    if (newest != writes.rend()) {
      for (auto write = newest; write != writes.rend(); ++write) on_durable_(*write->data);
      durable_blocks_[entry->first] = newest->data;
      writes.erase(writes.begin(), newest.base());
    }
    entry = writes.empty() ? cache_.erase(entry) : std::next(entry);
  }
}

const DriveBlock& SimulatedDrive::GetDurableBlock(uint64_t block_index) const {
  const auto entry = durable_blocks_.find(block_index);
  return entry == durable_blocks_.end() ? kZeroBlock : *entry->second;
}

Duration SimulatedDrive::ReserveService(const Operation& operation, Duration latency) {
  const Duration now = simulation_.GetElapsedTime();
  channel_end_times_.resize(options_.channel_count);
  const auto channel = std::ranges::min_element(channel_end_times_);
  Duration start_time = channel == channel_end_times_.end() ? now : std::max(now, *channel);
  const uint64_t byte_count = operation.read_buffer.size() + operation.write_data.size();
  if (options_.bytes_per_second != 0 && byte_count != 0) {
    start_time = bus_end_time_ = std::max(start_time, bus_end_time_) +
                                 Duration(byte_count * std::nano::den / options_.bytes_per_second);
  }
  if (channel != channel_end_times_.end()) *channel = start_time + latency;
  return start_time - now;
}

Duration SimulatedDrive::DrawHalfLatency() {
  return random_.DrawDuration(options_.min_latency / 2,
                              std::max(options_.min_latency, options_.max_latency) / 2);
}

}  // namespace petal
