#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <functional>
#include <optional>
#include <utility>

#include "runtime/files.h"
#include "simulation/environment/simulated_process.h"
#include "support/uring_fixture.h"
#include "support/virtio_guest.h"

namespace petal::vhost_user {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kSize = 36 * kMiB;
constexpr GuestBuffer::Range kData{VirtioGuest::kDataAddress, kBlockSize};

FileDescriptor DuplicateFile(const FileDescriptor& file) { return FileDescriptor(dup(file.Get())); }

class VirtioBlockDeviceTest : public testing::Test {
 protected:
  VirtioBlockDeviceTest() { guest.StartDevice(); }

  void Publish(uint16_t head, uint32_t queue = 0) {
    guest.PublishRequest(head, queue);
    guest.device->KickQueue(queue);
    simulation.RunFor(1ms);
  }

  uint8_t Execute(uint32_t type, uint64_t sector, GuestBuffer::Range data = kData,
                  uint16_t head = 0) {
    guest.PrepareRequest(head, type, sector, data);
    Publish(head);
    return guest.GetStatus(head);
  }

  uint8_t ExecuteZeroing(uint32_t type, virtio_blk_discard_write_zeroes range) {
    guest.GetObject<virtio_blk_discard_write_zeroes>(kData.address) = range;
    return Execute(type, 0, {kData.address, sizeof(range)});
  }

  void StopQueues() {
    for (const uint32_t queue : {0, 1}) guest.device->StopQueue(queue);
    simulation.RunFor(1ms);
  }

  // Starts the device as a new QEMU does, before the guest runs in it.
  void StartDestination() {
    guest.ClearInflightTables();
    guest.marks = &destination_marks.emplace(DuplicateFile(guest.file));
    guest.StartDevice();
    guest.marks = nullptr;
  }

  void WrapUsedIndexToZero() {
    do {
      ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0, {kData.address, 512}), VIRTIO_BLK_S_OK);
    } while (guest.GetUsedRing().GetIndex().load() != 0);
  }

  ByteSpan StartLogging() {
    auto log = SharedMemory::Map(SharedMemory::CreateFile(8).value(), 0, 8).value();
    const ByteSpan bitmap = log->GetBytes();
    guest.memory.SetLog(std::move(log));
    return bitmap;
  }

  void ResetDevice() {
    StopQueues();
    std::ranges::fill(guest.GetBytes().first(kData.address), 0);
    guest.stopped_indexes.clear();
    guest.ClearInflightTables();
    for (const uint32_t queue : {0, 1}) guest.StartQueue(queue);
  }

  // The write at head 0 stays in flight, and the later read at head 3 completes.
  void CompleteOutOfOrder() {
    disk.failure = absl::ResourceExhaustedError("full");
    disk.failing_offset = 0;
    guest.GetBytes()[kData.address] = 'w';
    ASSERT_EQ(Execute(VIRTIO_BLK_T_OUT, 0), VirtioGuest::kNoStatus);
    ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 8, {kMiB, kBlockSize}, 3), VIRTIO_BLK_S_OK);
    disk.failing_offset.reset();
  }

  std::vector<uint32_t> ListUsedHeads() const {
    const UsedRing ring = guest.GetUsedRing();
    std::vector<uint32_t> heads(ring.GetIndex());
    for (size_t index = 0; index < heads.size(); ++index) heads[index] = ring.GetEntry(index).id;
    return heads;
  }

  Simulation simulation{1};
  SimulatedProcess process{simulation, "gateway"};
  VirtioGuest guest{process, kSize, kSize};
  MemoryDisk& disk = *guest.disk;
  std::optional<GuestMarks> destination_marks;
};

TEST_F(VirtioBlockDeviceTest, TransfersAcrossRegionsAndAboveTheDisksTransferLimit) {
  constexpr GuestBuffer::Range kLongData{kMiB + 1, 33 * kMiB};
  const MutableByteSpan buffer = guest.GetBytes().subspan(kLongData.address, kLongData.length);
  const std::string expected = MakeRandomBytes(buffer.size(), 1);
  std::memcpy(buffer.data(), expected.data(), buffer.size());
  ASSERT_EQ(Execute(VIRTIO_BLK_T_OUT, 1, kLongData), VIRTIO_BLK_S_OK);
  EXPECT_TRUE(disk.contents.substr(kSectorSize, buffer.size()) == expected);
  std::memset(buffer.data(), 0, buffer.size());
  ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 1, kLongData), VIRTIO_BLK_S_OK);
  EXPECT_TRUE(AsStringView(buffer) == expected);
  EXPECT_EQ(uint32_t{guest.GetUsedRing().GetEntry(0).len}, 1);
  EXPECT_EQ(uint32_t{guest.GetUsedRing().GetEntry(1).len}, buffer.size() + 1);
}

TEST_F(VirtioBlockDeviceTest, AnswersInvalidRequestsWithAnErrorAndContinues) {
  EXPECT_EQ(Execute(VIRTIO_BLK_T_OUT, kSize / kSectorSize - 1), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(Execute(VIRTIO_BLK_T_OUT, uint64_t{1} << 55), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(Execute(VIRTIO_BLK_T_OUT, 0, {kData.address, 100}), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(Execute(VIRTIO_BLK_T_OUT, 0, {kSize - 1, kBlockSize}), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(Execute(VIRTIO_BLK_T_IN, 0, {~uint64_t{0}, kBlockSize}), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(Execute(VIRTIO_BLK_T_SCSI_CMD, 0), VIRTIO_BLK_S_UNSUPP);
  EXPECT_EQ(ExecuteZeroing(VIRTIO_BLK_T_DISCARD, {0, 8, 1}), VIRTIO_BLK_S_UNSUPP);
  EXPECT_EQ(ExecuteZeroing(VIRTIO_BLK_T_WRITE_ZEROES, {0, ~0U, 0}), VIRTIO_BLK_S_IOERR);
  disk.is_read_only = true;
  EXPECT_EQ(Execute(VIRTIO_BLK_T_OUT, 0), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(ExecuteZeroing(VIRTIO_BLK_T_DISCARD, {0, 8, 0}), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(disk.write_count, 0);
  disk.failing_offset = 0;
  EXPECT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(Execute(VIRTIO_BLK_T_IN, 8), VIRTIO_BLK_S_OK);
  EXPECT_EQ(Execute(VIRTIO_BLK_T_FLUSH, 0, {}), VIRTIO_BLK_S_OK);
}

TEST_F(VirtioBlockDeviceTest, InvalidChainFailsTheDeviceUntilAReset) {
  const std::vector<std::function<void()>> corruptions = {
      [&] { guest.GetDescriptor(1).next = 0; },
      [&] { guest.GetDescriptor(1).next = VirtioGuest::kQueueSize; },
      [&] { guest.GetDescriptor(0).flags |= VRING_DESC_F_WRITE; },
      [&] { guest.GetDescriptor(2).len = 0; },
      [&] {
        guest.GetDescriptor(0) = {0, 48, VRING_DESC_F_INDIRECT, 0};
      },
      [&] {
        guest.GetDescriptor(0) = {kSize, 48, VRING_DESC_F_INDIRECT, 0};
      },
      [&] { guest.GetAvailableRing().GetIndex() = VirtioGuest::kQueueSize; }};
  for (const auto& corrupt_request : corruptions) {
    guest.PrepareRequest(0, VIRTIO_BLK_T_OUT, 0, kData);
    corrupt_request();
    Publish(0);
    EXPECT_EQ(Execute(VIRTIO_BLK_T_OUT, 0, kData, 3), VirtioGuest::kNoStatus);
    EXPECT_EQ(disk.write_count, 0);
    ResetDevice();
  }
  EXPECT_EQ(Execute(VIRTIO_BLK_T_OUT, 0), VIRTIO_BLK_S_OK);
}

TEST_F(VirtioBlockDeviceTest, WriteWaitsForFreeSpace) {
  CompleteOutOfOrder();
  simulation.RunFor(1s);
  EXPECT_EQ(guest.GetStatus(0), VIRTIO_BLK_S_OK);
  EXPECT_EQ(disk.contents[0], 'w');
}

TEST_F(VirtioBlockDeviceTest, WriteThatWaitsForSpaceDelaysNeitherReadsNorAPause) {
  guest.StartDevice({.max_request_count = 1, .max_buffer_bytes = 1});
  CompleteOutOfOrder();
  disk.failing_offset = 0;
  StopQueues();
  ASSERT_FALSE(guest.device->HasStartedQueues());
  EXPECT_EQ(guest.GetStatus(0), VirtioGuest::kNoStatus);
  disk.failing_offset.reset();
  guest.StartQueue(0);
  simulation.RunFor(1ms);
  EXPECT_EQ(guest.GetStatus(0), VIRTIO_BLK_S_OK);
}

TEST_F(VirtioBlockDeviceTest, PauseDuringAMigrationKeepsAWriteThatWaitsForSpace) {
  CompleteOutOfOrder();
  disk.failing_offset = 0;
  StartLogging();
  StopQueues();
  disk.failing_offset.reset();
  guest.StartQueue(0);
  simulation.RunFor(1s);
  EXPECT_EQ(guest.GetStatus(0), VIRTIO_BLK_S_OK);
}

TEST_F(VirtioBlockDeviceTest, DestinationRepeatsAWriteThatWaitedForSpaceAlsoAfterACrash) {
  CompleteOutOfOrder();
  disk.failing_offset = 0;
  StopQueues();
  guest.ClearInflightTables();
  guest.StartDevice();
  simulation.RunFor(1s);
  ASSERT_TRUE(guest.device->GetFailure().ok());
  guest.follows_reconnection = true;
  guest.StartDevice();
  disk.failing_offset.reset();
  simulation.RunFor(1s);
  EXPECT_THAT(ListUsedHeads(), ElementsAre(3, 0));
  EXPECT_EQ(disk.contents[0], 'w');
}

// QEMU replaces the base by the used index if the back end dies during a start.
TEST_F(VirtioBlockDeviceTest, DestinationThatHasLostItsBaseRepeatsNoCompletedRequest) {
  CompleteOutOfOrder();
  disk.failing_offset = 0;
  StopQueues();
  disk.failing_offset.reset();
  guest.ClearInflightTables();
  guest.stopped_indexes.clear();
  guest.follows_reconnection = true;
  guest.StartDevice();
  simulation.RunFor(1s);
  EXPECT_THAT(ListUsedHeads(), ElementsAre(3, 0));
}

TEST_F(VirtioBlockDeviceTest, KnownBugIdleGuestGetsItsMigratedWriteAfterAReconnection) {
  CompleteOutOfOrder();
  disk.failing_offset = 0;
  StopQueues();
  disk.failing_offset.reset();
  guest.ClearInflightTables();
  guest.follows_reconnection = true;
  guest.StartDevice();
  simulation.RunFor(5s);
  ASSERT_TRUE(guest.device->GetFailure().ok());
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(guest.GetStatus(0), VirtioGuest::kNoStatus), "GetStatus");
}

TEST_F(VirtioBlockDeviceTest, DestinationRepeatsTheFirstWritesOfAQueue) {
  disk.failure = absl::ResourceExhaustedError("full");
  disk.failing_offset = 0;
  for (const uint16_t head : {6, 3}) Execute(VIRTIO_BLK_T_OUT, 0, kData, head);
  StartLogging();
  StopQueues();
  disk.failing_offset.reset();
  guest.ClearInflightTables();
  guest.StartDevice();
  simulation.RunFor(1s);
  EXPECT_THAT(ListUsedHeads(), ElementsAre(3, 6));
  for (const uint16_t head : {3, 6}) EXPECT_EQ(guest.GetStatus(head), VIRTIO_BLK_S_OK);
}

TEST_F(VirtioBlockDeviceTest, ReconnectionRepeatsARecordedWriteOnlyOnceTheGuestRuns) {
  CompleteOutOfOrder();
  disk.failing_offset = 0;
  StopQueues();
  disk.failing_offset.reset();
  guest.follows_reconnection = true;
  for (int start_count = 0; start_count < 2; ++start_count) {
    guest.StartDevice();
    simulation.RunFor(5s);
    ASSERT_EQ(disk.contents[0], 0);
    EXPECT_TRUE(guest.device->HasSuspendedChains());
  }
  ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 8, {kMiB, kBlockSize}, 3), VIRTIO_BLK_S_OK);
  simulation.RunFor(1s);
  EXPECT_THAT(ListUsedHeads(), ElementsAre(3, 3, 0));
  EXPECT_EQ(disk.contents[0], 'w');
}

TEST_F(VirtioBlockDeviceTest, NextBackEndRepeatsExactlyTheRequestsInFlight) {
  CompleteOutOfOrder();
  guest.PrepareRequest(6, VIRTIO_BLK_T_IN, 0, {kMiB, kBlockSize});
  guest.PublishRequest(6);
  guest.StartDevice();
  simulation.RunFor(1s);
  EXPECT_THAT(ListUsedHeads(), ElementsAre(3, 0, 6));
  EXPECT_EQ(guest.GetBytes()[kMiB], 'w');
}

TEST_F(VirtioBlockDeviceTest, CrashDuringACompletionNeitherLosesNorRepeatsIt) {
  InflightTable table(guest.inflight_bytes.data(), VirtioGuest::kQueueSize);
  for (const uint16_t head : {9, 2, 5}) table.AddRequest(head);
  table.BeginCompletion(2);
  EXPECT_THAT(table.Recover(/*used_index=*/0).value(), ElementsAre(9, 2, 5));
  EXPECT_THAT(table.Recover(/*used_index=*/1).value(), ElementsAre(9, 5));
  EXPECT_FALSE(table.Recover(/*used_index=*/3).ok());
}

TEST_F(VirtioBlockDeviceTest, StopWaitsForEveryRequestAndADestinationContinues) {
  CompleteOutOfOrder();
  guest.PublishRequest(3);
  StartLogging();
  disk.SetStalled(true);
  StopQueues();
  EXPECT_FALSE(guest.stopped_indexes.contains(0));
  disk.SetStalled(false);
  simulation.RunFor(1s);
  EXPECT_EQ(guest.stopped_indexes.at(0), 3);
  guest.ClearInflightTables();
  guest.StartDevice();
  EXPECT_EQ(Execute(VIRTIO_BLK_T_IN, 0, kData, 6), VIRTIO_BLK_S_OK);
  EXPECT_THAT(ListUsedHeads(), ElementsAre(3, 0, 3, 6));
}

TEST_F(VirtioBlockDeviceTest, DestinationRefusesAQueueThatWasNotStopped) {
  CompleteOutOfOrder();
  guest.device->Close();
  guest.ClearInflightTables();
  guest.StartDevice();
  simulation.RunFor(1s);
  EXPECT_THAT(ListUsedHeads(), ElementsAre(3));
}

TEST_F(VirtioBlockDeviceTest, DestinationRefusesADeviceWhoseUnusedQueueWasNotStopped) {
  ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
  guest.device->StopQueue(0);
  simulation.RunFor(1s);
  ASSERT_TRUE(guest.stopped_indexes.contains(0));
  guest.ClearInflightTables();
  guest.StartDevice();
  EXPECT_TRUE(absl::IsDataLoss(guest.device->GetFailure()));
}

TEST_F(VirtioBlockDeviceTest, KnownBugLostPagesAreMissedAfterACrashBeforeTheLastReply) {
  ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
  StopQueues();
  // Without a reply, QEMU takes the used index as the base and discards the dirty log.
  ASSERT_EQ(std::exchange(guest.stopped_indexes, {}).size(), VirtioGuest::kQueueCount);
  StartDestination();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(absl::IsDataLoss(guest.device->GetFailure())), "IsDataLoss");
}

TEST_F(VirtioBlockDeviceTest, KnownBugLostPagesAreMissedIfOnlyAnUnusedDeviceWasNotStopped) {
  GuestMarks other_device_marks(DuplicateFile(guest.file));
  ASSERT_TRUE(other_device_marks.AddMarks(/*has_stop_mark=*/true, /*has_idle_mark=*/false));
  StartDestination();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(absl::IsDataLoss(guest.device->GetFailure())), "IsDataLoss");
}

TEST_F(VirtioBlockDeviceTest, SourceRepeatsADeferredWriteAfterACrashBetweenTwoQueueStops) {
  CompleteOutOfOrder();
  guest.device->StopQueue(0);
  simulation.RunFor(1s);
  ASSERT_THAT(ListUsedHeads(), ElementsAre(3));
  guest.StartDevice();
  simulation.RunFor(1s);
  EXPECT_THAT(ListUsedHeads(), ElementsAre(3, 0));
}

TEST_F(VirtioBlockDeviceTest, QueueWhoseUsedIndexWrappedToZeroNeedsAndGetsAStopMark) {
  WrapUsedIndexToZero();
  for (int migration_count = 0; migration_count < 2; ++migration_count) {
    StopQueues();
    StartDestination();
    EXPECT_TRUE(guest.device->GetFailure().ok());
  }
  StartDestination();
  EXPECT_TRUE(absl::IsDataLoss(guest.device->GetFailure()));
}

TEST_F(VirtioBlockDeviceTest, ResetThatKeepsOldUsedEntriesNeedsNoStopMark) {
  guest.GetUsedRing().GetEntry(VirtioGuest::kQueueSize - 1).len = 1;
  guest.ClearInflightTables();
  guest.StartDevice();
  EXPECT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
}

TEST_F(VirtioBlockDeviceTest, StopWritesNothingToZeroedRingsAfterTheUsedIndexWrappedToZero) {
  WrapUsedIndexToZero();
  const MutableByteSpan rings = guest.GetBytes().first(kData.address);
  std::ranges::fill(rings, 0);
  StopQueues();
  EXPECT_EQ(std::ranges::max(rings), 0);
}

TEST_F(VirtioBlockDeviceTest, WithoutEventIndexNothingIsWrittenBehindTheUsedRing) {
  constexpr uint16_t kGuestVariable = 0x1234;
  guest.uses_event_index = false;
  guest.GetUsedRing().GetEventIndex() = kGuestVariable;
  for (int migration_count = 0; migration_count < 3; ++migration_count) {
    guest.ClearInflightTables();
    guest.StartDevice();
    EXPECT_EQ(guest.GetUsedRing().GetFlags().load(), 0);
    EXPECT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
    StopQueues();
    EXPECT_EQ(guest.GetUsedRing().GetEventIndex().load(), kGuestVariable);
  }
  guest.StartDevice();
  guest.ClearInflightTables();
  guest.StartDevice();
  EXPECT_TRUE(absl::IsDataLoss(guest.device->GetFailure()));
}

TEST_F(VirtioBlockDeviceTest, AcceptsTheStopMarkOfRelease04WithoutEventIndex) {
  ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
  StopQueues();
  guest.uses_event_index = false;
  guest.ClearInflightTables();
  guest.StartDevice();
  EXPECT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
}

TEST_F(VirtioBlockDeviceTest, StopWritesNothingToRingsWhoseMemoryTheGuestHasReused) {
  ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
  const MutableByteSpan rings = guest.GetBytes().first(kData.address);
  std::ranges::fill(rings, 0);
  guest.GetAvailableRing().GetIndex() = 1;
  const std::string expected(AsStringView(rings));
  StopQueues();
  EXPECT_TRUE(AsStringView(rings) == expected);
}

TEST_F(VirtioBlockDeviceTest, GuestThatIsPausedAtAReconnectionCanBeSavedWithoutAStop) {
  CompleteOutOfOrder();
  for (int connection_count = 0; connection_count < 2; ++connection_count) {
    guest.StartDevice();
    guest.device->WatchForPausedGuest();
    simulation.RunFor(5s);
    EXPECT_EQ(guest.outdated_base_count, 1);
  }
  guest.ClearInflightTables();
  guest.StartDevice();
  EXPECT_EQ(Execute(VIRTIO_BLK_T_IN, 0, kData, 6), VIRTIO_BLK_S_OK);
  EXPECT_THAT(ListUsedHeads(), ElementsAre(3, 0, 6));
}

TEST_F(VirtioBlockDeviceTest, KnownBugWaitingWriteIsSavedWithoutAStop) {
  CompleteOutOfOrder();
  disk.failing_offset = 0;
  guest.StartDevice();
  guest.device->WatchForPausedGuest();
  simulation.RunFor(5s);
  guest.ClearInflightTables();
  guest.StartDevice();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(absl::IsDataLoss(guest.device->GetFailure())), "IsDataLoss");
}

TEST_F(VirtioBlockDeviceTest, RequestWithoutAKickEndsTheWatchForAPausedGuest) {
  for (const bool uses_event_index : {true, false}) {
    guest.uses_event_index = uses_event_index;
    ResetDevice();
    ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
    guest.StartDevice();
    guest.device->WatchForPausedGuest();
    simulation.RunFor(5s);
    guest.PrepareRequest(0, VIRTIO_BLK_T_IN, 0, kData, /*queue=*/1);
    guest.PublishRequest(0, /*queue=*/1);
    simulation.RunFor(50ms);
    EXPECT_EQ(guest.GetStatus(0, /*queue=*/1), VIRTIO_BLK_S_OK);
    simulation.RunFor(5s);
    EXPECT_EQ(guest.outdated_base_count, 0);
    guest.ClearInflightTables();
    guest.StartDevice();
    EXPECT_TRUE(absl::IsDataLoss(guest.device->GetFailure()));
  }
}

TEST_F(VirtioBlockDeviceTest, DestinationRefusesARequestThatFollowedTheIdleMark) {
  for (const uint32_t queue : {0, 1}) {
    ResetDevice();
    ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
    guest.StartDevice();
    guest.device->WatchForPausedGuest();
    simulation.RunFor(1s);
    guest.PrepareRequest(0, VIRTIO_BLK_T_OUT, 0, kData, queue);
    guest.PublishRequest(0, queue);
    guest.ClearInflightTables();
    guest.StartDevice();
    simulation.RunFor(1s);
    EXPECT_TRUE(absl::IsDataLoss(guest.device->GetFailure()));
    EXPECT_EQ(disk.write_count, 0);
  }
}

TEST_F(VirtioBlockDeviceTest, DestinationServesARequestThatPrecedesItsStart) {
  ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
  StopQueues();
  guest.PublishRequest(0);
  guest.ClearInflightTables();
  guest.StartDevice();
  simulation.RunFor(1s);
  EXPECT_THAT(ListUsedHeads(), ElementsAre(0, 0));
}

TEST_F(VirtioBlockDeviceTest, DestinationRefusesAStoppedDeviceBesideOneWithAnIdleMark) {
  ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
  const FileDescriptor memory_file = SharedMemory::CreateFile(kBlockSize).value();
  for (const bool is_other_device_idle : {false, true}) {
    GuestMarks other_marks(DuplicateFile(memory_file));
    other_marks.AddMarks(!is_other_device_idle, is_other_device_idle);
    GuestMarks marks(DuplicateFile(memory_file));
    guest.device->StopQueue(0);
    if (guest.device->IsStarted(1)) guest.device->StopQueue(1);
    simulation.RunFor(1s);
    guest.device->StartQueue(
        {VirtioGuest::kQueueSize, /*base=*/1, guest.GetRingAddress(0), /*uses_event_index=*/true},
        {}, &marks);
    EXPECT_EQ(absl::IsDataLoss(guest.device->GetFailure()), is_other_device_idle);
  }
}

// The other device's gateway was running at the pause, and this one's returned after it.
TEST_F(VirtioBlockDeviceTest, KnownBugPausedVmWithBothMarksIsRefused) {
  ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
  guest.StartDevice();
  guest.device->WatchForPausedGuest();
  simulation.RunFor(5s);
  GuestMarks other_device_marks(DuplicateFile(guest.file));
  ASSERT_TRUE(other_device_marks.AddMarks(/*has_stop_mark=*/true, /*has_idle_mark=*/false));
  StartDestination();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(absl::IsDataLoss(guest.device->GetFailure())), "IsDataLoss");
}

// An earlier release paused the VM before its migration, with a write that lacked space.
TEST_F(VirtioBlockDeviceTest, DestinationTakesABaseBeyondTheUsedIndexForAnIncompleteState) {
  ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
  StopQueues();
  guest.device->StartQueue({VirtioGuest::kQueueSize, /*base=*/2, guest.GetRingAddress(0)}, {});
  EXPECT_TRUE(absl::IsDataLoss(guest.device->GetFailure()));
}

TEST_F(VirtioBlockDeviceTest, DestinationTakesABaseThatWrappedToZeroForAnIncompleteState) {
  ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
  StopQueues();
  guest.GetUsedRing().GetIndex() = UINT16_MAX;
  GuestMarks marks(DuplicateFile(guest.file));
  guest.device->StartQueue({VirtioGuest::kQueueSize, /*base=*/0, guest.GetRingAddress(0)}, {},
                           &marks);
  EXPECT_TRUE(absl::IsDataLoss(guest.device->GetFailure()));
}

TEST_F(VirtioBlockDeviceTest, ReconnectionDuringAMigrationSetsNoStopMark) {
  CompleteOutOfOrder();
  StartLogging();
  guest.StartDevice();
  guest.device->WatchForPausedGuest();
  simulation.RunFor(5s);
  guest.ClearInflightTables();
  guest.StartDevice();
  EXPECT_TRUE(absl::IsDataLoss(guest.device->GetFailure()));
}

TEST_F(VirtioBlockDeviceTest, ClosedDeviceWritesNoGuestMemory) {
  disk.contents[0] = 'r';
  disk.SetStalled(true);
  Execute(VIRTIO_BLK_T_IN, 0);
  guest.device->Close();
  EXPECT_FALSE(guest.device->IsIdle());
  disk.SetStalled(false);
  simulation.RunFor(1ms);
  EXPECT_TRUE(guest.device->IsIdle());
  EXPECT_EQ(guest.GetBytes()[kData.address], 0);
  EXPECT_THAT(ListUsedHeads(), IsEmpty());
}

TEST_F(VirtioBlockDeviceTest, QueuesShareTheMemoryLimit) {
  guest.StartDevice({.max_buffer_bytes = 2 * kBlockSize});
  disk.SetStalled(true);
  for (const uint32_t queue : {0, 1}) {
    for (const uint16_t head : {0, 3, 6}) {
      guest.PrepareRequest(head, VIRTIO_BLK_T_OUT, 0, kData, queue);
      Publish(head, queue);
    }
  }
  EXPECT_EQ(disk.GetPendingCount(), 2);
  disk.SetStalled(false);
  simulation.RunFor(1ms);
  EXPECT_EQ(disk.write_count, 6);
}

TEST_F(VirtioBlockDeviceTest, InterruptsOnlyWhenTheGuestExpectsIt) {
  guest.GetAvailableRing().GetEventIndex() = 1;
  for (const int expected_count : {0, 1, 1}) {
    Execute(VIRTIO_BLK_T_IN, 0);
    EXPECT_EQ(guest.interrupt_count, expected_count);
  }
  EXPECT_EQ(guest.GetUsedRing().GetEventIndex().load(), 3);
}

TEST_F(VirtioBlockDeviceTest, LogsThePagesOfDataStatusAndUsedRing) {
  const ByteSpan bitmap = StartLogging();
  guest.PrepareRequest(0, VIRTIO_BLK_T_IN, 0, {7 * kLogPageSize + 1, 2 * kLogPageSize});
  guest.GetDescriptor(2).addr = 4 * kLogPageSize;
  Publish(0);
  EXPECT_EQ(LoadStruct<uint64_t>(bitmap), 0b11'1001'0001);
}

TEST(GuestMarksTest, AnotherProcessSeesOnlyTheMarksOfTheSameMemoryFile) {
  for (const bool has_stop_mark : {false, true}) {
    const FileDescriptor memory_file = SharedMemory::CreateFile(kBlockSize).value();
    GuestMarks marks(DuplicateFile(memory_file));
    const pid_t child_pid = fork();
    if (child_pid == 0) _exit(marks.AddMarks(has_stop_mark, !has_stop_mark) ? 0 : 1);
    int exit_status = -1;
    ASSERT_EQ(waitpid(child_pid, &exit_status, 0), child_pid);
    ASSERT_EQ(exit_status, 0);
    EXPECT_FALSE(marks.AddMarks(!has_stop_mark, has_stop_mark));
    GuestMarks other_vm_marks(SharedMemory::CreateFile(kBlockSize).value());
    EXPECT_TRUE(other_vm_marks.AddMarks(!has_stop_mark, has_stop_mark));
  }
}

TEST(GuestMarksTest, KnownBugMarkOfAnotherQemuOnTheSameFileCounts) {
  const FileDescriptor memory_file = SharedMemory::CreateFile(kBlockSize).value();
  GuestMarks source_marks(DuplicateFile(memory_file));
  ASSERT_TRUE(source_marks.AddMarks(/*has_stop_mark=*/false, /*has_idle_mark=*/true));
  GuestMarks marks(OpenFile("/proc/self/fd/" + std::to_string(memory_file.Get()), O_RDWR).value());
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(marks.AddMarks(/*has_stop_mark=*/true, /*has_idle_mark=*/false)), "AddMarks");
}

TEST(GuestMemoryTest, TruncatedFileFailsTheAccess) {
  const FileDescriptor file(memfd_create("guest", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(file.Get(), kMiB), 0);
  GuestMemory memory;
  const MemoryRegion region{.size = kMiB};
  ASSERT_EQ(memory.SetRegions({&region, 1}, {&file, 1}), absl::OkStatus());
  GuestBuffer buffer;
  buffer.Append(0, 1);
  uint8_t byte = 0;
  EXPECT_TRUE(memory.Read(buffer, 0, {&byte, 1}));
  ASSERT_EQ(ftruncate(file.Get(), 0), 0);
  EXPECT_FALSE(memory.Read(buffer, 0, {&byte, 1}));
}

}  // namespace
}  // namespace petal::vhost_user
