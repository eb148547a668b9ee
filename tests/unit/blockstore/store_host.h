#pragma once

#include <optional>

#include "blockstore/block_store.h"
#include "simulation/environment/simulated_process.h"

namespace petal::blockstore {

// Returns `count` blocks that are filled with the 64-bit values `first_value`, `first_value` + 1...
std::string MakeBlocks(uint64_t first_value, uint64_t count = 1);

// A block store on a simulated drive, with synchronous forms of its operations.
class StoreHost {
 public:
  StoreHost(uint64_t seed, uint64_t drive_size)
      : simulation_(seed),
        process_(simulation_, "storage"),
        drive_(process_.AddDrive(drive_size)) {}
  ~StoreHost() { Close(); }

  Simulation& GetSimulation() { return simulation_; }
  EventLoop& GetLoop() { return process_; }
  SimulatedDrive& GetDrive() { return drive_; }
  BlockStoreOptions& GetOptions() { return options_; }
  BlockStore& GetStore() { return *store_; }

  // They return DeadlineExceeded, and keep running, if they take longer than `timeout`.
  Status Format(Duration timeout = 10s) { return Start(&BlockStore::Format, timeout); }
  Status Open(Duration timeout = 10s) { return Start(&BlockStore::Open, timeout); }

  // Destroys the device and then the store. May be called from a callback.
  void Close();
  void Crash(CrashKind kind);
  Status Restart() {
    Crash(CrashKind::kPowerLoss);
    return Open();
  }

  Status WaitDurable();
  StatusOr<std::string> Read(SegmentId segment, Layer layer, BlockRange blocks);
  StatusOr<IndexPin> LoadIndex(SegmentId segment, BlockRange blocks);
  StatusOr<RecordSet> ReadRecords(SegmentId segment, BlockRange blocks);

 private:
  using Opener = decltype(&BlockStore::Open);

  Status Start(Opener opener, Duration timeout);
  Task<> RunOpener(Opener opener);

  template <typename T>
  T WaitForValue(std::optional<T>& result) {
    PETAL_CHECK(simulation_.RunUntil([&] { return result.has_value(); }, 10s));
    return *std::move(result);
  }

  Simulation simulation_;
  SimulatedProcess process_;
  SimulatedDrive& drive_;
  BlockStoreOptions options_;
  std::unique_ptr<Device> device_;
  std::unique_ptr<BlockStore> store_;
  std::optional<Status> open_status_;
  TaskScope tasks_;
};

}  // namespace petal::blockstore
