// The leader repeats a command's confirmation, which a store at its max_pending_bytes refuses.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class RefusedConfirmationTest : public MirrorScenario {
 protected:
  RefusedConfirmationTest()
      : MirrorScenario({.storage_count = 2,
                        .block_store = {.max_pending_bytes = 16 * kKiB, .log_block_count = 1}}) {}
};

TEST_F(RefusedConfirmationTest, RepetitionsDoNotKeepASlowStoreAtItsLimit) {
  left_->GetDrives().front()->GetOptions().max_latency = 800ms;
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite, 0, 4 * kBlockSize},
                                          [](const Status&) {}));
  simulation_.RunFor(10ms);
  cluster_.CallAdmin("create_disk", fmt::format("name: 'second' size_bytes: {}", kMiB), 100ms)
      .IgnoreError();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
}

}  // namespace
}  // namespace petal
