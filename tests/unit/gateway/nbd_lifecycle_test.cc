#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "base/coverage.h"
#include "raw_client_fixture.h"

namespace petal {
namespace {

using nbd::Command;
using nbd::Error;
using NbdLifecycleTest = RawClientFixture;

TEST_F(NbdLifecycleTest, NegotiationTimeoutContinuesOnAnotherThread) {
  RestartServer({.negotiation_timeout = 1h});
  const NbdNegotiation::Handover handover{.start_time = loop->GetTime() - 1h + 20ms};
  address = "unix:" + directory.GetPath("other-thread.sock");
  const auto accept_stream = [&](std::unique_ptr<Stream> stream) {
    server->AddConnection(std::move(stream), &handover);
  };
  const auto other_listener = network.Listen(address, accept_stream).value();
  WaitUntilClosed(OpenStream());
}

TEST_F(NbdLifecycleTest, HoldsNegotiationsUntilStarted) {
  server.emplace(*loop, NbdLimits{.negotiation_timeout = 1ms});
  RecordingStream& client = OpenStream();
  RunFor(20ms);
  EXPECT_FALSE(client.IsClosed());
  EXPECT_EQ(client.received, "");
  server->Start(disks);
  EXPECT_EQ(Receive(client, 16), "NBDMAGICIHAVEOPT");
  WaitUntilClosed(client);
}

TEST_F(NbdLifecycleTest, AnswersOutstandingRequestsBeforeADisconnect) {
  RecordingStream& client = Connect("disk");
  disk.SetStalled(true);
  Send(client, EncodeWrite(0, "x") + EncodeRequest(Command::kRead, 0, kMiB) +
                   EncodeRequest(Command::kDisconnect, 0, 0));
  RunUntil([&] { return disk.GetPendingCount() == 2; });
  disk.SetStalled(false);
  WaitUntilClosed(client);
  EXPECT_EQ(client.received.size(), 2 * sizeof(nbd::SimpleReply) + kMiB);
}

TEST_F(NbdLifecycleTest, AClosedConnectionKeepsItsBuffersUntilTheDiskFinishes) {
  RecordingStream& client = Connect("disk");
  disk.SetStalled(true);
  Send(client, EncodeRequest(Command::kRead, 0, 4096) + EncodeWrite(0, "x") +
                   EncodeRequest(Command::kWrite, 0, 4096) + "incomplete");
  RunUntil([&] { return disk.GetPendingCount() == 2; });
  client.stream.reset();
  RunFor(10ms);
  EXPECT_EQ(server->GetConnectionCount(), 1);
  disk.SetStalled(false);
  RunUntil([&] { return server->GetConnectionCount() == 0; });
  EXPECT_EQ(disk.write_count, 1);
}

TEST_F(NbdLifecycleTest, UnreadRequestsOfAClosedConnectionNeverFollowThoseOfANewOne) {
  RestartServer({.allows_multi_conn = true, .max_operations_per_connection = 1});
  GetCoverageCounts().clear();
  RecordingStream& old_client = Connect("disk");
  disk.SetStalled(true);
  Send(old_client, EncodeWrite(100, "first") + EncodeWrite(0, "old"));
  RunUntil([&] { return disk.GetPendingCount() == 1; });
  old_client.stream.reset();

  Send(Connect("disk"), EncodeWrite(0, "new"));
  RunUntil([&] { return disk.GetPendingCount() == 2; });
  disk.SetStalled(false);
  RunUntil([&] { return server->GetConnectionCount() == 1; });
  EXPECT_EQ(disk.contents.substr(0, 3), "new");
  EXPECT_EQ(GetCoverageCounts()["nbd.closed_connection_fenced"], 1);
}

class NbdTcpTest : public RawClientFixture {
 protected:
  NbdTcpTest() {
    std::tie(listener, address) = ListenOnFreePort(
        "127.0.0.1",
        [this](std::unique_ptr<Stream> stream) { server->AddConnection(std::move(stream)); });
  }
};

TEST_F(NbdTcpTest, RequestsAheadOfAnUndeliveredCloseNeverFollowThoseOfANewConnection) {
  RestartServer({.allows_multi_conn = true, .max_operations_per_connection = 1});
  for (const std::string& old_request :
       {EncodeWrite(0, "old"), EncodeRequest(Command::kTrim, 0, kBlockSize)}) {
    RecordingStream& old_client = Connect("disk");
    disk.SetStalled(true);
    // The last write fills the receive window, so the FIN stays in the client's kernel.
    Send(old_client,
         EncodeWrite(100, "first") + old_request + EncodeWrite(kMiB, std::string(32 * kMiB, 'x')));
    RunUntil([&] { return disk.GetPendingCount() == 1; });
    RunFor(20ms);
    old_client.stream.reset();

    RecordingStream& new_client = Connect("disk");
    Send(new_client, EncodeWrite(0, "new"));
    RunUntil([&] { return disk.GetPendingCount() == 2; });
    disk.SetStalled(false);
    new_client.stream.reset();
    RunUntil([&] { return server->GetConnectionCount() == 0; });
    EXPECT_EQ(disk.contents.substr(0, 3), "new");
  }
}

TEST_F(NbdTcpTest, OpenConnectionsKeepWritingBesideNewOnes) {
  RestartServer({.allows_multi_conn = true});
  RecordingStream& client = Connect("disk");
  disk.failing_offset = kBlockSize;
  for (int round = 0; round < 10; ++round) {
    EXPECT_EQ(Execute(Connect("disk"), EncodeWrite(0, "b")), Error::kNone);
    Send(client,
         EncodeWrite(0, std::string(kBlockSize + 1, 'x')) + EncodeRequest(Command::kRead, 0, 1));
    EXPECT_EQ(ReceiveStruct<nbd::SimpleReply>(client).error, Error::kIo);
    EXPECT_EQ(Receive(client, sizeof(nbd::SimpleReply) + 1).back(), 'b');
    EXPECT_EQ(Execute(client, EncodeRequest(Command::kFlush, 0, 0)), Error::kNone);
    EXPECT_EQ(Execute(client, EncodeWrite(0, "a")), Error::kNone);
  }
}

TEST_F(NbdLifecycleTest, ClosesOnlyTheConnectionsOfADetachedDisk) {
  RecordingStream& idle_client = Connect("disk");
  RecordingStream& busy_client = Connect("disk");
  RecordingStream& other_client = Connect("other");
  disk.SetStalled(true);
  Send(busy_client, EncodeRequest(Command::kRead, 0, 32 * kMiB));
  RunUntil([&] { return disk.GetPendingCount() != 0; });
  server->CloseConnections("disk");
  WaitUntilClosed(idle_client);
  WaitUntilClosed(busy_client);
  disk.SetStalled(false);
  RunUntil([&] { return server->GetConnectionCount() == 1; });
  EXPECT_EQ(Execute(other_client, EncodeWrite(0, "x")), Error::kNone);
}

TEST_F(NbdLifecycleTest, StopReleasesDisksThatHavePendingRequests) {
  disk.SetStalled(true);
  Send(Connect("disk"), EncodeWrite(0, std::string(3 * kMiB, 'x')));
  RunUntil([&] { return disk.GetPendingCount() == 1; });
  server->Stop();
  EXPECT_EQ(disks.disks["disk"].use_count(), 1);
}

TEST_F(NbdLifecycleTest, ASimpleReplyEndsTheConnectionOnlyIfItFailsAfterItsHeader) {
  RecordingStream& client = Connect("disk");
  disk.failing_offset = 3 * kMiB;
  EXPECT_EQ(Execute(client, EncodeRequest(Command::kRead, 3 * kMiB, 8 * kMiB)), Error::kIo);
  Send(client, EncodeRequest(Command::kRead, 0, 8 * kMiB));
  WaitUntilClosed(client);
  EXPECT_LE(client.received.size(), sizeof(nbd::SimpleReply) + 3 * kMiB);
}

TEST_F(NbdLifecycleTest, KeepaliveTimeoutIsNoCloseByTheClient) {
  int server_socket = -1;
  std::tie(listener, address) = ListenOnFreePort("127.0.0.1", [&](std::unique_ptr<Stream> stream) {
    server_socket = stream->GetSocket()->Get();
    server->AddConnection(std::move(stream));
  });
  const auto client_count = std::make_shared<int>(0);
  server->SetClientCallback(
      [client_count](const std::string&, const pb::ConnectedClient&, bool is_connected) {
        *client_count += is_connected ? 1 : -1;
      });
  Connect("disk").stream.reset();
  RunUntil([&] { return server->GetConnectionCount() == 0; });
  EXPECT_EQ(*client_count, 0);

  Connect("disk");
  // The server's socket drops every packet, and times out after one probe.
  sock_filter drop_packet = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_packet};
  ASSERT_EQ(setsockopt(server_socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
  for (const auto& [option, value] : {std::pair(TCP_USER_TIMEOUT, 500), std::pair(TCP_KEEPINTVL, 1),
                                      std::pair(TCP_KEEPIDLE, 1)}) {
    ASSERT_EQ(setsockopt(server_socket, IPPROTO_TCP, option, &value, sizeof(value)), 0);
  }
  RunUntil([&] { return server->GetConnectionCount() == 0; });
  EXPECT_EQ(*client_count, 1);
}

}  // namespace
}  // namespace petal
