// The owner of a shared disk reaches one storage server, which carries its tunnel to the leader.

#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class TunnelledOwnerTest : public Scenario {
 protected:
  static constexpr DiskRequest kReadDisk{RequestKind::kRead, 0, kDiskSize};
  static constexpr DiskRequest kWriteDisk{RequestKind::kWrite, 0, kDiskSize};

  TunnelledOwnerTest() : Scenario({.storage_count = 4}, /*slot_count=*/8) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Scenario::SetUp());
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
    ASSERT_OK(WriteDisk(1));
    ASSERT_OK(WriteDisk(0));
  }

  std::shared_ptr<std::optional<Status>> SubmitRequest(size_t gateway_index,
                                                       const DiskRequest& request) {
    auto result = std::make_shared<std::optional<Status>>();
    GetGateway(gateway_index).SubmitRequest("disk", request, [result](const Status& status) {
      *result = status;
    });
    return result;
  }
};

TEST_F(TunnelledOwnerTest, ReleasesTheDiskUntilItReachesEveryMember) {
  cluster_.SplitNetwork({&GetGateway(0), &GetStorage(0)});
  network_.UnblockLink("gateway-1", "storage-0");
  network_.UnblockLink("storage-0", "gateway-1");
  const auto write_result = SubmitRequest(0, kWriteDisk);
  simulation_.RunFor(2s);
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kReadDisk, 8s));
  EXPECT_FALSE(HasReached("metadata.revoke_owner"));

  const auto read_result = SubmitRequest(0, kReadDisk);
  for (int count = 0; count < 20; ++count) {
    simulation_.RunFor(1s);
    ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kReadDisk, 1s));
  }
  EXPECT_FALSE(write_result->has_value());
  network_.Heal();
  simulation_.RunFor(5s);
  EXPECT_EQ(*write_result, absl::OkStatus());
  EXPECT_EQ(*read_result, absl::OkStatus());
}

TEST_F(TunnelledOwnerTest, FinishesItsWritesIfASilentMemberIsBypassed) {
  cluster_.BlockMetadataLinks(GetGateway(0));
  ASSERT_OK(cluster_.WaitForMark("leader_link.tunnel"));
  GetStorage(1).PowerOff();
  simulation_.RunFor(5s);
  for (int count = 0; count < 10; ++count) {
    const auto write_result = SubmitRequest(0, kWriteDisk);
    ASSERT_OK(ReadDisk(1));
    simulation_.RunFor(1s);
    ASSERT_EQ(*write_result, absl::OkStatus());
  }
}

}  // namespace
}  // namespace petal
