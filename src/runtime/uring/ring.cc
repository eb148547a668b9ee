#include "runtime/uring/ring.h"

#include <fmt/format.h>

#include <array>
#include <atomic>
#include <cerrno>

#include "runtime/uring/file_descriptor.h"

namespace petal {
namespace {

// Recent kernels charge the queues to RLIMIT_MEMLOCK, which all processes of a user share. A full
// submission queue is submitted early, and the kernel keeps completions that overflow.
constexpr unsigned kSubmissionQueueSize = 128;
constexpr unsigned kCompletionQueueSize = 512;
constexpr uint16_t kProvidedBufferCount = 64;

// Recent kernels post only about 20 deferred completions per io_uring_enter. After this many, more
// may be ready.
constexpr unsigned kPossiblyTruncatedBatchSize = 20;

Status MakeSetupError(int error) {
  const char* remedy = "raise the limits on open files (ulimit -n) and locked memory (ulimit -l)";
  if (error == EPERM || error == EACCES) {
    remedy =
        "set the sysctl kernel.io_uring_disabled to 0, and allow io_uring in the seccomp policy";
  } else if (error == ENOSYS || error == EINVAL) {
    remedy =
        "use Linux 6.1 or later with CONFIG_IO_URING, and allow io_uring in the seccomp policy";
  }
  return absl::FailedPreconditionError(
      fmt::format("io_uring is unavailable ({}): {}", DescribeErrno(error), remedy));
}

}  // namespace

// liburing's io_uring_buf_ring is not used, because its flexible array member has another offset in
// C++ with some kernel headers. The ring's tail overlays entries[0].resv.
struct Ring::ProvidedBuffers {
  // Page-aligned for pages of up to 64 KiB.
  alignas(64 * kKiB) std::array<io_uring_buf, kProvidedBufferCount> entries{};
  alignas(
      kBlockSize) std::array<std::array<uint8_t, kProvidedBufferBytes>, kProvidedBufferCount> data;
};

io_uring_sqe* Operation::Start() {
  PETAL_CHECK(!IsPending());
  io_uring_sqe* entry = ring_.GetEntry();
  io_uring_sqe_set_data(entry, this);
  is_in_kernel_ = true;
  return entry;
}

void Operation::StartPoll(int descriptor, unsigned events) {
  io_uring_prep_poll_add(Start(), descriptor, events);
}

void Operation::CompleteWith(int result) {
  PETAL_CHECK(!IsPending());
  result_ = result;
  completion_flags_ = 0;
  ring_.completed_.PushBack(*this);
}

void Operation::CancelInKernel() {
  if (!is_in_kernel_) return;
  io_uring_prep_cancel(ring_.GetEntry(), this, 0);
  // Submits at least once: a cancellation left in the queue could match a later request.
  do {
    ring_.SubmitAndReap(1);
  } while (is_in_kernel_);
}

Operation::Completion Operation::Interrupt() {
  if (!IsPending()) return {-ECANCELED};
  CancelInKernel();
  return {result_, ring_.FindSelectedBuffer(completion_flags_)};
}

void Operation::Cancel() {
  CancelInKernel();
  if (!IsLinked()) return;
  Unlink();
  ring_.RecycleSelectedBuffer(completion_flags_);
}

// Default initialization leaves the data pages untouched.
Ring::Ring() : provided_buffers_(std::make_unique_for_overwrite<ProvidedBuffers>()) {}

Ring::~Ring() {
  if (ring_.ring_fd >= 0) io_uring_queue_exit(&ring_);
}

StatusOr<std::unique_ptr<Ring>> Ring::Create() {
  std::unique_ptr<Ring> ring(new Ring());
  io_uring_params parameters{};
  parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                     IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE;
  parameters.cq_entries = kCompletionQueueSize;
  io_uring queues{};
  int result = io_uring_queue_init_params(kSubmissionQueueSize, &queues, &parameters);
  if (result < 0) return MakeSetupError(-result);
  ring->ring_ = queues;

  io_uring_buf_reg registration{};
  registration.ring_addr = reinterpret_cast<uintptr_t>(ring->provided_buffers_->entries.data());
  registration.ring_entries = kProvidedBufferCount;
  registration.bgid = kProvidedBufferGroup;
  result = io_uring_register_buf_ring(&ring->ring_, &registration, 0);
  if (result < 0) return MakeSetupError(-result);
  for (uint16_t index = 0; index < kProvidedBufferCount; ++index) ring->ProvideBuffer(index);
  return ring;
}

void Ring::AddKernelWorkers(unsigned count) {
  kernel_worker_limit_ += count;
  // 0 leaves the limit on the workers for sockets unchanged.
  std::array<unsigned, 2> limits = {kernel_worker_limit_, 0};
  io_uring_register_iowq_max_workers(&ring_, limits.data());
}

io_uring_sqe* Ring::GetEntry() {
  while (io_uring_sq_space_left(&ring_) == 0) SubmitAndReap(0);
  io_uring_sqe* entry = io_uring_get_sqe(&ring_);
  io_uring_sqe_set_data(entry, nullptr);
  return entry;
}

bool Ring::Poll(bool may_sleep) {
  while (!hooks_.IsEmpty()) hooks_.PopFront().StartOperations();
  may_sleep = may_sleep && completed_.IsEmpty();
  unsigned count = SubmitAndReap(may_sleep ? 1 : 0);
  while (count >= kPossiblyTruncatedBatchSize) count = SubmitAndReap(0);

  // Completions that the callbacks add wait for the next call, so they cannot starve timers.
  if (completed_.IsEmpty()) return false;
  IntrusiveList<Operation> batch;
  while (!completed_.IsEmpty()) batch.PushBack(completed_.PopFront());
  while (!batch.IsEmpty()) {
    Operation& operation = batch.PopFront();
    const uint32_t flags = operation.completion_flags_;
    selected_buffer_ = FindSelectedBuffer(flags);
    ++callback_count_;
    operation.on_completion_(operation.result_);
    RecycleSelectedBuffer(flags);
  }
  return true;
}

unsigned Ring::SubmitAndReap(unsigned min_completion_count) {
  const int result = min_completion_count == 0
                         ? io_uring_submit_and_get_events(&ring_)
                         : io_uring_submit_and_wait(&ring_, min_completion_count);
  // After these errors the entries stay queued, and the next call submits them.
  PETAL_CHECK(result >= 0 || result == -EINTR || result == -EAGAIN || result == -EBUSY);

  unsigned head = 0;
  unsigned count = 0;
  io_uring_cqe* completion = nullptr;
  io_uring_for_each_cqe(&ring_, head, completion) {
    ++count;
    auto* operation = static_cast<Operation*>(io_uring_cqe_get_data(completion));
    if (operation == nullptr) continue;
    operation->is_in_kernel_ = false;
    operation->result_ = completion->res;
    operation->completion_flags_ = completion->flags;
    completed_.PushBack(*operation);
  }
  io_uring_cq_advance(&ring_, count);
  return count;
}

void Ring::ProvideBuffer(uint16_t index) {
  const std::atomic_ref<uint16_t> tail(provided_buffers_->entries[0].resv);
  const uint16_t position = tail.load(std::memory_order_relaxed);
  io_uring_buf& entry = provided_buffers_->entries[position % kProvidedBufferCount];
  entry.addr = reinterpret_cast<uintptr_t>(provided_buffers_->data[index].data());
  entry.len = kProvidedBufferBytes;
  entry.bid = index;
  tail.store(position + 1, std::memory_order_release);
}

const uint8_t* Ring::FindSelectedBuffer(uint32_t completion_flags) const {
  if ((completion_flags & IORING_CQE_F_BUFFER) == 0) return nullptr;
  return provided_buffers_->data[completion_flags >> IORING_CQE_BUFFER_SHIFT].data();
}

void Ring::RecycleSelectedBuffer(uint32_t completion_flags) {
  if ((completion_flags & IORING_CQE_F_BUFFER) != 0) {
    ProvideBuffer(completion_flags >> IORING_CQE_BUFFER_SHIFT);
  }
}

}  // namespace petal
