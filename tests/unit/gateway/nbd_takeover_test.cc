// What a client sees of a write that another connection or gateway has passed.

#include <sys/prctl.h>

#include <array>

#include "raw_client_fixture.h"

namespace petal {
namespace {

class NbdTakeoverTest : public RawClientFixture {
 public:
  NbdTakeoverTest() { prctl(PR_GET_NAME, process_name_.data()); }
  ~NbdTakeoverTest() override { prctl(PR_SET_NAME, process_name_.data()); }

 private:
  std::array<char, 16> process_name_{};
};

TEST_F(NbdTakeoverTest, OnlyQemuIsDisconnectedForAWriteWithAnUnknownOutcome) {
  disk.failing_offset = 0;
  disk.failure = MakeTakeoverError();
  EXPECT_EQ(Execute(Connect("disk"), EncodeWrite(0, "x")), nbd::Error::kIo);

  ASSERT_EQ(prctl(PR_SET_NAME, "qemu-system-x86"), 0);
  RecordingStream& qemu = Connect("disk");
  Send(qemu, EncodeWrite(0, "x"));
  RunUntil([&] { return !qemu.received.empty() || qemu.IsClosed(); });
  EXPECT_EQ(qemu.received, "");

  disk.failure = absl::DataLossError("no intact copy");
  EXPECT_EQ(Execute(Connect("disk"), EncodeWrite(0, "x")), nbd::Error::kIo);
}

TEST_F(NbdTakeoverTest, StalledWriteOfAPossibleProxyMayFollowNoOverlappingRequest) {
  RestartServer({.allows_multi_conn = false});
  disk.SetStalled(true);
  Send(Connect("disk"), EncodeWrite(0, "old"));
  RunUntil([&] { return disk.GetPendingCount() == 1; });
  const Requester& requester = *disk.last_requester;
  EXPECT_TRUE(requester.MayFollowOtherConnections(0, 3));
  Send(Connect("disk"), EncodeRequest(nbd::Command::kRead, 2, 1));
  RunUntil([&] { return disk.GetPendingCount() == 2; });
  EXPECT_FALSE(requester.MayFollowOtherConnections(0, 3));
  disk.SetStalled(false);
}

TEST_F(NbdTakeoverTest, WriteOfAPossibleProxyDoesNotFollowAnUnansweredQuery) {
  RestartServer({.allows_multi_conn = false});
  RecordingStream& writer = Connect("disk");
  disk.SetStalled(true);
  Send(writer, EncodeWrite(kBlockSize, "old"));
  RunUntil([&] { return disk.GetPendingCount() == 1; });
  const Requester& requester = *disk.last_requester;
  Send(StartNegotiation(),
       EncodeOption(nbd::Option::kStructuredReply) +
           EncodeOption(nbd::Option::kSetMetaContext,
                        EncodeString("disk") + EncodeUint32(1) + EncodeString("base:allocation")) +
           EncodeGo("disk") + EncodeRequest(nbd::Command::kBlockStatus, 0, kMiB));
  RunUntil([&] { return disk.GetPendingCount() == 2; });
  EXPECT_FALSE(requester.MayFollowOtherConnections(kBlockSize, 3));

  Send(writer, EncodeWrite(0, "old"));
  RunFor(20ms);
  EXPECT_EQ(disk.GetPendingCount(), 2);
  disk.SetStalled(false);
  WaitUntilClosed(writer);
  EXPECT_NE(disk.contents.substr(0, 3), "old");
}

TEST_F(NbdTakeoverTest, QemuToolsThatForwardRequestsAreNotDirect) {
  RestartServer({.allows_multi_conn = false});
  for (const auto& [name, is_direct] :
       {std::pair("qemu-system-x86", true), std::pair("qemu-nbd", false),
        std::pair("qemu-storage-daemon", false)}) {
    ASSERT_EQ(prctl(PR_SET_NAME, name), 0);
    RecordingStream& client = Connect("disk");
    EXPECT_EQ(Execute(Connect("disk"), EncodeWrite(0, "new")), nbd::Error::kNone);
    Send(client, EncodeWrite(0, "old"));
    RunUntil(
        [&] { return client.IsClosed() || client.received.size() == sizeof(nbd::SimpleReply); });
    EXPECT_EQ(disk.contents.substr(0, 3), is_direct ? "old" : "new") << name;
  }
}

}  // namespace
}  // namespace petal
