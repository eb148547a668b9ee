#pragma once

#include <functional>
#include <random>
#include <string>

#include "base/histogram.h"
#include "bench/block_store/observed_device.h"
#include "blockstore/block_buffer.h"
#include "blockstore/block_store.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/uring_loop.h"

namespace petal::blockstore {

// The blocks of a segment of a 200 GiB disk. A load numbers its blocks across all segments.
inline constexpr uint64_t kSegmentBlockCount = 200 * kGiB / 32 / kBlockSize;

// A closed loop of `depth` requests. A write is complete when it is durable.
struct Load {
  uint64_t request_count = 0;
  uint64_t depth = 32;
  double read_fraction = 0;
  // Receives the index of the request. The range must lie within one segment.
  std::function<BlockRange(uint64_t)> choose_blocks;
};

struct LoadResult {
  double seconds = 0;
  double cpu_seconds = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  DeviceCounters device;
  Histogram reads;
  Histogram writes;
  // The writes of batches that take part in a checkpoint, and of the other batches.
  Histogram checkpoint_writes;
  Histogram other_writes;
};

struct RestartResult {
  double seconds = 0;
  double cpu_seconds = 0;
  uint64_t read_bytes = 0;
  uint64_t resident_bytes = 0;  // Added by opening the store.
  uint64_t used_bytes = 0;
};

uint64_t GetResidentBytes();

// The child process of StoreDriver::Restart. It writes a RestartResult to standard output.
void ReportRestart(int descriptor);

// A new block store in a temporary file. Every failure aborts.
class StoreDriver {
 public:
  enum class DataMode {
    kStored,     // The file is prewritten. Data is incompressible, and reads are verified.
    kDiscarded,  // The file is sparse, and holds only metadata.
  };

  // The file is in memory if `directory` is empty.
  StoreDriver(const std::string& directory, uint64_t device_size, DataMode mode,
              BlockStoreOptions options = {});

  BlockStore& GetStore() { return *store_; }
  const ObservedDevice& GetDevice() const { return *device_; }
  uint64_t DrawBelow(uint64_t limit) { return random_() % limit; }

  // Sets the layer of later requests.
  void SetLayer(Layer layer) { layer_ = layer; }
  LoadResult RunLoad(const Load& load);
  // Stores up to kMaxTransferBlocks records, after setting their checksums. Requires kDiscarded.
  void InstallRecords(SegmentId segment, std::span<BlockRecord> records);
  void RunFor(Duration duration);
  // Runs without requests until the store has moved no data for 2 s. Returns the seconds before
  // that.
  double WaitForDefragmentation();
  // Destroys the store without a shutdown, as a crash does, and times how a new process opens
  // it. Requires kDiscarded.
  RestartResult Restart();

 private:
  void StartRequest();
  void StartRead(SegmentId segment, BlockRange blocks);
  void StartWrite(SegmentId segment, BlockRange blocks, Time start_time);
  void FinishRequest();

  const DataMode mode_;
  const BlockStoreOptions options_;
  std::mt19937_64 random_;
  FileDescriptor file_;
  BlockBuffer data_{BlockStore::kMaxTransferBlocks};
  std::unique_ptr<UringLoop> loop_ = UringLoop::Create().value();
  std::unique_ptr<BlockStore> store_;
  std::unique_ptr<ObservedDevice> device_;
  Layer layer_ = 0;
  uint64_t sequence_ = 0;

  // The state of RunLoad.
  const Load* load_ = nullptr;
  uint64_t started_count_ = 0;
  uint64_t finished_count_ = 0;
  LoadResult result_;
};

}  // namespace petal::blockstore
