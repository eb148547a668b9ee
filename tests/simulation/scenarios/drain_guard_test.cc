#include <gmock/gmock.h>

#include "protocol/fill_limits.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

// The data fits on four of the five servers, but not on three.
class DrainGuardTest : public Scenario {
 protected:
  DrainGuardTest() : Scenario({.storage_count = 5}, /*slot_count=*/40) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Scenario::SetUp());
    ASSERT_OK(cluster_.CallAdmin("resize_disk", "name: 'disk' size_bytes: 67108864"));
    simulation_.RunFor(1s);
    for (uint64_t offset = 0; offset < 62 * kMiB; offset += kMiB) {
      ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, offset, kMiB}));
    }
    simulation_.RunFor(10s);
  }

  void ExpectDrainToBeRefused() {
    EXPECT_THAT(GetMessage(cluster_.CallAdmin("drain_server", "name: 'storage-1'").status()),
                ::testing::HasSubstr("have no room"));
  }
};

TEST_F(DrainGuardTest, DrainThatIsBeingCommittedCountsAgainstTheNext) {
  for (const MetadataNode& node : cluster_.GetMetadataNodes()) {
    network_.SetLinkLatency(node.GetName(), cluster_.FindLeader()->GetName(), 50ms);
  }
  // It occupies one confirmation of the leadership, so that both drains share the next.
  cluster_.CallAdmin("list_disks", "", 10ms).IgnoreError();
  cluster_.CallAdmin("drain_server", "name: 'storage-0'", 10ms).IgnoreError();
  ExpectDrainToBeRefused();
}

TEST_F(DrainGuardTest, ServerThatIsDownProvidesNoRoom) {
  GetStorage(0).Kill();
  simulation_.RunFor(5s);
  ExpectDrainToBeRefused();
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: 'storage-0'"));
}

class FullDeviceDrainTest : public Scenario {
 protected:
  FullDeviceDrainTest() : Scenario({.storage_count = 2}, /*slot_count=*/32) {}
};

TEST_F(FullDeviceDrainTest, DeviceIsDrainedToAnEqualOneWithinTheUsableCapacity) {
  ASSERT_OK(cluster_.CallAdmin("resize_disk", "name: 'disk' size_bytes: 67108864"));
  const auto usable_bytes =
      static_cast<double>(cluster_.CallAdmin("get_status").value().status().usable_bytes());
  // The fill of each device ends halfway between kMaxFill and kMaxWriteFill.
  const double data_bytes = usable_bytes * (1 + kMaxFill / kMaxWriteFill) / 2;
  constexpr uint64_t kLength = 256 * kKiB;
  for (uint64_t offset = 0; static_cast<double>(offset) < data_bytes; offset += kLength) {
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, offset, kLength}));
  }
  GetStorage(0).Kill();
  GetStorage(0).AddDrive(cluster_.GetConfig().drive_size);
  GetStorage(0).Start();
  simulation_.RunFor(1min);
  const std::string device = "name: 'storage-0' device: 'drive-0'";
  ASSERT_OK(cluster_.CallAdmin("drain_device", device));
  simulation_.RunFor(2min);
  ASSERT_OK(cluster_.CallAdmin("remove_server", device));
}

}  // namespace
}  // namespace petal
