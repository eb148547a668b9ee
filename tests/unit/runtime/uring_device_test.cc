#include "runtime/uring/uring_device.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <fstream>
#include <optional>

#include "runtime/rate_limited_device.h"
#include "support/uring_fixture.h"

namespace petal {
namespace {

constexpr size_t kBlockCount = 1024;
constexpr size_t kDeviceSize = kBlockCount * kBlockSize;

struct alignas(kBlockSize) DeviceImage {
  MutableByteSpan GetBlocks(size_t first, size_t count = 1) {
    return MutableByteSpan(bytes).subspan(first * kBlockSize, count * kBlockSize);
  }

  std::array<uint8_t, kDeviceSize> bytes{};
};

// The parameter is the directory that holds the device file.
class UringDeviceTest : public UringFixture, public testing::WithParamInterface<std::string> {
 protected:
  UringDeviceTest() {
    PETAL_CHECK(CreateDeviceFile(path, kDeviceSize).ok());
    device = OpenUringDevice(*loop, path).value();
  }

  StatusCallback Track() {
    ++pending_count;
    return [this](const Status& status) {
      first_error.Update(status);
      --pending_count;
    };
  }

  Status WaitForAll() {
    RunUntil([&] { return pending_count == 0; });
    return std::exchange(first_error, absl::OkStatus());
  }

  ScopedDirectory device_directory{GetParam()};
  std::string path = device_directory.GetPath("device");
  std::unique_ptr<DeviceImage> image = std::make_unique<DeviceImage>();
  std::unique_ptr<Device> device;
  int pending_count = 0;
  Status first_error;
};

TEST_P(UringDeviceTest, DiscardsOnlyInSparseFiles) {
  EXPECT_FALSE(device->SupportsDiscard());
  device.reset();
  device = OpenUringDevice(*loop, path, /*is_sparse=*/true).value();
  ASSERT_TRUE(device->SupportsDiscard());
  image->bytes.fill(1);
  device->Write(0, image->bytes, Track());
  ASSERT_EQ(WaitForAll(), absl::OkStatus());
  device->Discard(kBlockSize, kDeviceSize - 2 * kBlockSize, Track());
  ASSERT_EQ(WaitForAll(), absl::OkStatus());
  device->Read(0, image->bytes, Track());
  ASSERT_EQ(WaitForAll(), absl::OkStatus());
  EXPECT_EQ(std::ranges::count(image->bytes, 1), 2 * kBlockSize);
  device.reset();
  EXPECT_TRUE(OpenUringDevice(*loop, path).value()->SupportsDiscard());
}

TEST_P(UringDeviceTest, ReadsBackConcurrentWritesAfterReopening) {
  EXPECT_EQ(device->GetSize(), kDeviceSize);
  const std::string expected = MakeRandomBytes(kDeviceSize, 1);
  std::ranges::copy(expected, image->bytes.begin());
  for (size_t block = 0; block < kBlockCount; ++block) {
    const auto write = block % 64 == 0 ? &Device::WriteDurably : &Device::Write;
    (*device.*write)(block * kBlockSize, image->GetBlocks(block), Track());
  }
  EXPECT_EQ(pending_count, kBlockCount);
  ASSERT_EQ(WaitForAll(), absl::OkStatus());
  device->Flush(Track());
  ASSERT_EQ(WaitForAll(), absl::OkStatus());

  device.reset();
  device = OpenUringDevice(*loop, path).value();
  image->bytes.fill(0);
  device->Read(0, image->bytes, Track());
  ASSERT_EQ(WaitForAll(), absl::OkStatus());
  EXPECT_TRUE(AsStringView(image->bytes) == expected);
}

TEST_P(UringDeviceTest, FailsTransfersBeyondTheEnd) {
  device->Write(kDeviceSize - kBlockSize, image->GetBlocks(0, 2), Track());
  EXPECT_EQ(WaitForAll().code(), StatusCode::kOutOfRange);
  EXPECT_EQ(std::filesystem::file_size(path), kDeviceSize);

  std::filesystem::resize_file(path, kBlockSize);
  device->Read(0, image->GetBlocks(0, 3), Track());
  EXPECT_THAT(GetMessage(WaitForAll()), testing::HasSubstr("read 8192 bytes at offset 4096"));
}

TEST_P(UringDeviceTest, DestructionInACallbackDropsTheOtherCallbacks) {
  int call_count = 0;
  for (size_t block = 0; block < kBlockCount; ++block) {
    device->Read(block * kBlockSize, image->GetBlocks(block), [&](const Status&) {
      ++call_count;
      device.reset();
      image->bytes.fill(1);
    });
  }
  RunUntil([&] { return device == nullptr; });
  RunFor(10ms);
  EXPECT_EQ(call_count, 1);
  EXPECT_EQ(std::ranges::count(image->bytes, 1), kDeviceSize);
}

TEST_P(UringDeviceTest, ReportsFileErrors) {
  EXPECT_TRUE(absl::IsAlreadyExists(CreateDeviceFile(path, kBlockSize)));
  EXPECT_EQ(std::filesystem::file_size(path), kDeviceSize);
  EXPECT_TRUE(absl::IsInvalidArgument(CreateDeviceFile(path + "2", 100)));
  EXPECT_TRUE(absl::IsNotFound(CreateDeviceFile(path + "2/device", kBlockSize)));
  EXPECT_TRUE(absl::IsNotFound(OpenUringDevice(*loop, path + "2").status()));
}

TEST_P(UringDeviceTest, ANodeWithoutADeviceIsUnavailable) {
  // Opening a socket node fails with ENXIO, as opening the node of a removed drive does.
  const std::string node_path = device_directory.GetPath("node");
  ASSERT_EQ(mknod(node_path.c_str(), S_IFSOCK | S_IRWXU, 0), 0);
  EXPECT_TRUE(absl::IsUnavailable(OpenUringDevice(*loop, node_path).status()));
}

TEST_P(UringDeviceTest, CreationDiscardsAnInterruptedAttempt) {
  const std::string new_path = device_directory.GetPath("new");
  std::ofstream(new_path + ".petal-incomplete") << "stale";
  ASSERT_EQ(CreateDeviceFile(new_path, kBlockSize), absl::OkStatus());
  EXPECT_FALSE(std::filesystem::exists(new_path + ".petal-incomplete"));
  EXPECT_EQ(std::ifstream(new_path).get(), 0);
}

TEST_P(UringDeviceTest, RateLimitQueuesByOperationsAndBytes) {
  device = LimitDeviceRate(*loop, std::move(device),
                           {.operations_per_second = 1000, .bytes_per_second = 100 * kMiB});
  const Time start_time = loop->GetTime();
  for (size_t block = 0; block < 20; ++block) {
    device->Read(0, image->GetBlocks(block),
                 [&, block, on_done = Track()](const Status& status) mutable {
                   EXPECT_GE(loop->GetTime() - start_time, (block + 1) * 1ms);
                   on_done(status);
                 });
  }
  device->Write(0, image->GetBlocks(512, 512), Track());
  EXPECT_EQ(WaitForAll(), absl::OkStatus());
  EXPECT_GE(loop->GetTime() - start_time, 40ms);
}

// close(2) blocks on a lingering socket with unsent data, as on a file of a hung file server.
TEST_P(UringDeviceTest, DestructionDoesNotWaitForClose) {
  constexpr std::chrono::seconds kLingerTime = 10s;
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  FileDescriptor connection(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof(address);
  ASSERT_EQ(bind(listener.Get(), generic_address, address_size), 0);
  ASSERT_EQ(listen(listener.Get(), 1), 0);
  ASSERT_EQ(getsockname(listener.Get(), generic_address, &address_size), 0);
  ASSERT_EQ(connect(connection.Get(), generic_address, address_size), 0);
  while (send(connection.Get(), image->bytes.data(), kDeviceSize, MSG_DONTWAIT) > 0) continue;
  const linger option{.l_onoff = 1, .l_linger = kLingerTime.count()};
  ASSERT_EQ(setsockopt(connection.Get(), SOL_SOCKET, SO_LINGER, &option, sizeof(option)), 0);
  device = MakeUringDevice(*loop, {.descriptor = std::move(connection)});

  const Time start_time = std::chrono::steady_clock::now();
  device.reset();
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, kLingerTime / 2);
}

INSTANTIATE_TEST_SUITE_P(FileSystems, UringDeviceTest, testing::Values("/var/tmp", "/dev/shm"));

}  // namespace
}  // namespace petal
