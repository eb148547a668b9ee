// Measures one block store without a network. See docs/bench.md.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <map>
#include <numeric>

#include "bench/block_store/store_driver.h"

namespace petal::blockstore {
namespace {

using DataMode = StoreDriver::DataMode;

struct Options {
  std::string directory = ".";
  std::string memory_directory = "/dev/shm";
  uint64_t device_mib = 1024;
  uint64_t index_gib = 128;
  uint64_t index_memory_kib = 0;
  uint64_t stride = 1;
  Layer snapshot_count = 0;
  uint64_t request_count = 1'000'000;
};

// A stripe is the largest request that a gateway sends.
constexpr uint64_t kStripeBlockCount = 64;

double ToMicroseconds(Duration duration) { return ToSeconds(duration) * 1e6; }

double Divide(uint64_t dividend, uint64_t divisor) {
  return static_cast<double>(dividend) / static_cast<double>(divisor);
}

std::string DescribeLatency(const Histogram& latencies) {
  return fmt::format("p50 {:.0f}, p99 {:.0f}, p99.9 {:.0f} us",
                     ToMicroseconds(latencies.GetPercentile(0.5)),
                     ToMicroseconds(latencies.GetPercentile(0.99)),
                     ToMicroseconds(latencies.GetPercentile(0.999)));
}

void PrintResult(const std::string& label, const LoadResult& result) {
  const uint64_t read_count = result.reads.GetCount();
  const uint64_t write_count = result.writes.GetCount();
  const auto request_count = static_cast<double>(read_count + write_count);
  fmt::print("{}: {:.0f} IOPS, {:.0f} MiB/s, {:.2f} us CPU", label, request_count / result.seconds,
             Divide(result.read_bytes + result.written_bytes, kMiB) / result.seconds,
             result.cpu_seconds * 1e6 / request_count);
  if (read_count > 0) {
    fmt::print("; per read {:.2f} device reads", Divide(result.device.read_count, read_count));
  }
  if (write_count > 0) {
    fmt::print("; per write {:.2f} device writes, {:.2f} bytes per byte",
               Divide(result.device.write_count, write_count),
               Divide(result.device.written_bytes, result.written_bytes));
  }
  fmt::print("\n");
  std::fflush(stdout);
}

auto ChooseRandomBlock(StoreDriver& driver, uint64_t block_count) {
  return [&driver, block_count](uint64_t) {
    const uint64_t block = driver.DrawBelow(block_count);
    return BlockRange{block, block + 1};
  };
}

// The traffic that ages a store.
struct AgingTraffic {
  std::string label;
  // 4, 16 and 64 KiB for 60%, 25% and 15% of the requests: 16 KiB on average. As in a file system,
  // each part of the disk has its own request size.
  bool has_mixed_sizes = false;
  // The first fraction x of the stripes gets x^(1/skew) of the requests.
  double skew = 1;
};

auto ChooseAgingBlocks(StoreDriver& driver, uint64_t block_count, const AgingTraffic& traffic) {
  return [&driver, block_count, traffic](uint64_t) {
    const double fraction = std::pow(Divide(driver.DrawBelow(kGiB), kGiB), traffic.skew);
    const auto stripe = static_cast<uint64_t>(fraction * Divide(block_count, kStripeBlockCount));
    const uint64_t size = !traffic.has_mixed_sizes || stripe % 20 < 12 ? 1
                          : stripe % 20 < 17                           ? 4
                                                                       : 16;
    const uint64_t block =
        stripe * kStripeBlockCount + driver.DrawBelow(kStripeBlockCount / size) * size;
    return BlockRange{block, block + size};
  };
}

Load MakeSequentialLoad(uint64_t block_count, double read_fraction) {
  return {block_count / kStripeBlockCount, 8, read_fraction, [](uint64_t index) {
            return BlockRange{index * kStripeBlockCount, (index + 1) * kStripeBlockCount};
          }};
}

// Writes `percent` of the capacity sequentially, and returns the number of blocks.
uint64_t FillStore(StoreDriver& driver, uint64_t percent) {
  const uint64_t stripe_count =
      driver.GetStore().GetUsage().capacity_bytes / kBlockSize * percent / 100 / kStripeBlockCount;
  driver.RunLoad(MakeSequentialLoad(stripe_count * kStripeBlockCount, 0));
  return stripe_count * kStripeBlockCount;
}

// Writes each block once, in an order that scatters every index page over the whole device.
void FillStoreScattered(StoreDriver& driver, uint64_t block_count) {
  constexpr uint64_t kPrime = 2'654'435'761;
  driver.RunLoad({block_count, 256, 0, [block_count](uint64_t index) {
                    const uint64_t block = index * kPrime % block_count;
                    return BlockRange{block, block + 1};
                  }});
}

void MeasureCpu(const Options& options) {
  const uint64_t block_count = options.index_gib * kGiB / kBlockSize;
  StoreDriver driver(options.memory_directory, options.index_gib * kGiB / 4 * 5,
                     DataMode::kDiscarded);
  Load fill = MakeSequentialLoad(block_count, 0);
  fill.choose_blocks = [](uint64_t index) { return BlockRange{index, index + 1}; };
  fill.request_count = block_count;
  fill.depth = 32;
  PrintResult("sequential 4 KiB writes, depth 32", driver.RunLoad(fill));
  for (const double read_fraction : {0.0, 1.0}) {
    for (const uint64_t depth : {1, 8, 32}) {
      PrintResult(
          fmt::format("random {}, depth {}", read_fraction == 0 ? "writes" : "reads", depth),
          driver.RunLoad(
              {1'000'000, depth, read_fraction, ChooseRandomBlock(driver, block_count)}));
    }
  }
}

// Includes what malloc loses to fragmentation while all index pages grow at once.
void MeasureFirstWrites(const Options& options) {
  const uint64_t block_count = options.index_gib * kGiB / kBlockSize;
  std::vector<uint32_t> blocks(block_count);
  std::iota(blocks.begin(), blocks.end(), 0);
  StoreDriver driver(options.memory_directory, options.index_gib * kGiB / 8 * 9,
                     DataMode::kDiscarded);
  for (uint64_t i = block_count - 1; i > 0; --i)
    std::swap(blocks[i], blocks[driver.DrawBelow(i + 1)]);
  const uint64_t start_bytes = GetResidentBytes();
  constexpr uint64_t kStepCount = 8;
  const uint64_t step_size = block_count / kStepCount;
  for (uint64_t step = 0; step < kStepCount; ++step) {
    const LoadResult result = driver.RunLoad({step_size, 256, 0, [&](uint64_t index) {
                                                const uint64_t block =
                                                    blocks[step * step_size + index];
                                                return BlockRange{block, block + 1};
                                              }});
    fmt::print("{}/{} written at random: {:.2f} GiB resident per TiB written, {:.2f} us CPU\n",
               step + 1, kStepCount,
               Divide(GetResidentBytes() - start_bytes, (step + 1) * step_size * kBlockSize) * 1024,
               result.cpu_seconds * 1e6 / static_cast<double>(step_size));
    std::fflush(stdout);
  }
}

void MeasureMemory(const Options& options) {
  const auto print_memory = [](const char* label, StoreDriver& driver) {
    const uint64_t block_count = driver.GetStore().GetUsage().used_bytes / kBlockSize;
    fmt::print("{}: {:.1f} resident bytes per block\n", label,
               Divide(driver.Restart().resident_bytes, block_count));
  };
  StoreDriver thin(options.memory_directory, 64 * kGiB, DataMode::kDiscarded);
  thin.RunLoad({500'000, 32, 0, ChooseRandomBlock(thin, 32 * kSegmentBlockCount)});
  print_memory("200 GiB disk, 1% written", thin);
  thin.RunLoad({4'500'000, 32, 0, ChooseRandomBlock(thin, 32 * kSegmentBlockCount)});
  print_memory("200 GiB disk, 9% written", thin);

  StoreDriver driver(options.memory_directory, 64 * kGiB, DataMode::kDiscarded);
  FillStoreScattered(driver, kSegmentBlockCount);
  const auto choose_block = ChooseRandomBlock(driver, kSegmentBlockCount);
  for (LayerSet layers; layers.head < 100;) {
    layers.snapshots.push_back(layers.head++);
    driver.GetStore().SetLayers({1, 0}, layers);
    driver.SetLayer(layers.head);
    driver.RunLoad({kSegmentBlockCount / 100, 32, 0, choose_block});
  }
  PrintResult("reads below 100 snapshots", driver.RunLoad({1'000'000, 32, 1, choose_block}));
  print_memory("100 snapshots, each of 1% of the blocks", driver);
}

// Restarts at 9 points from the end of one checkpoint to just before the end of the next.
void MeasureRestart(const Options& options) {
  const uint64_t block_count = options.index_gib * kGiB / kBlockSize;
  StoreDriver driver(options.directory, options.index_gib * kGiB / 8 * 9, DataMode::kDiscarded);
  FillStoreScattered(driver, block_count);
  const auto choose_block = ChooseRandomBlock(driver, block_count);
  constexpr uint64_t kStepWriteCount = 256;
  const auto finish_checkpoint = [&] {
    const uint64_t finished_count = driver.GetDevice().GetFinishedCheckpointCount();
    uint64_t write_count = 0;
    for (; driver.GetDevice().GetFinishedCheckpointCount() == finished_count;
         write_count += kStepWriteCount) {
      driver.RunLoad({kStepWriteCount, kStepWriteCount, 0, choose_block});
    }
    return write_count;
  };
  finish_checkpoint();
  const uint64_t cycle_write_count = finish_checkpoint();
  const double tebibytes = Divide(options.index_gib * kGiB, kTiB);
  for (int percent = 0; percent < 100; percent += 12) {
    const RestartResult result = driver.Restart();
    fmt::print(
        "restart at {}% of the cycle, per TiB: {:.2f} s, {:.2f} s CPU, {:.2f} GiB read, "
        "{:.2f} GiB resident\n",
        percent, result.seconds / tebibytes, result.cpu_seconds / tebibytes,
        Divide(result.read_bytes, kGiB) / tebibytes,
        Divide(result.resident_bytes, kGiB) / tebibytes);
    std::fflush(stdout);
    driver.RunLoad({cycle_write_count * 12 / 100, kStepWriteCount, 0, choose_block});
  }
}

void LimitIndexMemory(StoreDriver& driver, const Options& options) {
  if (options.index_memory_kib != 0)
    driver.GetStore().LimitIndexMemory(options.index_memory_kib * kKiB);
}

// Returns the written block among the `index`-th `stride` blocks.
uint64_t GetSparseBlock(uint64_t index, uint64_t stride) {
  return index * stride + (index * 0x9e3779b97f4a7c15 >> 32) % stride;
}

// Reads and overwrites the first `block_count` results of GetSparseBlock.
void RunIndexLoads(StoreDriver& driver, const Options& options, uint64_t block_count,
                   uint64_t depth) {
  const struct {
    const char* label;
    double skew;  // As in AgingTraffic.
    double fraction;
  } distributions[] = {{"a hundredth", 1, 0.01}, {"skew 7", 7, 1}, {"uniform", 1, 1}};
  for (const auto& distribution : distributions) {
    const auto choose_block = [&](uint64_t) {
      const double position = std::pow(Divide(driver.DrawBelow(kTiB), kTiB), distribution.skew);
      const auto index = static_cast<uint64_t>(position * distribution.fraction *
                                               static_cast<double>(block_count));
      const uint64_t block = GetSparseBlock(index, options.stride);
      return BlockRange{block, block + 1};
    };
    const uint64_t request_count = options.request_count / (depth == 1 ? 16 : 1);
    driver.RunLoad({options.request_count / 2, 32, 1, choose_block});
    for (const double read_fraction : {1.0, 0.0}) {
      const LoadResult result = driver.RunLoad({request_count, depth, read_fraction, choose_block});
      PrintResult(fmt::format("{} {}, depth {} ({})", distribution.label,
                              read_fraction == 0 ? "writes" : "reads", depth,
                              DescribeLatency(read_fraction == 0 ? result.writes : result.reads)),
                  result);
    }
  }
}

// Each snapshot has changed a twentieth of the blocks. Returns the number of distinct blocks.
uint64_t FillSparseDisks(StoreDriver& driver, const Options& options) {
  LayerSet layers;
  while (layers.head < options.snapshot_count) layers.snapshots.push_back(layers.head++);
  driver.SetLayer(layers.head);
  std::vector<BlockRecord> records;
  uint64_t index = 0;
  for (uint64_t count = 0; count < options.index_gib * kGiB / kBlockSize; count += records.size()) {
    const SegmentId segment = {
        1, static_cast<uint32_t>(GetSparseBlock(index, options.stride) / kSegmentBlockCount)};
    if (driver.GetStore().GetLayers(segment) != layers)
      driver.GetStore().SetLayers(segment, layers);
    for (records.clear(); records.size() < 2 * kStripeBlockCount; ++index) {
      const uint64_t block = GetSparseBlock(index, options.stride);
      if (block / kSegmentBlockCount != segment.index) break;
      for (Layer layer = 0; layer <= layers.head; ++layer) {
        if (layer == 0 || driver.DrawBelow(20) == 0)
          records.push_back({block % kSegmentBlockCount, layer});
      }
    }
    driver.InstallRecords(segment, records);
  }
  return index;
}

void MeasureScale(const Options& options) {
  // The default ring of a large device would not fit in memory.
  StoreDriver driver(
      "", options.index_gib * kGiB / 8 * 9 + 8 * kGiB, DataMode::kDiscarded,
      {.log_block_count = options.index_memory_kib == 0 ? 0 : 3 * kGiB / kBlockSize});
  const uint64_t start_bytes = GetResidentBytes();
  LimitIndexMemory(driver, options);
  RunIndexLoads(driver, options, FillSparseDisks(driver, options), 32);
  const StoreUsage usage = driver.GetStore().GetUsage();
  fmt::print("{} replicas: {} MiB resident, {} MiB estimated, {} MiB of leaves\n",
             driver.GetStore().ListReplicas().size(), (GetResidentBytes() - start_bytes) / kMiB,
             usage.memory_bytes / kMiB, usage.index_bytes / kMiB);
  for (int i = 0; i < 3; ++i) {
    const RestartResult result = driver.Restart();
    fmt::print("restart: {:.2f} s, {:.2f} s CPU, {} MiB read, {} MiB resident\n", result.seconds,
               result.cpu_seconds, result.read_bytes / kMiB, result.resident_bytes / kMiB);
  }
}

void MeasureMisses(const Options& options) {
  StoreDriver driver(options.directory, options.device_mib * kMiB, DataMode::kStored);
  LimitIndexMemory(driver, options);
  const uint64_t block_count = FillStore(driver, 80) / options.stride;
  for (const uint64_t depth : {1, 32}) RunIndexLoads(driver, options, block_count, depth);
}

// The interval makes checkpoints run for about half of the writes.
void MeasureCheckpoints(const Options& options) {
  const uint64_t device_size = options.device_mib * kMiB;
  StoreDriver driver(options.directory, device_size, DataMode::kStored,
                     {.checkpoint_interval_bytes = device_size / 8192});
  const auto choose_block = ChooseRandomBlock(driver, FillStore(driver, 50));
  for (const uint64_t depth : {1, 32}) {
    const LoadResult result =
        driver.RunLoad({depth == 1 ? 60'000U : 600'000U, depth, 0, choose_block});
    fmt::print("writes at depth {}: {} with a checkpoint ({:.0f}% of them); {} without\n", depth,
               DescribeLatency(result.checkpoint_writes),
               100 * Divide(result.checkpoint_writes.GetCount(), result.writes.GetCount()),
               DescribeLatency(result.other_writes));
  }
}

void MeasureAgingWith(const Options& options, const AgingTraffic& traffic) {
  const std::string& label = traffic.label;
  StoreDriver driver(options.directory, options.device_mib * kMiB, DataMode::kStored);
  const uint64_t block_count = FillStore(driver, 85);
  const auto choose_blocks = ChooseAgingBlocks(driver, block_count, traffic);
  const uint64_t pass_write_count = block_count / (traffic.has_mixed_sizes ? 4 : 1);
  const Load burst = {pass_write_count / 4, 64, 0.6, choose_blocks};
  PrintResult(label + ", fresh", driver.RunLoad(burst));
  driver.RunLoad({3 * pass_write_count, 256, 0, choose_blocks});
  PrintResult(label + ", 85% full and overwritten 3 times", driver.RunLoad(burst));
  PrintResult(label + ", then one overwrite at depth 1",
              driver.RunLoad({pass_write_count, 1, 0, choose_blocks}));
  PrintResult(label + ", after that", driver.RunLoad(burst));
}

void MeasureAging(const Options& options) {
  // A tenth of the data gets 46% of the requests with a skew of 3, and 72% with 7.
  for (const int skew : {1, 3, 7}) {
    for (const bool has_mixed_sizes : {false, true}) {
      MeasureAgingWith(options,
                       {fmt::format("{}, skew {}", has_mixed_sizes ? "mixed sizes" : "4 KiB", skew),
                        has_mixed_sizes, static_cast<double>(skew)});
    }
  }
}

void MeasureSequentialReads(const Options& options) {
  StoreDriver driver(options.directory, options.device_mib * kMiB, DataMode::kStored);
  const uint64_t block_count = FillStore(driver, 50);
  uint64_t written_percent = 0;
  for (const uint64_t percent : {0, 3, 10, 30, 200}) {
    if (percent > 0) {
      driver.RunLoad({block_count * (percent - std::exchange(written_percent, percent)) / 100, 64,
                      0, ChooseRandomBlock(driver, block_count)});
    }
    PrintResult(fmt::format("sequential read after random writes of {}% of the size", percent),
                driver.RunLoad(MakeSequentialLoad(block_count, 1)));
  }
}

void MeasureDefragmentation(const Options& options) {
  for (const uint64_t percent : {20, 50, 86}) {
    StoreDriver driver(options.directory, options.device_mib * kMiB, DataMode::kStored);
    const uint64_t block_count = FillStore(driver, percent);
    const auto run_load = [&](const char* label, const Load& load) {
      PrintResult(fmt::format("{}% full, {}", percent, label), driver.RunLoad(load));
    };
    const Load scan = MakeSequentialLoad(block_count, 1);
    run_load("fresh scan", scan);
    run_load("3 random overwrites",
             {3 * block_count, 32, 0, ChooseRandomBlock(driver, block_count)});
    run_load("scan at once", scan);
    const double seconds = driver.WaitForDefragmentation();
    fmt::print("{}% full, idle: {:.2f} moves a block in {:.1f} s\n", percent,
               Divide(driver.GetStore().GetDefragmentedBytes(), block_count * kBlockSize), seconds);
    run_load("scan after that", scan);
  }
}

}  // namespace
}  // namespace petal::blockstore

int main(int argc, char** argv) {
  using namespace petal::blockstore;  // NOLINT(google-build-using-namespace)
  const std::map<std::string, void (*)(const Options&)> suites = {
      {"aging", MeasureAging},
      {"checkpoints", MeasureCheckpoints},
      {"cpu", MeasureCpu},
      {"defragmentation", MeasureDefragmentation},
      {"first-writes", MeasureFirstWrites},
      {"memory", MeasureMemory},
      {"misses", MeasureMisses},
      {"restart", MeasureRestart},
      {"scale", MeasureScale},
      {"sequential", MeasureSequentialReads}};
  Options options;
  std::vector<std::string> names;
  CLI::App app("Measures one block store without a network.");
  app.option_defaults()->always_capture_default();
  app.add_option("suites", names)->required()->check(CLI::IsMember(suites));
  app.add_option("--dir", options.directory, "For the device file")->check(CLI::ExistingDirectory);
  app.add_option("--memory-dir", options.memory_directory,
                 "The same for `cpu`, `first-writes` and `memory`")
      ->check(CLI::ExistingDirectory);
  app.add_option("--device-mib", options.device_mib, "For the suites that store data")
      ->check(CLI::Range(64, 1 << 20));
  app.add_option("--index-gib", options.index_gib,
                 "The stored data for `cpu`, `first-writes`, `restart` and `scale`")
      ->check(CLI::Range(1, 12288));
  app.add_option("--index-memory-kib", options.index_memory_kib,
                 "The index's memory limit for `misses` and `scale`; 0 keeps it resident");
  app.add_option("--requests", options.request_count, "For each load of `misses` and `scale`")
      ->check(CLI::Range(1000, 1 << 30));
  app.add_option("--stride", options.stride, "`scale` writes one in this many blocks")
      ->check(CLI::Range(1, 1000));
  app.add_option("--snapshots", options.snapshot_count, "For `scale`")->check(CLI::Range(0, 512));
  int descriptor = -1;
  app.add_option("--open-descriptor", descriptor)->group("");
  CLI11_PARSE(app, argc, argv);
  if (descriptor >= 0) {
    ReportRestart(descriptor);
    return 0;
  }
  for (const std::string& name : names) suites.at(name)(options);
}
