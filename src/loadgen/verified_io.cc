#include "loadgen/verified_io.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace petal::bench {
namespace {

constexpr uint32_t kMaxFailuresPerDisk = 10;

std::string DescribeOperation(const Operation& operation) {
  return fmt::format("{} of {} bytes at offset {}", operation.is_read ? "read" : "write",
                     operation.length, operation.offset);
}

}  // namespace

void VerifiedIo::AddDisk(Disk& disk, uint64_t size, uint64_t pattern_key) {
  disks_.push_back({&disk, Verifier(size, pattern_key)});
}

void VerifiedIo::Submit(const Request& request, DoneCallback on_done) {
  if (free_slots_.empty()) free_slots_.push_back(&slots_.emplace_back());
  Slot& slot = *free_slots_.back();
  free_slots_.pop_back();
  slot.request = request;
  slot.on_done = std::move(on_done);
  const Operation& operation = request.operation;
  if (slot.buffer.size() < operation.length) slot.buffer.resize(operation.length);

  VerifiedDisk& target = disks_[request.disk_index];
  const auto on_answer = [this, &slot](const Status& status) { HandleAnswer(slot, status); };
  if (operation.is_read) {
    // The buffer may hold this very range from an earlier request, or zeros.
    std::ranges::fill(slot.GetData(), 0xa5);
    slot.read_start = target.verifier.BeginRead(operation.offset, operation.length);
    target.disk->Read(operation.offset, slot.GetData(), on_answer);
  } else {
    slot.write_version = target.verifier.BeginWrite(operation.offset, slot.GetData());
    target.disk->Write(operation.offset, slot.GetData(), on_answer);
  }
}

Status VerifiedIo::VerifyAnswer(Slot& slot, const Status& status) {
  const Operation& operation = slot.request.operation;
  Verifier& verifier = disks_[slot.request.disk_index].verifier;
  if (!status.ok()) {
    if (operation.is_read) verifier.CancelRead(slot.read_start, operation.offset, operation.length);
    ++failures_.io_error_count;
    return {status.code(),
            fmt::format("{} failed: {}", DescribeOperation(operation), GetMessage(status))};
  }
  if (!operation.is_read) {
    verifier.EndWrite(slot.write_version, operation.offset, operation.length);
    return status;
  }
  Status verdict = verifier.EndRead(slot.read_start, operation.offset, slot.GetData());
  if (!verdict.ok()) ++failures_.wrong_read_count;
  return verdict;
}

void VerifiedIo::HandleAnswer(Slot& slot, const Status& status) {
  DoneCallback on_done = std::exchange(slot.on_done, nullptr);
  if (on_done == nullptr) return;
  const Request request = slot.request;
  const Status verdict = VerifyAnswer(slot, status);
  if (!verdict.ok()) {
    VerifiedDisk& target = disks_[request.disk_index];
    ++target.failure_count;
    failures_.AddMessage(fmt::format("disk {}: {}", target.disk->GetName(), GetMessage(verdict)));
  }
  free_slots_.push_back(&slot);
  on_done(request, verdict.ok());
}

bool VerifiedIo::HasFailed(size_t disk_index) const {
  return disks_[disk_index].failure_count >= kMaxFailuresPerDisk;
}

std::string VerifiedIo::DescribeWait(const Request& request) const {
  const Disk& disk = *disks_[request.disk_index].disk;
  return fmt::format("disk {}: {} {}", disk.GetName(), DescribeOperation(request.operation),
                     disk.DescribeWait(request.operation.offset));
}

std::optional<std::string> VerifiedIo::DescribeOverdueRequests(Time deadline) const {
  const Request* oldest = nullptr;
  size_t overdue_count = 0;
  for (const Slot& slot : slots_) {
    if (slot.on_done == nullptr || slot.request.due_time >= deadline) continue;
    ++overdue_count;
    if (oldest == nullptr || slot.request.due_time < oldest->due_time) oldest = &slot.request;
  }
  if (oldest == nullptr) return std::nullopt;
  return fmt::format("{} requests are overdue; the oldest, by {:.1f} s, is on {}", overdue_count,
                     ToSeconds(deadline - oldest->due_time), DescribeWait(*oldest));
}

std::vector<VerifiedIo::Request> VerifiedIo::AbandonRequests() {
  std::vector<Request> requests;
  for (Slot& slot : slots_) {
    if (std::exchange(slot.on_done, nullptr) == nullptr) continue;
    requests.push_back(slot.request);
    ++failures_.unanswered_count;
    VerifiedDisk& target = disks_[slot.request.disk_index];
    if (std::exchange(target.failure_count, kMaxFailuresPerDisk) < kMaxFailuresPerDisk) {
      failures_.AddMessage(DescribeWait(slot.request) + "; it was never answered");
    }
  }
  return requests;
}

}  // namespace petal::bench
