#include <gmock/gmock.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "runtime/address.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/uring_device.h"
#include "support/uring_fixture.h"

namespace petal {
namespace {

using testing::HasSubstr;

void DropStream(std::unique_ptr<Stream> /*stream*/) {}

class UringListenerTest : public UringFixture {
 protected:
  std::string path = directory.GetPath("socket");
  std::string address = "unix:" + path;
};

TEST(AddressTest, ParsesValidAddressesAndRefusesOthers) {
  EXPECT_EQ(ParseAddress("[::1]:80")->host, "::1");
  EXPECT_EQ(ParseAddress("node:65535")->port, 65535);
  EXPECT_EQ(ParseAddress("unix:/a:b")->unix_path, "/a:b");
  for (const char* text : {"", "node", ":80", "node:", "node:0", "node:65536", "node:8x", "::1:80",
                           "[]:80", "unix:"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(ParseAddress(text).status())) << text;
  }
  EXPECT_THAT(GetMessage(ParseAddress("unix:" + std::string(108, 'a')).status()),
              HasSubstr("use a shorter path"));
  for (const char* text : {"unix:a", "localhost:1", "127.1.2.3:1", "[::1]:1"}) {
    EXPECT_TRUE(ParseAddress(text)->IsLocal()) << text;
  }
  for (const char* text : {"0.0.0.0:1", "[::]:1", "127.example:1", "192.0.2.1:1"}) {
    EXPECT_FALSE(ParseAddress(text)->IsLocal()) << text;
  }
}

TEST_F(UringListenerTest, ReportsAnInvalidAddressThroughOnClosed) {
  RecordingStream client(network.Connect("no port"));
  RunUntil([&] { return client.IsClosed(); });
  EXPECT_THAT(GetMessage(client.close_status), HasSubstr("invalid address 'no port'"));
}

TEST_F(UringListenerTest, AcceptsOnAnIpv6Socket) {
  if (!FileDescriptor(socket(AF_INET6, SOCK_STREAM, 0)).IsOpen()) GTEST_SKIP() << "no IPv6";
  const auto [listener, tcp_address] = ListenOnFreePort("[::ffff:127.0.0.1]", DropStream);
  RecordingStream client(network.Connect(tcp_address));
  RunUntil([&] { return client.IsClosed(); });
  EXPECT_EQ(client.close_status.code(), StatusCode::kAborted);
}

TEST_F(UringListenerTest, CreatesAPrivateSocketFileAndRemovesIt) {
  auto listener = network.Listen(address, DropStream).value();
  struct stat attributes {};
  ASSERT_EQ(stat(path.c_str(), &attributes), 0);
  EXPECT_EQ(attributes.st_mode & ALLPERMS, 0600);
  listener.reset();
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(UringListenerTest, RefusesAnAddressInUse) {
  const auto unix_listener = network.Listen(address, DropStream).value();
  const auto [tcp_listener, tcp_address] = ListenOnFreePort("127.0.0.1", DropStream);
  for (const std::string& used_address : {address, tcp_address}) {
    EXPECT_THAT(GetMessage(network.Listen(used_address, DropStream).status()),
                testing::AllOf(HasSubstr(used_address), HasSubstr("stop the process")));
  }
  EXPECT_TRUE(std::filesystem::exists(path));
}

TEST_F(UringListenerTest, KeepsAFileThatIsNotASocket) {
  std::ofstream(path) << "data";
  EXPECT_THAT(GetMessage(network.Listen(address, DropStream).status()), HasSubstr("not a socket"));
  EXPECT_EQ(std::filesystem::file_size(path), 4);
}

TEST_F(UringListenerTest, TheCallbackMayDestroyTheListener) {
  std::unique_ptr<Listener> listener;
  listener = network.Listen(address, [&](std::unique_ptr<Stream>) { listener.reset(); }).value();
  RecordingStream first(network.Connect(address));
  RecordingStream second(network.Connect(address));
  RunUntil([&] { return first.IsClosed() && second.IsClosed(); });
  EXPECT_EQ(listener, nullptr);
}

TEST_F(UringListenerTest, ResumesAcceptingAfterDescriptorExhaustion) {
  bool is_accepted = false;
  const auto listener =
      network.Listen(address, [&](std::unique_ptr<Stream>) { is_accepted = true; }).value();
  RecordingStream client(network.Connect(address));
  RunFor(0s);
  RunWithoutDescriptors([&] { RunFor(20ms); });
  EXPECT_FALSE(is_accepted);
  RunUntil([&] { return is_accepted; });
}

TEST_F(UringListenerTest, AKilledProcessReleasesItsAddressesStreamsAndDevice) {
  const std::string tcp_address = ListenOnFreePort("127.0.0.1", DropStream).second;
  const std::string device_path = directory.GetPath("device");
  ASSERT_TRUE(CreateDeviceFile(device_path, kMiB).ok());
  const pid_t child = fork();
  if (child == 0) {
    alarm(120);
    const auto child_loop = UringLoop::Create().value();
    UringNetwork child_network(*child_loop);
    const auto device = OpenUringDevice(*child_loop, device_path).value();
    std::optional<RecordingStream> server;
    const auto tcp_listener =
        child_network.Listen(tcp_address, [&](std::unique_ptr<Stream> stream) {
          server.emplace(std::move(stream)).stream->Write(AsBytes("ready"));
        });
    const auto unix_listener = child_network.Listen(address, DropStream);
    child_loop->Run();
  }
  RunUntil([&] { return std::filesystem::exists(path); });
  RecordingStream client(network.Connect(tcp_address));
  RunUntil([&] { return client.received == "ready"; });
  EXPECT_THAT(GetMessage(OpenUringDevice(*loop, device_path).status()),
              HasSubstr("stop the process that uses it"));

  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  EXPECT_EQ(network.Listen(tcp_address, DropStream).status(), absl::OkStatus());
  EXPECT_EQ(network.Listen(address, DropStream).status(), absl::OkStatus());
  EXPECT_EQ(OpenUringDevice(*loop, device_path).status(), absl::OkStatus());
  RunUntil([&] { return client.IsClosed(); });
  EXPECT_EQ(client.close_status.code(), StatusCode::kAborted);
}

}  // namespace
}  // namespace petal
