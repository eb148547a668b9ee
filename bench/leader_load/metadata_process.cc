#include "metadata_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "runtime/files.h"

namespace petal::leader_load {
namespace {

constexpr Duration kPingInterval = 10ms;

}  // namespace

MetadataProcess::MetadataProcess(Node& admin, std::string executable, LocalNode files)
    : admin_(admin), executable_(std::move(executable)), files_(std::move(files)) {}

void MetadataProcess::Start() {
  if (pid_ != 0) return;
  const FileDescriptor log = OpenFile(files_.GetLogPath(), O_WRONLY | O_CREAT | O_APPEND).value();
  const std::string config = GetClusterConfigPath(files_.cluster_directory);
  const std::string node_config = files_.GetConfigPath();
  const std::string pid_file = files_.GetPidPath();
  pid_ = fork();
  PETAL_CHECK(pid_ >= 0);
  if (pid_ == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(log.Get(), STDERR_FILENO);
    execl(executable_.c_str(), "petal", "metadata", "--config", config.c_str(), "--node-config",
          node_config.c_str(), "--pid-file", pid_file.c_str(), nullptr);
    _exit(EXIT_FAILURE);
  }
  counted_cpu_time_ = Duration::zero();
  watcher_.Spawn(WatchLoop());
}

void MetadataProcess::Pause() {
  if (pid_ == 0) return;
  watcher_.CancelAll();
  is_leader_ = false;
  kill(pid_, SIGSTOP);
}

void MetadataProcess::Kill() {
  if (pid_ == 0) return;
  Pause();
  kill(pid_, SIGKILL);
  waitpid(std::exchange(pid_, 0), nullptr, 0);
}

Task<> MetadataProcess::WatchLoop() {
  pb::Request request;
  request.mutable_find_leader();
  std::shared_ptr<Channel> channel;
  while (true) {
    co_await Sleep(admin_.loop, kPingInterval);
    if (!channel || !channel->IsOpen()) {
      channel = Channel::Connect(admin_, pb::ROLE_METADATA,
                                 admin_.cluster.metadata_addresses[files_.index]);
    }
    const bool was_established = channel->IsEstablished();
    const Time send_time = admin_.loop.GetTime();
    const CallResult result = co_await channel->Call(request, 1min);
    is_leader_ = result.ok() && result->leader_hint().is_leader();
    if (was_established) longest_ping_ = std::max(longest_ping_, admin_.loop.GetTime() - send_time);
  }
}

MetadataProcess::Usage MetadataProcess::TakeUsage() {
  Usage usage{.longest_ping = std::exchange(longest_ping_, Duration::zero())};
  std::error_code error;
  Duration cpu_time = Duration::zero();
  for (const auto& thread :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid_), error)) {
    const std::string statistics = ReadFile(thread.path() / "schedstat").value_or("0");
    cpu_time = std::max(cpu_time, Duration(std::stoll(statistics)));
  }
  usage.cpu_time = cpu_time - std::exchange(counted_cpu_time_, cpu_time);
  const std::string log = ReadFile(files_.GetLogPath()).value_or("");
  const std::vector<std::string> parts = absl::StrSplit(
      log.substr(std::exchange(counted_log_bytes_, log.size())), "is the Paxos leader");
  usage.election_count = parts.size() - 1;
  return usage;
}

}  // namespace petal::leader_load
