#include "cli/image/container_layout.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdlib>
#include <random>

#include "base/units.h"
#include "cli/image/image_conversion.h"
#include "cli/image/image_file.h"

namespace petal {
namespace {

struct ImageRecipe {
  const char* format;
  const char* options;
  // Of qemu-io's write command.
  const char* write_flags = "";
};

class ContainerLayoutTest : public ::testing::TestWithParam<ImageRecipe> {
 protected:
  // The last cluster is partial in every format.
  static constexpr uint64_t kDiskSize = 3 * kMiB + 5 * kImageSectorSize;
  static constexpr uint64_t kWriteSize = 64 * kKiB;

  static std::string GetPath(const FileDescriptor& file) {
    return fmt::format("/proc/{}/fd/{}", getpid(), file.Get());
  }

  static void RunCommand(const std::string& command) {
    // NOLINTNEXTLINE(cert-env33-c,bugprone-command-processor)
    ASSERT_EQ(std::system((command + " >/dev/null").c_str()), 0) << command;
  }

  // The order of the writes interleaves tables and data, and differs from that of the disk.
  void CreateImage(const std::vector<uint64_t>& offsets) {
    const auto& [format, options, write_flags] = GetParam();
    ASSERT_EQ(ftruncate(image_.Get(), 0), 0);
    RunCommand(
        fmt::format("qemu-img create -f {} {} {} {}", format, options, GetPath(image_), kDiskSize));
    content_.assign(kDiskSize, '\0');
    for (const uint64_t offset : offsets) {
      std::string data(std::min(kWriteSize, kDiskSize - offset), '\0');
      std::mt19937 generator(offset);
      for (char& byte : data) byte = static_cast<char>('a' + generator() % 8);
      content_.replace(offset, data.size(), data);
      const FileDescriptor source = CreateTemporaryFile().value();
      ASSERT_TRUE(WriteAll(source, "source", data).ok());
      RunCommand(fmt::format("qemu-io -f {} -c 'write {} -s {} {} {}' {}", format, write_flags,
                             GetPath(source), offset, data.size(), GetPath(image_)));
    }
  }

  // Returns whether the image is accepted.
  bool CheckConversion(const std::string& image) const {
    const FileDescriptor source = CreateTemporaryFile().value();
    EXPECT_TRUE(WriteAll(source, "source", image).ok());
    const StatusOr<FileDescriptor> raw = ConvertToRaw(source, "image", GetParam().format);
    EXPECT_TRUE(!raw.ok() || ReadFile(GetPath(*raw)).value() == content_) << image.size();
    return raw.ok();
  }

  void CheckTruncations() const {
    const std::string image = ReadFile(GetPath(image_)).value();
    EXPECT_TRUE(CheckConversion(image));
    // Of consecutive lengths whose layout passes, the shortest lacks the most bytes.
    bool was_accepted = false;
    for (size_t length = image.size(), previous_length = 0; length > 0;
         previous_length = length, length -= was_accepted ? 1 : std::min<size_t>(length, 509)) {
      ASSERT_EQ(ftruncate(image_.Get(), static_cast<off_t>(length)), 0);
      const bool is_accepted = VerifyContainerLayout(image_, "image", GetParam().format).ok();
      if (was_accepted && !is_accepted) CheckConversion(image.substr(0, previous_length));
      was_accepted = is_accepted;
      // Skips padding.
      if (is_accepted && length > kKiB && image.substr(length - kKiB, kKiB) == GetZeros(kKiB))
        length -= kKiB - 1;
    }
    EXPECT_FALSE(was_accepted);
  }

 private:
  const FileDescriptor image_ = CreateTemporaryFile().value();
  std::string content_;
};

TEST_P(ContainerLayoutTest, TruncatedImageIsRefusedOrHasItsWholeContent) {
  CreateImage({3 * kMiB, 0, 2 * kMiB + kWriteSize, kMiB - kWriteSize});
  CheckTruncations();
  CreateImage({kMiB, 3 * kMiB});
  CheckTruncations();
  CreateImage({});
  CheckTruncations();
}

INSTANTIATE_TEST_SUITE_P(
    AllFormats, ContainerLayoutTest,
    ::testing::Values(
        ImageRecipe{"qcow2", ""}, ImageRecipe{"qcow2", "-o compat=0.10,cluster_size=512"},
        ImageRecipe{"qcow2", "-o extended_l2=on,cluster_size=256K"}, ImageRecipe{"qcow2", "", "-c"},
        ImageRecipe{"qcow2", "-o compression_type=zstd", "-c"},
        ImageRecipe{"qed", "-o cluster_size=4K,table_size=2"}, ImageRecipe{"vmdk", ""},
        ImageRecipe{"vmdk", "-o subformat=streamOptimized"}, ImageRecipe{"vdi", ""},
        ImageRecipe{"vpc", "-o force_size=on"},
        ImageRecipe{"vpc", "-o force_size=on,subformat=fixed"},
        ImageRecipe{"vhdx", "-o block_size=1M"}, ImageRecipe{"parallels", "-o cluster_size=64K"}));

}  // namespace
}  // namespace petal
