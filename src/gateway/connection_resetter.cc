#include "gateway/connection_resetter.h"

#include <absl/strings/str_split.h>
#include <linux/filter.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cerrno>
#include <utility>

#include "runtime/files.h"
#include "runtime/uring/socket.h"

namespace petal {
namespace {

constexpr Duration kProbeInterval = 2s;
// After two hours, the client's own keepalive probe ends the connection.
constexpr int kMaxProbeCount = 2h / kProbeInterval;
// A probe takes the packets of its ports from the listener, so it is open only for this long.
constexpr Duration kProbeDuration = 100ms;
// Further ended connections are forgotten, because each probe takes a file descriptor.
constexpr size_t kMaxOpenProbeCount = 4096;

// A new connection from the same port then reaches the listener with its repeated SYN.
void DropIncomingSyns(const FileDescriptor& probe) {
  constexpr uint32_t kFlagsOffset = 13;
  constexpr uint32_t kSynFlag = 2;
  std::array<sock_filter, 4> code = {{BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kFlagsOffset),
                                      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, kSynFlag, 0, 1),
                                      BPF_STMT(BPF_RET | BPF_K, 0),
                                      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX)}};
  const sock_fprog program{code.size(), code.data()};
  setsockopt(probe.Get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program));
}

// Connects `probe` between the two `addresses`. Returns an errno.
int StartProbe(const std::string& addresses, FileDescriptor& probe) {
  std::vector<SocketAddress> ends;
  for (const absl::string_view text : absl::StrSplit(addresses, ' ')) {
    const StatusOr<Address> address = ParseAddress(std::string(text));
    const ResolveResult resolved = address.ok() ? ResolveAddress(*address) : address.status();
    if (resolved.ok()) ends.push_back(resolved->front());
  }
  if (ends.size() != 2) return EINVAL;
  probe = CreateSocket(ends[0]);
  if (!probe.IsOpen()) return errno;
  SharePort(probe);
  DropIncomingSyns(probe);
  if (bind(probe.Get(), ends[0].Get(), ends[0].length) != 0) return ENETDOWN;
  return connect(probe.Get(), ends[1].Get(), ends[1].length) == 0 ? 0 : errno;
}

bool IsRefused(const FileDescriptor& probe) {
  int error = 0;
  socklen_t length = sizeof(error);
  return probe.IsOpen() && getsockopt(probe.Get(), SOL_SOCKET, SO_ERROR, &error, &length) == 0 &&
         error == ECONNREFUSED;
}

}  // namespace

Status ConnectionResetter::Start(const std::filesystem::path& path) {
  const StatusOr<std::string> file = ReadFile(path);
  if (!absl::IsNotFound(file.status())) PETAL_RETURN_IF_ERROR(file.status());
  for (const absl::string_view line : absl::StrSplit(file.value_or(""), '\n', absl::SkipEmpty())) {
    probe_counts_.try_emplace(std::string(line));
  }
  thread_ = std::jthread(std::bind_front(&ConnectionResetter::Run, this), path);
  return absl::OkStatus();
}

void ConnectionResetter::AddConnection(const FileDescriptor& socket) {
  std::string addresses = FormatConnectionAddresses(socket);
  if (addresses.empty()) return;
  const std::lock_guard lock(mutex_);
  new_connections_.push_back(std::move(addresses));
  condition_.notify_one();
}

void ConnectionResetter::Run(const std::stop_token& stop_token, const std::filesystem::path& path) {
  std::optional<std::string> saved_text;
  auto probe_time = std::chrono::steady_clock::now();
  do {
    std::unique_lock lock(mutex_);
    condition_.wait_until(lock, stop_token, probe_time, [&] { return !new_connections_.empty(); });
    const std::vector<std::string> new_connections = std::exchange(new_connections_, {});
    lock.unlock();
    for (const std::string& addresses : new_connections) probe_counts_[addresses] = 0;
    if (std::chrono::steady_clock::now() >= probe_time) {
      ProbeConnections();
      probe_time = std::chrono::steady_clock::now() + kProbeInterval;
    }
    std::string text;
    for (const auto& [addresses, probe_count] : probe_counts_) text += addresses + '\n';
    if (text == saved_text) continue;
    if (const Status status = WriteFile(path, text); status.ok()) {
      saved_text = std::move(text);
    } else {
      spdlog::warn("{}", GetMessage(status));
    }
  } while (!stop_token.stop_requested());
}

void ConnectionResetter::ProbeConnections() {
  std::map<std::string, FileDescriptor> probes;
  for (auto entry = probe_counts_.begin(); entry != probe_counts_.end();) {
    auto& [addresses, probe_count] = *entry;
    FileDescriptor probe;
    bool is_finished = false;
    // EADDRNOTAVAIL means that the kernel still has the connection.
    if (StartProbe(addresses, probe) != EADDRNOTAVAIL) {
      is_finished = ++probe_count > kMaxProbeCount || probes.size() == kMaxOpenProbeCount;
      if (!is_finished) probes.emplace(addresses, std::move(probe));
    }
    entry = is_finished ? probe_counts_.erase(entry) : std::next(entry);
  }
  if (!probes.empty()) std::this_thread::sleep_for(kProbeDuration);
  for (const auto& [addresses, probe] : probes) {
    if (IsRefused(probe)) probe_counts_.erase(addresses);
  }
}

}  // namespace petal
