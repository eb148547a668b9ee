#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "runtime/device.h"
#include "simulation/environment/simulation.h"

namespace petal {

// The contents of a drive. Absent blocks are zeroes, and copies share their blocks.
using DriveBlock = std::array<uint8_t, kBlockSize>;
using DriveImage = absl::btree_map<uint64_t, std::shared_ptr<const DriveBlock>>;  // By block index.

// May be changed at any time. Probabilities are per operation; 1 makes a permanent failure.
struct DriveOptions {
  Duration min_latency = 20us;
  Duration max_latency = 300us;
  // The operations that it works on at once, and the rate that their transfers share. 0 is
  // unlimited.
  size_t channel_count = 0;
  uint64_t bytes_per_second = 0;
  Duration added_write_latency = 0us;
  Duration added_error_latency = 0us;  // The drive's own retries.
  double read_error_probability = 0;
  bool reads_zeros = false;
  double write_error_probability = 0;  // A failed write may still change the data.
  double flush_error_probability = 0;  // With ResourceExhausted, it discards the cached writes.
  StatusCode error_code = StatusCode::kInternal;
  double lost_write_probability = 0;         // Reports success and changes nothing.
  double misdirected_write_probability = 0;  // Reports success and writes at a random offset.
};

struct DriveCounters {
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  uint64_t flush_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t discarded_bytes = 0;
  uint64_t error_count = 0;
  uint64_t lost_write_count = 0;
  uint64_t misdirected_write_count = 0;
  uint64_t torn_block_count = 0;
};

// A sparse in-memory drive with a volatile write cache; see SimulatedProcess::AddDrive.
//
// An operation accesses the caller's buffer at a random time before its completion, and operations
// complete in any order. A misaligned or out-of-range operation aborts.
class SimulatedDrive {
 public:
  SimulatedDrive(Simulation& simulation, EventLoop& loop, uint64_t size);
  SimulatedDrive(const SimulatedDrive&) = delete;
  SimulatedDrive& operator=(const SimulatedDrive&) = delete;

  // At most one Device is open at a time. It must be destroyed before the drive.
  std::unique_ptr<Device> Open();
  bool IsOpen() const { return open_device_ != nullptr; }

  uint64_t GetSize() const { return size_; }
  void Enlarge(uint64_t byte_count) { size_ += byte_count; }
  DriveOptions& GetOptions() { return options_; }
  const DriveCounters& GetCounters() const { return counters_; }

  // `observer` gets each block that becomes durable, or that a lost write claims to have stored.
  void SetDurabilityObserver(std::function<void(ByteSpan)> observer) {
    on_durable_ = std::move(observer);
  }

  // With `is_enabled`, Device::WriteDurably makes only its own blocks durable, as FUA does.
  void SetNativeDurableWrite(bool is_enabled) { has_native_durable_write_ = is_enabled; }

  // With `is_enabled`, Device::Discard works like a write of zeros.
  void SetDiscardSupport(bool is_enabled) { supports_discard_ = is_enabled; }

  // While hung, operations neither take effect nor complete.
  void SetHung(bool is_hung);
  bool IsHung() const { return is_hung_; }

  // Returns what reads would return now, unflushed writes included.
  DriveImage CopyImage() const;

  // Replace the contents, and clear the write cache and the unreadable blocks.
  void RestoreImage(DriveImage image);
  void Wipe() { RestoreImage({}); }

  // Inverts bit `bit_index` (0 to 7) of the byte at `offset`.
  void FlipBit(uint64_t offset, unsigned bit_index = 0);

  // Reads of the block that contains `offset` fail until it is written again.
  void MakeUnreadable(uint64_t offset);

 private:
  friend class SimulatedProcess;
  class OpenDevice;

  enum class OperationKind { kRead, kWrite, kFlush, kDiscard };

  struct Operation {
    OperationKind kind;
    uint64_t offset = 0;
    MutableByteSpan read_buffer;
    ByteSpan write_data;
    StatusCallback on_done;
    std::vector<uint64_t> concurrent_ids;  // For a flush: the operations that it does not cover.
    bool is_executed = false;
    bool is_durable_write = false;
    uint64_t discard_length = 0;
  };

  struct CachedWrite {
    uint64_t operation_id;
    std::shared_ptr<const DriveBlock> data;
  };

  // Drops the pending operations. Each write among them may or may not take effect.
  void Close();
  void LosePower();

  void Submit(Operation operation);
  void ScheduleExecution(uint64_t id);
  void Execute(uint64_t id);
  bool ExecuteRead(const Operation& operation);
  bool ExecuteWrite(uint64_t id, const Operation& operation);
  bool ExecuteDiscard(uint64_t id, const Operation& operation);
  bool ExecuteFlush(uint64_t id, const Operation& operation);
  // Makes the newest cached write of each block for which `is_covered` holds durable.
  void PersistWrites(const std::function<bool(const CachedWrite&)>& is_covered);
  const DriveBlock& GetDurableBlock(uint64_t block_index) const;
  Duration DrawHalfLatency();
  // Reserves a channel and the bus, and returns how long the operation waits for both.
  Duration ReserveService(const Operation& operation, Duration latency);

  Simulation& simulation_;
  Random& random_;
  EventLoop& loop_;
  uint64_t size_;
  DriveOptions options_;
  DriveCounters counters_;
  std::function<void(ByteSpan)> on_durable_ = [](ByteSpan) {};
  DriveImage durable_blocks_;
  absl::btree_map<uint64_t, std::vector<CachedWrite>> cache_;  // By block index, oldest first.
  std::set<uint64_t> unreadable_blocks_;
  std::map<uint64_t, Operation> operations_;
  std::vector<uint64_t> hung_ids_;
  // In elapsed simulated time, when each becomes free.
  std::vector<Duration> channel_end_times_;
  Duration bus_end_time_{};
  uint64_t next_operation_id_ = 0;
  const OpenDevice* open_device_ = nullptr;
  bool is_hung_ = false;
  bool supports_discard_ = false;
  bool has_native_durable_write_ = false;
  // Lets a scheduled event detect that the drive was destroyed.
  const std::shared_ptr<SimulatedDrive*> self_ = std::make_shared<SimulatedDrive*>(this);
};

}  // namespace petal
