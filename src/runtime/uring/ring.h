#pragma once

#include <liburing.h>

#include <cstdint>
#include <memory>

#include "base/bytes.h"
#include "runtime/buffer_pool.h"
#include "runtime/event_loop.h"
#include "runtime/uring/intrusive_list.h"

namespace petal {

class Ring;

// A reusable slot for one io_uring request at a time. Destruction cancels it.
class Operation : public ListNode {
 public:
  // `result` is a count or a negated errno. The callback may destroy the operation.
  using CompletionCallback = absl::AnyInvocable<void(int result)>;

  Operation(Ring& ring, CompletionCallback on_completion)
      : ring_(ring), on_completion_(std::move(on_completion)) {}
  ~Operation() { Cancel(); }

  // True from the start of a request until its callback is called.
  bool IsPending() const { return is_in_kernel_ || IsLinked(); }

  // Returns a submission queue entry, which the caller must fill in at once.
  io_uring_sqe* Start();

  // Waits until `descriptor` has one of the poll(2) `events`.
  void StartPoll(int descriptor, unsigned events);

  // Schedules the callback without a request.
  void CompleteWith(int result);

  // Blocks until the kernel has released the request's memory. Runs no callback.
  void Cancel();

  struct Completion {
    int result = 0;
    // The provided buffer that the request has filled, or null.
    const uint8_t* buffer = nullptr;
  };
  // Ends the pending request, and returns what its callback will get from the next Poll. The result
  // is -ECANCELED if the request had no effect.
  Completion Interrupt();

 private:
  friend class Ring;

  void CancelInKernel();

  Ring& ring_;
  CompletionCallback on_completion_;
  bool is_in_kernel_ = false;
  int result_ = 0;
  uint32_t completion_flags_ = 0;
};

// Starts operations as late as possible, so that each covers the work of a whole iteration.
class SubmissionHook : public ListNode {
 public:
  // Must not run callbacks.
  virtual void StartOperations() = 0;

 protected:
  ~SubmissionHook() = default;
};

// An io_uring instance of one thread, with the buffers that its streams share.
class Ring {
 public:
  // A receive with IOSQE_BUFFER_SELECT takes one of these buffers only when data has arrived.
  static constexpr uint16_t kProvidedBufferGroup = 0;
  static constexpr size_t kProvidedBufferBytes = 64 * kKiB;

  static StatusOr<std::unique_ptr<Ring>> Create();
  ~Ring();

  // Runs `hook` once before the next Poll submits.
  void ScheduleHook(SubmissionHook& hook) {
    if (!hook.IsLinked()) hooks_.PushBack(hook);
  }

  // Submits the started operations, and runs the callbacks of all that have completed. If
  // `may_sleep`, waits for at least one completion or a signal. Returns whether any callback ran.
  bool Poll(bool may_sleep);

  // Enters the kernel once and returns the number of completions. The next Poll runs their
  // callbacks.
  unsigned SubmitAndReap(unsigned min_completion_count);

  // Raises the limit on the kernel's workers for blocking file operations, up to RLIMIT_NPROC.
  void AddKernelWorkers(unsigned count);

  // Returns an entry for a request whose completion is ignored.
  io_uring_sqe* GetEntry();

  // In a completion callback: the provided buffer that the request filled, valid until it returns.
  const uint8_t* GetSelectedBuffer() const { return selected_buffer_; }

  // The completion callbacks that have been started.
  uint64_t GetCallbackCount() const { return callback_count_; }

  BufferPool& GetBufferPool() { return buffer_pool_; }

 private:
  friend class Operation;
  struct ProvidedBuffers;

  Ring();
  void ProvideBuffer(uint16_t index);
  const uint8_t* FindSelectedBuffer(uint32_t completion_flags) const;
  void RecycleSelectedBuffer(uint32_t completion_flags);

  io_uring ring_{.ring_fd = -1};
  std::unique_ptr<ProvidedBuffers> provided_buffers_;
  const uint8_t* selected_buffer_ = nullptr;
  uint64_t callback_count_ = 0;
  unsigned kernel_worker_limit_ = 0;
  BufferPool buffer_pool_{16 * kMiB};
  IntrusiveList<SubmissionHook> hooks_;
  IntrusiveList<Operation> completed_;
};

}  // namespace petal
