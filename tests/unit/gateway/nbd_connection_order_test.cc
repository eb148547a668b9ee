#include "raw_client_fixture.h"

namespace petal {
namespace {

using nbd::Command;
using nbd::Error;

// The parameter selects TCP.
class NbdConnectionOrderTest : public RawClientFixture, public testing::WithParamInterface<bool> {
 protected:
  NbdConnectionOrderTest() {
    RestartServer({.allows_multi_conn = true});
    if (!GetParam()) return;
    std::tie(listener, address) = ListenOnFreePort(
        "127.0.0.1",
        [this](std::unique_ptr<Stream> stream) { server->AddConnection(std::move(stream)); });
  }

  // Closes a connection with an unread write of "old" at offset 0. A connection that has been
  // writing beside it then sends `request`.
  void SendAfterClose(const std::string& request) {
    RestartServer({.allows_multi_conn = true, .max_operations_per_connection = 1});
    RecordingStream& old_client = Connect("disk");
    RecordingStream& client = Connect("disk");
    EXPECT_EQ(Execute(client, EncodeWrite(0, "one")), Error::kNone);
    disk.SetStalled(true);
    // The last write fills the receive window, so a FIN stays in the client's kernel.
    Send(old_client, EncodeWrite(kBlockSize, "first") + EncodeWrite(0, "old") +
                         EncodeWrite(kMiB, std::string(32 * kMiB, 'x')));
    RunUntil([&] { return disk.GetPendingCount() == 1; });
    RunFor(20ms);
    old_client.stream.reset();

    Send(client, request);
    RunUntil([&] { return disk.GetPendingCount() == 2; });
    disk.SetStalled(false);
    RunUntil([&] { return server->GetConnectionCount() == 1; });
  }
};

TEST_P(NbdConnectionOrderTest, WriteOfAClosedConnectionNeverFollowsAWriteOfAnOpenOne) {
  SendAfterClose(EncodeWrite(0, "new"));
  EXPECT_EQ(disk.contents.substr(0, 3), "new");
}

TEST_P(NbdConnectionOrderTest, WriteOfAClosedConnectionNeverFollowsAReadOfAnOpenOne) {
  SendAfterClose(EncodeRequest(Command::kRead, 0, 3));
  EXPECT_EQ(disk.contents.substr(0, 3), "one");
}

TEST_P(NbdConnectionOrderTest, AllConnectionsWriteOneBlockTogether) {
  constexpr size_t kWriteCount = 4;
  while (clients.size() < NbdLimits().max_connections_per_disk) Connect("disk");
  for (RecordingStream& client : clients) Send(client, Repeat(EncodeWrite(0, "x"), kWriteCount));
  for (RecordingStream& client : clients) {
    RunUntil([&] {
      return client.IsClosed() || client.received.size() == kWriteCount * sizeof(nbd::SimpleReply);
    });
  }
  EXPECT_EQ(disk.write_count, kWriteCount * clients.size());
}

TEST_P(NbdConnectionOrderTest, ManyUnansweredWritesOverlapReadsOfAnotherConnection) {
  constexpr size_t kWriteCount = 10;
  RecordingStream& writer = Connect("disk");
  RecordingStream& reader = Connect("disk");
  disk.SetStalled(true);
  for (size_t index = 0; index < kWriteCount; ++index) {
    Send(reader, EncodeRequest(Command::kRead, index * kBlockSize, 1));
    RunFor(5ms);
    Send(writer, EncodeWrite(index * kBlockSize, "x"));
    // Longer than a delayed acknowledgement.
    RunFor(50ms);
  }
  disk.SetStalled(false);
  RunUntil([&] {
    return writer.IsClosed() || writer.received.size() == kWriteCount * sizeof(nbd::SimpleReply);
  });
  EXPECT_EQ(disk.write_count, kWriteCount);
}

TEST_P(NbdConnectionOrderTest, LongReadContinuesAfterTheProbeOfAnotherConnection) {
  RestartServer({.allows_multi_conn = true,
                 .max_bytes_per_connection = kGiB,
                 .max_bytes_per_disk = kGiB,
                 .max_total_bytes = kGiB});
  RecordingStream& writer = Connect("disk");
  RecordingStream& reader = Connect("disk");
  // Unread replies keep the probe from being acknowledged.
  writer.stream->SetReadingPaused(true);
  disk.SetStalled(true);
  Send(writer, Repeat(EncodeRequest(Command::kRead, 0, 2 * kMiB), 16));
  RunUntil([&] { return disk.GetPendingCount() == 16; });
  disk.SetStalled(false);
  RunUntil([&] { return disk.GetPendingCount() == 0; });
  EXPECT_EQ(Execute(reader, EncodeWrite(0, "r")), Error::kNone);
  Send(writer, EncodeWrite(0, "w"));
  RunFor(20ms);
  EXPECT_EQ(Execute(reader, EncodeRequest(Command::kRead, 0, 3 * kMiB)), Error::kNone);
  Receive(reader, 3 * kMiB);
  writer.stream->SetReadingPaused(false);
  RunUntil([&] { return disk.contents[0] == 'w'; });
}

TEST_P(NbdConnectionOrderTest, StalledPayloadBlocksNoReadBehindAnotherLargeWrite) {
  RecordingStream& stalled_client = Connect("disk");
  Send(stalled_client, EncodeRequest(Command::kWrite, 0, 32 * kMiB) + std::string(31 * kMiB, 's'));
  RunUntil([&] { return stalled_client.stream->GetQueuedBytes() == 0; });
  RecordingStream& client = Connect("disk");
  Send(client, EncodeWrite(0, std::string(3 * kMiB, 'x')) + EncodeRequest(Command::kRead, 0, 1));
  EXPECT_EQ(Receive(client, 2 * sizeof(nbd::SimpleReply) + 1).back(), 'x');
  EXPECT_EQ(Execute(stalled_client, std::string(kMiB, 's')), Error::kNone);
  EXPECT_EQ(disk.contents[0], 's');
}

TEST_P(NbdConnectionOrderTest, ConnectionKeepsItsSizeAfterAResize) {
  RecordingStream& client = Connect("disk");
  disk.contents.resize(kDiskSize + 1);
  EXPECT_EQ(Execute(Connect("disk"), EncodeRequest(Command::kRead, kDiskSize, 1)), Error::kNone);
  ASSERT_EQ(Execute(client, EncodeRequest(Command::kRead, kDiskSize, 1)), Error::kInvalid);
  EXPECT_EQ(Execute(client, EncodeWrite(kDiskSize, "x")), Error::kNoSpace);
}

INSTANTIATE_TEST_SUITE_P(Transports, NbdConnectionOrderTest, testing::Bool());

}  // namespace
}  // namespace petal
