#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class SpaceGrantTest : public Scenario {
 protected:
  SpaceGrantTest()
      : Scenario({.storage_count = 5,
                  .min_drive_count = 4,
                  .max_drive_count = 4,
                  .drive_size = 24 * kMiB,
                  .cluster = {.default_copy_count = 3}}) {}
};

// Each grant of the leader can go to another waiting write of the same gateway.
TEST_F(SpaceGrantTest, ConcurrentWritesBelowTheUsableCapacityAllGetSpace) {
  const uint64_t usable_bytes = cluster_.CallAdmin("get_status").value().status().usable_bytes();
  const uint64_t size = (usable_bytes * 98 / 100 - kDiskSize) / kMiB * kMiB;
  for (int round = 0; round < 6; ++round) {
    ASSERT_OK(cluster_.CallAdmin("create_disk", fmt::format("name: 'new' size_bytes: {}", size)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'new' gateway: 'gateway-0'"));
    Status write_status;
    size_t pending_count = 0;
    for (uint64_t offset = 0; offset < size; offset += kMiB) {
      ASSERT_TRUE(simulation_.RunUntil([&] { return pending_count < 32; }, 1min));
      pending_count += GetGateway(0).SubmitRequest("new", {RequestKind::kWrite, offset, kMiB},
                                                   [&](const Status& status) {
                                                     write_status.Update(status);
                                                     --pending_count;
                                                   });
    }
    ASSERT_TRUE(simulation_.RunUntil([&] { return pending_count == 0; }, 1min));
    ASSERT_EQ(write_status, absl::OkStatus()) << "round " << round;
    ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'new' gateway: 'gateway-0'"));
    ASSERT_OK(cluster_.CallAdmin("delete_disk", "name: 'new'"));
    simulation_.RunFor(15s);
  }
}

}  // namespace
}  // namespace petal
