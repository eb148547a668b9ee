#include "simulation/scenarios/problem_scenario.h"

namespace petal {
namespace {

// The two servers share one budget, as the threads of a server do.
class IndexMemoryTest : public ProblemScenario {
 protected:
  static constexpr uint64_t kMemoryLimit = 256 * kKiB;

  explicit IndexMemoryTest(FeatureLevel feature_level = kMaxFeatureLevel)
      : ProblemScenario(
            {.storage_count = 2,
             .cluster = {.max_feature_level = feature_level},
             .storage = {.memory_budget = std::make_shared<MemoryBudget>(kMemoryLimit, kGiB)}}) {}

  void SetUp() override {
    ProblemScenario::SetUp();
    cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
    ASSERT_OK(cluster_.CallAdmin("create_disk",
                                 fmt::format("name: 'thin' size_bytes: {} slot_count: 2", kTiB)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'thin' gateway: 'gateway-0'"));
  }

  Status RunSparseRequest(RequestKind kind, uint64_t index) {
    simulation_.RunFor(20ms);
    return cluster_.RunRequest(GetGateway(0), "thin", {kind, index * 64 * kMiB});
  }
};

TEST_F(IndexMemoryTest, SparseWritesSucceedWithinTheMemoryLimit) {
  constexpr uint64_t kBlockCount = 1000;
  ASSERT_LT(kDiskSize + kBlockCount * kBlockSize,
            cluster_.CallAdmin("get_status").value().status().usable_bytes() / 2);
  Status status;
  for (uint64_t index = 0; index < kBlockCount && status.ok(); ++index) {
    status = RunSparseRequest(RequestKind::kWrite, index);
  }
  EXPECT_EQ(status, absl::OkStatus());
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    ASSERT_OK(RunSparseRequest(RequestKind::kRead, index));
    ASSERT_LT(cluster_.GetConfig().storage.memory_budget->used_bytes, kMemoryLimit);
  }
}

// Indexes are not paged while a node of 0.5.0 may still return.
class UnpagedIndexMemoryTest : public IndexMemoryTest {
 protected:
  UnpagedIndexMemoryTest() : IndexMemoryTest(kFeatureLevelV05) {}
};

TEST_F(UnpagedIndexMemoryTest, SparseWritesAreRefusedBeforeTheIndexesExceedTheMemory) {
  uint64_t count = 0;
  Status status;
  while ((status = RunSparseRequest(RequestKind::kWrite, count)).ok()) ASSERT_LT(++count, 1000);
  EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
  EXPECT_LT(cluster_.GetConfig().storage.memory_budget->used_bytes, kMemoryLimit);
  ExpectProblem({.kind = ProblemKind::kMemoryFull, .node = "storage-0", .device = "drive-0"});
  ASSERT_OK(WriteDisk());
  for (uint64_t index = 0; index < count; ++index) {
    ASSERT_OK(RunSparseRequest(RequestKind::kWriteZeroes, index));
  }
  ASSERT_OK(RunSparseRequest(RequestKind::kWrite, count));
}

}  // namespace
}  // namespace petal
