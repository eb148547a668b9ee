// `disk detach` reports success or NotFound only once the gateway cannot write.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class RepeatedDetachTest : public MirrorScenario {
 protected:
  RepeatedDetachTest() : MirrorScenario({}) {}

  Status Detach(const std::string& action) {
    return GetStatus(cluster_.CallAdmin(action, "name: 'disk' gateway: 'gateway-0'", 20s));
  }
};

TEST_F(RepeatedDetachTest, WaitsUntilTheGatewayIsFenced) {
  cluster_.SplitNetwork({&GetGateway(0), left_, right_});
  ASSERT_TRUE(absl::IsDeadlineExceeded(Detach("detach_disk")));
  ASSERT_OK(WriteDisk());
  EXPECT_TRUE(absl::IsDeadlineExceeded(Detach("detach_disk")));
  EXPECT_TRUE(absl::IsDeadlineExceeded(Detach("detach_unused_disk")));
  // Without the disk's name, a repetition would have nothing to wait for.
  EXPECT_TRUE(absl::IsDeadlineExceeded(
      GetStatus(cluster_.CallAdmin("rename_disk", "name: 'disk' new_name: 'other'", 20s))));

  network_.Heal();
  EXPECT_TRUE(absl::IsNotFound(Detach("detach_disk")));
  EXPECT_FALSE(WriteDisk().ok());
  EXPECT_TRUE(absl::IsNotFound(Detach("detach_unused_disk")));
}

}  // namespace
}  // namespace petal
