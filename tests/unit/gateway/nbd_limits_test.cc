#include <gtest/gtest-spi.h>

#include "base/coverage.h"
#include "raw_client_fixture.h"

namespace petal {
namespace {

using nbd::Command;
using nbd::Error;

class NbdLimitsTest : public RawClientFixture {
 protected:
  // Expects that the server stops reading `requests` when the client reads no reply.
  void ExpectBackpressure(const std::string& requests) {
    RecordingStream& client = Connect("disk");
    client.stream->SetReadingPaused(true);
    Send(client, requests);
    for (size_t queued = 0; queued != client.stream->GetQueuedBytes(); RunFor(20ms)) {
      queued = client.stream->GetQueuedBytes();
    }
    EXPECT_GT(client.stream->GetQueuedBytes(), requests.size() / 2);
  }

  void ExpectOtherDiskIsServed() {
    RecordingStream& client = Connect("other");
    EXPECT_EQ(Execute(client, EncodeWrite(0, std::string(2 * kMiB, 'x'))), Error::kNone);
    EXPECT_EQ(Execute(client, EncodeRequest(Command::kRead, 0, 32 * kMiB)), Error::kNone);
    EXPECT_TRUE(Receive(client, 32 * kMiB) == other_disk.contents.substr(0, 32 * kMiB));
  }

  const NbdLimits limits;
};

TEST_F(NbdLimitsTest, BoundsTheOperationsOfAConnection) {
  disk.SetStalled(true);
  RecordingStream& client = Connect("disk");
  Send(client, Repeat(EncodeRequest(Command::kTrim, 0, 1), 1000));
  RunUntil([&] { return disk.GetPendingCount() != 0; });
  RunFor(10ms);
  EXPECT_EQ(disk.GetPendingCount(), limits.max_operations_per_connection);
  disk.SetStalled(false);
  Receive(client, 1000 * sizeof(nbd::SimpleReply));
}

TEST_F(NbdLimitsTest, BoundsTheOperationsOfADisk) {
  disk.SetStalled(true);
  for (size_t index = 0; index < 3; ++index) {
    const size_t previous_count = disk.GetPendingCount();
    Send(Connect("disk"), Repeat(EncodeRequest(Command::kTrim, 0, 1), 1000));
    RunUntil([&] { return disk.GetPendingCount() > previous_count; });
    EXPECT_EQ(disk.GetPendingCount(),
              limits.max_operations_per_disk + index * limits.reserved_operations_per_connection);
  }
}

TEST_F(NbdLimitsTest, BoundsTheBytesOfAConnectionADiskAndTheServer) {
  const auto flood = [&](MemoryDisk& target) {
    target.SetStalled(true);
    const size_t previous_count = target.GetPendingCount();
    Send(Connect(target.GetName()), Repeat(EncodeRequest(Command::kRead, 0, kMiB), 100));
    RunUntil([&] { return target.GetPendingCount() > previous_count; });
    return (target.GetPendingCount() - previous_count) * kMiB;
  };
  EXPECT_EQ(flood(disk), limits.max_bytes_per_connection);
  EXPECT_EQ(flood(disk), limits.max_bytes_per_disk - limits.max_bytes_per_connection);
  EXPECT_EQ(flood(disk), limits.reserved_bytes_per_connection);
  EXPECT_EQ(flood(disks.AddDisk(*loop, "third", kMiB)),
            limits.max_total_bytes - disk.pending_buffer_bytes);
  EXPECT_EQ(flood(disks.AddDisk(*loop, "fourth", kMiB)), limits.reserved_bytes_per_connection);
  ExpectOtherDiskIsServed();
}

TEST_F(NbdLimitsTest, CountsTheExtentsThatABlockStatusMayFetch) {
  constexpr uint32_t kSize = 64 * kMiB;
  MemoryDisk& large_disk = disks.AddDisk(*loop, "large", kSize);
  large_disk.SetStalled(true);
  Send(StartNegotiation(),
       EncodeOption(nbd::Option::kStructuredReply) +
           EncodeOption(nbd::Option::kSetMetaContext,
                        EncodeString("large") + EncodeUint32(1) + EncodeString("base:allocation")) +
           EncodeGo("large") + Repeat(EncodeRequest(Command::kBlockStatus, 0, kSize), 100));
  RunUntil([&] { return large_disk.GetPendingCount() != 0; });
  RunFor(10ms);
  EXPECT_LE(large_disk.GetPendingCount() * (kSize / kBlockSize) * sizeof(DiskExtent),
            limits.max_bytes_per_connection);
}

TEST_F(NbdLimitsTest, AClientThatReadsNoReplyDelaysNoOtherDisk) {
  RestartServer({.max_total_bytes = 0});
  ExpectBackpressure(Repeat(EncodeRequest(Command::kRead, 0, 32 * kMiB), 100'000));
  ExpectBackpressure(Repeat(EncodeRequest(Command::kFlush, 0, 0), 500'000));
  ExpectOtherDiskIsServed();
}

TEST_F(NbdLimitsTest, ManyConnectionsSubmitBoundedWorkAndAreAllServed) {
  constexpr size_t kReadCount = 40;
  std::vector<MemoryDisk*> targets;
  for (int index = 0; index < 16; ++index) {
    MemoryDisk& target = *targets.emplace_back(&disks.AddDisk(*loop, std::to_string(index), kMiB));
    target.SetStalled(true);
    for (size_t count = 0; count < limits.max_connections_per_disk; ++count) {
      Send(Connect(target.GetName()), Repeat(EncodeRequest(Command::kRead, 0, 1), kReadCount));
    }
  }
  RunUntil([&] { return targets.back()->GetPendingCount() != 0; });
  EXPECT_EQ(targets.back()->GetPendingCount(), limits.reserved_operations_per_connection);
  ExpectOtherDiskIsServed();
  clients.pop_back();
  clients.pop_back();  // This one is a waiter.
  for (MemoryDisk* target : targets) target->SetStalled(false);
  for (RecordingStream& client : clients)
    Receive(client, kReadCount * (sizeof(nbd::SimpleReply) + 1));
}

TEST_F(NbdLimitsTest, ReservationOfASaturatedServerShrinksWithItsBusyDisks) {
  RestartServer({.max_total_bytes = 0, .max_reserving_disks = 1});
  for (const size_t expected_count : {4, 2, 1, 1, 1}) {
    MemoryDisk& target = disks.AddDisk(*loop, std::to_string(clients.size()), kMiB);
    target.SetStalled(true);
    for (int index = 0; index < 3; ++index) {
      Send(Connect(target.GetName()), Repeat(EncodeRequest(Command::kRead, 0, 512 * kKiB), 10));
    }
    RunUntil([&] { return target.GetPendingCount() != 0; });
    EXPECT_EQ(target.GetPendingCount(), expected_count);
  }
}

TEST_F(NbdLimitsTest, ALargeWriteReachesTheDiskInOneCall) {
  EXPECT_EQ(Execute(Connect("disk"), EncodeWrite(1, std::string(32 * kMiB, 'x'))), Error::kNone);
  EXPECT_EQ(disk.write_count, 1);
}

TEST_F(NbdLimitsTest, LargeWritesShareOneBudget) {
  RestartServer({.allows_multi_conn = true, .large_write_stall_timeout = 1h});
  const std::string write = EncodeWrite(0, std::string(20 * kMiB, 'x'));
  disk.SetStalled(true);
  Send(Connect("disk"), write);
  RunUntil([&] { return disk.write_count == 1; });
  RecordingStream& other_client = Connect("other");
  Send(other_client, write);
  RunFor(30ms);
  EXPECT_GT(other_client.stream->GetQueuedBytes(), 16 * kMiB);
  ExpectOtherDiskIsServed();
  disk.SetStalled(false);
  EXPECT_EQ(ReceiveStruct<nbd::SimpleReply>(other_client).error, Error::kNone);
}

TEST_F(NbdLimitsTest, AThrottledLargeWriteBlocksOnlyItsOwnDisk) {
  RestartServer({.large_write_stall_timeout = 1h});
  const std::string write = EncodeWrite(0, std::string(20 * kMiB, 'x'));
  disk.SetStalled(true);
  disk.is_throttled = true;
  Send(Connect("disk"), write);
  RunUntil([&] { return disk.write_count == 1; });
  EXPECT_EQ(Execute(Connect("other"), write), Error::kNone);
}

TEST_F(NbdLimitsTest, AStalledLargeWriteBlocksNoOther) {
  RestartServer({.large_write_stall_timeout = 1ms});
  GetCoverageCounts().clear();
  RecordingStream& stalled_client = Connect("disk");
  Send(stalled_client, EncodeRequest(Command::kWrite, 0, 32 * kMiB));
  RunUntil([&] { return GetCoverageCounts()["nbd.large_write_stalled"] == 1; });
  const std::string write = EncodeWrite(0, std::string(3 * kMiB, 'x'));
  RecordingStream& waiting_client = Connect("disk");
  Send(waiting_client, write);
  EXPECT_EQ(Execute(Connect("other"), write), Error::kNone);
  EXPECT_EQ(ReceiveStruct<nbd::SimpleReply>(waiting_client).error, Error::kNone);
}

TEST_F(NbdLimitsTest, ClientLimitClosesAStalledConnectionOnlyIfItBlocksAnother) {
  RestartServer({.max_client_bytes = 0, .client_stall_timeout = 20ms});
  RecordingStream& stalled_client = Connect("disk");
  Send(stalled_client, EncodeRequest(Command::kWrite, 0, 2 * kMiB) + std::string(kMiB, 's'));
  RunUntil([&] { return stalled_client.stream->GetQueuedBytes() == 0; });
  RecordingStream& client = Connect("disk");
  EXPECT_EQ(Execute(client, EncodeWrite(0, std::string(128 * kKiB, 'x'))), Error::kNone);
  for (const size_t length : {2 * kMiB, 3 * kMiB})
    EXPECT_EQ(Execute(Connect("other"), EncodeWrite(0, std::string(length, 'x'))), Error::kNone);
  RunFor(50ms);
  EXPECT_FALSE(stalled_client.IsClosed());
  EXPECT_EQ(Execute(client, EncodeWrite(0, std::string(kMiB, 'x'))), Error::kNone);
  WaitUntilClosed(stalled_client);
}

TEST_F(NbdLimitsTest, KnownBugClientLimitFailsAStalledWrite) {
  RestartServer({.max_client_bytes = 0, .client_stall_timeout = 20ms});
  RecordingStream& stalled_client = Connect("disk");
  Send(stalled_client, EncodeRequest(Command::kWrite, 0, 3 * kMiB) + std::string(2 * kMiB, 's'));
  RunUntil([&] { return stalled_client.stream->GetQueuedBytes() == 0; });
  RecordingStream& client = Connect("other");
  EXPECT_EQ(Execute(client, EncodeWrite(0, std::string(3 * kMiB, 'x'))), Error::kNone);
  Send(stalled_client, std::string(kMiB, 's'));
  RunUntil([&] { return !stalled_client.received.empty() || stalled_client.IsClosed(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(stalled_client.IsClosed()), "IsClosed");
}

TEST_F(NbdLimitsTest, SuspendedWritesBlockNoOtherConnection) {
  RestartServer({.saturation_operations = 0});
  MemoryDisk& large_disk = disks.AddDisk(*loop, "large", Disk::kMaxTransferBytes);
  large_disk.SetStalled(true);
  Send(Connect("large"),
       EncodeWrite(0, std::string(Disk::kMaxTransferBytes, 's')) + Repeat(EncodeWrite(0, "s"), 31));
  RunUntil([&] { return large_disk.GetPendingCount() == 32; });
  Send(Connect("large"),
       EncodeRequest(Command::kRead, 0, kBlockSize) + EncodeWrite(0, std::string(3 * kMiB, 'x')));
  RunFor(10ms);
  ASSERT_EQ(large_disk.GetPendingCount(), 32U);
  large_disk.last_requester->HandleSuspendedWrite();
  RunUntil([&] { return large_disk.GetPendingCount() == 34; });
  large_disk.SetStalled(false);
  EXPECT_EQ(Execute(Connect("large"), EncodeWrite(0, std::string(3 * kMiB, 'y'))), Error::kNone);
}

TEST_F(NbdLimitsTest, UnconfirmedWriteClosesItsConnection) {
  disk.failing_offset = 0;
  disk.failure = absl::CancelledError("the client has abandoned the write");
  RecordingStream& client = Connect("disk");
  Send(client, EncodeWrite(0, "x"));
  RunUntil([&] { return !client.received.empty() || client.IsClosed(); });
  EXPECT_EQ(client.received, "");
  EXPECT_EQ(Execute(Connect("disk"), EncodeWrite(kBlockSize, "x")), Error::kNone);
}

TEST_F(NbdLimitsTest, ClientLimitFailsNoRequestOfActiveClients) {
  RestartServer({.allows_multi_conn = true, .max_client_bytes = 0, .client_stall_timeout = 1h});
  for (int index = 0; index < 8; ++index) Connect(index % 2 == 0 ? "disk" : "other");
  for (RecordingStream& client : clients) {
    Send(client, EncodeWrite(0, std::string(3 * kMiB, 'x')) +
                     EncodeWrite(0, std::string(2 * kMiB, 'x')) +
                     EncodeRequest(Command::kRead, 0, 3 * kMiB));
  }
  for (RecordingStream& client : clients) {
    for (int index = 0; index < 3; ++index)
      EXPECT_EQ(ReceiveStruct<nbd::SimpleReply>(client).error, Error::kNone);
    EXPECT_TRUE(Receive(client, 3 * kMiB) == std::string(3 * kMiB, 'x'));
  }
}

TEST_F(NbdLimitsTest, ClosesANegotiationThatFloodsOptions) {
  RestartServer({.negotiation_timeout = 1h});
  RecordingStream& client = StartNegotiation();
  client.stream->SetReadingPaused(true);
  Send(client, Repeat(EncodeOption(nbd::Option::kList), 100'000));
  WaitUntilClosed(client);
  EXPECT_EQ(client.received, "");
}

TEST_F(NbdLimitsTest, LimitsConnectionsPerDiskAndEvictsTheOldestNegotiation) {
  RestartServer({.max_negotiations = 1, .max_connections_per_disk = 1, .negotiation_timeout = 1h});
  RecordingStream& first = Connect("disk");
  RecordingStream& negotiating = StartNegotiation();
  Send(negotiating, EncodeGo("disk"));
  EXPECT_EQ(ReceiveFinalOptionReply(negotiating), nbd::OptionReply::kErrorPolicy);
  Connect("other");
  WaitUntilClosed(negotiating);
  RecordingStream& third = Connect(disks.AddDisk(*loop, "third", kBlockSize).GetName());
  EXPECT_EQ(Execute(third, EncodeWrite(0, "x")), Error::kNone);
  EXPECT_EQ(Execute(first, EncodeWrite(0, "x")), Error::kNone);
}

TEST_F(NbdLimitsTest, ClosedConnectionsWithPendingWritesHaveTheirOwnLimit) {
  disk.SetStalled(true);
  for (size_t count = 1; count <= 128; ++count) {
    RecordingStream& client = StartNegotiation();
    Send(client, EncodeGo("disk"));
    ASSERT_EQ(ReceiveFinalOptionReply(client), nbd::OptionReply::kAck) << count;
    Send(client, EncodeWrite(count * kBlockSize, "x"));
    RunUntil([&] { return disk.GetPendingCount() == count; });
    client.stream.reset();
  }
  RecordingStream& client = StartNegotiation();
  Send(client, EncodeGo("disk"));
  EXPECT_EQ(ReceiveFinalOptionReply(client), nbd::OptionReply::kErrorPolicy);
}

TEST_F(NbdLimitsTest, ServesThousandsOfDisks) {
  for (int index = 0; index < 2000; ++index) {
    Connect(disks.AddDisk(*loop, std::to_string(index), kBlockSize).GetName());
  }
  for (int index = 0; index < 2000; ++index) {
    Send(clients[index], EncodeWrite(0, std::to_string(index)));
  }
  for (int index = 0; index < 2000; ++index) {
    EXPECT_EQ(ReceiveStruct<nbd::SimpleReply>(clients[index]).error, Error::kNone);
    EXPECT_EQ(std::stoi(disks.disks[std::to_string(index)]->contents), index);
  }
}

}  // namespace
}  // namespace petal
