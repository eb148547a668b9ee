// Benchmarks of the store's CPU time, memory and device traffic. Run them with
//   blockstore_test --gtest_also_run_disabled_tests --gtest_filter='*Measure*'

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include <deque>

#include "blockstore/device_format.h"
#include "unit/blockstore/store_host.h"

namespace petal::blockstore {
namespace {

// Keeps only the metadata, in memory. Every data block reads as `data_block`.
class MetadataOnlyDevice final : public Device {
 public:
  MetadataOnlyDevice(EventLoop& loop, uint64_t size) : loop_(loop), size_(size) {}

  uint64_t GetSize() const override { return size_; }

  void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) override {
    counters.read_bytes += buffer.size();
    for (uint64_t i = 0; i < buffer.size() / kBlockSize; ++i) {
      const uint64_t location = offset / kBlockSize + i;
      const void* source = data_block.data();
      if (location < blocks_.size()) source = blocks_[location].data();
      std::memcpy(&buffer[i * kBlockSize], source, kBlockSize);
    }
    Flush(std::move(on_done));
  }

  void Write(uint64_t offset, ByteSpan data, StatusCallback on_done) override {
    ++counters.write_count;
    counters.written_bytes += data.size();
    if (offset == 0) first_data_location_ = DecodeSuperblock(data)->GetFirstDataLocation();
    for (uint64_t i = offset / kBlockSize; i < first_data_location_ && !data.empty(); ++i) {
      if (i == blocks_.size()) blocks_.emplace_back();
      std::ranges::copy(data.first(kBlockSize), blocks_[i].begin());
      data = data.subspan(kBlockSize);
    }
    Flush(std::move(on_done));
  }

  void Flush(StatusCallback on_done) override {
    loop_.StartTimer(0s, [on_done = std::move(on_done)]() mutable { on_done(absl::OkStatus()); });
  }

  const std::string data_block = MakeBlocks(1);
  DriveCounters counters;

 private:
  EventLoop& loop_;
  const uint64_t size_;
  uint64_t first_data_location_ = 0;
  std::deque<DriveBlock> blocks_;
};

class MeasurementTest : public testing::Test {
 protected:
  static constexpr uint64_t kSegmentBlockCount = 200 * kGiB / 32 / kBlockSize;

  template <typename Function>
  static double MeasureSeconds(Function function) {
    const auto start = std::chrono::steady_clock::now();
    function();
    return ToSeconds(std::chrono::steady_clock::now() - start);
  }

  static uint64_t GetHeapBytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

  Task<> RunOpener(decltype(&BlockStore::Open) opener) {
    const BlockStoreOptions options;
    store = (co_await opener(process, *device, options)).value();
  }

  void Open(decltype(&BlockStore::Open) opener) {
    TaskScope tasks;
    tasks.Spawn(RunOpener(opener));
    simulation.RunFor(10s);
  }

  void Format(uint64_t size) {
    device = std::make_unique<MetadataOnlyDevice>(process, size);
    Open(&BlockStore::Format);
  }

  // Writes `count` times one block, which `choose_block(i)` numbers across all segments.
  template <typename Function>
  void Write(const char* label, uint64_t count, uint64_t batch_size, Function choose_block) {
    device->counters = {};
    const double seconds = MeasureSeconds([&] {
      for (uint64_t i = 0; i < count; ++i) {
        const uint64_t block = choose_block(i);
        const SegmentId segment = {1, static_cast<uint32_t>(block / kSegmentBlockCount)};
        const WriteStamp stamp = {{1, ++sequence}, {}, layer};
        PETAL_CHECK(
            store->Write(segment, stamp, block % kSegmentBlockCount, AsBytes(device->data_block))
                .ok());
        if (store->GetChanges(segment).size() >= 256) {
          store->SetProgress(segment, {.horizon = stamp.version});
        }
        if ((i + 1) % batch_size == 0 || i + 1 == count) simulation.RunFor(0s);
      }
    });
    if (label == nullptr) return;
    fmt::print("{}: {:.2f} us, {:.3f} device bytes per byte, {:.3f} device writes per write\n",
               label, seconds * 1e6 / count,
               1.0 * device->counters.written_bytes / (count * kBlockSize),
               1.0 * device->counters.write_count / count);
  }

  auto ChooseRandom(uint64_t limit) {
    return [this, limit](uint64_t) { return simulation.GetRandom().DrawBelow(limit); };
  }

  // Also restarts the store.
  void ReportMemoryAndRecovery() {
    const double block_count = store->GetUsage().used_bytes / kBlockSize;  // NOLINT
    const uint64_t heap_bytes = GetHeapBytes();
    store.reset();
    const double block_bytes = (heap_bytes - GetHeapBytes()) / block_count;
    device->counters = {};
    const double seconds = MeasureSeconds([&] { Open(&BlockStore::Open); });
    const double tebibytes = block_count * kBlockSize / kTiB;
    fmt::print("  {:.2f} heap bytes per block; recovery {:.2f} s/TiB, reads {:.2f} GiB/TiB\n",
               block_bytes, seconds / tebibytes, device->counters.read_bytes / tebibytes / kGiB);
    std::fflush(stdout);
    EXPECT_EQ(store->GetUsage().used_bytes, block_count * kBlockSize);
  }

  Simulation simulation{1};
  SimulatedProcess process{simulation, "storage"};
  std::unique_ptr<MetadataOnlyDevice> device;
  std::unique_ptr<BlockStore> store;
  uint64_t sequence = 0;
  Layer layer = 0;
};

TEST_F(MeasurementTest, DISABLED_MeasureLargeDevice) {
  Format(160 * kGiB);
  const uint64_t count = 128 * kGiB / kBlockSize;
  Write("first writes, batch 32", count, 32, std::identity());
  ReportMemoryAndRecovery();
  for (const uint64_t batch_size : {32, 32, 8, 1, 32, 32}) {
    Write(fmt::format("overwrites, batch {}", batch_size).c_str(), 400'000, batch_size,
          ChooseRandom(count));
    ReportMemoryAndRecovery();
  }
  fmt::print("Zero of a full segment: {:.1f} ms\n",
             1e3 * MeasureSeconds([&] {
               EXPECT_TRUE(store->Zero({1, 0}, {}, {0, kSegmentBlockCount}).ok());
             }));
  fmt::print("DeleteReplica: {:.1f} ms\n", 1e3 * MeasureSeconds([&] {
                                             store->DeleteReplica({1, 1});
                                           }));
}

TEST_F(MeasurementTest, DISABLED_MeasureFragmentedDevice) {
  Format(8 * kGiB);
  const uint64_t count = store->GetUsage().capacity_bytes / kBlockSize * 85 / 100;
  Write("fresh, batch 32", count, 32, std::identity());
  Write(nullptr, 3 * count, 32, ChooseRandom(count));
  Write("85% full, batch 32", count, 32, ChooseRandom(count));
  Write("85% full, batch 1", count, 1, ChooseRandom(count));
  EXPECT_EQ(store->GetUsage().used_bytes, count * kBlockSize);
}

TEST_F(MeasurementTest, DISABLED_MeasureSparseDisk) {
  Format(64 * kGiB);
  for (const uint64_t count : {500'000, 4'500'000}) {
    Write("thin 200 GiB disk", count, 32, ChooseRandom(32 * kSegmentBlockCount));
    ReportMemoryAndRecovery();
  }
}

TEST_F(MeasurementTest, DISABLED_MeasureSnapshots) {
  Format(64 * kGiB);
  Write(nullptr, kSegmentBlockCount, 32, std::identity());
  LayerSet layers;
  for (const Layer snapshot_count : {0, 100}) {
    while (layer < snapshot_count) {
      layers.snapshots.push_back(layer);
      layers.head = ++layer;
      store->SetLayers({1, 0}, layers);
      Write(nullptr, kSegmentBlockCount / 100, 32, ChooseRandom(kSegmentBlockCount));
    }
    constexpr uint64_t kReadCount = 1'000'000;
    const double seconds = MeasureSeconds([&] {
      for (uint64_t i = 0; i < kReadCount; ++i) {
        const uint64_t block = simulation.GetRandom().DrawBelow(kSegmentBlockCount);
        store->Read({1, 0}, layer, {block, block + 1},
                    [](const Status& status, ByteSpan) { ASSERT_TRUE(status.ok()); });
        simulation.RunFor(0s);
      }
    });
    fmt::print("{} snapshots: read {:.2f} us\n", snapshot_count, seconds * 1e6 / kReadCount);
    ReportMemoryAndRecovery();
    Write("  write", 500'000, 32, ChooseRandom(kSegmentBlockCount));
  }
}

}  // namespace
}  // namespace petal::blockstore
