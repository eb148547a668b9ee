#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

using FullHostTest = StoreFixture;

TEST_F(FullHostTest, BatchIsRepeatedUntilTheStorageUnderTheDeviceHasSpace) {
  ASSERT_EQ(WriteDurably(0, MakeBlocks(1)), absl::OkStatus());
  DriveOptions& options = host.GetDrive().GetOptions();
  options.error_code = StatusCode::kResourceExhausted;
  uint64_t value = 1;
  for (double* probability : {&options.write_error_probability, &options.flush_error_probability}) {
    *probability = 1;
    ASSERT_EQ(Write(1, MakeBlocks(++value)), absl::OkStatus());
    std::optional<Status> result;
    GetStore().WaitDurable([&result](const Status& status) { result = status; });
    host.GetSimulation().RunFor(5s);
    EXPECT_EQ(result, std::nullopt);
    EXPECT_GT(GetStore().GetOldestOperationAge(), 4s);
    EXPECT_EQ(ReadValue(0), 1);

    *probability = 0;
    host.GetSimulation().RunFor(1s);
    EXPECT_EQ(result, absl::OkStatus());
    ASSERT_EQ(host.Restart(), absl::OkStatus());
    EXPECT_EQ(ReadValue(1), value);
  }
}

}  // namespace
}  // namespace petal::blockstore
