#include "runtime/files.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <fstream>

#include "runtime/staged_file.h"
#include "support/temporary_directory.h"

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

TEST_F(FilesTest, WriteFileDoesNotWriteToAStaleStagingFile) {
  const std::filesystem::path path = GetDirectory() / "key.pem";
  const std::string staging_path = path.string() + ".petal-incomplete";
  std::ofstream(staging_path) << "stale";
  const FileDescriptor stale_file = OpenFile(staging_path, O_RDONLY).value();
  ASSERT_TRUE(WriteFile(path, "key").ok());
  EXPECT_EQ(ReadFile(path).value_or(""), "key");
  EXPECT_EQ(ReadToEnd(stale_file, staging_path).value_or(""), "stale");
  EXPECT_FALSE(std::filesystem::exists(staging_path));
}

TEST_F(FilesTest, OnlyOneStagedFileExistsForAPath) {
  const std::filesystem::path path = GetDirectory() / "image";
  StagedFile file = StagedFile::Create(path).value();
  ASSERT_TRUE(WriteAll(file.GetDescriptor(), path, "first").ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(WriteFile(path, "second")));
  EXPECT_FALSE(std::filesystem::exists(path));
  ASSERT_TRUE(file.Commit(/*overwrite=*/false).ok());
  EXPECT_TRUE(absl::IsAlreadyExists(StagedFile::Create(path)->Commit(/*overwrite=*/false)));
  EXPECT_EQ(ReadFile(path).value_or(""), "first");
}

}  // namespace
}  // namespace petal
