#include "cli/files.h"

#include <gtest/gtest.h>

#include "unit/cli/temporary_directory.h"

namespace petal {
namespace {

using FilesTest = TemporaryDirectoryTest;
using std::filesystem::perms;

TEST_F(FilesTest, WriteFileReusesNoExistingFile) {
  const std::filesystem::path path = GetDirectory() / "key.pem";
  const std::filesystem::path other_path = GetDirectory() / "key.pem.new";
  ASSERT_TRUE(WriteFile(other_path, "other").ok());
  std::filesystem::permissions(other_path, perms::all);
  ASSERT_TRUE(WriteFile(path, "secret").ok());
  EXPECT_EQ(ReadFile(other_path).value_or(""), "other");
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
}

TEST_F(FilesTest, FailedWriteFileLeavesNoTemporaryFile) {
  ASSERT_TRUE(CreateDirectories(GetDirectory() / "directory").ok());
  EXPECT_FALSE(WriteFile(GetDirectory() / "directory", "secret").ok());
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(GetDirectory())), 1);
}

}  // namespace
}  // namespace petal
