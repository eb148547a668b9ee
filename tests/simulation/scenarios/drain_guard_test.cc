#include <gmock/gmock.h>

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

}  // namespace
}  // namespace petal
