#include "loadgen/worker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "loadgen/report.h"
#include "loadgen/verified_io.h"
#include "simulation/environment/simulated_process.h"

namespace petal::bench {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr Duration kUnixStart = 1000s;

// Applies and answers each request after a random delay of 1 to 2 ms, so that requests reorder.
class MemoryDisk final : public Disk {
 public:
  MemoryDisk(EventLoop& loop, std::string name) : loop_(loop), name_(std::move(name)) {}

  const std::string& GetName() const override { return name_; }
  uint64_t GetSize() const override { return content_.size(); }
  bool IsReadOnly() const override { return false; }
  void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) override {
    Submit([=, this] { std::copy_n(&content_[offset], buffer.size(), buffer.begin()); },
           std::move(on_done));
  }
  void Write(uint64_t offset, ByteSpan data, StatusCallback on_done, Requester*) override {
    Submit([=, this] { std::ranges::copy(data, &content_[offset]); }, std::move(on_done));
  }
  void WriteZeroes(uint64_t, uint64_t, StatusCallback, Requester*) override { ADD_FAILURE(); }
  void WriteAllocatedZeroes(uint64_t, uint64_t, StatusCallback, Requester*) override {
    ADD_FAILURE();
  }
  void GetExtents(uint64_t, uint64_t, ExtentsCallback) override { ADD_FAILURE(); }

  void Stall(Duration duration) { stall_end_ = loop_.GetTime() + duration; }
  void SkipNextRequest() { is_skipping_ = true; }
  void SetStatus(Status status) { status_ = std::move(status); }

 private:
  void Submit(Callback apply, StatusCallback on_done) {
    const Duration delay = std::max(Duration(), stall_end_ - loop_.GetTime()) + 1ms +
                           Duration(loop_.GetRandom() % 1'000'000);
    loop_.StartTimer(delay,
                     [this, apply = std::move(apply), on_done = std::move(on_done)]() mutable {
                       if (!std::exchange(is_skipping_, false)) apply();
                       on_done(status_);
                     });
  }

  EventLoop& loop_;
  std::string name_;
  std::vector<uint8_t> content_ = std::vector<uint8_t>(kMiB);
  Time stall_end_;
  bool is_skipping_ = false;
  Status status_;
};

class MemoryDiskSet final : public DiskSet {
 public:
  MemoryDiskSet(std::deque<MemoryDisk>& disks, uint32_t& closed_count)
      : disks_(disks), closed_count_(closed_count) {}
  Task<StatusOr<Disk*>> OpenDisk(uint32_t run_index) override { co_return &disks_[run_index]; }
  Task<Status> CloseDisk(uint32_t /*run_index*/) override {
    ++closed_count_;
    co_return absl::OkStatus();
  }

 private:
  std::deque<MemoryDisk>& disks_;
  uint32_t& closed_count_;
};

class BenchWorkerTest : public ::testing::Test {
 protected:
  BenchWorkerTest() {
    for (int i = 0; i < 10; ++i) disks_.emplace_back(process_, "disk-" + std::to_string(i));
  }

  // Runs `action` this long after the start of the 2-second measurement.
  void ScheduleAction(Duration delay, Callback action) {
    process_.StartTimer(options_.start_at - kUnixStart + options_.warmup + delay,
                        std::move(action));
  }

  nlohmann::ordered_json RunBenchmark() {
    Measurements merged;
    uint32_t closed_count = 0;
    const auto run_worker = [&](uint32_t index) -> Task<> {
      std::unique_ptr<DiskSet> disk_set = std::make_unique<MemoryDiskSet>(disks_, closed_count);
      merged.Merge(co_await RunWorker(process_, options_, control_, index, std::move(disk_set)));
    };
    TaskScope scope;
    for (uint32_t i = 0; i < options_.thread_count; ++i) scope.Spawn(run_worker(i));
    EXPECT_TRUE(simulation_.RunUntil([&] { return scope.GetTaskCount() == 0; }, 100s));
    EXPECT_EQ(closed_count, disks_.size());
    messages_ = merged.failures.messages;
    return BuildReport(options_, merged);
  }

  Simulation simulation_{1};
  SimulatedProcess process_{simulation_, "bench"};
  std::deque<MemoryDisk> disks_;
  BenchOptions options_{.target = {.disk_count = 10},
                        .workload = {.working_set_bytes = kMiB},
                        .thread_count = 3,
                        .rate = 5000,
                        .start_at = kUnixStart + 500ms,
                        .warmup = 500ms,
                        .duration = 2s,
                        .timeout = 5s};
  std::vector<std::string> lines_;
  RunControl control_{options_, [this] { return kUnixStart + simulation_.GetElapsedTime(); },
                      [this](const std::string& line) { lines_.push_back(line); }};
  std::vector<std::string> messages_;
};

TEST_F(BenchWorkerTest, OpenLoopHoldsItsRateAndSkew) {
  options_.hot_share = 0.4;
  const auto report = RunBenchmark();
  EXPECT_THAT(messages_, IsEmpty());
  EXPECT_NEAR(report["total"]["iops"], 5000, 150);
  EXPECT_NEAR(report["write"]["iops"], 2000, 100);
  EXPECT_NEAR(report["total"]["p50_us"], 1500, 50);
  const auto hot_disk = std::find_if(report["disks"].begin(), report["disks"].end(),
                                     [](const auto& disk) { return disk["name"] == "disk-0"; });
  EXPECT_NEAR((*hot_disk)["count"], 4000, 200);
  EXPECT_EQ(report["read_back_bytes"], 10 * kMiB);
  EXPECT_THAT(lines_, Contains("measurement started at 1001.000000"));
  EXPECT_THAT(FormatReport(report), HasSubstr("10 disks, open loop at 5000 IOPS, 2.0 s"));
}

TEST_F(BenchWorkerTest, OpenLoopStepsThroughItsRates) {
  options_.SetRates({2000, 8000});
  options_.interval = 1s;
  const auto report = RunBenchmark();
  EXPECT_THAT(messages_, IsEmpty());
  EXPECT_EQ(report["offered_iops"], 5000);
  EXPECT_NEAR(report["timeline"][0]["total"]["iops"], 2000, 150);
  EXPECT_NEAR(report["timeline"][1]["total"]["iops"], 8000, 300);
}

TEST_F(BenchWorkerTest, ClosedLoopVerifiesOverlappingMisalignedRequests) {
  options_.rate = 0;
  options_.depth = 3;
  options_.prewrite = false;
  options_.workload = {.working_set_bytes = 32 * kKiB,
                       .sizes = *ParseSizeMix("1,512,4K,12K"),
                       .zipf_exponent = 1,
                       .misaligned_fraction = 0.5,
                       .misalignment_bytes = 1};
  EXPECT_NEAR(RunBenchmark()["total"]["iops"], 10 * 3 / 1.5e-3, 200);
  EXPECT_THAT(messages_, IsEmpty());
}

TEST_F(BenchWorkerTest, ChargesAStallToEveryRequestThatWasDue) {
  options_.depth = 4;
  options_.interval = options_.window = 1s;
  ScheduleAction(1s, [this] { disks_[3].Stall(400ms); });
  const auto report = RunBenchmark();
  EXPECT_THAT(messages_, IsEmpty());
  EXPECT_EQ(report["longest_stall"]["disk"], "disk-3");
  EXPECT_NEAR(report["longest_stall"]["duration_us"], 400e3, 10e3);
  EXPECT_NEAR(report["longest_stall"]["due_unix_s"], 1002, 0.01);
  // Only 4 of about 1,000 requests were in flight; the rest of the tail waited in the backlog.
  EXPECT_EQ(report["worst_disk"]["name"], "disk-3");
  EXPECT_GT(report["worst_disk"]["p99_us"], 350e3);
  ASSERT_EQ(report["timeline"].size(), 2U);
  EXPECT_EQ(report["timeline"][1]["start_unix_s"], 1002.0);
  EXPECT_LT(report["timeline"][0]["total"]["max_us"], 10e3);
  EXPECT_GT(report["timeline"][1]["total"]["max_us"], 350e3);
  EXPECT_EQ(report["disks"][0]["windows"].size(), 2U);
}

TEST_F(BenchWorkerTest, ReportsADiskThatHangsDuringTheWarmup) {
  options_.rate = 0;
  options_.depth = 1;
  ScheduleAction(-100ms, [this] { disks_[2].Stall(1h); });
  const auto report = RunBenchmark();
  EXPECT_EQ(report["errors"]["unanswered"], 1);
  EXPECT_GT(report["longest_stall"]["duration_us"], 7e6);
  EXPECT_THAT(messages_, ElementsAre(HasSubstr("was never answered")));
}

TEST_F(BenchWorkerTest, DescribesTheOldestOverdueRequest) {
  Failures failures;
  VerifiedIo io(failures);
  for (size_t index = 0; index < 4; ++index) {
    io.AddDisk(disks_[index], kMiB, /*pattern_key=*/1);
    if (index != 3) disks_[index].Stall(1h);
    io.Submit({index, {/*is_read=*/true, /*offset=*/0, kBlockSize}, Time(10s - index * 2s)},
              [](const auto&, bool) {});
  }
  simulation_.RunFor(1s);
  EXPECT_EQ(io.DescribeOverdueRequests(Time(6s)), std::nullopt);
  EXPECT_EQ(io.DescribeOverdueRequests(Time(9s)),
            "2 requests are overdue; the oldest, by 3.0 s, is on disk disk-2: read of 4096 bytes "
            "at offset 0 waits for the server");
}

TEST_F(BenchWorkerTest, ReportsBacklogOverflow) {
  options_.max_backlog = 68;
  ScheduleAction(0s, [this] { disks_[0].Stall(1s); });
  const auto report = RunBenchmark();
  EXPECT_NEAR(report["errors"]["dropped"], 500 - 32 - 68, 70);
  EXPECT_EQ(report["generator"]["peak_backlog"], 68);
  EXPECT_THAT(messages_, ElementsAre(HasSubstr("--max-backlog")));
}

TEST_F(BenchWorkerTest, ReadBackFindsALostWrite) {
  options_.workload.read_fraction = 0;
  options_.rate = 500;
  ScheduleAction(1900ms, [this] { disks_[5].SkipNextRequest(); });
  const auto report = RunBenchmark();
  EXPECT_EQ(report["ok"], false);
  EXPECT_EQ(report["errors"]["wrong_reads"], 1);
  EXPECT_THAT(messages_, ElementsAre(HasSubstr("disk disk-5: wrong data at offset")));
}

TEST_F(BenchWorkerTest, FindsAReadThatLeavesItsBufferUnwritten) {
  options_.workload.read_fraction = 1;
  options_.prewrite = false;
  ScheduleAction(1s, [this] { disks_[5].SkipNextRequest(); });
  EXPECT_EQ(RunBenchmark()["errors"]["wrong_reads"], 1);
}

TEST_F(BenchWorkerTest, ReportsIoErrors) {
  ScheduleAction(1s, [this] { disks_[1].SetStatus(absl::AbortedError("detached")); });
  EXPECT_GT(RunBenchmark()["errors"]["io_errors"], 0);
  EXPECT_THAT(messages_, Contains(HasSubstr("failed: detached")));
}

TEST_F(BenchWorkerTest, PrewriteErrorStopsAllThreads) {
  disks_[1].SetStatus(absl::ResourceExhaustedError("full"));
  EXPECT_EQ(RunBenchmark()["total"]["count"], 0);
  EXPECT_THAT(messages_, Contains(HasSubstr("failed: full")));
}

TEST_F(BenchWorkerTest, InterruptEndsTheLoadAndStillReadsBack) {
  options_.duration = 1h;
  ScheduleAction(1s, [this] { control_.Interrupt(process_.GetTime()); });
  const auto report = RunBenchmark();
  EXPECT_THAT(messages_, IsEmpty());
  EXPECT_NEAR(report["end_unix_s"], 1002, 0.05);
  EXPECT_NEAR(report["total"]["iops"], 5000, 250);
  EXPECT_EQ(report["read_back_bytes"], 10 * kMiB);
}

TEST_F(BenchWorkerTest, FailsIfPreparedAfterThePlannedEnd) {
  disks_[0].Stall(4s);
  RunBenchmark();
  EXPECT_THAT(messages_, ElementsAre(HasSubstr("--start-at")));
}

}  // namespace
}  // namespace petal::bench
