#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using OvertakenReadTest = MirrorScenarioWithServers<6>;

// The read ends before the write, so the write must hold no pointer to it.
TEST_F(OvertakenReadTest, WriteDoesNotMergeTheReadThatItOvertakes) {
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'image'"));
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'clone' parent: 'disk@image'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "gateway: 'gateway-1' name: 'clone'"));
  GatewayNode& gateway = GetGateway(1);
  ASSERT_OK(cluster_.RunRequest(gateway, "clone", {RequestKind::kWrite, kBlockSize, kBlockSize}));
  const pb::SegmentInfo segment =
      cluster_.CallAdmin("show_disk", "name: 'clone'").value().disks(0).segments(0);

  std::optional<Status> read_result;
  std::optional<Status> write_result;
  for (StorageNode* node : {left_, right_}) node->Pause();
  gateway.SubmitRequest("clone", kReadFirstBlock,
                        [&](const Status& status) { read_result = status; });
  simulation_.RunFor(2s);
  for (const pb::ReplicaInfo& replica : segment.replicas()) FindStorage(replica.server())->Pause();
  gateway.SubmitRequest("clone", kWriteFirstBlock,
                        [&](const Status& status) { write_result = status; });
  simulation_.RunFor(100ms);
  ASSERT_TRUE(HasReached("client.overtake"));
  for (StorageNode* node : {left_, right_}) node->Start();
  simulation_.RunUntil([&] { return read_result.has_value(); }, 30s);
  ASSERT_EQ(read_result, absl::OkStatus());
  ASSERT_EQ(write_result, std::nullopt);
  EXPECT_FALSE(HasReached("client.forward_to_read"));

  gateway.StartHandover();
  simulation_.RunFor(1s);
  EXPECT_TRUE(HasReached("handover.issued_write"));
  for (const pb::ReplicaInfo& replica : segment.replicas()) FindStorage(replica.server())->Start();
  simulation_.RunUntil([&] { return write_result.has_value(); }, 30s);
  EXPECT_EQ(write_result, absl::OkStatus());
  ASSERT_OK(ReadDisk(1, "clone"));
}

}  // namespace
}  // namespace petal
