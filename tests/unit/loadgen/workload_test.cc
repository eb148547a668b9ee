#include "loadgen/workload.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <set>

#include "base/histogram.h"

namespace petal::bench {
namespace {

constexpr int kDrawCount = 100'000;

TEST(BenchWorkloadTest, ZipfFrequenciesFollowThePowerLaw) {
  for (const double exponent : {0.5, 0.99, 1.0, 1.3}) {
    const ZipfDistribution distribution(1000, exponent);
    Random random(1);
    std::map<uint64_t, double> frequencies;
    for (int i = 0; i < kDrawCount; ++i) frequencies[distribution.DrawRank(random)] += 1;
    double sum = 0;
    for (int rank = 1; rank <= 1000; ++rank) sum += std::pow(rank, -exponent);
    for (const int rank : {1, 2, 3, 10, 1000}) {
      const double expected = kDrawCount * std::pow(rank, -exponent) / sum;
      EXPECT_NEAR(frequencies[rank], expected, 4 * std::sqrt(expected)) << exponent << " " << rank;
    }
  }
}

TEST(BenchWorkloadTest, FollowsTheMixAndStaysInTheWorkingSet) {
  const WorkloadOptions options{.working_set_bytes = 12 * kMiB,
                                .read_fraction = 0.25,
                                .sizes = *ParseSizeMix("4K:3,64K"),
                                .misaligned_fraction = 0.1};
  Workload workload(options, 1);
  double read_count = 0;
  double large_count = 0;
  double misaligned_count = 0;
  for (int i = 0; i < kDrawCount; ++i) {
    const Operation operation = workload.DrawOperation();
    ASSERT_LE(operation.offset + operation.length, options.working_set_bytes);
    ASSERT_EQ(operation.offset % (operation.is_read ? kBlockSize : 512), 0U);
    read_count += operation.is_read ? 1 : 0;
    large_count += operation.length == 64 * kKiB ? 1 : 0;
    misaligned_count += operation.offset % kBlockSize != 0 ? 1 : 0;
  }
  EXPECT_NEAR(read_count / kDrawCount, 0.25, 0.01);
  EXPECT_NEAR(large_count / kDrawCount, 0.25, 0.01);
  EXPECT_NEAR(misaligned_count / kDrawCount, 0.075, 0.005);
}

TEST(BenchWorkloadTest, ZipfReachesEveryBlockAndReplaysFromItsSeed) {
  for (const uint64_t block_count : {1, 2, 60}) {
    const WorkloadOptions options{.working_set_bytes = block_count * kBlockSize,
                                  .zipf_exponent = 0.8};
    Workload workload(options, 5);
    Workload replay(options, 5);
    std::set<uint64_t> offsets;
    for (int i = 0; i < 10'000; ++i) {
      const Operation operation = workload.DrawOperation();
      ASSERT_EQ(operation, replay.DrawOperation());
      offsets.insert(operation.offset);
    }
    EXPECT_EQ(offsets.size(), block_count);
  }
}

TEST(BenchWorkloadTest, SequentialAccessWrapsAround) {
  const WorkloadOptions options{
      .working_set_bytes = 20 * kKiB, .sizes = {{8 * kKiB}}, .is_sequential = true};
  Workload workload(options, 1);
  for (const uint64_t offset : {0, 8192, 0}) EXPECT_EQ(workload.DrawOperation().offset, offset);
}

TEST(BenchOptionsTest, RejectsInvalidSizeMixes) {
  for (const char* text : {"", "0", "4K,", "4K:", "4K:0", "4K:nan", "4K:1:2", "33M", "x"}) {
    EXPECT_FALSE(ParseSizeMix(text).ok()) << text;
  }
}

TEST(BenchOptionsTest, RejectsInconsistentOptions) {
  EXPECT_TRUE(ValidateOptions({}).ok());
  EXPECT_FALSE(ValidateOptions({.thread_count = 9}).ok());
  EXPECT_FALSE(ValidateOptions({.workload = {.working_set_bytes = 0}}).ok());
  EXPECT_FALSE(ValidateOptions({.workload = {.read_fraction = 60}}).ok());
  EXPECT_FALSE(ValidateOptions({.target = {.uris = {"nbd://a/x", "nbd://a:10809/x"}}}).ok());
}

TEST(BenchHistogramTest, MergedPercentilesAreWithinABucketWidth) {
  Histogram upper;
  Histogram lower;
  for (int i = 1; i <= 10'000; ++i) (i > 3000 ? upper : lower).Record(i * 1us);
  upper.Merge(lower);
  EXPECT_EQ(upper.GetCount(), 10'000U);
  EXPECT_EQ(upper.GetMean(), 5'000'500ns);
  EXPECT_EQ(upper.GetPercentile(1), 10ms);
  for (const double fraction : {0.0001, 0.01, 0.5, 0.99}) {
    EXPECT_NEAR(ToSeconds(upper.GetPercentile(fraction)), fraction / 100, fraction / 100 / 32);
  }
  EXPECT_EQ(Histogram().GetPercentile(0.99), 0s);
}

}  // namespace
}  // namespace petal::bench
