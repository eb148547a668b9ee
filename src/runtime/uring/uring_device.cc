#include "runtime/uring/uring_device.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <deque>
#include <filesystem>
#include <fstream>
#include <future>
#include <system_error>
#include <thread>

#include "runtime/object_pool.h"
#include "runtime/staged_file.h"
#include "runtime/uring/ring.h"

namespace petal {
namespace {

constexpr Duration kLockTimeout = 1s;
constexpr Duration kLockRetryDelay = 2ms;
// A result must fit in an int. A longer transfer continues like a short one.
constexpr size_t kMaxTransferBytes = 1 * kGiB;
// A request on a hung device may block one of the kernel workers that the ring's devices share.
constexpr unsigned kMaxSubmittedCount = 128;

// Each RWF_DSYNC write to a device without FUA causes a flush. If consecutive flushes can be this
// fast, further ones cost less than an fdatasync, which io_uring runs on a worker thread.
constexpr Duration kFastFlushTime = 500us;
constexpr int kMinFastFlushCount = 3;

constexpr Duration kDiscardPollInterval = 500us;
constexpr Duration kSizeRefreshInterval = 1s;

bool IsSpaceError(int error) { return error == ENOSPC || error == EDQUOT; }

using SyncSupport = DeviceFile::SyncSupport;
using DiscardMethod = DeviceFile::DiscardMethod;

// Blocks. Returns an errno, or 0.
int DiscardRange(int descriptor, DiscardMethod method, uint64_t offset, uint64_t length) {
  const std::array<uint64_t, 2> range = {offset, length};
  const int result = method == DiscardMethod::kBlockDevice
                         ? ioctl(descriptor, BLKDISCARD, range.data())
                         : fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                     static_cast<off_t>(offset), static_cast<off_t>(length));
  return result == 0 ? 0 : errno;
}

// Returns the size that the kernel has in memory, or 0. lseek would wait for the inode lock of a
// block device, which a discard holds, and fstat for the server of a FUSE or network file system.
uint64_t GetCachedSize(int descriptor, bool is_regular) {
  uint64_t size = 0;
  if (!is_regular) return ioctl(descriptor, BLKGETSIZE64, &size) == 0 ? size : 0;
  struct statx attributes {};
  const int result =
      statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &attributes);
  return result == 0 ? attributes.stx_size : 0;
}

// Both calls can wait for a hung device or file server, so another thread makes them.
void StartUnlockAndClose(FileDescriptor file) {
  // Closing is not enough: a completed request may reference the file until the next poll.
  const auto close_file = [file = std::make_shared<FileDescriptor>(std::move(file))] {
    flock(file->Get(), LOCK_UN);
    *file = FileDescriptor();
  };
  try {
    std::thread(close_file).detach();
  } catch (const std::system_error&) {
    close_file();
  }
}

class UringDevice final : public Device {
 public:
  UringDevice(UringLoop& loop, DeviceFile file)
      : loop_(loop),
        ring_(loop.GetRing()),
        path_(std::move(file.path)),
        file_(std::move(file.descriptor)),
        size_(file.size),
        is_regular_(file.is_regular),
        is_in_memory_(file.is_in_memory),
        sync_support_(file.sync_support),
        discard_method_(file.discard_method),
        discard_timer_(loop),
        refresh_timer_(loop),
        refresh_(ring_, [this](int) { ScheduleRefresh(); }) {
    ring_.AddKernelWorkers(kMaxSubmittedCount);
    // Such a file system may be remote.
    if (sync_support_ == SyncSupport::kUnreliable) ScheduleRefresh();
  }

  ~UringDevice() override {
    requests_ = {};  // Waits for the kernel.
    if (discard_result_.valid()) discard_result_.wait();
    StartUnlockAndClose(std::move(file_));
  }

  uint64_t GetSize() const override {
    size_ = std::max(size_, GetCachedSize(file_.Get(), is_regular_) / kBlockSize * kBlockSize);
    return size_;
  }

  bool HasPendingOperation() const override {
    return requests_.GetUsedCount() != 0 || discard_result_.valid() || refresh_.IsPending();
  }

  void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) override {
    StartRequest(Type::kRead, offset, buffer, std::move(on_done));
  }

  void Write(uint64_t offset, ByteSpan data, StatusCallback on_done) override {
    StartWrite(Type::kWrite, offset, data, std::move(on_done));
  }

  void WriteDurably(uint64_t offset, ByteSpan data, StatusCallback on_done) override {
    if (sync_support_ == SyncSupport::kUnreliable) {
      return Device::WriteDurably(offset, data, std::move(on_done));
    }
    StartWrite(Type::kDurableWrite, offset, data, std::move(on_done));
  }

  bool HasNativeDurableWrite() const override { return sync_support_ == SyncSupport::kFast; }

  void Flush(StatusCallback on_done) override {
    if (sync_support_ == SyncSupport::kAddsFlush) on_done = MeasureFlush(std::move(on_done));
    StartRequest(Type::kFlush, 0, {}, std::move(on_done));
  }

  bool SupportsDiscard() const override { return discard_method_ != DiscardMethod::kNone; }

  // The io_uring of Linux 6.1 cannot discard on a block device, so a thread does it.
  void Discard(uint64_t offset, uint64_t length, StatusCallback on_done) override {
    PETAL_CHECK((offset | length) % kBlockSize == 0 && !discard_result_.valid());
    // With both policies, a process that cannot start a thread discards in PollDiscard.
    discard_result_ = std::async(std::launch::async | std::launch::deferred, DiscardRange,
                                 file_.Get(), discard_method_, offset, length);
    PollDiscard(std::move(on_done));
  }

 private:
  enum class Type { kRead, kWrite, kDurableWrite, kFlush };

  struct Request {
    explicit Request(UringDevice& device)
        : operation(device.ring_,
                    [&device, this](int result) { device.OnCompletion(*this, result); }) {}

    Type type = Type::kRead;
    // The part that has not been transferred.
    uint64_t offset = 0;
    MutableByteSpan buffer;
    StatusCallback on_done;
    Operation operation;
  };

  StatusCallback MeasureFlush(StatusCallback on_done) {
    const Time deadline = loop_.GetTime() + kFastFlushTime;
    return [this, deadline, on_done = std::move(on_done)](const Status& status) mutable {
      fast_flush_count_ = status.ok() && loop_.GetTime() < deadline ? fast_flush_count_ + 1 : 0;
      if (fast_flush_count_ == kMinFastFlushCount) sync_support_ = SyncSupport::kFast;
      on_done(status);
    };
  }

  // Has a kernel worker update the size that GetCachedSize returns.
  void ScheduleRefresh() {
    refresh_timer_.Start(kSizeRefreshInterval, [this] {
      io_uring_prep_statx(refresh_.Start(), file_.Get(), "", AT_EMPTY_PATH, STATX_SIZE,
                          &refreshed_attributes_);
    });
  }

  void PollDiscard(StatusCallback on_done) {
    discard_timer_.Start(kDiscardPollInterval, [this, on_done = std::move(on_done)]() mutable {
      if (discard_result_.wait_for(0s) == std::future_status::timeout)
        return PollDiscard(std::move(on_done));
      const int error = discard_result_.get();
      if (error == 0) return on_done(absl::OkStatus());
      on_done({error == EOPNOTSUPP ? StatusCode::kUnimplemented : StatusCode::kUnavailable,
               fmt::format("cannot discard on {}: {}", path_, DescribeErrno(error))});
    });
  }

  void StartWrite(Type type, uint64_t offset, ByteSpan data, StatusCallback on_done) {
    StartRequest(type, offset, {const_cast<uint8_t*>(data.data()), data.size()},
                 std::move(on_done));
  }

  void StartRequest(Type type, uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) {
    PETAL_CHECK(
        (offset | buffer.size() | reinterpret_cast<uintptr_t>(buffer.data())) % kBlockSize == 0);
    Request& request = requests_.Acquire(*this);
    request.type = type;
    request.offset = offset;
    request.buffer = buffer;
    request.on_done = std::move(on_done);
    if (requests_.GetUsedCount() > kMaxSubmittedCount) return queued_requests_.push_back(&request);
    ValidateAndSubmit(request);
  }

  void ValidateAndSubmit(Request& request) {
    if (request.offset > size_ || request.buffer.size() > size_ - request.offset) {
      request.operation.CompleteWith(-ERANGE);
    } else if (request.type == Type::kFlush && flush_error_ != 0) {
      request.operation.CompleteWith(-flush_error_);
    } else {
      Submit(request);
    }
  }

  void Submit(Request& request) {
    uint8_t* data = request.buffer.data();
    const size_t length = std::min(request.buffer.size(), kMaxTransferBytes);
    const bool is_write = request.type == Type::kWrite || request.type == Type::kDurableWrite;
    if (is_in_memory_) {
      // tmpfs has no asynchronous path: io_uring would run each copy on a worker thread.
      const auto offset = static_cast<off_t>(request.offset);
      ssize_t result = 0;
      if (request.type == Type::kRead) result = pread(file_.Get(), data, length, offset);
      if (is_write) result = pwrite(file_.Get(), data, length, offset);
      request.operation.CompleteWith(result < 0 ? -errno : static_cast<int>(result));
    } else if (request.type == Type::kRead) {
      io_uring_prep_read(request.operation.Start(), file_.Get(), data, length, request.offset);
    } else if (is_write) {
      io_uring_sqe* const entry = request.operation.Start();
      io_uring_prep_write(entry, file_.Get(), data, length, request.offset);
      entry->rw_flags = request.type == Type::kDurableWrite ? RWF_DSYNC : 0;
    } else {
      io_uring_prep_fsync(request.operation.Start(), file_.Get(), IORING_FSYNC_DATASYNC);
    }
  }

  void OnCompletion(Request& request, int result) {
    if (result == -EINTR || result == -EAGAIN) return Submit(request);
    if (request.type == Type::kFlush) {
      // The kernel reports a lost write to one fdatasync only; later ones would succeed.
      if (result < 0 && !IsSpaceError(-result)) flush_error_ = -result;
      if (flush_error_ != 0) result = -flush_error_;
    } else if (result > 0) {
      request.offset += result;
      request.buffer = request.buffer.subspan(result);
      if (!request.buffer.empty()) return Submit(request);
    } else if (result == 0 && !request.buffer.empty()) {
      result = -ENODATA;  // The file was truncated.
    }
    const Status status = result < 0 ? MakeError(request, -result) : absl::OkStatus();
    StatusCallback on_done = std::move(request.on_done);
    requests_.Release(request);
    if (!queued_requests_.empty()) {
      ValidateAndSubmit(*queued_requests_.front());
      queued_requests_.pop_front();
    }
    on_done(status);  // May destroy the device.
  }

  Status MakeError(const Request& request, int error) const {
    const StatusCode code =
        IsSpaceError(error) ? StatusCode::kResourceExhausted : StatusCode::kDataLoss;
    if (request.type == Type::kFlush) {
      return {code, fmt::format("cannot flush {}: {}", path_, DescribeErrno(error))};
    }
    return {error == ERANGE ? StatusCode::kOutOfRange : code,
            fmt::format("cannot {} {} bytes at offset {} of {}: {}",
                        request.type == Type::kRead ? "read" : "write", request.buffer.size(),
                        request.offset, path_, DescribeErrno(error))};
  }

  EventLoop& loop_;
  Ring& ring_;
  std::string path_;
  FileDescriptor file_;
  // The device may be enlarged while it is open.
  mutable uint64_t size_;
  bool is_regular_;
  bool is_in_memory_;
  SyncSupport sync_support_;
  int fast_flush_count_ = 0;
  DiscardMethod discard_method_;
  std::future<int> discard_result_;
  Timer discard_timer_;
  Timer refresh_timer_;
  struct statx refreshed_attributes_ {};
  Operation refresh_;
  int flush_error_ = 0;
  ObjectPool<Request> requests_;
  // Those of `requests_` that exceed kMaxSubmittedCount.
  std::deque<Request*> queued_requests_;
};

Status MakeDeviceError(const char* action, const std::string& path, int error) {
  const auto describe = [&](const char* remedy) {
    return fmt::format("cannot {} device {} ({}): {}", action, path, DescribeErrno(error), remedy);
  };
  switch (error) {
    case ENOENT:
      return absl::NotFoundError(describe("check the path"));
    case EEXIST:
      return absl::AlreadyExistsError(describe("choose another path"));
    case EACCES:
    case EPERM:
      return absl::PermissionDeniedError(describe("give this user read and write permission"));
    case EBUSY:
      return absl::FailedPreconditionError(
          describe("stop the process that uses it, or unmount it"));
    case ENOSPC:
    case EDQUOT:
    case EFBIG:
      return absl::ResourceExhaustedError(describe("free space or choose a smaller size"));
    case EINVAL:
    case EISDIR:
    case ELOOP:
    case ENAMETOOLONG:
    case ENOTBLK:
    case ENOTDIR:
    case EOPNOTSUPP:
      return absl::InvalidArgumentError(
          describe("use a block device, or a file on a file system with O_DIRECT and fallocate"));
    default:
      return absl::UnavailableError(describe("check the hardware and the kernel log"));
  }
}

// Returns an attribute of the block device `number`; empty if it has none.
std::string ReadQueueAttribute(dev_t number, const char* name) {
  std::filesystem::path directory =
      fmt::format("/sys/dev/block/{}:{}", major(number), minor(number));
  if (access((directory / "partition").c_str(), F_OK) == 0) directory /= "..";
  std::ifstream file(directory / "queue" / name);
  std::string line;
  std::getline(file, line);
  return line;
}

SyncSupport DetectSyncSupport(const struct stat& attributes, const struct statfs& file_system) {
  const bool is_regular = S_ISREG(attributes.st_mode);
  if (is_regular && file_system.f_type == TMPFS_MAGIC) return SyncSupport::kFast;
  // FUSE, for one, only passes the flag to its server, which may ignore it.
  if (is_regular && file_system.f_type != EXT4_SUPER_MAGIC &&
      file_system.f_type != XFS_SUPER_MAGIC) {
    return SyncSupport::kUnreliable;
  }
  const dev_t number = is_regular ? attributes.st_dev : attributes.st_rdev;
  const bool needs_no_flush = ReadQueueAttribute(number, "fua") == "1" ||
                              ReadQueueAttribute(number, "write_cache") == "write through";
  return needs_no_flush ? SyncSupport::kFast : SyncSupport::kAddsFlush;
}

// A hole in a preallocated file could make a later write fail with ENOSPC.
DiscardMethod ChooseDiscardMethod(const struct stat& attributes, bool is_sparse) {
  if (S_ISREG(attributes.st_mode)) {
    const bool has_hole = attributes.st_blocks * S_BLKSIZE < attributes.st_size;
    return is_sparse || has_hole ? DiscardMethod::kPunchHole : DiscardMethod::kNone;
  }
  const std::string max_bytes = ReadQueueAttribute(attributes.st_rdev, "discard_max_bytes");
  return max_bytes.empty() || max_bytes == "0" ? DiscardMethod::kNone : DiscardMethod::kBlockDevice;
}

// Returns an errno, or 0. On a block device, O_EXCL also excludes mounts.
int OpenAndLock(const std::string& path, int flags, FileDescriptor& file) {
  file = FileDescriptor(open(path.c_str(), flags | O_EXCL | O_CLOEXEC));
  if (file.IsOpen() && flock(file.Get(), LOCK_EX | LOCK_NB) == 0) return 0;
  return errno == EWOULDBLOCK ? EBUSY : errno;
}

Status WaitForLock(const std::string& path, int flags, Duration timeout,
                   const std::function<void()>& on_retry, FileDescriptor& file) {
  const Time deadline = std::chrono::steady_clock::now() + timeout;
  while (const int error = OpenAndLock(path, flags, file)) {
    if (error != EBUSY || std::chrono::steady_clock::now() >= deadline) {
      return MakeDeviceError("open", path, error);
    }
    std::this_thread::sleep_for(kLockRetryDelay);
    if (on_retry) on_retry();
  }
  return absl::OkStatus();
}

}  // namespace

StatusOr<std::unique_ptr<Device>> OpenUringDevice(UringLoop& loop, const std::string& path,
                                                  bool is_sparse) {
  // Drops this ring's references to a block device that was just closed, and with them O_EXCL.
  const auto poll_ring = [&loop] { loop.GetRing().SubmitAndReap(0); };
  PETAL_ASSIGN_OR_RETURN(DeviceFile file, OpenDeviceFile(path, is_sparse, poll_ring));
  return MakeUringDevice(loop, std::move(file));
}

std::unique_ptr<Device> MakeUringDevice(UringLoop& loop, DeviceFile file) {
  return std::make_unique<UringDevice>(loop, std::move(file));
}

StatusOr<DeviceFile> OpenDeviceFile(const std::string& path, bool is_sparse,
                                    const std::function<void()>& on_retry) {
  FileDescriptor file;
  PETAL_RETURN_IF_ERROR(WaitForLock(path, O_RDWR, kLockTimeout, on_retry, file));
  struct stat attributes {};
  struct statfs file_system {};
  if (fstat(file.Get(), &attributes) != 0 || fstatfs(file.Get(), &file_system) != 0) {
    return MakeDeviceError("open", path, errno);
  }
  const bool is_regular = S_ISREG(attributes.st_mode);
  if (!is_regular && !S_ISBLK(attributes.st_mode)) return MakeDeviceError("open", path, ENOTBLK);
  // tmpfs has no cache to bypass, and refuses O_DIRECT on Linux 6.1.
  const bool is_in_memory = is_regular && file_system.f_type == TMPFS_MAGIC;
  const off_t size = lseek(file.Get(), 0, SEEK_END);
  if (size < 0 || (!is_in_memory && fcntl(file.Get(), F_SETFL, O_DIRECT) != 0)) {
    return MakeDeviceError("open", path, errno);
  }
  // Otherwise reads make the next flush write the inode. Only the file's owner may set it.
  if (is_regular) fcntl(file.Get(), F_SETFL, fcntl(file.Get(), F_GETFL) | O_NOATIME);
  return DeviceFile{path,
                    std::move(file),
                    size / kBlockSize * kBlockSize,
                    is_regular,
                    is_in_memory,
                    DetectSyncSupport(attributes, file_system),
                    ChooseDiscardMethod(attributes, is_sparse)};
}

Status WaitForDeviceLock(const std::string& path, Duration timeout) {
  FileDescriptor file;
  // After a descriptor for writing is closed, udev would lock the device to probe it.
  return WaitForLock(path, O_RDONLY | O_NONBLOCK, timeout, nullptr, file);
}

Status CreateDeviceFile(const std::string& path, uint64_t size, bool is_sparse) {
  if (size == 0 || size % kBlockSize != 0 || size > INT64_MAX) {
    return absl::InvalidArgumentError(
        fmt::format("cannot create device {} with {} bytes: use a positive multiple of {}", path,
                    size, kBlockSize));
  }
  if (access(path.c_str(), F_OK) == 0) return MakeDeviceError("create", path, EEXIST);
  PETAL_ASSIGN_OR_RETURN(StagedFile file, StagedFile::Create(path));
  const int descriptor = file.GetDescriptor().Get();
  const auto length = static_cast<off_t>(size);
  if ((is_sparse ? ftruncate(descriptor, length) : fallocate(descriptor, 0, 0, length)) != 0) {
    return MakeDeviceError("create", path, errno);
  }
  return file.Commit(/*overwrite=*/false);
}

}  // namespace petal
