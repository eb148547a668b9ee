#include "simulation/checker/history.h"

#include <gmock/gmock.h>

#include <array>
#include <numeric>

#include "base/coverage.h"
#include "protocol/geometry.h"

namespace petal {
namespace {

using ::testing::HasSubstr;

class HistoryTest : public ::testing::Test {
 protected:
  HistoryTest() {
    CompleteAdmin(MakeAttach("first"));
    first_ = history_.OpenSession("first", "disk");
  }

  static pb::AdminRequest MakeAttach(const std::string& gateway, bool force = false) {
    pb::AdminRequest request;
    request.mutable_attach_disk()->set_name("disk");
    request.mutable_attach_disk()->set_gateway(gateway);
    request.mutable_attach_disk()->set_force(force);
    return request;
  }

  static pb::AdminRequest MakeSnapshot() {
    pb::AdminRequest request;
    request.mutable_create_snapshot()->set_disk("disk");
    request.mutable_create_snapshot()->set_snapshot("snapshot");
    return request;
  }

  void CompleteAdmin(const pb::AdminRequest& request) {
    history_.BeginAdminRequest(request);
    history_.EndAdminRequest(request, Status());
  }

  History::SessionId ForceSecondGateway() {
    CompleteAdmin(MakeAttach("second", /*force=*/true));
    return history_.OpenSession("second", "disk");
  }

  RequestId BeginWrite(History::SessionId session, uint64_t offset = 0,
                       uint64_t size = kBlockSize) {
    return history_.BeginRequest(session, {RequestKind::kWrite, offset, size});
  }

  RequestId Write(History::SessionId session, uint64_t offset = 0, uint64_t size = kBlockSize) {
    const RequestId id = BeginWrite(session, offset, size);
    history_.EndRequest(id, Status());
    return id;
  }

  // Records a read that returns the pattern `head` up to byte `split`, and then `tail`.
  void ReadMixed(History::SessionId session, RequestId head, size_t split, RequestId tail,
                 uint64_t offset = 0) {
    std::vector<uint8_t> data(kBlockSize);
    FillWritePattern(tail, offset, data);
    FillWritePattern(head, offset, std::span(data).first(split));
    history_.EndRequest(history_.BeginRequest(session, {.offset = offset}), Status(), data);
  }

  void Read(History::SessionId session, RequestId pattern, uint64_t offset = 0) {
    ReadMixed(session, 0, 0, pattern, offset);
  }

  void EndRead(RequestId id, RequestId pattern) {
    std::vector<uint8_t> data(kBlockSize);
    FillWritePattern(pattern, 0, data);
    history_.EndRequest(id, Status(), data);
  }

  void ReadSnapshot(RequestId pattern, uint64_t offset = 0) {
    Read(history_.OpenSession("first", "disk@snapshot"), pattern, offset);
  }

  std::string GetViolation() { return GetMessage(history_.Check()); }

  Simulation simulation_{1};
  History history_{simulation_};
  History::SessionId first_ = 0;
};

TEST_F(HistoryTest, RejectsStaleRead) {
  Read(first_, 0);
  const RequestId old_write = Write(first_);
  Read(first_, Write(first_));
  EXPECT_EQ(GetViolation(), "");
  Read(first_, old_write);
  EXPECT_THAT(GetViolation(), HasSubstr("block 0 of disk is not linearizable"));
}

class CloneHistoryTest : public HistoryTest {
 protected:
  CloneHistoryTest() {
    CompleteAdmin(MakeSnapshot());
    later_write_ = Write(first_);
    pb::AdminRequest request;
    request.mutable_create_disk()->set_name("clone");
    request.mutable_create_disk()->set_parent("disk@snapshot");
    CompleteAdmin(request);
    request.mutable_rename_disk()->set_name("clone");
    request.mutable_rename_disk()->set_new_name("renamed");
    CompleteAdmin(request);
    request = MakeAttach("first");
    request.mutable_attach_disk()->set_name("renamed");
    CompleteAdmin(request);
    clone_ = history_.OpenSession("first", "renamed");
  }

  const RequestId parent_write_ = Write(first_);
  RequestId later_write_ = 0;
  History::SessionId clone_ = 0;
};

TEST_F(CloneHistoryTest, RejectsTheParentAfterATrim) {
  ReadMixed(clone_, Write(clone_, 0, 1001), 1001, parent_write_);
  history_.EndRequest(history_.BeginRequest(clone_, {RequestKind::kWriteZeroes}), Status());
  Read(clone_, 0);
  EXPECT_EQ(GetViolation(), "");
  Read(clone_, parent_write_);
  EXPECT_THAT(GetViolation(), HasSubstr("block 0 of clone is not linearizable"));
}

TEST_F(CloneHistoryTest, RejectsZerosInPlaceOfTheParent) {
  Read(clone_, 0);
  EXPECT_THAT(GetViolation(), HasSubstr("block 0 of clone is not linearizable"));
}

TEST_F(CloneHistoryTest, RejectsALaterWriteToTheParentDisk) {
  Read(clone_, later_write_);
  EXPECT_THAT(GetViolation(), HasSubstr("block 0 of clone is not linearizable"));
}

TEST_F(HistoryTest, RejectsMisdirectedRead) {
  const RequestId id = Write(first_, 0, 2 * kBlockSize);
  std::vector<uint8_t> data(kBlockSize);
  FillWritePattern(id, kBlockSize, data);
  history_.EndRequest(history_.BeginRequest(first_, {}), Status(), data);
  EXPECT_THAT(GetViolation(), HasSubstr("not linearizable"));
}

TEST_F(HistoryTest, AcceptsSubBlockWriteAndRejectsTornBlock) {
  const RequestId whole = Write(first_);
  ReadMixed(first_, Write(first_, 0, 1001), 1001, whole);
  EXPECT_EQ(GetViolation(), "");
  const RequestId base = Write(first_);
  const RequestId torn = BeginWrite(first_);
  history_.AbandonRequest(torn);
  ReadMixed(first_, torn, 512, base);
  EXPECT_THAT(GetViolation(), HasSubstr("not linearizable"));
}

TEST_F(HistoryTest, OrdersOverlappingRequestsOnlyWithinSession) {
  const RequestId id = BeginWrite(first_);
  Read(history_.OpenSession("first", "disk"), 0);
  history_.EndRequest(id, Status());
  EXPECT_EQ(GetViolation(), "");
  const RequestId next = BeginWrite(first_);
  Read(first_, id);
  history_.EndRequest(next, Status());
  EXPECT_THAT(GetViolation(), HasSubstr("not linearizable"));
}

TEST_F(HistoryTest, OrdersReadsOfOneSessionOnlyIfTheyAreSequential) {
  const auto writer = history_.OpenSession("first", "disk");
  const RequestId write = BeginWrite(writer);
  const RequestId earlier_read = history_.BeginRequest(first_, {});
  Read(first_, 0);
  EndRead(earlier_read, write);
  history_.EndRequest(write, Status());
  EXPECT_EQ(GetViolation(), "");
  const RequestId next_write = BeginWrite(writer);
  Read(first_, next_write);
  Read(first_, write);
  history_.EndRequest(next_write, Status());
  EXPECT_THAT(GetViolation(), HasSubstr("not linearizable"));
}

TEST_F(HistoryTest, RejectsReadThatReturnsALaterWriteOfItsSession) {
  const RequestId read = history_.BeginRequest(first_, {});
  EndRead(read, Write(first_));
  EXPECT_THAT(GetViolation(), HasSubstr("not linearizable"));
}

TEST_F(HistoryTest, RejectsReadThatOvertakesAWriteBehindAPendingRead) {
  const RequestId earlier_read = history_.BeginRequest(first_, {});
  const RequestId write = BeginWrite(first_);
  Read(first_, 0);
  EndRead(earlier_read, 0);
  history_.EndRequest(write, Status());
  EXPECT_THAT(GetViolation(), HasSubstr("not linearizable"));
}

TEST_F(HistoryTest, RejectsReorderedWritesOfOneSession) {
  const RequestId earlier_write = BeginWrite(first_);
  Write(first_);
  history_.EndRequest(earlier_write, Status());
  EXPECT_EQ(GetViolation(), "");
  Read(first_, earlier_write);
  EXPECT_THAT(GetViolation(), HasSubstr("not linearizable"));
}

struct OvertakingCase {
  uint64_t earlier_size = 2 * kStripeSize;
  uint64_t later_size = kBlockSize;
  Duration delay = 1s;  // Until the later write is visible.
  bool is_reported = true;
  bool is_allowed = false;
};

class OvertakingTest : public HistoryTest, public ::testing::WithParamInterface<OvertakingCase> {};

TEST_P(OvertakingTest, NeedsAReportAFurtherStripeAndOneSecond) {
  const RequestId earlier = BeginWrite(first_, 0, GetParam().earlier_size);
  const RequestId later = BeginWrite(first_, 0, GetParam().later_size);
  simulation_.RunFor(GetParam().delay);
  if (GetParam().is_reported) MarkCovered("client.overtake");
  Read(history_.OpenSession("first", "disk"), later);
  simulation_.RunFor(1s);
  history_.EndRequest(later, Status());
  history_.EndRequest(earlier, Status());
  Read(first_, earlier);
  EXPECT_EQ(history_.Check().ok(), GetParam().is_allowed);
}

INSTANTIATE_TEST_SUITE_P(Conditions, OvertakingTest,
                         ::testing::Values(OvertakingCase{.is_allowed = true},
                                           OvertakingCase{.earlier_size = kStripeSize},
                                           OvertakingCase{.later_size = 2 * kStripeSize},
                                           OvertakingCase{.delay = 900ms},
                                           OvertakingCase{.is_reported = false}));

// The parameters tell whether the replicas refuse a read while the earlier one is pending, whether
// a gateway reports overtaking, and when the later write completes.
class ReadOvertakingTest : public HistoryTest,
                           public ::testing::WithParamInterface<std::tuple<bool, bool, Duration>> {
};

TEST_P(ReadOvertakingTest, NeedsARefusalAReportAndOneSecond) {
  const auto [is_refused, is_reported, delay] = GetParam();
  // A refusal before the read was sent justifies nothing.
  MarkCovered("client.read_refused");
  const RequestId read = history_.BeginRequest(first_, {});
  if (is_refused) MarkCovered("client.read_refused");
  simulation_.RunFor(delay);
  const RequestId write = BeginWrite(first_);
  if (is_reported) MarkCovered("client.overtake");
  history_.EndRequest(write, Status());
  EndRead(read, write);
  EXPECT_EQ(history_.Check().ok(), is_refused && is_reported && delay >= 1s);
}

INSTANTIATE_TEST_SUITE_P(Conditions, ReadOvertakingTest,
                         ::testing::Combine(::testing::Bool(), ::testing::Bool(),
                                            ::testing::Values<Duration>(900ms, 1s)));

// The parameter is the disk that is flattened while a read of the clone is pending.
class UnlinkOvertakingTest : public CloneHistoryTest,
                             public ::testing::WithParamInterface<std::string> {};

TEST_P(UnlinkOvertakingTest, NeedsAFlattenOfTheCloneOrItsAncestor) {
  const RequestId read = history_.BeginRequest(clone_, {});
  pb::AdminRequest flatten;
  flatten.mutable_flatten_disk()->set_name(GetParam());
  CompleteAdmin(flatten);
  MarkCovered("client.read_during_unlink");
  simulation_.RunFor(1s);
  const RequestId write = BeginWrite(clone_);
  MarkCovered("client.overtake");
  history_.EndRequest(write, Status());
  EndRead(read, write);
  EXPECT_EQ(history_.Check().ok(), GetParam() != "unrelated");
}

INSTANTIATE_TEST_SUITE_P(Disks, UnlinkOvertakingTest,
                         ::testing::Values("renamed", "disk", "unrelated"));

// The parameter tells whether a gateway reports overtaking.
class OvertakenParentTest : public HistoryTest, public ::testing::WithParamInterface<bool> {};

TEST_P(OvertakenParentTest, CloneMayStartWithTheResultOfEachPermittedOrder) {
  const RequestId earlier = BeginWrite(first_, 0, 2 * kStripeSize);
  const RequestId later = BeginWrite(first_);
  simulation_.RunFor(1s);
  if (GetParam()) MarkCovered("client.overtake");
  history_.EndRequest(later, Status());
  history_.EndRequest(earlier, Status());
  CompleteAdmin(MakeSnapshot());
  pb::AdminRequest request;
  request.mutable_create_disk()->set_name("clone");
  request.mutable_create_disk()->set_parent("disk@snapshot");
  CompleteAdmin(request);
  request = MakeAttach("first");
  request.mutable_attach_disk()->set_name("clone");
  CompleteAdmin(request);
  Read(history_.OpenSession("first", "clone"), earlier);
  EXPECT_EQ(history_.Check().ok(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(IsReported, OvertakenParentTest, ::testing::Bool());

constexpr uint32_t kHalfBlockSize = kBlockSize / 2;
// The pattern in each half of a block.
using BlockPatterns = std::array<RequestId, 2>;

// Returns whether `order` explains the reads, whose results `read_results` holds by index. Bit N of
// `omitted_mask` makes operation N a write without effect. The time of an effect is unknown, so
// an operation takes effect as late as the first completion among it and its successors.
bool IsValidOrder(std::span<const BlockOperation> operations,
                  std::span<const BlockPatterns> read_results, std::span<const size_t> order,
                  uint32_t omitted_mask) {
  BlockPatterns patterns{};
  for (size_t position = 0; position < order.size(); ++position) {
    const size_t index = order[position];
    const BlockOperation& operation = operations[index];
    const bool is_read = !operation.observations.empty();
    Duration effect_time = Duration::max();
    for (const size_t next : order.subspan(position))
      effect_time = std::min(effect_time, operations[next].end_time);
    if (effect_time < operation.begin_time) return false;
    const bool is_omitted = (omitted_mask >> index & 1) != 0;
    if (is_omitted && !operation.is_indeterminate) return false;
    // A write can fail without effect while earlier operations of its session are pending.
    const bool has_failed = is_omitted && effect_time == operation.end_time;
    for (const size_t next : order.subspan(position + 1)) {
      const BlockOperation& other = operations[next];
      const bool is_reordered = other.session_id == operation.session_id &&
                                other.begin_tick < operation.begin_tick &&
                                (!is_read || other.observations.empty());
      const bool may_overtake =
          operation.stripes.end != 0 && other.stripes.end != 0 &&
          (operation.stripes.end < other.stripes.end || other.may_be_refused_read) &&
          effect_time >= other.begin_time + 1s;
      if (is_reordered && !may_overtake && !has_failed) return false;
    }
    if (is_read && patterns != read_results[index]) return false;
    if (is_read || is_omitted) continue;
    if (operation.write_begin == 0) patterns[0] = operation.pattern_id;
    if (operation.write_end == kBlockSize) patterns[1] = operation.pattern_id;
  }
  return true;
}

bool HasValidOrder(std::span<const BlockOperation> operations,
                   std::span<const BlockPatterns> read_results) {
  std::vector<size_t> order(operations.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    for (uint32_t mask = 0; mask < 1U << operations.size(); ++mask) {
      if (IsValidOrder(operations, read_results, order, mask)) return true;
    }
  } while (std::ranges::next_permutation(order).found);
  return false;
}

TEST(LinearizabilityTest, SearchAgreesWithEnumerationOfAllOrders) {
  constexpr size_t kOperationCount = 4;
  constexpr int kHistoryCount = 10'000;
  Random random(1);
  int valid_count = 0;
  for (int history_index = 0; history_index < kHistoryCount; ++history_index) {
    std::array<BlockOperation, kOperationCount> operations;
    std::array<BlockPatterns, kOperationCount> read_results{};
    for (size_t index = 0; index < kOperationCount; ++index) {
      BlockOperation& operation = operations[index];
      operation.session_id = random.DrawChance(0.3) ? 1 : 0;
      // The remainder makes each tick unique.
      operation.begin_tick = random.DrawBelow(4) * kOperationCount + index;
      operation.end_tick = operation.begin_tick + random.DrawBetween(1, 4) * kOperationCount;
      operation.begin_time = operation.begin_tick * 100ms;
      operation.end_time = operation.end_tick * 100ms;
      operation.stripes = {0, random.DrawOneOf<uint64_t>({0, 1, 1, 2, 2})};
      const RequestId pattern = random.DrawBelow(3);
      if (random.DrawChance(0.6)) {
        operation.pattern_id = pattern;
        operation.write_begin = random.DrawChance(0.2) ? kHalfBlockSize : 0;
        operation.write_end =
            random.DrawChance(0.2) ? operation.write_begin + kHalfBlockSize : kBlockSize;
        operation.is_indeterminate = random.DrawChance(0.2);
        continue;
      }
      read_results[index] = {pattern, pattern};
      if (random.DrawChance(0.2)) read_results[index][0] = random.DrawBelow(3);
      std::vector<uint8_t> data(kBlockSize);
      FillWritePattern(pattern, 0, data);
      FillWritePattern(read_results[index][0], 0, std::span(data).first(kHalfBlockSize));
      operation.observations = {Observation::Make(0, data)};
      operation.may_be_refused_read = random.DrawChance(0.5);
    }
    const bool is_valid = HasValidOrder(operations, read_results);
    ASSERT_EQ(!FindLinearizabilityViolation(0, operations), is_valid) << history_index;
    valid_count += is_valid ? 1 : 0;
  }
  EXPECT_GT(std::min(valid_count, kHistoryCount - valid_count), kHistoryCount / 4);
}

class IndeterminateWriteTest : public HistoryTest, public ::testing::WithParamInterface<bool> {};

TEST_P(IndeterminateWriteTest, MayOrMayNotTakeEffectButMustNotFlip) {
  const RequestId id = BeginWrite(first_);
  history_.AbandonRequest(id);
  const auto second = ForceSecondGateway();
  Read(second, GetParam() ? id : 0);
  EXPECT_EQ(GetViolation(), "");
  Read(second, GetParam() ? 0 : id);
  EXPECT_THAT(GetViolation(), HasSubstr("not linearizable"));
}

INSTANTIATE_TEST_SUITE_P(FirstReadSeesIt, IndeterminateWriteTest, ::testing::Bool());

TEST_F(HistoryTest, RejectsEffectOfRefusedWrite) {
  history_.AllowError(StatusCode::kResourceExhausted);
  const RequestId id = BeginWrite(first_);
  history_.EndRequest(id, absl::ResourceExhaustedError("full"));
  EXPECT_EQ(GetViolation(), "");
  Read(first_, id);
  EXPECT_THAT(GetViolation(), HasSubstr("not linearizable"));
}

TEST_F(HistoryTest, RejectsLackOfSpaceWhileTheWritesInFlightFit) {
  history_.AllowLackOfSpace([] { return 2 * kBlockSize; });
  const RequestId concurrent_id = BeginWrite(first_, kBlockSize);
  history_.EndRequest(BeginWrite(first_), absl::ResourceExhaustedError("full"));
  history_.EndRequest(concurrent_id, Status());
  EXPECT_EQ(GetViolation(), "");
  history_.EndRequest(BeginWrite(first_), absl::ResourceExhaustedError("full"));
  EXPECT_THAT(GetViolation(), HasSubstr("unexpected error"));
}

TEST_F(HistoryTest, RejectsHoleOverData) {
  Write(first_, kBlockSize);
  const auto report_hole = [&](uint64_t length) {
    history_.EndExtentsRequest(history_.BeginRequest(first_, {RequestKind::kGetExtents, 0, kMiB}),
                               std::vector<DiskExtent>{{length, false}});
  };
  report_hole(kBlockSize);
  EXPECT_EQ(GetViolation(), "");
  report_hole(kMiB);
  EXPECT_THAT(GetViolation(), HasSubstr("block 1 of disk"));
}

TEST_F(HistoryTest, RejectsWriteOfForcedOutGateway) {
  const RequestId earlier = BeginWrite(first_);
  ForceSecondGateway();
  history_.EndRequest(earlier, Status());
  history_.EndRequest(BeginWrite(first_), absl::AbortedError("deposed"));
  EXPECT_EQ(GetViolation(), "");
  Write(first_);
  EXPECT_THAT(GetViolation(), HasSubstr("P3"));
}

TEST_F(HistoryTest, RejectsStaleReadOfForcedOutGateway) {
  Write(ForceSecondGateway());
  Read(first_, 0);
  EXPECT_THAT(GetViolation(), HasSubstr("not linearizable"));
}

TEST_F(HistoryTest, RejectsAbortOnExclusiveAttachment) {
  history_.EndRequest(BeginWrite(first_), absl::AbortedError("deposed"));
  EXPECT_THAT(GetViolation(), HasSubstr("unexpected error ABORTED"));
}

TEST_F(HistoryTest, RejectsAbortedWriteOfASharedDiskWithoutACause) {
  CompleteAdmin(MakeAttach("second"));
  MarkCovered("client.unresolved_write");
  history_.EndRequest(BeginWrite(first_), absl::AbortedError("deposed"));
  EXPECT_THAT(GetViolation(), HasSubstr("unexpected error ABORTED"));
}

TEST_F(HistoryTest, RejectsAbortOnceADiskIsExclusiveAgain) {
  CompleteAdmin(MakeAttach("second"));
  const RequestId id = BeginWrite(first_);
  CompleteAdmin(MakeAttach("first", /*force=*/true));
  MarkCovered("client.unresolved_write");
  history_.EndRequest(id, absl::AbortedError("deposed"));
  EXPECT_EQ(GetViolation(), "");
  history_.EndRequest(BeginWrite(first_), absl::AbortedError("deposed"));
  EXPECT_THAT(GetViolation(), HasSubstr("unexpected error ABORTED"));
}

TEST_F(HistoryTest, AcceptsAbortedReadOfASharedDiskOnlyBehindAWrite) {
  CompleteAdmin(MakeAttach("second"));
  const RequestId write = BeginWrite(first_);
  const RequestId read = history_.BeginRequest(first_, {});
  MarkCovered("client.unresolved_write");
  history_.EndRequest(write, absl::AbortedError("deposed"));
  history_.EndRequest(read, absl::AbortedError("deposed"));
  EXPECT_EQ(GetViolation(), "");
  BeginWrite(first_, kBlockSize);
  history_.EndRequest(history_.BeginRequest(first_, {}), absl::AbortedError("deposed"));
  EXPECT_THAT(GetViolation(), HasSubstr("unexpected error ABORTED"));
}

TEST_F(HistoryTest, AcceptsAbortDuringReattachmentButNotAfterIt) {
  ForceSecondGateway();
  pb::AdminRequest detach;
  detach.mutable_detach_disk()->set_name("disk");
  detach.mutable_detach_disk()->set_gateway("second");
  CompleteAdmin(detach);
  const auto abort_write = [&] {
    history_.EndRequest(BeginWrite(history_.OpenSession("first", "disk")),
                        absl::AbortedError("detached"));
  };
  history_.BeginAdminRequest(MakeAttach("first"));
  abort_write();
  history_.EndAdminRequest(MakeAttach("first"), Status());
  EXPECT_EQ(GetViolation(), "");
  abort_write();
  EXPECT_THAT(GetViolation(), HasSubstr("unexpected error ABORTED"));
}

TEST_F(HistoryTest, RejectsDataLossUnlessAllowed) {
  history_.EndRequest(history_.BeginRequest(first_, {}), absl::DataLossError("no copy"));
  EXPECT_THAT(GetViolation(), HasSubstr("unexpected error DATA_LOSS"));
}

TEST_F(HistoryTest, RejectsSnapshotWithLaterWrite) {
  const RequestId earlier = Write(first_);
  CompleteAdmin(MakeSnapshot());
  const RequestId later = Write(first_);
  ReadSnapshot(earlier);
  EXPECT_EQ(GetViolation(), "");
  ReadSnapshot(later);
  EXPECT_THAT(GetViolation(), HasSubstr("P5"));
}

TEST_F(HistoryTest, RejectsSnapshotWithoutEarlierWrite) {
  Write(first_);
  CompleteAdmin(MakeSnapshot());
  ReadSnapshot(0);
  EXPECT_THAT(GetViolation(), HasSubstr("P5"));
}

TEST_F(HistoryTest, RejectsSnapshotThatIsNotOneCut) {
  history_.BeginAdminRequest(MakeSnapshot());
  Write(first_);
  const RequestId second_write = Write(first_, kBlockSize);
  history_.EndAdminRequest(MakeSnapshot(), Status());
  ReadSnapshot(0);
  EXPECT_EQ(GetViolation(), "");
  ReadSnapshot(second_write, kBlockSize);
  EXPECT_THAT(GetViolation(), HasSubstr("P5"));
}

TEST_F(HistoryTest, RejectsSnapshotThatIsNotAPrefixOfTheAcknowledgements) {
  history_.BeginAdminRequest(MakeSnapshot());
  const RequestId slow_write = BeginWrite(first_);
  Write(first_, kBlockSize);
  history_.EndRequest(slow_write, Status());
  history_.EndAdminRequest(MakeSnapshot(), Status());
  ReadSnapshot(slow_write);
  EXPECT_EQ(GetViolation(), "");
  ReadSnapshot(0, kBlockSize);
  EXPECT_THAT(GetViolation(), HasSubstr("P5"));
}

}  // namespace
}  // namespace petal
