#include "gateway/gateway_threads.h"

#include <algorithm>

namespace petal {

void GatewayThreads::AddThread(uint32_t index, UringLoop& loop, Member& member) {
  const std::lock_guard lock(mutex_);
  threads_.at(index) = {&loop, &member};
}

void GatewayThreads::RemoveThread(uint32_t index) {
  const std::lock_guard lock(mutex_);
  // Its exports stay listed: during a shutdown, a client must not be told that its disk is unknown.
  threads_[index].loop = nullptr;
  threads_[index].member = nullptr;
}

void GatewayThreads::ReportReady() {
  const std::lock_guard lock(mutex_);
  if (++ready_count_ != GetCount()) return;
  // Thread 0 is last, so that the others have started before a connection can move to them.
  for (uint32_t index = GetCount(); index-- > 0;) {
    PostCall(index, [](Member& member) { member.OnAllReady(); });
  }
}

void GatewayThreads::SetExports(uint32_t index, std::vector<std::string> names) {
  const std::lock_guard lock(mutex_);
  threads_[index].export_names = std::move(names);
}

std::vector<std::string> GatewayThreads::ListExports() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (const Thread& thread : threads_) {
    names.insert(names.end(), thread.export_names.begin(), thread.export_names.end());
  }
  std::ranges::sort(names);
  return names;
}

std::optional<uint32_t> GatewayThreads::FindThread(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  for (uint32_t index = 0; index < GetCount(); ++index) {
    if (std::ranges::binary_search(threads_[index].export_names, name)) return index;
  }
  return std::nullopt;
}

void GatewayThreads::MoveConnection(uint32_t index, FileDescriptor socket,
                                    NbdNegotiation::Handover handover) {
  const std::lock_guard lock(mutex_);
  ++moving_count_;
  PostCall(index, [this, socket = std::move(socket),
                   handover = std::move(handover)](Member& member) mutable {
    --moving_count_;
    member.AdoptConnection(std::move(socket), std::move(handover));
  });
}

void GatewayThreads::PostCall(uint32_t index, absl::AnyInvocable<void(Member&)> call) {
  Thread& thread = threads_[index];
  if (thread.loop == nullptr) return;
  // Only the thread that runs the callback changes `member`.
  thread.loop->PostFromAnyThread([&thread, call = std::move(call)]() mutable {
    if (thread.member != nullptr) call(*thread.member);
  });
}

}  // namespace petal
