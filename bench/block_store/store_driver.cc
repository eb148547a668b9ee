#include "bench/block_store/store_driver.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <ctime>
#include <fstream>

#include "blockstore/device_io.h"
#include "runtime/uring/uring_device.h"

namespace petal::blockstore {
namespace {

// A replica's change log is cut when it reaches this length.
constexpr size_t kMaxChangeCount = 256;

double GetCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// The same in every process.
void FillWithRandomBytes(MutableByteSpan data) { std::ranges::generate(data, std::mt19937_64()); }

// Also valid in a child process, and after the file is unlinked.
std::string GetPath(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

Task<> PrewriteDevice(DeviceIo io, ByteSpan data) {
  for (uint64_t offset = 0; offset < io.device.GetSize(); offset += data.size()) {
    const Status status = co_await io.WriteDurably(
        offset / kBlockSize, data.first(std::min(data.size(), io.device.GetSize() - offset)));
    PETAL_CHECK(status.ok());
  }
}

}  // namespace

StoreDriver::StoreDriver(const std::string& directory, uint64_t device_size, DataMode mode,
                         BlockStoreOptions options)
    : mode_(mode), options_(std::move(options)) {
  const MutableByteSpan data = data_.GetBlocks(0, data_.GetBlockCount());
  FillWithRandomBytes(data);
  for (uint64_t i = 1; mode == DataMode::kDiscarded && i < data_.GetBlockCount(); ++i) {
    std::ranges::copy(data_.GetBlocks(0), data_.GetBlocks(i).begin());
  }
  file_ = FileDescriptor(directory.empty() ? memfd_create("block-store-bench", 0)
                                           : open(directory.c_str(), O_RDWR | O_TMPFILE, 0600));
  PETAL_CHECK(file_.IsOpen() && ftruncate(file_.Get(), device_size) == 0);
  std::unique_ptr<Device> file = OpenUringDevice(*loop_, GetPath(file_.Get())).value();
  if (mode == DataMode::kStored) loop_->RunTask(PrewriteDevice({*loop_, *file}, data));
  device_ =
      std::make_unique<ObservedDevice>(*loop_, std::move(file), file_.Get(),
                                       mode == DataMode::kStored ? ByteSpan() : data_.GetBlocks(0));
  store_ = loop_->RunTask(BlockStore::Format(*loop_, *device_, options_)).value();
  if (mode == DataMode::kStored) store_->EnableDefragmentation();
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

void StoreDriver::InstallRecords(SegmentId segment, std::span<BlockRecord> records) {
  PETAL_CHECK(mode_ == DataMode::kDiscarded);
  for (BlockRecord& record : records) {
    record.checksum = ComputeDataChecksum(segment, record.block, data_.GetBlocks(0));
  }
  PETAL_CHECK(store_
                  ->Install(segment, {records.front().block, records.back().block + 1}, {}, records,
                            data_.GetBlocks(0, records.size()), /*log_change=*/false)
                  .ok());
  store_->WaitDurable([this](const Status&) { loop_->Stop(); });
  loop_->Run();
}

void StoreDriver::RunFor(Duration duration) {
  loop_->StartTimer(duration, [this] { loop_->Stop(); });
  loop_->Run();
}

double StoreDriver::WaitForDefragmentation() {
  const Time start_time = loop_->GetTime();
  Time last_move_time = start_time;
  while (loop_->GetTime() - last_move_time < 2s) {
    const uint64_t moved_bytes = store_->GetDefragmentedBytes();
    RunFor(50ms);
    if (store_->GetDefragmentedBytes() != moved_bytes) last_move_time = loop_->GetTime();
  }
  return ToSeconds(last_move_time - start_time);
}

uint64_t GetResidentBytes() {
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * getpagesize();
}

void ReportRestart(int descriptor) {
  const BlockBuffer data(1);
  FillWithRandomBytes(data.GetBlocks(0));
  const std::unique_ptr<UringLoop> loop = UringLoop::Create().value();
  ObservedDevice device(*loop, OpenUringDevice(*loop, GetPath(descriptor)).value(), descriptor,
                        data.GetBlocks(0));
  const uint64_t start_bytes = GetResidentBytes();
  const Time start_time = loop->GetTime();
  const double start_cpu_seconds = GetCpuSeconds();
  const auto store = loop->RunTask(BlockStore::Open(*loop, device, {})).value();
  const RestartResult result = {.seconds = ToSeconds(loop->GetTime() - start_time),
                                .cpu_seconds = GetCpuSeconds() - start_cpu_seconds,
                                .read_bytes = device.TakeCounters().read_bytes,
                                .resident_bytes = GetResidentBytes() - start_bytes,
                                .used_bytes = store->GetUsage().used_bytes};
  PETAL_CHECK(std::fwrite(&result, sizeof(result), 1, stdout) == 1);
}

RestartResult StoreDriver::Restart() {
  PETAL_CHECK(mode_ == DataMode::kDiscarded);
  // The store may still be writing index leaves.
  do {
    RunFor(20ms);
  } while (device_->TakeCounters().write_count > 0);
  const uint64_t used_bytes = store_->GetUsage().used_bytes;
  device_->SetFile(nullptr);
  store_.reset();
  // This process would reuse the memory of the old index, without page faults.
  const std::string command =
      fmt::format("/proc/{}/exe restart --open-descriptor {}", getpid(), file_.Get());
  FILE* const child = popen(command.c_str(), "r");
  RestartResult result;
  PETAL_CHECK(child != nullptr && std::fread(&result, sizeof(result), 1, child) == 1);
  PETAL_CHECK(pclose(child) == 0 && result.used_bytes == used_bytes);
  device_->SetFile(OpenUringDevice(*loop_, GetPath(file_.Get())).value());
  store_ = loop_->RunTask(BlockStore::Open(*loop_, *device_, options_)).value();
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
