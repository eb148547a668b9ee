#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <functional>
#include <utility>

#include "simulation/environment/simulated_process.h"
#include "support/uring_fixture.h"
#include "support/virtio_guest.h"

namespace petal::vhost_user {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kSize = 36 * kMiB;
constexpr GuestBuffer::Range kData{VirtioGuest::kDataAddress, kBlockSize};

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

  // Starts the device as the destination of a migration does, without the inflight tables.
  void ExpectDestinationRefusal() {
    guest.ClearInflightTables();
    guest.StartDevice();
    simulation.RunFor(1s);
    EXPECT_TRUE(absl::IsDataLoss(guest.device->GetFailure()));
  }

  void WrapUsedIndexToZero() {
    do {
      ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0, {kData.address, 512}), VIRTIO_BLK_S_OK);
    } while (guest.GetUsedRing().GetIndex().load() != 0);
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

TEST_F(VirtioBlockDeviceTest, StopWaitsForEveryRequestAndTheNextStartContinues) {
  CompleteOutOfOrder();
  guest.PublishRequest(3);
  disk.SetStalled(true);
  StopQueues();
  EXPECT_FALSE(guest.stopped_indexes.contains(0));
  disk.SetStalled(false);
  simulation.RunFor(1s);
  EXPECT_EQ(guest.stopped_indexes.at(0), 3);
  guest.StartDevice();
  EXPECT_EQ(Execute(VIRTIO_BLK_T_IN, 0, kData, 6), VIRTIO_BLK_S_OK);
  EXPECT_THAT(ListUsedHeads(), ElementsAre(3, 3, 0, 6));
}

TEST_F(VirtioBlockDeviceTest, DestinationRefusesAQueueThatWasNotStopped) {
  CompleteOutOfOrder();
  ExpectDestinationRefusal();
  EXPECT_THAT(ListUsedHeads(), ElementsAre(3));
  EXPECT_EQ(disk.contents[0], 0);
}

TEST_F(VirtioBlockDeviceTest, DestinationRefusesAUsedDeviceAfterAnyNumberOfQueueStops) {
  for (const uint32_t stopped_count : {0, 1, 2}) {
    ResetDevice();
    ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
    for (uint32_t queue = 0; queue < stopped_count; ++queue) guest.device->StopQueue(queue);
    simulation.RunFor(1s);
    ExpectDestinationRefusal();
  }
}

TEST_F(VirtioBlockDeviceTest, DestinationRefusesADeviceAfterACrashBeforeTheLastReply) {
  ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
  StopQueues();
  // Without a reply, QEMU takes the used index as the base.
  ASSERT_EQ(std::exchange(guest.stopped_indexes, {}).size(), VirtioGuest::kQueueCount);
  ExpectDestinationRefusal();
}

TEST_F(VirtioBlockDeviceTest, DestinationRefusesAQueueWhoseUsedIndexWrappedToZero) {
  WrapUsedIndexToZero();
  ExpectDestinationRefusal();
}

TEST_F(VirtioBlockDeviceTest, DestinationRefusesABaseBeyondTheUsedIndex) {
  guest.stopped_indexes[0] = 1;
  ExpectDestinationRefusal();
}

TEST_F(VirtioBlockDeviceTest, FrontEndWithoutInflightTablesResumesAfterAStop) {
  ASSERT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
  StopQueues();
  guest.device->StartQueue({VirtioGuest::kQueueSize, /*base=*/1, guest.GetRingAddress(0)}, {});
  EXPECT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
}

// As 0.5.0 leaves the rings of a paused VM.
TEST_F(VirtioBlockDeviceTest, StartEnablesKicksThatThePreviousBackEndSuppressed) {
  guest.GetUsedRing().GetFlags() = VRING_USED_F_NO_NOTIFY;
  guest.GetUsedRing().GetEventIndex() = 0x8000;
  guest.StartDevice();
  EXPECT_EQ(guest.GetUsedRing().GetFlags().load(), 0);
  EXPECT_EQ(guest.GetUsedRing().GetEventIndex().load(), 0);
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

TEST_F(VirtioBlockDeviceTest, ResetThatKeepsOldUsedEntriesIsAccepted) {
  StopQueues();
  guest.GetUsedRing().GetEntry(VirtioGuest::kQueueSize - 1).len = 1;
  guest.ClearInflightTables();
  guest.StartQueue(0);
  EXPECT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
}

TEST_F(VirtioBlockDeviceTest, WithoutEventIndexNothingIsWrittenBehindTheUsedRing) {
  constexpr uint16_t kGuestVariable = 0x1234;
  guest.uses_event_index = false;
  guest.GetUsedRing().GetEventIndex() = kGuestVariable;
  for (int start_count = 0; start_count < 3; ++start_count) {
    guest.StartDevice();
    EXPECT_EQ(guest.GetUsedRing().GetFlags().load(), 0);
    EXPECT_EQ(Execute(VIRTIO_BLK_T_IN, 0), VIRTIO_BLK_S_OK);
    StopQueues();
    EXPECT_EQ(guest.GetUsedRing().GetEventIndex().load(), kGuestVariable);
  }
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
