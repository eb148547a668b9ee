#include "unit/blockstore/store_host.h"

namespace petal::blockstore {

std::string MakeBlocks(uint64_t first_value, uint64_t count) {
  std::string data(count * kBlockSize, '\0');
  for (uint64_t i = 0; i < count; ++i) {
    const uint64_t value = first_value + i;
    char* const block = &data[i * kBlockSize];
    std::memcpy(block, &value, sizeof(value));
    for (size_t size = sizeof(value); size < kBlockSize; size *= 2) {
      std::memcpy(block + size, block, size);
    }
  }
  return data;
}

Status StoreHost::Start(Opener opener, Duration timeout) {
  Close();
  device_ = drive_.Open();
  open_status_.reset();
  tasks_.Spawn(RunOpener(opener));
  simulation_.RunUntil([this] { return open_status_.has_value(); }, timeout);
  return open_status_.value_or(absl::DeadlineExceededError("the store is still opening"));
}

Task<> StoreHost::RunOpener(Opener opener) {
  StatusOr<std::unique_ptr<BlockStore>> store = co_await opener(process_, *device_, options_);
  open_status_ = store.status();
  if (store.ok()) store_ = *std::move(store);
}

void StoreHost::Close() {
  device_.reset();
  tasks_.CancelAll();
  store_.reset();
}

void StoreHost::Crash(CrashKind kind) {
  Close();
  process_.Crash(kind);
  process_.Restart();
}

Status StoreHost::WaitDurable() {
  std::optional<Status> result;
  store_->WaitDurable([&result](const Status& status) { result = status; });
  return WaitForValue(result);
}

StatusOr<std::string> StoreHost::Read(SegmentId segment, Layer layer, BlockRange blocks) {
  std::optional<StatusOr<std::string>> result;
  store_->Read(segment, layer, blocks, [&result](const Status& status, ByteSpan data) {
    result = status.ok() ? StatusOr<std::string>(std::string(AsStringView(data))) : status;
  });
  return WaitForValue(result);
}

StatusOr<IndexPin> StoreHost::LoadIndex(SegmentId segment, BlockRange blocks) {
  std::optional<StatusOr<IndexPin>> result;
  store_->LoadIndex(segment, blocks,
                    [&result](StatusOr<IndexPin> pin) { result = std::move(pin); });
  return WaitForValue(result);
}

StatusOr<RecordSet> StoreHost::ReadRecords(SegmentId segment, BlockRange blocks) {
  std::optional<StatusOr<RecordSet>> result;
  store_->ReadRecords(segment, {&blocks, 1}, Tombstones::kAll,
                      [&result](StatusOr<RecordSet> records) { result = std::move(records); });
  return WaitForValue(result);
}

}  // namespace petal::blockstore
