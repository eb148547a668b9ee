// The side of the running process. It can continue after any failure before its Commit message.

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <csignal>
#include <thread>

#include "daemon/handover/gateway_handover.h"
#include "daemon/process_handle.h"
#include "gateway/saved_gateway.pb.h"
#include "protocol/arena_message.h"
#include "runtime/files.h"

namespace petal {
namespace {

// The gateway still serves while its successor prepares.
constexpr Duration kPreparationTimeout = 20s;
// The pause copies the payloads that are left then. The successor waits for 30 s.
constexpr Duration kPayloadCopyTimeout = 20s;
// A step of that copy ends with the payload that reaches this size.
constexpr uint64_t kPayloadStepBytes = 8 * kMiB;
constexpr Duration kPayloadStepInterval = 2ms;
// Afterwards, a connection that is still in its TLS handshake is closed.
constexpr Duration kTransientConnectionTimeout = 2s;
// The longest stall that a successor which hangs can cause.
constexpr Duration kRestoreTimeout = 3s;
// After EMFILE the connection stays in the backlog, so accepting again at once would spin.
constexpr Duration kHandoverAcceptRetryDelay = 100ms;

Status CheckThreadSavable(int /*thread_index*/, Gateway& gateway) {
  PETAL_RETURN_IF_ERROR(gateway.GetClient().CheckSavable());
  if (gateway.GetClient().HasRestoredRequests())
    return absl::UnavailableError("a request from before the last handover is unfinished");
  return gateway.HasTransientConnections() ? absl::UnavailableError("a connection is transient")
                                           : absl::OkStatus();
}

uint64_t SumCopiedBytes(std::span<const PayloadFile> payloads) {
  uint64_t byte_count = 0;
  for (const PayloadFile& file : payloads) byte_count += file.GetCopiedBytes();
  return byte_count;
}

}  // namespace

bool GatewayHandover::ServeSuccessor(const FileDescriptor& stop_signals) {
  // After a failure, their memory is freed only once the threads run again.
  std::vector<PayloadFile> payloads(threads_.size());
  const auto serve_connection = [&]() -> Status {
    FileDescriptor socket(accept4(listener_.Get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket.IsOpen()) {
      Status status = MakeFileError("accept on", listener_path_);
      std::this_thread::sleep_for(kHandoverAcceptRetryDelay);
      return status;
    }
    PETAL_ASSIGN_OR_RETURN(auto channel,
                           HandoverChannel::Create(std::move(socket), stop_signals.Get()));
    return HandOver(channel, payloads);
  };
  const Status status = serve_connection();
  if (status.ok()) return true;
  // A peer that only reads the offer is no failure.
  if (paused_threads_ || !absl::IsAborted(status)) {
    spdlog::warn("the handover failed, so this process continues: {}", GetMessage(status));
  }
  paused_threads_.reset();
  return false;
}

pb::HandoverMessage GatewayHandover::BuildOffer() {
  pb::HandoverMessage message;
  pb::HandoverOffer& offer = *message.mutable_offer();
  offer.set_version(kHandoverVersion);
  const auto settings = ListFixedSettings(cluster_id_, config_);
  offer.mutable_settings()->insert(settings.begin(), settings.end());
  offer.set_instance(instance_id_);
  offer.set_host_memory_id(host_memory_id_);
  for (size_t count = 0; count < threads_.size(); ++count) offer.add_threads();
  const Status status = PausedThreads(threads_).RunJob([&](int index, Gateway& gateway) {
    for (std::string& address : gateway.GetClient().ListConnectedServers()) {
      offer.mutable_threads(index)->add_connected_servers(std::move(address));
    }
    return gateway.GetClient().CheckSavable();
  });
  offer.set_refusal(GetMessage(status));
  return message;
}

Status GatewayHandover::HandOver(HandoverChannel& channel, std::span<PayloadFile> payloads) {
  PETAL_RETURN_IF_ERROR(channel.SendMessage(BuildOffer()));
  PETAL_ASSIGN_OR_RETURN(
      auto prepared, channel.ReceiveMessage(pb::HandoverMessage::kPrepared, kPreparationTimeout));
  if (prepared.files.size() != 1) return absl::DataLossError("the successor sent no pidfd");
  const ProcessHandle successor(std::move(prepared.files.front()));

  PETAL_RETURN_IF_ERROR(CopyPayloads(channel, payloads));
  const uint64_t early_bytes = SumCopiedBytes(payloads);
  PETAL_RETURN_IF_ERROR(PauseWhenAvailable(kTransientConnectionTimeout, CheckThreadSavable));
  const Time pause_time = std::chrono::steady_clock::now();
  Status status = SendState(channel, payloads);
  if (status.ok())
    status = channel.ReceiveMessage(pb::HandoverMessage::kRestored, kRestoreTimeout).status();
  pb::HandoverMessage commit;
  commit.mutable_commit();
  if (status.ok()) status = channel.SendMessage(commit);
  if (!status.ok()) {
    // Its copies of the files would keep closed connections open, and the instance locked.
    successor.SendSignal(SIGKILL);
    return status;
  }
  sd_notify(/*unset_environment=*/0, fmt::format("MAINPID={}", channel.GetPeerProcessId()).c_str());
  spdlog::info(
      "handed over to process {} after a pause of {:.1f} ms; copied {} bytes of writes before the "
      "pause, and {} in it",
      channel.GetPeerProcessId(),
      ToSeconds(std::chrono::steady_clock::now() - pause_time) * std::milli::den, early_bytes,
      SumCopiedBytes(payloads) - early_bytes);
  return status;
}

Status GatewayHandover::CopyPayloads(HandoverChannel& channel, std::span<PayloadFile> payloads) {
  // Writes that start after the first step are left to the pause, or a busy gateway would never
  // finish.
  std::vector<Time> end_times(threads_.size(), Time::max());
  const auto copy_step = [&](int index, Gateway& gateway) {
    end_times[index] = std::min(end_times[index], threads_[index].loop->GetTime());
    return payloads[index].SavePayloadsBefore(gateway.GetClient().ListPayloads(), end_times[index],
                                              kPayloadStepBytes)
               ? absl::UnavailableError("further payloads remain")
               : absl::OkStatus();
  };
  const Time deadline = std::chrono::steady_clock::now() + kPayloadCopyTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    if (PausedThreads(threads_).RunJob(copy_step).ok()) break;
    PETAL_RETURN_IF_ERROR(channel.WaitWithoutMessage(kPayloadStepInterval));
  }
  return absl::OkStatus();
}

Status GatewayHandover::SendState(HandoverChannel& channel, std::span<PayloadFile> payloads) {
  std::vector<SavedFiles> thread_files(threads_.size());
  std::vector<FileDescriptor> state_files(threads_.size());
  PETAL_RETURN_IF_ERROR(paused_threads_->RunJob([&](int index, Gateway& gateway) {
    ArenaMessage<pb::SavedGateway> saved;
    gateway.SaveState(thread_files[index], payloads[index], *saved);
    PETAL_ASSIGN_OR_RETURN(state_files[index], WriteMessageFile(*saved));
    thread_files[index].AddFile(state_files[index].Get());
    return absl::OkStatus();
  }));
  PETAL_ASSIGN_OR_RETURN(const ProcessHandle process, ProcessHandle::Open(getpid()));
  std::vector files = {process.GetFile().Get(), instance_lock_.Get(), listener_.Get()};
  pb::HandoverMessage message;
  for (const auto& [descriptors] : thread_files) {
    message.mutable_state()->add_thread_file_counts(descriptors.size());
    files.insert(files.end(), descriptors.begin(), descriptors.end());
  }
  return channel.SendMessage(message, std::move(files));
}

}  // namespace petal
