#include "daemon/watermark_files.h"

#include <gtest/gtest-spi.h>

#include "support/temporary_directory.h"

namespace petal {
namespace {

class WatermarkFilesTest : public TemporaryDirectoryTest {
 protected:
  static constexpr uint64_t kInstance = 7;

  // The backup has sequence 1, and the array has sequence 2.
  void WriteArrayAndBackup() {
    const WatermarkArray array = files_.CreateArray(kInstance, /*disk=*/1, 1).value();
    array[0].Store({1, 1});
    std::filesystem::copy_file(array_path_, backup_path_);
    array[0].Store({1, 2});
  }

  void RestoreBackup() {
    std::filesystem::copy_file(backup_path_, array_path_,
                               std::filesystem::copy_options::overwrite_existing);
  }

  pb::SegmentWatermark LoadWatermark() {
    return files_.LoadArrays({kInstance}).value().at(0).watermarks(0);
  }

  WatermarkFiles files_{GetDirectory()};
  const std::filesystem::path array_path_ = GetDirectory() / "7-1";
  const std::filesystem::path backup_path_ = GetDirectory() / "backup";
};

TEST_F(WatermarkFilesTest, ArrayOfAnExitedInstanceIsFinal) {
  WriteArrayAndBackup();
  EXPECT_EQ(LoadWatermark().version().sequence(), 2);
  EXPECT_TRUE(LoadWatermark().is_final());
}

TEST_F(WatermarkFilesTest, ArrayThatIsRestoredWithItsModificationTimeIsOnlyALowerBound) {
  WriteArrayAndBackup();
  RestoreBackup();
  std::filesystem::last_write_time(array_path_,
                                   std::filesystem::last_write_time(backup_path_) - 1s);
  EXPECT_EQ(LoadWatermark().version().sequence(), 1);
  EXPECT_FALSE(LoadWatermark().is_final());
}

TEST_F(WatermarkFilesTest, KnownBugArrayThatIsRevertedWithoutATraceIsFinal) {
  WriteArrayAndBackup();
  RestoreBackup();
  ASSERT_EQ(LoadWatermark().version().sequence(), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(LoadWatermark().is_final()), "is_final");
}

}  // namespace
}  // namespace petal
