#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"
#include "simulation/scenarios/problem_scenario.h"

namespace petal {
namespace {

constexpr uint64_t kDriveSize = 24 * kMiB;
constexpr Duration kExpulsionTimeout = 30s;

// Besides "disk", gateway-0 has the disk "filler", which is larger than the cluster.
class SpaceReserveScenario : public ProblemScenario {
 protected:
  SpaceReserveScenario(size_t storage_count, int slot_count, size_t rack_count = 0)
      : ProblemScenario({.storage_count = storage_count,
                         .drive_size = kDriveSize,
                         .rack_count = rack_count,
                         .cluster = {.timing = {.expulsion_timeout = kExpulsionTimeout}}}),
        slot_count_(slot_count) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ProblemScenario::SetUp());
    cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
    cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk",
        fmt::format("name: 'filler' slot_count: {} size_bytes: {}", slot_count_, kGiB)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'filler' gateway: 'gateway-0'"));
  }

  Status AppendStripe() {
    PETAL_RETURN_IF_ERROR(cluster_.RunRequest(GetGateway(0), "filler",
                                              {RequestKind::kWrite, written_bytes_, kStripeSize}));
    written_bytes_ += kStripeSize;
    return absl::OkStatus();
  }

  // Writes until the data takes `fraction` of the usable capacity.
  Status FillTo(double fraction) {
    const double target_bytes = fraction * static_cast<double>(GetClusterStatus().usable_bytes());
    while (static_cast<double>(kDiskSize + written_bytes_) < target_bytes)
      PETAL_RETURN_IF_ERROR(AppendStripe());
    return absl::OkStatus();
  }

  // Retries refused writes, as the limits of the devices change.
  void FillCompletely() {
    for (int attempt = 0; attempt < 5; ++attempt) {
      EXPECT_EQ(FillTo(2).code(), StatusCode::kResourceExhausted);
      simulation_.RunFor(1s);
    }
  }

  Status AccessAllData(RequestKind kind) {
    for (uint64_t offset = 0; offset < written_bytes_; offset += kStripeSize) {
      PETAL_RETURN_IF_ERROR(
          cluster_.RunRequest(GetGateway(0), "filler", {kind, offset, kStripeSize}, 3s));
    }
    return RunRequest({kind, 0, kDiskSize});
  }

  // Allocates and frees one block of each segment again and again.
  Status AllocateFor(Duration duration) {
    const Duration deadline = simulation_.GetElapsedTime() + duration;
    for (uint64_t stripe = 0; simulation_.GetElapsedTime() < deadline; ++stripe) {
      const uint64_t offset = written_bytes_ + stripe % slot_count_ * kStripeSize;
      for (const RequestKind kind : {RequestKind::kWrite, RequestKind::kWriteZeroes}) {
        PETAL_RETURN_IF_ERROR(cluster_.RunRequest(GetGateway(0), "filler", {kind, offset}));
      }
      simulation_.RunFor(10ms);
    }
    return absl::OkStatus();
  }

  Status RemoveFirstServer() {
    return cluster_.CallAdmin("remove_server", "name: 'storage-0'").status();
  }

  const int slot_count_;
  uint64_t written_bytes_ = 0;
};

class FullClusterTest : public SpaceReserveScenario, public testing::WithParamInterface<size_t> {
 protected:
  FullClusterTest() : SpaceReserveScenario(GetParam(), /*slot_count=*/32) {}
};

INSTANTIATE_TEST_SUITE_P(Servers, FullClusterTest, testing::Values(3, 4, 5, 8, 16));

TEST_P(FullClusterTest, KeepsTwoCopiesOfOverwritesAndRemirrorsAfterTheLossOfAServer) {
  pb::ClusterStatus status = GetClusterStatus();
  EXPECT_NEAR(status.usable_bytes(), 0.45 * status.capacity_bytes() * (GetParam() - 1) / GetParam(),
              1);
  FillCompletely();
  status = GetClusterStatus();
  EXPECT_GE(status.data_bytes(), 0.9 * status.usable_bytes());
  EXPECT_NEAR(status.data_bytes(), kDiskSize + written_bytes_, kStripeSize);
  EXPECT_LE(status.data_bytes(), status.usable_bytes());
  ExpectProblem({.kind = ProblemKind::kClusterFull});

  GetStorage(0).Kill();
  ASSERT_OK(AccessAllData(RequestKind::kWrite));
  cluster_.FindLeader()->Kill();
  FillCompletely();
  EXPECT_LE(kDiskSize + written_bytes_, status.usable_bytes());
  ASSERT_OK(RemoveFirstServer());
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
  ASSERT_OK(AccessAllData(RequestKind::kRead));
  EXPECT_FALSE(HasReached("storage.out_of_space"));
}

TEST_P(FullClusterTest, AdmitsOnlyWhatCanBeRemirroredWhileAServerIsAway) {
  ASSERT_OK(FillTo(0.5));
  GetStorage(0).Kill();
  FillCompletely();
  EXPECT_GE(kDiskSize + written_bytes_, 0.85 * GetClusterStatus().usable_bytes());
  ASSERT_OK(AccessAllData(RequestKind::kWrite));
  ASSERT_OK(RemoveFirstServer());
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
}

// The parameters are the numbers of servers and of slots.
class LargeSegmentTest : public SpaceReserveScenario,
                         public testing::WithParamInterface<std::tuple<size_t, int>> {
 protected:
  LargeSegmentTest() : SpaceReserveScenario(std::get<0>(GetParam()), std::get<1>(GetParam())) {}

  // Flips a bit in each current replica's copy of the first block of each stripe.
  void CorruptSurvivors(RequestId first_write) {
    const pb::DiskInfo disk = cluster_.CallAdmin("show_disk", "name: 'filler'").value().disks(0);
    for (uint64_t stripe = 0; stripe < written_bytes_ / kStripeSize; ++stripe) {
      const auto& replicas = disk.segments(static_cast<int>(stripe % slot_count_)).replicas();
      if (std::ranges::count(replicas, "spare", &pb::ReplicaInfo::state) == 0) continue;
      const std::string& name =
          std::ranges::find(replicas, "current", &pb::ReplicaInfo::state)->server();
      MirrorScenario::CorruptBlock(
          *std::ranges::find(cluster_.GetStorageNodes(), name, &StorageNode::GetName),
          first_write + stripe, stripe * kStripeSize);
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Shapes, LargeSegmentTest,
                         testing::Combine(testing::Values(4, 5), testing::Values(20, 32)));

TEST_P(LargeSegmentTest, SparesOnFullDevicesKeepTheLastIntactCopiesUntilRemirroringEnds) {
  FillCompletely();
  GetStorage(0).Kill();
  const RequestId first_write = cluster_.GetHistory().GetRequestCount() + 1;
  ASSERT_OK(AccessAllData(RequestKind::kWrite));
  CorruptSurvivors(first_write);
  // The other servers finish their copies, and keep their spares for the copies between these two.
  network_.Partition({"storage-1"}, {"storage-2"});
  simulation_.RunFor(kExpulsionTimeout + 10s);
  network_.Heal();
  ASSERT_OK(cluster_.WaitUntilHealthy(30s));
  EXPECT_TRUE(HasReached("repair.damaged_source"));
  ASSERT_OK(AccessAllData(RequestKind::kRead));
}

// The parameter is the index of the lost server. The racks make the planner fill one device, and
// the segments differ in size by a factor of two.
class FullRackTest : public SpaceReserveScenario, public testing::WithParamInterface<size_t> {
 protected:
  FullRackTest() : SpaceReserveScenario(4, /*slot_count=*/64, /*rack_count=*/2) {}
};

INSTANTIATE_TEST_SUITE_P(Servers, FullRackTest, testing::Values(0, 1, 2, 3));

TEST_P(FullRackTest, AllMovesEndAfterTheLossOfAServer) {
  StorageNode& lost_server = GetStorage(GetParam());
  FillCompletely();
  lost_server.Kill();
  ASSERT_OK(AccessAllData(RequestKind::kWrite));
  ASSERT_OK(cluster_.WaitForMark("metadata.move_slots", 60s));
  simulation_.RunFor(10ms);
  ASSERT_OK(cluster_.CallAdmin("remove_server", "name: '" + lost_server.GetName() + "'"));
  ASSERT_OK(cluster_.WaitUntilHealthy(60s));
}

template <size_t kStorageCount, int kSlotCount = 32>
class SpaceReserveScenarioWithServers : public SpaceReserveScenario {
 protected:
  SpaceReserveScenarioWithServers() : SpaceReserveScenario(kStorageCount, kSlotCount) {}
};

using SpaceReserveTest = SpaceReserveScenarioWithServers<4>;
using TwoServerSpaceTest = SpaceReserveScenarioWithServers<2>;
using MassFailureTest = SpaceReserveScenarioWithServers<12, 2>;

using FewSlotsTest = SpaceReserveScenarioWithServers<8, 16>;

TEST_F(FewSlotsTest, KnownBugLargeSlotsLowerTheUsableCapacity) {
  const uint64_t initial_usable_bytes = GetClusterStatus().usable_bytes();
  FillCompletely();
  const uint64_t usable_bytes = GetClusterStatus().usable_bytes();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(usable_bytes, initial_usable_bytes), "usable_bytes");
}

TEST_F(SpaceReserveTest, ExpulsionAndReturnOfAServerRefuseNoWrite) {
  ASSERT_OK(FillTo(0.85));
  GetStorage(0).Kill();
  ASSERT_OK(AccessAllData(RequestKind::kWrite));
  ASSERT_OK(AllocateFor(kExpulsionTimeout + 5s));
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
  EXPECT_TRUE(HasReached("metadata.copy_waits_for_space"));
  ExpectProblem({.kind = ProblemKind::kNoFailureReserve});
  GetStorage(0).Start();
  ASSERT_OK(AllocateFor(5s));
  ExpectNoProblems();
}

TEST_F(SpaceReserveTest, DrainIsRefusedUnlessTheOthersKeepAReserve) {
  ASSERT_OK(FillTo(0.67));
  simulation_.RunFor(1s);
  EXPECT_EQ(cluster_.CallAdmin("drain_server", "name: 'storage-0'").status().code(),
            StatusCode::kFailedPrecondition);
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, 0, kDiskSize}));
  simulation_.RunFor(1s);
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: 'storage-0'"));
  ASSERT_OK(AllocateFor(5s));
  ASSERT_OK(RemoveFirstServer());
}

using ThreeServerSpaceTest = SpaceReserveScenarioWithServers<3>;

TEST_F(ThreeServerSpaceTest, WritesDuringADrainKeepToTheUsableCapacity) {
  ASSERT_OK(FillTo(0.6));
  simulation_.RunFor(1s);
  // The copies are then slower than the writes.
  for (const StorageNode& source : cluster_.GetStorageNodes()) {
    for (const StorageNode& target : cluster_.GetStorageNodes())
      network_.SetLinkLatency(source.GetName(), target.GetName(), 150ms);
  }
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: 'storage-0'"));
  simulation_.RunFor(200ms);
  FillCompletely();
  const uint64_t usable_bytes = GetClusterStatus().usable_bytes();
  EXPECT_LE(kDiskSize + written_bytes_, usable_bytes);
  EXPECT_GE(kDiskSize + written_bytes_, 0.9 * usable_bytes);
  ASSERT_OK(RemoveFirstServer());
}

TEST_F(TwoServerSpaceTest, ThirdServerRefusesNoWrite) {
  ASSERT_OK(FillTo(0.85));
  cluster_.AddStorageNode();
  ASSERT_OK(AllocateFor(5s));
  ExpectNoProblems();
}

TEST_F(MassFailureTest, RemirroringIsHeldForOnlyAnHour) {
  left_->Kill();
  // Two more servers die that share no segment with it.
  const pb::AdminResponse listing = cluster_.CallAdmin("list_servers").value();
  int kill_count = 1;
  for (const pb::ServerInfo& server : listing.servers()) {
    if (server.devices(0).replica_count() != 0 || ++kill_count > 3) continue;
    std::ranges::find(cluster_.GetStorageNodes(), server.name(), &StorageNode::GetName)->Kill();
  }
  simulation_.RunFor(1h);
  ExpectProblem({.kind = ProblemKind::kRemirroringHeld});
  ASSERT_OK(cluster_.WaitUntilHealthy(kExpulsionTimeout));
}

class ExtraSlotTest : public Scenario {
 protected:
  ExtraSlotTest() : Scenario({.storage_count = 12}) {}
};

TEST_F(ExtraSlotTest, DisksThatAreCreatedTogetherShareTheLimit) {
  constexpr uint64_t kDiskCount = 20;
  for (uint64_t index = 0; index < kDiskCount; ++index) {
    const std::string fields = fmt::format("name: 'thin{}' size_bytes: {}", index, kTiB);
    // The command continues after the timeout.
    cluster_.CallAdmin("create_disk", fields, /*timeout=*/0s).IgnoreError();
  }
  simulation_.RunFor(2s);
  const pb::ClusterStatus status = cluster_.CallAdmin("get_status").value().status();
  ASSERT_EQ(status.disk_count(), kDiskCount + 1);
  const uint64_t default_count = 32 * status.disk_count();
  EXPECT_GT(status.segment_count(), default_count);
  EXPECT_LE(status.segment_count(), default_count + uint64_t{64} * status.device_count());
}

}  // namespace
}  // namespace petal
