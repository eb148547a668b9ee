// Measures the kernel's share of a storage server: a process that makes the same socket and device
// requests for 4 KiB operations, without TLS, checksums, an index or petal's event loop.

#include <fcntl.h>
#include <fmt/format.h>
#include <liburing.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <random>
#include <thread>

#include "base/check.h"
#include "base/units.h"

namespace petal {
namespace {

using Clock = std::chrono::steady_clock;

// Of 100 client operations, 60 reads reach one server and 40 writes two.
constexpr double kRequestsPerOperation = 1.4;
constexpr double kWriteFraction = 0.8 / kRequestsPerOperation;
// The first byte of a request is 1 for a write, and that of a reply 1 for a read. A block follows.
constexpr size_t kHeaderBytes = 64;
constexpr size_t kMaxDepth = 1024;
constexpr size_t kFileBlockCount = 8192;
constexpr size_t kBufferBytes = kMaxDepth * (kHeaderBytes + kBlockSize);

struct Options {
  std::string directory = ".";
  size_t server_count = 1;
  size_t device_count = 1;
  size_t depth = 512;
  double rate = 0;
  double seconds = 2;
  bool is_in_memory = false;
};

// A blocking socket that carries such messages.
class Connection {
 public:
  explicit Connection(int descriptor) : descriptor_(descriptor) {}

  int GetDescriptor() const { return descriptor_; }
  uint8_t* GetInputSpace() { return &input_[input_size_]; }

  // Calls function(has_block) for each message that `length` more bytes complete.
  template <typename Function>
  void ParseInput(size_t length, Function function) {
    input_size_ += length;
    size_t offset = 0;
    while (offset < input_size_ && offset + GetSize(input_[offset]) <= input_size_) {
      function(input_[offset] != 0);
      offset += GetSize(input_[offset]);
    }
    std::memmove(input_.data(), &input_[offset], input_size_ -= offset);
  }

  void AddMessage(bool has_block) {
    output_[output_size_] = has_block ? 1 : 0;
    output_size_ += GetSize(has_block);
  }

  void SendOutput() {
    if (output_size_ != 0)
      send(descriptor_, output_.data(), std::exchange(output_size_, 0), MSG_NOSIGNAL);
  }

 private:
  static size_t GetSize(bool has_block) { return kHeaderBytes + (has_block ? kBlockSize : 0); }

  int descriptor_;
  std::vector<uint8_t> input_ = std::vector<uint8_t>(2 * kBufferBytes);
  std::vector<uint8_t> output_ = std::vector<uint8_t>(kBufferBytes);
  size_t input_size_ = 0;
  size_t output_size_ = 0;
};

// A commit is one write of the waiting blocks and one of a commit block, and then a flush.
class Server {
 public:
  Server(const Options& options, int socket, const std::vector<int>& files)
      : is_in_memory_(options.is_in_memory), connection_(socket) {
    for (const int file : files) devices_.push_back({file});
    PETAL_CHECK(io_uring_queue_init(2 * kMaxDepth, &ring_,
                                    IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0);
  }

  // Returns when the client has closed the connection.
  void Run() {
    for (StartReceive(); is_open_; connection_.SendOutput()) {
      io_uring_submit_and_wait(&ring_, 1);
      for (io_uring_cqe* completion = nullptr;
           io_uring_cq_ready(&ring_) != 0 && io_uring_peek_cqe(&ring_, &completion) == 0;
           io_uring_cqe_seen(&ring_, completion)) {
        HandleCompletion(completion->user_data, completion->res);
      }
      for (size_t index = 0; index < devices_.size(); ++index) StartCommit(index);
    }
  }

 private:
  // Other tags are the index of a device that is committing.
  static constexpr uint64_t kReceiveTag = 1000;
  static constexpr uint64_t kReadTag = 1001;

  struct Device {
    int file;
    size_t waiting_count = 0;
    size_t committing_count = 0;
    // The completions that the commit still needs; the last is the flush.
    int remaining_step_count = 0;
  };

  io_uring_sqe* GetEntry(uint64_t tag) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_sqe_set_data64(entry, tag);
    return entry;
  }

  void StartReceive() {
    io_uring_prep_recv(GetEntry(kReceiveTag), connection_.GetDescriptor(),
                       connection_.GetInputSpace(), 256 * kKiB, 0);
  }

  void StartTransfer(uint64_t tag, int file, size_t block_count) {
    const auto offset =
        static_cast<off_t>(random_() % (kFileBlockCount - block_count) * kBlockSize);
    const size_t length = block_count * kBlockSize;
    if (!is_in_memory_) {
      return io_uring_prep_rw(tag == kReadTag ? IORING_OP_READ : IORING_OP_WRITE, GetEntry(tag),
                              file, blocks_.data(), length, offset);
    }
    HandleCompletion(tag, tag == kReadTag ? pread(file, blocks_.data(), length, offset)
                                          : pwrite(file, blocks_.data(), length, offset));
  }

  void StartCommit(size_t index) {
    Device& device = devices_[index];
    if (device.waiting_count == 0 || device.remaining_step_count != 0) return;
    device.committing_count = std::exchange(device.waiting_count, 0);
    device.remaining_step_count = is_in_memory_ ? 2 : 3;
    StartTransfer(index, device.file, device.committing_count);
    StartTransfer(index, device.file, 1);
  }

  void HandleCompletion(uint64_t tag, ssize_t result) {
    if (tag == kReceiveTag) {
      is_open_ = result > 0;
      connection_.ParseInput(std::max<ssize_t>(result, 0), [this](bool is_write) {
        Device& device = devices_[random_() % devices_.size()];
        if (!is_write) return StartTransfer(kReadTag, device.file, 1);
        ++device.waiting_count;
      });
      return StartReceive();
    }
    PETAL_CHECK(result >= 0);
    if (tag == kReadTag) return connection_.AddMessage(/*has_block=*/true);
    Device& device = devices_[tag];
    if (--device.remaining_step_count == 0) {
      for (; device.committing_count != 0; --device.committing_count)
        connection_.AddMessage(/*has_block=*/false);
    } else if (device.remaining_step_count == 1 && !is_in_memory_) {
      io_uring_prep_fsync(GetEntry(tag), device.file, IORING_FSYNC_DATASYNC);
    }
  }

  alignas(kBlockSize) static inline std::array<uint8_t, kMaxDepth * kBlockSize> blocks_{};
  const bool is_in_memory_;
  Connection connection_;
  std::vector<Device> devices_;
  io_uring ring_{};
  std::mt19937_64 random_{std::random_device()()};
  bool is_open_ = true;
};

// Returns the number of answered requests.
uint64_t RunClient(const Options& options, int socket) {
  Connection connection(socket);
  std::mt19937_64 random(socket);
  Clock::time_point due_time = Clock::now();
  const auto end_time = due_time + std::chrono::duration<double>(options.seconds);
  uint64_t sent_count = 0;
  uint64_t answered_count = 0;
  while (Clock::now() < end_time) {
    // Small sends cannot fill both directions of the connection.
    for (int count = 0;
         count < 64 && sent_count - answered_count < options.depth && due_time <= Clock::now();
         ++count, ++sent_count) {
      connection.AddMessage(std::bernoulli_distribution(kWriteFraction)(random));
      if (options.rate == 0) continue;
      const double gap_ns =
          std::exponential_distribution(options.rate * kRequestsPerOperation / 1e9)(random);
      due_time += Duration(std::lround(gap_ns));
    }
    connection.SendOutput();
    const Duration delay =
        sent_count - answered_count < options.depth ? due_time - Clock::now() : 100ms;
    const timespec timeout{0, std::clamp<Duration>(delay, 0ms, 100ms).count()};
    pollfd readable{.fd = socket, .events = POLLIN};
    if (ppoll(&readable, 1, &timeout, nullptr) <= 0) continue;
    const ssize_t length = recv(socket, connection.GetInputSpace(), kBufferBytes, 0);
    PETAL_CHECK(length > 0);
    connection.ParseInput(length, [&](bool) { ++answered_count; });
  }
  // Later server processes have inherited the descriptor.
  shutdown(socket, SHUT_RDWR);
  close(socket);
  return answered_count;
}

// Returns a prewritten file without a name.
int CreateDevice(const Options& options) {
  const int file = open(options.directory.c_str(), O_RDWR | O_TMPFILE | O_NOATIME, 0600);
  const std::string content(kFileBlockCount * kBlockSize, 'x');
  PETAL_CHECK(write(file, content.data(), content.size()) == std::ssize(content) &&
              fsync(file) == 0);
  posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
  PETAL_CHECK(options.is_in_memory || fcntl(file, F_SETFL, O_DIRECT | O_NOATIME) == 0);
  return file;
}

// Returns a socket that is connected to a new server process.
int StartServer(const Options& options) {
  std::vector<int> files(options.device_count);
  for (int& file : files) file = CreateDevice(options);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof(address);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int client = socket(AF_INET, SOCK_STREAM, 0);
  const int enabled = 1;
  for (const int each : {listener, client})
    setsockopt(each, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  PETAL_CHECK(bind(listener, generic_address, length) == 0 && listen(listener, 1) == 0 &&
              getsockname(listener, generic_address, &length) == 0 &&
              connect(client, generic_address, length) == 0);
  if (fork() != 0) return client;
  close(client);
  Server(options, accept(listener, nullptr, nullptr), files).Run();
  _exit(0);
}

void RunBenchmark(const Options& options) {
  std::vector<int> sockets(options.server_count);
  for (int& socket : sockets) socket = StartServer(options);
  std::atomic<uint64_t> request_count = 0;
  std::vector<std::jthread> clients;
  clients.reserve(sockets.size());
  for (const int socket : sockets) {
    clients.emplace_back([&, socket] { request_count += RunClient(options, socket); });
  }
  clients.clear();
  while (wait(nullptr) > 0) continue;
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  const double cpu_us =
      static_cast<double>((usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1'000'000 +
                          usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
  const double count = static_cast<double>(request_count) / kRequestsPerOperation;
  fmt::print("iops={:.0f} storage_cpu={:.1f} core_percent={:.0f} switches_per_operation={:.2f}\n",
             count / options.seconds, cpu_us / count,
             cpu_us / 1e4 / options.seconds / static_cast<double>(options.server_count),
             static_cast<double>(usage.ru_nvcsw) / count);
}

}  // namespace
}  // namespace petal

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  petal::Options options;
  CLI::App app("The CPU time that the kernel needs for a storage server's 60/40 mix");
  app.add_option("--dir", options.directory, "for 32 MiB per device")
      ->check(CLI::ExistingDirectory);
  app.add_option("--servers", options.server_count, "each has one client thread")
      ->check(CLI::Range(1, 32));
  app.add_option("--devices", options.device_count, "per server")->check(CLI::Range(1, 24));
  app.add_option("--depth", options.depth, "requests per server")
      ->check(CLI::Range(size_t{1}, petal::kMaxDepth));
  app.add_option("--rate", options.rate, "client IOPS per server; 0 is a closed loop")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  app.add_flag("--in-memory", options.is_in_memory, "--dir is a tmpfs");
  CLI11_PARSE(app, argument_count, arguments);
  petal::RunBenchmark(options);
}
