#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/check.h"
#include "runtime/files.h"

namespace petal {

// A fixture with a new directory, which is removed after the test.
class TemporaryDirectoryTest : public testing::Test {
 public:
  TemporaryDirectoryTest() {
    std::string pattern = testing::TempDir() + "petal-test-XXXXXX";
    PETAL_CHECK(mkdtemp(pattern.data()) != nullptr);
    directory_ = pattern;
  }
  ~TemporaryDirectoryTest() override { std::filesystem::remove_all(directory_); }

  // Writes the file "test.toml" and returns its path.
  std::filesystem::path WriteConfig(const std::string& text) const {
    PETAL_CHECK(WriteFile(directory_ / "test.toml", text).ok());
    return directory_ / "test.toml";
  }

  const std::filesystem::path& GetDirectory() const { return directory_; }

 private:
  std::filesystem::path directory_;
};

}  // namespace petal
