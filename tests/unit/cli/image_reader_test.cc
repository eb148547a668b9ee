#include "cli/image/image_reader.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/units.h"
#include "cli/image/interruption.h"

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

// Exits with 0 if the read is interrupted.
void ReadIdlePipeAfterSignal() {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  ImageReader reader = ImageReader::Open("/dev/fd/" + std::to_string(descriptors[0]),
                                         /*assume_raw=*/true, /*has_expected_size=*/true)
                           .value();
  std::signal(SIGTERM, SIG_DFL);
  CatchInterruptions();
  std::raise(SIGTERM);
  std::thread([] {
    BlockSignalsOfThread();
    std::this_thread::sleep_for(1min);
    _exit(1);
  }).detach();
  _exit(absl::IsCancelled(reader.ReadChunk(kBlockSize).status()) ? 0 : 1);
}

TEST(ImageReaderDeathTest, EarlierSignalEndsTheReadOfAnIdlePipe) {
  EXPECT_EXIT(ReadIdlePipeAfterSignal(), ::testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace petal
