#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class OversizedSlotTest : public Scenario {
 protected:
  OversizedSlotTest() : Scenario({.storage_count = 2, .drive_size = 8 * kMiB}, /*slot_count=*/2) {}

  std::vector<std::string> ListProblemsAfter(Duration delay) {
    simulation_.RunFor(delay);
    const pb::ClusterStatus status = cluster_.CallAdmin("get_status").value().status();
    return {status.problems().begin(), status.problems().end()};
  }
};

TEST_F(OversizedSlotTest, StatusAsksForLargerDevicesAndTheyRelieveTheFullOnes) {
  const auto has_advice = Contains(HasSubstr("disk disk have outgrown the devices. Add larger"));
  ASSERT_OK(CreateSnapshot("first"));
  ASSERT_OK(WriteDisk());
  EXPECT_THAT(ListProblemsAfter(2min), Not(has_advice));
  ASSERT_OK(CreateSnapshot("second"));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, 0, 1536 * kKiB}));
  cluster_.AddStorageNode();
  EXPECT_THAT(ListProblemsAfter(2min), has_advice);
  cluster_.AddStorageNode(/*size_factor=*/2);
  cluster_.AddStorageNode(/*size_factor=*/2);
  EXPECT_THAT(ListProblemsAfter(2min), IsEmpty());
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
