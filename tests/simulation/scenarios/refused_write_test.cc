#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/channel.h"
#include "protocol/io_messages.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// The History checks that a write which fails for lack of space has changed nothing.
class RefusedWriteTest : public MirrorScenario {
 protected:
  using Result = std::shared_ptr<std::optional<StatusCode>>;

  explicit RefusedWriteTest(uint64_t drive_size = 8 * kMiB, size_t gateway_count = 2)
      : MirrorScenario(
            {.storage_count = 2, .gateway_count = gateway_count, .drive_size = drive_size}) {
    cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  }

  static std::string GetFillerName(size_t index) { return fmt::format("filler-{}", index); }

  // Attaches an empty disk to the gateway with `index`.
  void CreateFiller(size_t index) {
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk",
        fmt::format("name: 'filler-{}' slot_count: 2 size_bytes: {}", index, 8 * kGiB)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk",
                                 fmt::format("name: 'filler-{0}' gateway: 'gateway-{0}'", index)));
    ASSERT_OK(RunFillerRequest(index, {RequestKind::kRead, 0, kMiB}));
  }

  Status RunFillerRequest(size_t index, const DiskRequest& request) {
    return cluster_.RunRequest(GetGateway(index), GetFillerName(index), request);
  }

  void FillCluster() {
    CreateFiller(0);
    DiskRequest write{RequestKind::kWrite};
    while (RunFillerRequest(0, write).ok()) write.offset += kBlockSize;
  }

  void SetDriveLatency(Duration latency) {
    for (const StorageNode* node : {left_, right_}) {
      DriveOptions& drive = node->GetDrives().front()->GetOptions();
      drive.min_latency = drive.max_latency = latency;
    }
  }

  void ResizeDisk(uint64_t size) {
    ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", size)));
    simulation_.RunFor(1s);
  }

  Result StartRequest(size_t gateway_index, const std::string& name, const DiskRequest& request) {
    auto result = std::make_shared<std::optional<StatusCode>>();
    GetGateway(gateway_index).SubmitRequest(name, request, [result](const Status& status) {
      *result = status.code();
    });
    return result;
  }

  StatusCode WaitForResult(const Result& result) {
    simulation_.RunUntil([&] { return result->has_value(); }, SimulatedCluster::kRequestTimeout);
    return result->value_or(StatusCode::kDeadlineExceeded);
  }
};

TEST_F(RefusedWriteTest, ServerThatMissedASnapshotReportsItsBlocksAsShared) {
  FillCluster();
  cluster_.PartitionFromMetadata(*left_);
  ASSERT_OK(CreateSnapshot("first"));
  for (uint64_t offset = 0; offset < 16 * kBlockSize; offset += kBlockSize) {
    ASSERT_EQ(RunRequest({RequestKind::kWrite, offset}).code(), StatusCode::kResourceExhausted);
  }
  ASSERT_OK(RunFillerRequest(0, {RequestKind::kWrite}));
  ASSERT_OK(ReadDisk());
}

TEST_F(RefusedWriteTest, RefusedWritesUseLittleOfTheIopsLimit) {
  CreateFiller(0);
  ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'filler-0' iops: 10"));
  simulation_.RunFor(1s);
  for (uint64_t index = 0; index < 100; ++index)
    StartRequest(0, "filler-0", {RequestKind::kWriteAllocatedZeroes, index * 16 * kMiB, 16 * kMiB});
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "filler-0", kReadFirstBlock, 500ms));
  simulation_.RunFor(1s);
  EXPECT_EQ(GetCoverageCounts()["client.no_space"], 100U);
}

TEST_F(RefusedWriteTest, RefusedWriteDoesNotUseTheBandwidthLimit) {
  CreateFiller(0);
  ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'filler-0' bytes_per_second: 1000000"));
  simulation_.RunFor(1s);
  const Result zeroing = StartRequest(0, "filler-0", {RequestKind::kWriteAllocatedZeroes, 0, kGiB});
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "filler-0", kReadFirstBlock, 100ms));
  EXPECT_EQ(*zeroing, StatusCode::kResourceExhausted);
}

TEST_F(RefusedWriteTest, OverwriteIsCheckedAgainIfASnapshotPrecedesIt) {
  FillCluster();
  SetDriveLatency(200ms);
  const Result result = StartRequest(0, "disk", {RequestKind::kWriteZeroes, 0, 512});
  simulation_.RunFor(20ms);  // It reads the rest of its block.
  ASSERT_OK(CreateSnapshot("first"));
  EXPECT_EQ(WaitForResult(result), StatusCode::kResourceExhausted);
}

TEST_F(RefusedWriteTest, ReservationEndsBeforeTheDiskIsReleased) {
  ResizeDisk(8 * kMiB);
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  SetDriveLatency(20ms);
  const Result result = StartRequest(0, "disk", {RequestKind::kWrite, kDiskSize, 3 * kMiB});
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", {RequestKind::kWrite, 7 * kMiB}));
  EXPECT_EQ(*result, StatusCode::kOk);
}

TEST_F(RefusedWriteTest, DamagedPartialLastBlockCanBeReplaced) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  ResizeDisk(kDiskSize + 512);
  for (const RequestKind kind :
       {RequestKind::kWrite, RequestKind::kWriteAllocatedZeroes, RequestKind::kWriteZeroes}) {
    ASSERT_OK(RunRequest({RequestKind::kWrite, kDiskSize, 512}));
    DriveBlock content{};
    FillWritePattern(cluster_.GetHistory().GetRequestCount(), kDiskSize,
                     MutableByteSpan(content).first(512));
    for (const StorageNode* node : {left_, right_}) {
      SimulatedDrive& drive = *node->GetDrives().front();
      for (const auto& [index, block] : drive.CopyImage()) {
        if (*block == content) drive.FlipBit(index * kBlockSize);
      }
    }
    EXPECT_EQ(RunRequest({kind, kDiskSize, 511}).code(), StatusCode::kDataLoss);
    EXPECT_EQ(RunRequest({kind, kDiskSize + 1, 511}).code(), StatusCode::kDataLoss);
    ASSERT_OK(RunRequest({kind, kDiskSize - 1, 513}));
    ASSERT_OK(RunRequest({RequestKind::kRead, 0, kDiskSize + 512}));
  }
  ResizeDisk(kDiskSize + kBlockSize);
  ASSERT_OK(RunRequest({RequestKind::kWrite, kDiskSize + 1024, 512}));
  ASSERT_OK(RunRequest({RequestKind::kWrite, kDiskSize, 512}));
  ASSERT_OK(RunRequest({RequestKind::kRead, kDiskSize}));
}

// The parameter is the number of gateways.
class SpaceReservationTest : public RefusedWriteTest, public testing::WithParamInterface<size_t> {
 protected:
  SpaceReservationTest() : RefusedWriteTest(8 * kMiB, GetParam()) {}
};

TEST_P(SpaceReservationTest, GatewaysThatRaceForTheLastSpaceSucceedOrChangeNothing) {
  const uint64_t length = 6 * kMiB / GetParam();
  for (size_t index = 0; index < GetParam(); ++index) CreateFiller(index);
  for (int round = 0; round < 3; ++round) {
    std::vector<Result> results(GetParam());
    for (size_t index = 0; index < GetParam(); ++index) {
      results[index] = StartRequest(index, GetFillerName(index), {RequestKind::kWrite, 0, length});
    }
    std::set<StatusCode> codes;
    for (const Result& result : results) codes.insert(WaitForResult(result));
    ASSERT_THAT(codes, testing::ElementsAre(StatusCode::kOk, StatusCode::kResourceExhausted));
    for (size_t index = 0; index < GetParam(); ++index) {
      ASSERT_OK(RunFillerRequest(index, {RequestKind::kRead, 0, length}));
      ASSERT_OK(RunFillerRequest(index, {RequestKind::kWriteZeroes, 0, length}));
    }
  }
  EXPECT_FALSE(HasReached("storage.out_of_space"));
}

INSTANTIATE_TEST_SUITE_P(Gateways, SpaceReservationTest, testing::Values(2, 12));

class RefusedZerosTest : public RefusedWriteTest {
 protected:
  RefusedZerosTest() : RefusedWriteTest(64 * kMiB) {}

  void OverwriteAcrossASnapshot(size_t other_gateway_index) {
    constexpr uint64_t kSize = 40 * kMiB;
    CreateFiller(other_gateway_index);
    ResizeDisk(kSize);
    ASSERT_OK(RunRequest({RequestKind::kWriteAllocatedZeroes, 0, kSize}));
    SetDriveLatency(20ms);
    const Result result = StartRequest(0, "disk", {RequestKind::kWriteAllocatedZeroes, 0, kSize});
    simulation_.RunFor(30ms);
    ASSERT_OK(CreateSnapshot("during"));
    ASSERT_TRUE(HasReached("client.cut_during_repeated_zeros"));
    EXPECT_EQ(RunFillerRequest(other_gateway_index, {RequestKind::kWrite, 0, 24 * kMiB}).code(),
              StatusCode::kResourceExhausted);
    EXPECT_EQ(WaitForResult(result), StatusCode::kOk);
  }
};

TEST_F(RefusedZerosTest, OverwriteKeepsItsSpaceFromAnotherDisk) { OverwriteAcrossASnapshot(0); }

TEST_F(RefusedZerosTest, OverwriteKeepsItsSpaceFromAnotherGateway) { OverwriteAcrossASnapshot(1); }

TEST_F(RefusedZerosTest, LongOverwriteLeavesTheFreeSpaceToOthers) {
  constexpr DiskRequest kZeros{RequestKind::kWriteAllocatedZeroes, 0, 20 * kMiB};
  CreateFiller(1);
  ResizeDisk(kZeros.length);
  ASSERT_OK(RunRequest(kZeros));
  SetDriveLatency(1s);
  const Result result = StartRequest(0, "disk", kZeros);
  simulation_.RunFor(20ms);
  ASSERT_OK(RunFillerRequest(1, {RequestKind::kWriteAllocatedZeroes, 0, 20 * kMiB}));
  EXPECT_EQ(WaitForResult(result), StatusCode::kOk);
}

class LargeDriveClaimTest : public RefusedWriteTest {
 protected:
  LargeDriveClaimTest() : RefusedWriteTest(6 * kGiB) {}
};

TEST_F(LargeDriveClaimTest, ClaimsCountOnADriveWithMoreSpaceThanAReplyCanState) {
  CreateFiller(0);
  SetDriveLatency(200ms);
  // The History would keep a record for each block.
  const std::shared_ptr<Disk> disk = GetGateway(0).ListDisks().back();
  const auto result = std::make_shared<std::optional<StatusCode>>();
  for (const uint64_t offset : {uint64_t{0}, 3 * kGiB}) {
    disk->WriteAllocatedZeroes(offset, 3 * kGiB,
                               [result](const Status& status) { *result = status.code(); });
  }
  simulation_.RunFor(3s);
  EXPECT_EQ(*result, StatusCode::kResourceExhausted);
}

class WithdrawnWriteTest : public RefusedWriteTest {
 protected:
  // For the gateway, this equals a refusal, and a retry that succeeds without its reply.
  void ReplaceAcknowledgementsWithNoSpace(IoOperation operation = IoOperation::kWrite) {
    EditReplies([operation](IoReply& reply) {
      if (reply.tag.operation == operation || reply.tag.operation == IoOperation::kPatch)
        reply.result = IoResult::kNoSpace;
    });
  }

  // Segment 1 completes no write, and segment 0 answers them with `first_result`.
  void StallSecondSegment(IoResult first_result) {
    EditReplies([first_result](IoReply& reply) {
      if (reply.tag.operation == IoOperation::kWrite && reply.result == IoResult::kOk)
        reply.result = reply.tag.segment.index == 0 ? first_result : IoResult::kRetry;
    });
  }

  void EditReplies(const std::function<void(IoReply&)>& edit_reply) {
    network_.GetOptions().filter_output = [edit_reply](const std::string&, std::string& bytes) {
      std::string output;
      while (bytes.size() >= sizeof(FrameHeader)) {
        const auto header = LoadStruct<FrameHeader>(AsBytes(bytes));
        const size_t frame_size = sizeof(header) + header.body_size;
        if (bytes.size() < frame_size) break;
        if (header.type == FrameType::kIoReply) {
          auto reply = LoadStruct<IoReply>(AsBytes(bytes).subspan(sizeof(header)));
          edit_reply(reply);
          bytes.replace(sizeof(header), sizeof(reply), AsStringView(GetStructBytes(reply)));
        }
        output.append(bytes, 0, frame_size);
        bytes.erase(0, frame_size);
      }
      return output;
    };
  }
};

class WithdrawnBlockTest : public WithdrawnWriteTest,
                           public testing::WithParamInterface<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Lengths, WithdrawnBlockTest, testing::Values(512, kBlockSize));

TEST_P(WithdrawnBlockTest, BlockThatAReplicaHasStoredIsNotRefusedAfterASnapshotBegins) {
  FillCluster();
  ReplaceAcknowledgementsWithNoSpace();
  const Result result = StartRequest(0, "disk", {RequestKind::kWrite, 0, GetParam()});
  ASSERT_OK(cluster_.WaitForMark("client.withdraw_write"));
  network_.GetOptions().filter_output = nullptr;
  network_.Partition({"gateway-0"}, {left_->GetName(), right_->GetName()});
  simulation_.RunFor(50ms);
  cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'", 50ms).IgnoreError();
  network_.Heal();
  EXPECT_EQ(WaitForResult(result), StatusCode::kOk);
  ASSERT_OK(ReadDisk());
}

TEST_F(WithdrawnWriteTest, SuccessorProcessContinuesIt) {
  FillCluster();
  ReplaceAcknowledgementsWithNoSpace();
  const Result result = StartRequest(0, "disk", kWriteFirstBlock);
  ASSERT_OK(cluster_.WaitForMark("client.withdraw_write"));
  network_.GetOptions().filter_output = nullptr;
  network_.Partition({"gateway-0"}, {left_->GetName(), right_->GetName()});
  GetGateway(0).StartHandover();
  ASSERT_OK(cluster_.WaitForMark("handover.withdrawn_write"));
  network_.Heal();
  EXPECT_EQ(WaitForResult(result), StatusCode::kOk);
  ASSERT_OK(ReadDisk());
}

class RepeatedRefusalTest : public WithdrawnWriteTest,
                            public testing::WithParamInterface<DiskRequest> {};

TEST_P(RepeatedRefusalTest, RequestThatMayBeStoredWaitsAndOthersProceed) {
  const bool is_trim = GetParam().kind == RequestKind::kWriteZeroes;
  ASSERT_OK(WriteDisk());
  ReplaceAcknowledgementsWithNoSpace(is_trim ? IoOperation::kZero : IoOperation::kWrite);
  const Result result = StartRequest(0, "disk", GetParam());
  for (int second = 0; second < 60; ++second) {
    simulation_.RunFor(1s);
    ASSERT_OK(RunRequest(kReadFirstBlock, 4s));
  }
  EXPECT_EQ(*result, std::nullopt);
  ASSERT_OK(RunRequest({is_trim ? RequestKind::kWrite : RequestKind::kWriteZeroes}, 4s));
  network_.GetOptions().filter_output = nullptr;
  simulation_.RunFor(32s);
  EXPECT_EQ(WaitForResult(result), StatusCode::kOk);
  ASSERT_OK(ReadDisk());
}

INSTANTIATE_TEST_SUITE_P(Requests, RepeatedRefusalTest,
                         testing::Values(DiskRequest{RequestKind::kWriteZeroes, kBlockSize, kMiB},
                                         DiskRequest{RequestKind::kWrite, kBlockSize,
                                                     2 * kStripeSize},
                                         DiskRequest{RequestKind::kWrite, kBlockSize, kBlockSize}));

TEST_F(WithdrawnWriteTest, LongZeroingIsNotRepeatedOverAWriteThatOvertookIt) {
  cluster_.GetHistory().AllowError(StatusCode::kFailedPrecondition);
  constexpr uint64_t kSize = 4 * kMiB + kStripeSize;
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kSize)));
  simulation_.RunFor(1s);
  StallSecondSegment(IoResult::kOk);
  const Result zeroing = StartRequest(0, "disk", {RequestKind::kWriteAllocatedZeroes, 0, kSize});
  for (const uint64_t offset : {kMiB, 4 * kMiB})
    ASSERT_OK(RunRequest({RequestKind::kWrite, offset}));
  ReplaceAcknowledgementsWithNoSpace();
  ASSERT_OK(cluster_.WaitForMark("client.withdraw_write"));
  network_.GetOptions().filter_output = nullptr;
  EXPECT_EQ(WaitForResult(zeroing), StatusCode::kFailedPrecondition);
  ASSERT_OK(RunRequest({RequestKind::kRead, 0, kSize}));
}

TEST_F(WithdrawnWriteTest, KnownBugReachableBlockWaitsBehindAWithdrawnWrite) {
  StallSecondSegment(IoResult::kNoSpace);
  const Result write = StartRequest(0, "disk", {RequestKind::kWrite, 0, kStripeSize + kBlockSize});
  ASSERT_OK(cluster_.WaitForMark("client.reissue_writes"));
  StallSecondSegment(IoResult::kOk);
  ASSERT_OK(RunRequest({RequestKind::kRead, 2 * kStripeSize}));
  const Status status = RunRequest(kReadFirstBlock, 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  network_.GetOptions().filter_output = nullptr;
  EXPECT_EQ(WaitForResult(write), StatusCode::kOk);
}

}  // namespace
}  // namespace petal
