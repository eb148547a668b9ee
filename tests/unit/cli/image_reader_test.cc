#include "cli/image/image_reader.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/units.h"

namespace petal {
namespace {

TEST(ImageReaderTest, FileThatShrinksWhileItIsReadIsAnError) {
  const FileDescriptor file(memfd_create("image", MFD_CLOEXEC));
  const std::string path = "/dev/fd/" + std::to_string(file.Get());
  ASSERT_TRUE(WriteAll(file, path, std::string(4 * kBlockSize, 'x')).ok());
  ImageReader reader =
      ImageReader::Open(path, /*assume_raw=*/true, /*has_expected_size=*/true).value();
  ASSERT_TRUE(reader.ReadChunk(kBlockSize).ok());
  ASSERT_EQ(ftruncate(file.Get(), kBlockSize), 0);
  EXPECT_THAT(GetMessage(reader.ReadChunk(kBlockSize).status()),
              ::testing::HasSubstr("changed its size"));
}

}  // namespace
}  // namespace petal
