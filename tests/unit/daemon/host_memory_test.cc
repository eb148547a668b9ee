#include "daemon/host_memory.h"

#include <sched.h>
#include <sys/shm.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <vector>

#include "base/units.h"
#include "runtime/files.h"
#include "support/temporary_directory.h"

namespace petal {
namespace {

class HostMemoryTest : public TemporaryDirectoryTest {
 protected:
  HostMemory OpenMemory(const std::string& config_name, std::string_view layout = "test 1",
                        size_t size = kMiB) {
    EXPECT_EQ(WriteFile(GetDirectory() / config_name, ""), absl::OkStatus());
    return HostMemory::Open(GetDirectory() / config_name, layout, size);
  }

  static uint8_t& GetLastByte(const HostMemory& memory) { return memory.GetBytes()[kMiB - 1]; }

  void SetUp() override { GetLastByte(OpenMemory("node.toml")) = 7; }
};

TEST_F(HostMemoryTest, ContentOutlivesItsUser) {
  EXPECT_EQ(GetLastByte(OpenMemory("copy.toml")), 0);
  EXPECT_EQ(GetLastByte(OpenMemory("./node.toml")), 7);
}

TEST_F(HostMemoryTest, ContentOfAnotherLayoutOrSizeIsNotUsed) {
  EXPECT_EQ(GetLastByte(OpenMemory("node.toml", "test 2")), 0);
  EXPECT_EQ(GetLastByte(OpenMemory("node.toml", "test 1", 2 * kMiB)), 0);
}

TEST_F(HostMemoryTest, ContentSurvivesAProcessThatCannotExit) {
  const HostMemory hung = OpenMemory("node.toml");
  EXPECT_EQ(GetLastByte(OpenMemory("node.toml")), 7);
}

TEST_F(HostMemoryTest, SegmentWithTheSameKeyIsKept) {
  GetLastByte(OpenMemory("node.toml", "test 1", 2 * kMiB)) = 8;
  EXPECT_EQ(GetLastByte(OpenMemory("node.toml")), 7);
  EXPECT_EQ(GetLastByte(OpenMemory("node.toml", "test 1", 2 * kMiB)), 8);
}

TEST_F(HostMemoryTest, ContentSurvivesTheRestoreOfItsConfiguration) {
  // The child has its own IPC namespace: if other processes leave surplus segments, a segment
  // without a configuration file is the first to be removed.
  const auto restore_configuration = [this] {
    if (unshare(CLONE_NEWUSER | CLONE_NEWIPC) != 0) {
      std::perror("unshare");
      _exit(EXIT_FAILURE);
    }
    GetLastByte(OpenMemory("node.toml")) = 7;
    std::filesystem::remove(GetDirectory() / "node.toml");
    OpenMemory("other.toml");
    _exit(GetLastByte(OpenMemory("node.toml")));
  };
  EXPECT_EXIT(restore_configuration(), testing::ExitedWithCode(7), "");
}

TEST_F(HostMemoryTest, SurplusSegmentsOfDeletedConfigurationsAreRemovedFirst) {
  constexpr int kSegmentCount = 520;
  std::vector<int> ids(kSegmentCount);
  for (int index = 0; index < kSegmentCount; ++index)
    ids[index] = HostMemory::Open(GetDirectory() / std::to_string(index), "test 1", 1).GetId();
  const auto remove_segment = [](int id) { return shmctl(id, IPC_RMID, nullptr) == 0; };
  EXPECT_LT(std::ranges::count_if(ids, remove_segment), kSegmentCount);
  EXPECT_EQ(GetLastByte(OpenMemory("node.toml")), 7);
}

}  // namespace
}  // namespace petal
