#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

using AttachmentTest = Scenario;

constexpr DiskRequest kWriteFirstBlock{RequestKind::kWrite, 0, kBlockSize};

TEST_F(AttachmentTest, GatewayThatMissesTheTimeBetweenTwoAttachmentsEndsTheFirst) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  ASSERT_OK(WriteDisk(1));
  const std::shared_ptr<Disk> old_disk = GetGateway(0).ListDisks().front();

  // The write waits for ownership. The leader still considers gateway-0 connected.
  cluster_.PartitionFromMetadata(GetGateway(0));
  std::optional<Status> result;
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", kWriteFirstBlock,
                                          [&](const Status& status) { result = status; }));
  ASSERT_OK(ForceTakeover());
  const std::string attach_fields = "name: 'disk' gateway: 'gateway-0' shared: true";
  ASSERT_FALSE(cluster_.CallAdmin("attach_disk", attach_fields, 10s).ok());
  ASSERT_EQ(cluster_.CallAdmin("show_disk", "name: 'disk'")->disks(0).attachments_size(), 2);

  network_.Heal();
  ASSERT_OK(cluster_.CallAdmin("attach_disk", attach_fields));
  ASSERT_TRUE(simulation_.RunUntil([&] { return result.has_value(); }, 30s));
  EXPECT_TRUE(absl::IsAborted(*result)) << *result;
  EXPECT_NE(GetGateway(0).ListDisks().front(), old_disk);
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
