#include "storage/device_monitor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

#include "base/coverage.h"
#include "blockstore/block_buffer.h"
#include "blockstore/device_format.h"
#include "blockstore/index_loading.h"
#include "protocol/peer_probe.h"

namespace petal {
namespace {

constexpr uint64_t kTestReadCount = kTestBlockCount - 1;
constexpr int kMaxPendingTestCount = 16;
// A repair transfer without a budget may occupy a healthy device for this long.
constexpr Duration kBulkTransferTime = 1s;
constexpr Duration kReadTestInterval = 1s;
constexpr uint64_t kSampleBlockCount = 32;
// The lower indexes belong to BlobTable.
constexpr SegmentId kDataTestSegment{kReservedDiskId, std::numeric_limits<uint16_t>::max()};
// The second write extends past a local defect.
constexpr std::array<BlockRange, 2> kDataTestRanges = {{{0, 16}, {16, 256}}};

uint64_t CountErrors(const StoreStatistics& statistics) {
  return statistics.checksum_error_count + statistics.data_loss_count;
}

Status CheckCommitBlock(ByteSpan block) {
  const auto commit = LoadStruct<blockstore::Commit>(block);
  if (commit.magic == blockstore::kCommitMagic || commit.NeedsConfirmation())
    return absl::OkStatus();
  return absl::DataLossError("it returns no commit block");
}

}  // namespace

Task<Status> DeviceMonitor::TestCommitBlocks() {
  Status status;
  for (uint64_t location = blockstore::kSuperblockCount; location < blockstore::kFirstLogLocation;
       ++location) {
    // The device may outlive this task.
    const auto buffer = std::make_shared<blockstore::BlockBuffer>(1);
    Future<Status> read(context_.node.loop);
    device_.device->Read(
        location * kBlockSize, buffer->GetBlocks(0),
        [buffer, set_result = read.GetSetter()](const Status& result) { set_result(result); });
    status = co_await read;
    if (status.ok()) status = CheckCommitBlock(buffer->GetBlocks(0));
    if (status.ok()) co_return status;
  }
  // A new commit block ends the error if only those blocks were damaged.
  if (device_.store->GetHealth().ok()) properties_.Save();
  co_return status;
}

Task<bool> DeviceMonitor::HasIntactData() {
  BlockStore& store = *device_.store;
  const uint64_t interval = store.GetUsage().used_bytes / kBlockSize / kSampleBlockCount + 1;
  uint64_t record_index = interval / 2;
  const std::vector<SegmentId> segments = store.ListReplicas();
  for (const SegmentId segment : segments) {
    const uint64_t block_count = store.GetUsedBytes(segment) / kBlockSize;
    for (; record_index < block_count; record_index += interval) {
      BlockRange blocks{0, kSegmentBlockLimit};
      if (!store.IsIndexResident(segment, blocks)) {
        blocks.begin = store.FindRecordBounds(segment).end_block * record_index / block_count;
      } else if (record_index != 0) {
        blocks.begin =
            store.FindRangeEnd(segment, blocks, Tombstones::kHidingData, record_index).end;
      }
      if (blocks.GetCount() == 0) continue;
      const Status loaded =
          co_await LoadIndexPrefix(context_.node.loop, store, segment, blocks.begin);
      if (!loaded.ok()) continue;
      blocks.end = store.FindRangeEnd(segment, blocks, Tombstones::kHidingData, 1).end;
      Future<StatusOr<RecordSet>> read(context_.node.loop);
      store.ReadRecords(segment, {&blocks, 1}, Tombstones::kHidingData, read.GetSetter());
      const StatusOr<RecordSet> result = co_await read;
      if (result.ok() && !result->data.empty()) co_return true;
    }
    record_index -= block_count;
  }
  co_return false;
}

Task<Status> DeviceMonitor::TestDataArea() {
  // The new data alone could fall into a defect, whose blocks their repair has freed.
  const bool has_intact_data = co_await HasIntactData();
  if (has_intact_data) co_return absl::OkStatus();
  BlockStore& store = *device_.store;
  EventLoop& loop = context_.node.loop;
  for (const BlockRange& blocks : kDataTestRanges) {
    // The data of an earlier test must not match.
    std::vector<uint8_t> data(blocks.GetCount() * kBlockSize);
    const uint64_t nonce = loop.GetRandom();
    for (size_t offset = 0; offset < data.size(); offset += kBlockSize)
      std::ranges::copy(GetStructBytes(nonce), &data[offset]);
    // A full or failed store cannot be tested.
    if (!store.Write(kDataTestSegment, {}, blocks.begin, data).ok()) co_return absl::OkStatus();
    Future<Status> durable(loop);
    store.WaitDurable(durable.GetSetter());
    PETAL_CO_RETURN_IF_ERROR(co_await durable);
    Future<StatusOr<RecordSet>> read(loop);
    store.ReadRecords(kDataTestSegment, {&blocks, 1}, Tombstones::kHidingData, read.GetSetter());
    PETAL_CO_ASSIGN_OR_RETURN(const RecordSet result, co_await read);
    if (!result.data.empty()) co_return absl::OkStatus();
  }
  co_return absl::DataLossError("it returns none of the data that it has just stored");
}

Task<> DeviceMonitor::TestReads() {
  tested_error_count_ = CountErrors(statistics_);
  idle_read_->has_failed = false;
  Status status = co_await TestCommitBlocks();
  // An only copy stays in use whatever the result, and needs all of its device's time.
  if (status.ok() && !has_only_copy_()) {
    status = co_await TestDataArea();
    DeleteTestData();
  }
  read_error_ = status;
  co_await Sleep(context_.node.loop, kReadTestInterval);
}

void DeviceMonitor::DeleteTestData() {
  if (device_.store->GetUsedBytes(kDataTestSegment) != 0)
    device_.store->DeleteReplica(kDataTestSegment);
}

void DeviceMonitor::StartIdleRead() {
  if (idle_read_->time.has_value() || load_.GetOutstandingBytes() != 0) return;
  idle_read_->time = context_.node.loop.GetTime();
  const auto buffer = std::make_shared<blockstore::BlockBuffer>(1);
  device_.device->Read(blockstore::kSuperblockCount * kBlockSize, buffer->GetBlocks(0),
                       [buffer, read = idle_read_](const Status& status) {
                         read->time.reset();
                         read->has_failed =
                             !status.ok() || !CheckCommitBlock(buffer->GetBlocks(0)).ok();
                       });
}

void DeviceMonitor::CheckHealth() {
  const bool has_new_error =
      CountErrors(statistics_) != tested_error_count_ || idle_read_->has_failed;
  if ((has_new_error || !read_error_.ok()) && tasks_.GetTaskCount() == 0) tasks_.Spawn(TestReads());
  Status health = device_.store->GetHealth();
  const Duration timeout = context_.node.GetTiming().device_timeout;
  Duration age = device_.store->GetOldestOperationAge();
  if (std::optional<Time>& read_time = idle_read_->time; read_time.has_value()) {
    const Time now = context_.node.loop.GetTime();
    // Behind other operations that progress, the read is not overdue.
    if (health_.ok() && age != Duration::zero()) read_time = now;
    age = std::max(age, now - *read_time);
  }
  if (health.ok() && age > timeout) {
    health = device_.store->GetRetriedError();
    health.Update(absl::UnavailableError(
        fmt::format("a device operation has taken over {:g} s", ToSeconds(timeout))));
  }
  // Some blocks of an only copy may still be readable.
  if (health.ok() && !read_error_.ok() && !has_only_copy_()) {
    health = absl::UnavailableError("its reads fail: " + GetMessage(read_error_));
  }
  if (health.ok() == health_.ok()) return;
  health_ = health;
  if (health.ok()) {
    spdlog::info("device {} responds again", device_.label);
  } else {
    MarkCovered("storage.device_offline");
    spdlog::error("device {} is offline: {}", device_.label, GetMessage(health));
    on_offline_();
  }
  context_.request_heartbeat();
}

CallResult DeviceMonitor::MeasureQueue() const {
  if (context_.node.loop.GetTime() < load_.GetBulkTransferTime() + kBulkTransferTime)
    return absl::UnavailableError("repair is using the whole device");
  pb::Response response;
  response.set_queued_block_count(load_.GetOutstandingBytes() / kBlockSize +
                                  load_.GetRepairWindow(context_.node.loop.GetTime()));
  return response;
}

void DeviceMonitor::StartTest(StatusCallback on_done) {
  if (pending_test_count_ == kMaxPendingTestCount) {
    return on_done(absl::ResourceExhaustedError("earlier tests of the device are still pending"));
  }
  struct Test {
    blockstore::BlockBuffer buffer{kTestReadCount};
    uint64_t pending_count = kTestReadCount + 1;
    StatusCallback on_done;
  };
  ++pending_test_count_;
  const auto test = std::make_shared<Test>();
  test->on_done = std::move(on_done);
  // Only the time counts. CheckHealth and the scrub deal with errors.
  const auto finish_operation = [this, test](const Status&) {
    if (--test->pending_count != 0) return;
    --pending_test_count_;
    test->on_done(absl::OkStatus());
  };
  properties_.Save();
  device_.store->WaitDurable(finish_operation);
  Device& device = *device_.device;
  for (uint64_t index = 0; index < kTestReadCount; ++index) {
    const uint64_t location = context_.node.loop.GetRandom() % (device.GetSize() / kBlockSize);
    device.Read(location * kBlockSize, test->buffer.GetBlocks(index), finish_operation);
  }
}

}  // namespace petal
