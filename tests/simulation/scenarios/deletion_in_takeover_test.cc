// A disk is deleted while the leader takes it from its dead owner.

#include <tuple>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// The parameters are the copy count, and the milliseconds between the detachment and the deletion.
class DeletionInTakeoverTest : public MirrorScenario,
                               public testing::WithParamInterface<std::tuple<uint32_t, int>> {
 protected:
  DeletionInTakeoverTest()
      : MirrorScenario(
            {.storage_count = 5, .cluster = {.default_copy_count = std::get<0>(GetParam())}},
            /*slot_count=*/4) {}

  Task<> DetachDisk() {
    const pb::AdminRequest request =
        MakeAdminRequest("detach_disk", "name: 'disk' gateway: 'gateway-0'");
    std::ignore = co_await cluster_.SendAdminRequest(request);
  }

  TaskScope tasks_;
};

INSTANTIATE_TEST_SUITE_P(Delays, DeletionInTakeoverTest,
                         testing::Combine(testing::Values(2, 3),
                                          testing::Values(10, 50, 100, 125, 150, 175, 200, 300,
                                                          1200)));

TEST_P(DeletionInTakeoverTest, LeaderContinues) {
  for (const StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_) network_.BlockLink(GetGateway(0).GetName(), node.GetName());
  }
  ASSERT_OK(WriteToOneReplica(*left_, *right_, {RequestKind::kWrite, 0}));
  CrashOwner();
  const pb::SegmentInfo segment = DescribeSegment();
  for (const pb::ReplicaInfo& replica : segment.replicas()) {
    if (replica.server() != left_->GetName()) FindStorage(replica.server())->Pause();
  }
  tasks_.Spawn(DetachDisk());
  simulation_.RunFor(std::chrono::milliseconds(std::get<1>(GetParam())));
  ASSERT_OK(cluster_.CallAdmin("delete_disk", "name: 'disk'"));
  simulation_.RunFor(10s);

  ASSERT_OK(
      cluster_.CallAdmin("create_disk", fmt::format("name: 'new' size_bytes: {}", kDiskSize)));
}

}  // namespace
}  // namespace petal
