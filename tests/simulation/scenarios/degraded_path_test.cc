#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include "protocol/channel.h"
#include "protocol/io_messages.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// Paths that carry handshakes and pings, but little or no data.
class DegradedPathTest : public MirrorScenario {
 protected:
  explicit DegradedPathTest(const ClusterConfig& config = {.storage_count = 4})
      : MirrorScenario(config) {}

  void SetLatencyToServer(Duration latency) {
    for (const SimulatedNode* node : cluster_.ListNodes()) {
      network_.SetLinkLatency(node->GetName(), left_->GetName(), latency);
    }
  }

  // A long frame from left_, or a long write to it, stops its connection.
  void DropLongFrames() {
    network_.GetOptions().filter_output = [name = left_->GetName(), store = StoreId()](
                                              const std::string& host, std::string& bytes) mutable {
      if (bytes.size() < sizeof(FrameHeader)) return std::string();
      const auto header = LoadStruct<FrameHeader>(AsBytes(bytes));
      const ByteSpan body = AsBytes(bytes).subspan(sizeof(header));
      if (body.size() < header.body_size) return std::string();
      if (host == name && header.type == FrameType::kIoReply) store = LoadStruct<IoTag>(body).store;
      const bool is_to_store =
          header.type == FrameType::kIoRequest && LoadStruct<IoTag>(body).store == store;
      if (header.body_size > 1500 && (host == name || is_to_store)) return std::string();
      return std::exchange(bytes, {});
    };
  }
};

TEST_F(DegradedPathTest, ServerBehindAnMtuMismatchStaysBypassed) {
  DropLongFrames();
  ASSERT_OK(ReadDisk());
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kDiskSize}, 3s));
  for (int count = 0; count < 30; ++count) {
    simulation_.RunFor(1s);
    ASSERT_OK(RunRequest(kWriteFirstBlock, 100ms));
  }
}

TEST_F(DegradedPathTest, SlowUplinkSendsAWriteOnce) {
  network_.GetOptions().window_size = 16 * kKiB;
  for (const StorageNode& node : cluster_.GetStorageNodes()) {
    network_.SetLinkLatency("gateway-0", node.GetName(), 200ms);
  }
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kMiB}));
  EXPECT_FALSE(HasReached("client.replace_connection"));
}

TEST_F(DegradedPathTest, RelayReplacesASlowPathToOneServer) {
  network_.GetOptions().window_size = 4 * kKiB;
  network_.SetLinkLatency("gateway-0", left_->GetName(), 15ms);
  for (int count = 0; count < 10; ++count) {
    ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kMiB}, 1s));
    simulation_.RunFor(1s);
  }
  EXPECT_TRUE(HasReached("client.slow_transfer"));
  EXPECT_TRUE(HasReached("client.replace_connection"));
  EXPECT_EQ(GetState(*left_), "current");
}

TEST_F(DegradedPathTest, SlowServerReturnsOnlyWithItsBandwidth) {
  network_.GetOptions().window_size = 16 * kKiB;
  SetLatencyToServer(100ms);
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_TRUE(HasReached("metadata.bypass_late_server"));
  SetLatencyToServer(5ms);  // 26 Mbit/s
  simulation_.RunFor(30s);
  EXPECT_EQ(GetState(*left_), "offline");
  SetLatencyToServer(network_.GetOptions().min_latency);
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
}

TEST_F(DegradedPathTest, SlowServerStaysBypassedAfterItWasDeclaredDown) {
  network_.GetOptions().window_size = 16 * kKiB;
  SetLatencyToServer(300ms);
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  simulation_.RunFor(500ms);
  ASSERT_TRUE(HasReached("metadata.silent_failure"));
  SetLatencyToServer(5ms);
  simulation_.RunFor(30s);
  EXPECT_EQ(GetState(*left_), "offline");
}

// The parameter is the index of the missing drive.
class SlowServerWithMissingDriveTest : public DegradedPathTest,
                                       public testing::WithParamInterface<size_t> {
 protected:
  SlowServerWithMissingDriveTest()
      : DegradedPathTest({.storage_count = 4, .min_drive_count = 2, .max_drive_count = 2}) {}

  std::string DescribeProblems() {
    return absl::StrJoin(cluster_.CallAdmin("get_status")->status().problems(), "\n");
  }
};

INSTANTIATE_TEST_SUITE_P(Drives, SlowServerWithMissingDriveTest, testing::Values(0, 1));

TEST_P(SlowServerWithMissingDriveTest, ReturnsWithItsOtherDrive) {
  SetLatencyToServer(300ms);
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  simulation_.RunFor(500ms);
  ASSERT_TRUE(HasReached("metadata.bypass_late_server"));
  ASSERT_TRUE(HasReached("metadata.silent_failure"));
  left_->Pause();
  simulation_.RunFor(3s);
  left_->Kill();
  left_->UnlistDrive(StorageNode::GetDriveLabel(GetParam()));
  SetLatencyToServer(network_.GetOptions().min_latency);
  left_->Start();
  simulation_.RunFor(10s);
  EXPECT_THAT(DescribeProblems(), testing::Not(testing::HasSubstr("answers much later")));
}

}  // namespace
}  // namespace petal
