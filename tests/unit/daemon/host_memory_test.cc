#include "daemon/host_memory.h"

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

TEST_F(HostMemoryTest, ContentOfARunningUserIsNeitherUsedNorChanged) {
  const HostMemory running = OpenMemory("node.toml");
  const HostMemory second = OpenMemory("node.toml");
  EXPECT_EQ(GetLastByte(second), 0);
  GetLastByte(second) = 8;
  EXPECT_EQ(GetLastByte(running), 7);
}

TEST_F(HostMemoryTest, SegmentOfADeletedConfigurationIsRemoved) {
  std::filesystem::remove(GetDirectory() / "node.toml");
  OpenMemory("other.toml");
  EXPECT_EQ(GetLastByte(OpenMemory("node.toml")), 0);
}

}  // namespace
}  // namespace petal
