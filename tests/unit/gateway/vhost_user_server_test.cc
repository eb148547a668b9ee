#include <gmock/gmock.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "gateway/vhost_user/server.h"
#include "support/uring_fixture.h"
#include "support/virtio_guest.h"

namespace petal::vhost_user {
namespace {

// Sends QEMU's messages to a Server, over a socket pair.
class VhostUserServerTest : public UringFixture {
 protected:
  void TearDown() override { server.CloseConnections(guest.disk->GetName()); }

  FileDescriptor OpenSocket() {
    std::array<int, 2> sockets{};
    PETAL_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0);
    server.AddConnection(FileDescriptor(sockets[1]), guest.disk);
    return FileDescriptor(sockets[0]);
  }

  void ReplaceConnection() {
    server.CloseConnections(guest.disk->GetName());
    reply.reset();
    front_end = std::make_unique<MessageSocket>(
        loop->GetRing(), OpenSocket(),
        [this](StatusOr<Message> message) { reply = std::move(message); });
  }

  // Ignores a send error, because ReceiveReply reports the closed connection.
  template <typename T>
  void SendRequest(Request request, const T& payload, const FileDescriptor* file = nullptr) {
    SendMessage(front_end->GetSocket(), {request}, GetStructBytes(payload), file).IgnoreError();
  }

  StatusOr<Message> ReceiveReply() {
    RunUntil([this] { return reply.has_value(); });
    return *std::exchange(reply, std::nullopt);
  }

  void FetchInflightFile(uint16_t queue_size) {
    SendRequest(Request::kGetInflightFd,
                InflightDescription{0, 0, VirtioGuest::kQueueCount, queue_size});
    Message message = ReceiveReply().value();
    inflight_description = message.ReadPayload<InflightDescription>().value();
    inflight_file = message.TakeFile().value();
    // QEMU ignores this field of the reply.
    inflight_description.queue_size = queue_size;
  }

  // Returns whether the connection stays open.
  bool StartQueues(uint32_t queue_size = VirtioGuest::kQueueSize) {
    const struct {
      MemoryTableHeader header{1};
      MemoryRegion region{.size = kMiB};
    } table;
    SendRequest(Request::kSetInflightFd, inflight_description, &inflight_file);
    SendRequest(Request::kSetMemoryTable, table, &guest.file);
    for (uint32_t queue = 0; queue < VirtioGuest::kQueueCount; ++queue) {
      const FileDescriptor kick_file(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
      SendRequest(Request::kSetVringSize, VringState{queue, queue_size});
      SendRequest(Request::kSetVringBase, VringState{queue, guest.GetUsedRing(queue).GetIndex()});
      SendRequest(Request::kSetVringAddress, VirtioGuest::GetRingAddress(queue));
      SendRequest(Request::kSetVringKick, uint64_t{queue}, &kick_file);
    }
    SendRequest(Request::kGetFeatures, uint64_t{0});
    return ReceiveReply().ok();
  }

  // On each queue, a read overtakes a write. The next connection must repeat only the write.
  void ExpectRecoveryAfterReconnection() {
    constexpr uint16_t kWriteHead = VirtioGuest::kQueueSize - 3;
    constexpr GuestBuffer::Range kBuffer{VirtioGuest::kDataAddress, kBlockSize};
    const auto wait_for_used_index = [this](uint16_t index) {
      RunUntil([&] {
        return guest.GetUsedRing(0).GetIndex() == index && guest.GetUsedRing(1).GetIndex() == index;
      });
    };
    guest.disk->failure = absl::ResourceExhaustedError("full");
    guest.disk->failing_offset = 0;
    for (const uint32_t queue : {0, 1}) {
      guest.PrepareRequest(kWriteHead, VIRTIO_BLK_T_OUT, 0, kBuffer, queue);
      guest.PrepareRequest(0, VIRTIO_BLK_T_IN, 8, kBuffer, queue);
      guest.PublishRequest(kWriteHead, queue);
      guest.PublishRequest(0, queue);
    }
    ASSERT_TRUE(StartQueues());
    wait_for_used_index(1);
    ReplaceConnection();
    guest.disk->failing_offset.reset();
    ASSERT_TRUE(StartQueues());
    wait_for_used_index(2);
    for (const uint32_t queue : {0, 1}) {
      EXPECT_EQ(guest.GetStatus(kWriteHead, queue), VIRTIO_BLK_S_OK);
    }
  }

  Status CheckServing() const { return server.CheckServing(guest.disk->GetName()); }

  Server server{*loop};
  VirtioGuest guest{*loop, kMiB, kMiB};
  std::unique_ptr<MessageSocket> front_end;
  std::optional<StatusOr<Message>> reply;
  InflightDescription inflight_description;
  FileDescriptor inflight_file;
};

// As QEMU 10.0.13 creates them.
TEST_F(VhostUserServerTest, RecoversQueuesThatExceedTheAnnouncedQueueSize) {
  ReplaceConnection();
  FetchInflightFile(VirtioGuest::kQueueSize / 8);
  ExpectRecoveryAfterReconnection();
}

TEST_F(VhostUserServerTest, RecoversQueuesFromAnInflightFileOfRelease05) {
  ReplaceConnection();
  inflight_description = {guest.inflight_bytes.size(), 0, VirtioGuest::kQueueCount,
                          VirtioGuest::kQueueSize};
  inflight_file = SharedMemory::CreateFile(inflight_description.size).value();
  ExpectRecoveryAfterReconnection();
  ReplaceConnection();
  EXPECT_FALSE(StartQueues(2 * VirtioGuest::kQueueSize));
}

TEST_F(VhostUserServerTest, ReportsAConnectionThatItClosesRepeatedly) {
  for (int refusal_count = 0; refusal_count < 2; ++refusal_count) {
    EXPECT_EQ(CheckServing(), absl::OkStatus());
    ReplaceConnection();
    FetchInflightFile(VirtioGuest::kQueueSize);
    ASSERT_FALSE(StartQueues(/*queue_size=*/3));
  }
  EXPECT_THAT(GetMessage(CheckServing()), testing::HasSubstr("invalid queue size 3"));
  EXPECT_EQ(server.CheckServing("other-disk"), absl::OkStatus());
}

TEST_F(VhostUserServerTest, ReportsConnectionsAboveTheLimit) {
  std::vector<FileDescriptor> sockets(Server::kMaxConnectionsPerDisk + 2);
  for (FileDescriptor& socket : sockets) socket = OpenSocket();
  EXPECT_THAT(GetMessage(CheckServing()), testing::HasSubstr("limit of 4 connections"));
}

}  // namespace
}  // namespace petal::vhost_user
