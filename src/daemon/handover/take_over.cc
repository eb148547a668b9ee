// The side of the successor. It changes nothing outside its process before the Commit message.

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "daemon/handover/gateway_handover.h"
#include "daemon/process_handle.h"
#include "gateway/saved_gateway.pb.h"
#include "protocol/arena_message.h"
#include "runtime/uring/uring_listener.h"

namespace petal {
namespace {

// A server that has not answered by then is connected on demand.
constexpr Duration kServerConnectionTimeout = 2s;
constexpr Duration kPauseRetryInterval = 5ms;
constexpr Duration kStateTimeout = 30s;
constexpr Duration kPredecessorExitTimeout = 5s;
constexpr int kReservedDescriptorCount = 1 << 16;

// Each growth of a threaded process's descriptor table waits for an RCU grace period.
void GrowDescriptorTable(const FileDescriptor& file) {
  const int descriptor = std::min(getdtablesize(), kReservedDescriptorCount) - 1;
  const FileDescriptor duplicate(fcntl(file.Get(), F_DUPFD_CLOEXEC, descriptor));
}

// Sets the fields that the format of `offer` lacks.
void UpgradeState(const pb::HandoverOffer& offer, pb::SavedGateway& saved) {
  if (offer.version() != 1) return;
  for (pb::SavedNbdConnection& connection : *saved.mutable_nbd_connections()) {
    if (!connection.has_transmission()) continue;
    connection.mutable_transmission()->set_is_direct(offer.settings().at("nbd_multi_conn") ==
                                                     "true");
  }
}

}  // namespace

GatewayHandover::~GatewayHandover() {
  if (listener_.IsOpen()) unlink(listener_path_.c_str());
}

Status GatewayHandover::Start(const FileDescriptor& stop_signals) {
  PETAL_ASSIGN_OR_RETURN(listener_path_, ChooseHandoverPath(config_));
  if (predecessor_) {
    predecessor_->channel.SetInterruptDescriptor(stop_signals.Get());
    return TakeOver(predecessor_->channel);
  }
  PETAL_ASSIGN_OR_RETURN(listener_, OpenListeningSocket("unix:" + listener_path_.string()));
  return absl::OkStatus();
}

Status GatewayHandover::TakeOver(HandoverChannel& channel) {
  PETAL_RETURN_IF_ERROR(ConnectToServers());
  PETAL_ASSIGN_OR_RETURN(const ProcessHandle process, ProcessHandle::Open(getpid()));
  GrowDescriptorTable(process.GetFile());
  pb::HandoverMessage message;
  message.mutable_prepared();
  PETAL_RETURN_IF_ERROR(channel.SendMessage(message, {process.GetFile().Get()}));

  PETAL_ASSIGN_OR_RETURN(auto state,
                         channel.ReceiveMessage(pb::HandoverMessage::kState, kStateTimeout));
  const ProcessHandle predecessor(std::move(state.files.at(0)));
  instance_lock_ = std::move(state.files.at(1));
  listener_ = std::move(state.files.at(2));
  PETAL_RETURN_IF_ERROR(RestoreThreads(state.message.state(), std::span(state.files).subspan(3)));
  message.mutable_restored();
  PETAL_RETURN_IF_ERROR(channel.SendMessage(message));

  // With a timeout, both processes could give up.
  Status status = channel.ReceiveMessage(pb::HandoverMessage::kCommit, std::nullopt).status();
  if (!status.ok()) {
    // The other process exits if it has sent the message, and otherwise continues.
    channel.StopReceiving();
    if (!channel.ReceiveMessage(pb::HandoverMessage::kCommit, std::nullopt).ok()) return status;
  }
  PETAL_RETURN_IF_ERROR(paused_threads_->RunJob([](int /*index*/, Gateway& gateway) {
    gateway.ResumeRestoredRequests();
    return absl::OkStatus();
  }));
  paused_threads_.reset();
  spdlog::info("took over from the previous process");

  // It still has the pid file, the metrics port and copies of the sockets.
  if (!predecessor.WaitForExit(std::chrono::steady_clock::now() + kPredecessorExitTimeout)) {
    predecessor.SendSignal(SIGKILL);
    predecessor.WaitForExit(Time::max());
  }
  return absl::OkStatus();
}

// Leaves the threads paused.
Status GatewayHandover::ConnectToServers() {
  return PauseWhenAvailable(kServerConnectionTimeout, [this](int index, Gateway& gateway) {
    const auto& servers = GetOffer().threads(index).connected_servers();
    return gateway.GetClient().ConnectToServers({servers.begin(), servers.end()});
  });
}

Status GatewayHandover::PauseWhenAvailable(Duration timeout, const PausedThreads::Job& job) {
  const Time deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    Status status = paused_threads_.emplace(threads_).RunJob(job);
    if (!absl::IsUnavailable(status)) return status;
    if (std::chrono::steady_clock::now() >= deadline) return absl::OkStatus();
    paused_threads_.reset();
    std::this_thread::sleep_for(kPauseRetryInterval);
  }
}

Status GatewayHandover::RestoreThreads(const pb::HandoverMessage::State& state,
                                       std::span<FileDescriptor> files) {
  std::vector<ReceivedFiles> thread_files;
  for (const uint32_t file_count : state.thread_file_counts()) {
    PETAL_CHECK(file_count != 0 && file_count <= files.size());
    std::ranges::move(files.first(file_count),
                      std::back_inserter(thread_files.emplace_back().descriptors));
    files = files.subspan(file_count);
  }
  return paused_threads_->RunJob([&](int index, Gateway& gateway) {
    ArenaMessage<pb::SavedGateway> saved;
    PETAL_RETURN_IF_ERROR(ReadMessageFile(thread_files.at(index).descriptors.back(), *saved));
    UpgradeState(GetOffer(), *saved);
    return gateway.RestoreState(*saved, thread_files[index]);
  });
}

}  // namespace petal
