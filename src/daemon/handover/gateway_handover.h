#pragma once

#include <optional>
#include <vector>

#include "daemon/daemon.h"
#include "daemon/handover/handover_offer.h"
#include "daemon/handover/paused_threads.h"

namespace petal {

// Both sides of the protocol in docs/handover.md: take_over.cc has the successor's, and
// hand_over.cc the running process's.
class GatewayHandover final : public ProcessHandover {
 public:
  // `predecessor` is empty unless this process is to take over.
  GatewayHandover(std::string cluster_id, GatewayConfig config,
                  std::optional<AcceptedOffer> predecessor)
      : cluster_id_(std::move(cluster_id)),
        config_(std::move(config)),
        predecessor_(std::move(predecessor)) {}
  ~GatewayHandover() override;

  // These precede Start. A successor's instance is that of the offer, and it has no lock yet.
  const pb::HandoverOffer& GetOffer() const { return predecessor_->offer; }
  void SetInstance(uint64_t instance_id, int host_memory_id) {
    instance_id_ = instance_id;
    host_memory_id_ = host_memory_id;
  }
  void SetInstanceLock(FileDescriptor lock) { instance_lock_ = std::move(lock); }
  // In the order of their indexes.
  void AddThread(GatewayThread thread) { threads_.push_back(thread); }

  bool IsSuccessor() const override { return predecessor_.has_value(); }
  Status Start(const FileDescriptor& stop_signals) override;
  const FileDescriptor& GetListener() const override { return listener_; }
  bool ServeSuccessor(const FileDescriptor& stop_signals) override;

 private:
  // Pauses the threads and returns the result of `job`. While that is Unavailable, it lets them run
  // and tries again; after `timeout` it returns OK.
  Status PauseWhenAvailable(Duration timeout, const PausedThreads::Job& job);

  Status TakeOver(HandoverChannel& channel);
  Status ConnectToServers();
  Status RestoreThreads(const pb::HandoverMessage::State& state, std::span<FileDescriptor> files);

  pb::HandoverMessage BuildOffer();
  // `payloads` has an element for each thread.
  Status HandOver(HandoverChannel& channel, std::span<PayloadFile> payloads);
  // Copies the data of the unfinished writes in steps, between which the threads serve.
  Status CopyPayloads(HandoverChannel& channel, std::span<PayloadFile> payloads);
  Status SendState(HandoverChannel& channel, std::span<PayloadFile> payloads);

  const std::string cluster_id_;
  const GatewayConfig config_;
  std::optional<AcceptedOffer> predecessor_;
  uint64_t instance_id_ = 0;
  int host_memory_id_ = -1;
  // See InstanceLock::file.
  FileDescriptor instance_lock_;
  std::vector<GatewayThread> threads_;
  std::optional<PausedThreads> paused_threads_;
  std::filesystem::path listener_path_;
  FileDescriptor listener_;
};

}  // namespace petal
