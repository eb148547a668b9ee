#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "gateway/nbd/nbd_negotiation.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/uring_loop.h"

namespace petal {

// What the threads of one gateway share. Each disk is served by one thread. Thread 0 accepts all
// connections, and a connection moves to a disk's thread when its client names that disk.
//
// Every method is thread-safe. None is on the path of an I/O request.
class GatewayThreads {
 public:
  // One thread's callbacks, which run from its event loop until RemoveThread.
  class Member {
   public:
    // Every thread knows its attachments, so an unknown name is really unknown.
    virtual void OnAllReady() = 0;
    virtual void AdoptConnection(FileDescriptor socket, NbdNegotiation::Handover handover) = 0;

   protected:
    ~Member() = default;
  };

  explicit GatewayThreads(uint32_t thread_count) : threads_(thread_count) {}

  uint32_t GetCount() const { return static_cast<uint32_t>(threads_.size()); }

  // Both are called on the thread `index`.
  void AddThread(uint32_t index, UringLoop& loop, Member& member);
  void RemoveThread(uint32_t index);

  // Each thread calls it once.
  void ReportReady();

  // `names` is ascending.
  void SetExports(uint32_t index, std::vector<std::string> names);
  // The exports of all threads, ascending.
  std::vector<std::string> ListExports() const;
  // Returns the index of a thread that has the export `name`.
  std::optional<uint32_t> FindThread(const std::string& name) const;

  // Closes `socket` if the thread `index` has stopped.
  void MoveConnection(uint32_t index, FileDescriptor socket, NbdNegotiation::Handover handover);

  // A thread has yet to adopt such a connection.
  bool HasMovingConnections() const { return moving_count_ != 0; }

 private:
  struct Thread {
    UringLoop* loop = nullptr;
    Member* member = nullptr;
    std::vector<std::string> export_names;
  };

  // Requires `mutex_`.
  void PostCall(uint32_t index, absl::AnyInvocable<void(Member&)> call);

  mutable std::mutex mutex_;
  std::vector<Thread> threads_;
  uint32_t ready_count_ = 0;
  std::atomic<uint32_t> moving_count_ = 0;
};

}  // namespace petal
