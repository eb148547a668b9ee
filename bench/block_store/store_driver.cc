#include "bench/block_store/store_driver.h"

#include <fmt/core.h>
#include <malloc.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>

#include "blockstore/device_io.h"
#include "runtime/uring/uring_device.h"

namespace petal::blockstore {
namespace {

// A replica's change log is cut when it reaches this length.
constexpr size_t kMaxChangeCount = 256;

double GetCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

uint64_t GetHeapBytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

}  // namespace

StoreDriver::StoreDriver(const std::string& directory, uint64_t device_size, DataMode mode,
                         BlockStoreOptions options)
    : mode_(mode), options_(options) {
  const MutableByteSpan data = data_.GetBlocks(0, data_.GetBlockCount());
  std::ranges::generate(data, std::ref(random_));
  const std::string path = fmt::format("{}/block-store-bench-{}", directory, getpid());
  PETAL_CHECK(std::ofstream(path).good());
  std::filesystem::resize_file(path, device_size);
  std::unique_ptr<Device> file = OpenUringDevice(*loop_, path).value();
  std::filesystem::remove(path);
  for (uint64_t offset = 0; mode == DataMode::kStored && offset < device_size;
       offset += data.size()) {
    PETAL_CHECK(
        loop_->RunTask(DeviceIo{*loop_, *file}.WriteDurably(offset / kBlockSize, data)).ok());
  }
  device_ = std::make_unique<ObservedDevice>(
      *loop_, std::move(file), mode == DataMode::kStored ? ByteSpan() : data_.GetBlocks(0));
  store_ = loop_->RunTask(BlockStore::Format(*loop_, *device_, options_)).value();
}

LoadResult StoreDriver::RunLoad(const Load& load) {
  load_ = &load;
  started_count_ = finished_count_ = 0;
  device_->TakeCounters();
  const Time start_time = loop_->GetTime();
  const double start_cpu_seconds = GetCpuSeconds();
  while (started_count_ < std::min(load.depth, load.request_count)) StartRequest();
  loop_->Run();
  load_ = nullptr;
  result_.seconds = ToSeconds(loop_->GetTime() - start_time);
  result_.cpu_seconds = GetCpuSeconds() - start_cpu_seconds;
  result_.device = device_->TakeCounters();
  result_.writes = result_.checkpoint_writes;
  result_.writes.Merge(result_.other_writes);
  return std::exchange(result_, {});
}

RestartResult StoreDriver::Restart() {
  const uint64_t used_bytes = store_->GetUsage().used_bytes;
  RestartResult result = {.heap_bytes = GetHeapBytes()};
  store_.reset();
  result.heap_bytes -= GetHeapBytes();
  malloc_trim(0);  // A new process takes a page fault for all of its memory.
  device_->TakeCounters();
  const Time start_time = loop_->GetTime();
  const double start_cpu_seconds = GetCpuSeconds();
  store_ = loop_->RunTask(BlockStore::Open(*loop_, *device_, options_)).value();
  result.seconds = ToSeconds(loop_->GetTime() - start_time);
  result.cpu_seconds = GetCpuSeconds() - start_cpu_seconds;
  result.read_bytes = device_->TakeCounters().read_bytes;
  PETAL_CHECK(store_->GetUsage().used_bytes == used_bytes);
  return result;
}

void StoreDriver::StartRequest() {
  const BlockRange range = load_->choose_blocks(started_count_++);
  const SegmentId segment = {1, static_cast<uint32_t>(range.begin / kSegmentBlockCount)};
  const uint64_t first_block = range.begin % kSegmentBlockCount;
  const BlockRange blocks = {first_block, first_block + range.GetCount()};
  if (std::bernoulli_distribution(load_->read_fraction)(random_)) {
    StartRead(segment, blocks);
  } else {
    StartWrite(segment, blocks, loop_->GetTime());
  }
}

void StoreDriver::StartRead(SegmentId segment, BlockRange blocks) {
  store_->Read(segment, layer_, blocks,
               [this, start_time = loop_->GetTime()](const Status& status, ByteSpan data) {
                 PETAL_CHECK(status.ok());  // The store has verified the checksums.
                 result_.read_bytes += data.size();
                 result_.reads.Record(loop_->GetTime() - start_time);
                 FinishRequest();
               });
}

void StoreDriver::StartWrite(SegmentId segment, BlockRange blocks, Time start_time) {
  const WriteStamp stamp = {{1, ++sequence_}, {}, layer_};
  for (uint64_t i = 0; mode_ == DataMode::kStored && i < blocks.GetCount(); ++i) {
    std::ranges::copy(GetStructBytes(sequence_), data_.GetBlocks(i).begin());
  }
  const Status status =
      store_->Write(segment, stamp, blocks.begin, data_.GetBlocks(0, blocks.GetCount()));
  if (absl::IsUnavailable(status)) {
    return store_->WaitDurable(
        [=, this](const Status&) { StartWrite(segment, blocks, start_time); });
  }
  PETAL_CHECK(status.ok());
  result_.written_bytes += blocks.GetCount() * kBlockSize;
  if (sequence_ % 8 == 0 && store_->GetChanges(segment).size() >= kMaxChangeCount) {
    store_->SetProgress(segment, {.horizon = stamp.version});
  }
  store_->WaitDurable([this, start_time](const Status& durable) {
    PETAL_CHECK(durable.ok());
    (device_->IsCheckpointing() ? result_.checkpoint_writes : result_.other_writes)
        .Record(loop_->GetTime() - start_time);
    FinishRequest();
  });
}

void StoreDriver::FinishRequest() {
  if (started_count_ < load_->request_count) StartRequest();
  if (++finished_count_ == load_->request_count) loop_->Stop();
}

}  // namespace petal::blockstore
