#include "daemon/gateway_runtime.h"

#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "support/temporary_directory.h"

namespace petal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using GatewayRuntimeTest = TemporaryDirectoryTest;

// Takes and releases the lock, and returns the instances that had exited before.
std::vector<uint64_t> RunInstance(const std::filesystem::path& directory, uint64_t instance_id) {
  return LockGatewayInstance(directory, instance_id).value().exited_instance_ids;
}

TEST_F(GatewayRuntimeTest, ListsTheLastSixteenInstances) {
  EXPECT_THAT(RunInstance(GetDirectory(), 1), IsEmpty());
  EXPECT_THAT(RunInstance(GetDirectory(), 2), ElementsAre(1));
  for (uint64_t id = 3; id < 30; ++id) RunInstance(GetDirectory(), id);
  const std::vector<uint64_t> ids = RunInstance(GetDirectory(), 30);
  ASSERT_EQ(ids.size(), 16);
  EXPECT_EQ(ids.front(), 14);
  EXPECT_EQ(ids.back(), 29);
}

TEST_F(GatewayRuntimeTest, AlsoListsTheLastRegisteredInstance) {
  for (uint64_t id = 1; id < 30; ++id) {
    RunInstance(GetDirectory(), id);
    if (id <= 2) {
      ASSERT_TRUE(MarkInstanceRegistered(GetDirectory(), id).ok());
    }
  }
  const std::vector<uint64_t> ids = RunInstance(GetDirectory(), 30);
  ASSERT_EQ(ids.size(), 17);
  EXPECT_EQ(ids[0], 2);
  EXPECT_EQ(ids[1], 14);
}

TEST_F(GatewayRuntimeTest, RefusesASecondInstanceAndDoesNotRecordIt) {
  {
    const auto lock = LockGatewayInstance(GetDirectory(), 1);
    EXPECT_TRUE(absl::IsAlreadyExists(LockGatewayInstance(GetDirectory(), 2).status()));
  }
  EXPECT_THAT(RunInstance(GetDirectory(), 3), ElementsAre(1));
}

TEST_F(GatewayRuntimeTest, IgnoresInstancesOfAnotherBoot) {
  RunInstance(GetDirectory(), 1);
  std::fstream(GetDirectory() / "instances") << "x";  // The file starts with the boot id.
  EXPECT_THAT(RunInstance(GetDirectory(), 2), IsEmpty());
}

TEST_F(GatewayRuntimeTest, IgnoresACopyOfARunningInstancesFile) {
  const auto lock = LockGatewayInstance(GetDirectory() / "original", 1);
  std::filesystem::copy(GetDirectory() / "original", GetDirectory() / "copy");
  EXPECT_THAT(RunInstance(GetDirectory() / "copy", 2), IsEmpty());
}

TEST_F(GatewayRuntimeTest, ListsTheInstancesOfAReleaseThatRecordsAChangeTime) {
  RunInstance(GetDirectory(), 1);
  const std::string content = ReadFile(GetDirectory() / "instances").value();
  std::ofstream(GetDirectory() / "instances")
      << content.substr(0, content.find('\n')) << "\n1\nctime 5\n";
  EXPECT_THAT(RunInstance(GetDirectory(), 2), ElementsAre(1));
}

TEST(ChooseSocketPathTest, ShortensOnlyAPathThatIsTooLong) {
  const std::string longest = "/" + std::string(97, 'a');
  EXPECT_EQ(ChooseSocketPath(longest).value(), longest + "/nbd.sock");
  const std::string shortened = ChooseSocketPath(longest + "b").value();
  EXPECT_LT(shortened.size(), 108);
  EXPECT_EQ(ChooseSocketPath(longest + "b").value(), shortened);
  EXPECT_NE(ChooseSocketPath(longest + "c").value(), shortened);
}

}  // namespace
}  // namespace petal
