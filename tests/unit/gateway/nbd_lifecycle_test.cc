#include "base/coverage.h"
#include "raw_client_fixture.h"

namespace petal {
namespace {

using nbd::Command;
using nbd::Error;
using NbdLifecycleTest = RawClientFixture;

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
  RestartServer({.max_operations_per_connection = 1});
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

}  // namespace
}  // namespace petal
