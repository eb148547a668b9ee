#include "daemon/memory_limit.h"

#include <gtest/gtest.h>

#include "runtime/files.h"
#include "support/temporary_directory.h"

namespace petal {
namespace {

using MemoryLimitTest = TemporaryDirectoryTest;

TEST_F(MemoryLimitTest, TakesTheLowestLimitOfTheCgroupAndItsAncestors) {
  const std::filesystem::path root = GetDirectory() / "root";
  EXPECT_GT(GetMemoryLimit(root), 9000);
  ASSERT_TRUE(CreateDirectories(root / "proc/self").ok());
  ASSERT_TRUE(CreateDirectories(root / "sys/fs/cgroup/slice/service").ok());
  ASSERT_TRUE(WriteFile(root / "proc/self/cgroup", "1:cpu:/other\n0::/slice/service\n").ok());
  ASSERT_TRUE(WriteFile(root / "sys/fs/cgroup/slice/service/memory.max", "max\n").ok());
  ASSERT_TRUE(WriteFile(root / "sys/fs/cgroup/memory.max", "9000\n").ok());
  EXPECT_EQ(GetMemoryLimit(root), 9000);
  ASSERT_TRUE(WriteFile(root / "sys/fs/cgroup/slice/memory.max", "5000\n").ok());
  EXPECT_EQ(GetMemoryLimit(root), 5000);
}

}  // namespace
}  // namespace petal
