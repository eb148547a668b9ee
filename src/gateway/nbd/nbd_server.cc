#include "gateway/nbd/nbd_server.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

#include "base/coverage.h"
#include "client/saved_time.h"
#include "gateway/nbd/nbd_transmission.h"
#include "gateway/nbd/saved_stream.h"

namespace petal {
namespace {

constexpr Duration kOwnershipPollInterval = 2ms;

}  // namespace

// Passes the events of a stream to its current phase. Once closed and idle it removes itself, from
// the event loop.
class NbdServer::Connection final : public StreamHandler {
 public:
  Connection(NbdServer& server, std::unique_ptr<Stream> stream,
             std::shared_ptr<DiskDirectory> directory)
      : server_(server),
        own_directory_(std::move(directory)),
        stream_(std::move(stream)),
        timer_(server.loop_) {
    stream_->SetHandler(this);
  }

  void StartNegotiation(const NbdNegotiation::Handover* handover = nullptr) {
    if (stream_ == nullptr) return;
    CreateNegotiation(handover != nullptr ? handover->start_time : server_.loop_.GetTime());
    if (handover != nullptr) {
      negotiation_->ContinueAfterHandover(*handover);
    } else {
      negotiation_->WriteGreeting();
    }
  }

  bool IsTransient() const {
    if (stream_ == nullptr) return false;
    return transmission_ ? transmission_->MayBeClosing()
                         : !negotiation_ || stream_->IsHandshaking();
  }

  // Omits a connection that is transient or about to close.
  void SaveState(SavedFiles& files, pb::SavedGateway& gateway) {
    if (stream_ == nullptr || IsTransient()) return;
    if (negotiation_ && negotiation_->GetState() == NbdNegotiation::State::kEnded) return;
    StatusOr<StreamState> stream = stream_->SaveState();
    if (!stream.ok()) return;
    pb::SavedNbdConnection& saved = *gateway.add_nbd_connections();
    if (transmission_) {
      saved.set_disk_name(export_->first);
      if (proxy_process_)
        saved.set_max_proxy_node_count(proxies_.registry->GetMaxNodeCount(*proxy_process_));
      transmission_->SaveState(*saved.mutable_transmission(), stream->GetHandlerInput());
    } else {
      negotiation_->SaveState(*saved.mutable_negotiation());
      saved.mutable_negotiation()->set_start_time(SaveTime(negotiation_start_));
      if (own_directory_ != nullptr) {
        const std::vector<std::string> names = own_directory_->ListDisks();
        if (names.empty()) return gateway.mutable_nbd_connections()->RemoveLast();
        saved.set_disk_name(names.front());
      }
    }
    EncodeStreamState(*std::move(stream), files, *saved.mutable_stream());
  }

  Status RestoreState(const pb::SavedNbdConnection& saved) {
    if (saved.has_negotiation()) {
      CreateNegotiation(saved.negotiation().has_start_time()
                            ? RestoreTime(saved.negotiation().start_time())
                            : server_.loop_.GetTime());
      negotiation_->RestoreState(saved.negotiation());
      return absl::OkStatus();
    }
    const pb::SavedNbdTransmission& state = saved.transmission();
    const Status status = StartTransmission(
        own_directory_->FindDisk(saved.disk_name()),
        {state.has_structured_replies(), state.has_allocation_context(), state.export_size(),
         state.bitmap_layer(), state.is_direct()},
        saved.has_max_proxy_node_count() ? std::optional(saved.max_proxy_node_count())
                                         : std::nullopt);
    transmission_->RestoreState(state);
    return status;
  }

  void ResumeRestoredRequests() {
    // The record is new if the predecessor was 0.6.0. ProxyRegistry::UpdateRecords retries.
    if (proxies_.record != nullptr) proxies_.record->Save();
    if (transmission_) transmission_->ResumeRestoredRequests();
  }

  bool HasEnteredTransmission() const { return transmission_.has_value(); }
  bool IsOpen() const { return stream_ != nullptr; }
  const FileDescriptor* GetSocket() const { return stream_->GetSocket(); }
  bool IsFinished() const { return !stream_ && (!transmission_ || transmission_->IsIdle()); }

  // After NBD_CMD_DISC, a client may have closed only its sending side, and is owed its replies.
  bool IsDisconnected() const { return stream_ && stream_->IsDisconnected(); }

  bool IsRejected() const {
    const Identity* client = stream_ ? stream_->GetPeerIdentity() : nullptr;
    return client != nullptr && !CheckPeer(*client).ok();
  }

  Status CheckPeer(const Identity& client) const override {
    return server_.tls_policy_ ? server_.tls_policy_->check_client(client) : absl::OkStatus();
  }

  // `has_stream_failed`: the stream has ended for a cause other than its peer, such as a timeout.
  void Close(bool has_stream_failed = false) {
    if (transmission_) transmission_->Abandon();
    const bool has_client_closed =
        stream_ && transmission_ &&
        (transmission_->IsDisconnecting() || (!has_stream_failed && stream_->IsPeerClosed()));
    FileDescriptor socket = DuplicateSocketIfInputMayFollow();
    stream_.reset();
    if (socket.IsOpen()) server_.lingering_sockets_.AddSocket(std::move(socket));
    poll_timer_.Cancel();
    if (const auto process = std::exchange(proxy_process_, std::nullopt))
      proxies_.registry->RemoveConnection(*process, transmission_->IsDisconnecting());
    if (has_client_closed) ReportClient(/*is_connected=*/false);
    if (IsFinished()) timer_.Start(Duration::zero(), [this] { Remove(); });
  }

  void CloseAndReleaseDisk() {
    Close();
    negotiation_.reset();
    if (transmission_) transmission_->ReleaseDisk();
  }

  size_t OnData(ByteSpan data) override {
    if (transmission_) return transmission_->Consume(data);
    if (!negotiation_) {
      Close();  // An NBD client sends nothing before the greeting.
      return 0;
    }
    const size_t length = negotiation_->Consume(data);
    switch (negotiation_->GetState()) {
      case NbdNegotiation::State::kAwaitingClientFlags:
      case NbdNegotiation::State::kAwaitingOption:
        break;
      case NbdNegotiation::State::kStartingTls:
        // Unconsumed bytes go to the TLS handshake, so none of them can pass for an option.
        PETAL_CHECK(server_.tls_policy_.has_value());
        stream_ = server_.tls_policy_->accept_tls(std::move(stream_));
        stream_->SetHandler(this);
        negotiation_->ContinueOverTls(*stream_);
        break;
      case NbdNegotiation::State::kChangingThread:
        if (stream_->GetQueuedBytes() != 0) {
          stream_->SetReadingPaused(true);  // Until OnDrained.
          break;
        }
        ChangeThread(data.subspan(length));
        break;
      case NbdNegotiation::State::kAwaitingOwnership:
        PollOwnership();
        break;
      case NbdNegotiation::State::kSucceeded:
        if (const Status status =
                StartTransmission(negotiation_->GetDisk(), negotiation_->GetFeatures());
            !status.ok()) {
          spdlog::warn("closing an NBD connection, whose process is unknown: {}",
                       GetMessage(status));
          Close();
          break;
        }
        ReportClient(/*is_connected=*/true);
        // Without a file, the next gateway process would admit this proxy's abandoned writes.
        if (proxies_.record != nullptr && !proxies_.record->Save()) {
          Close();
          break;
        }
        return length + transmission_->Consume(data.subspan(length));
      case NbdNegotiation::State::kEnded:
        stream_->SetReadingPaused(true);
        if (stream_->GetQueuedBytes() == 0) Close();
        break;
      case NbdNegotiation::State::kFailed:
        Close();
        break;
    }
    return length;
  }

  void OnDrained() override {
    if (transmission_) {
      transmission_->Resume();
    } else if (negotiation_ && negotiation_->GetState() == NbdNegotiation::State::kEnded) {
      Close();
    } else {
      stream_->SetReadingPaused(false);
    }
  }

  void OnClosed(const Status& status) override {
    if (absl::IsUnauthenticated(status))
      spdlog::warn("refusing an NBD client: {}", GetMessage(status));
    Close(/*has_stream_failed=*/!absl::IsAborted(status));
  }

 private:
  void ChangeThread(ByteSpan input) {
    NbdNegotiation::Handover handover = negotiation_->CreateHandover(input);
    handover.start_time = negotiation_start_;
    server_.on_handover_(*stream_, std::move(handover));
    Close();
  }

  void CreateNegotiation(Time start_time) {
    const NbdLimits& limits = server_.resources_.limits;
    DiskDirectory& directory = own_directory_ ? *own_directory_ : *server_.directory_;
    negotiation_.emplace(*stream_, directory, limits, server_.tls_policy_.has_value(),
                         [this](const Disk& disk) { return server_.AdmitToDisk(disk.GetName()); });
    negotiation_start_ = start_time;
    const Duration remaining = start_time + limits.negotiation_timeout - server_.loop_.GetTime();
    timer_.Start(std::max(remaining, Duration::zero()), [this] { Close(); });
  }

  void ReportClient(bool is_connected) const {
    if (server_.on_client_) server_.on_client_(export_->first, client_, is_connected);
  }

  // After NBD_CMD_DISC, a client with TLS still sends close_notify.
  FileDescriptor DuplicateSocketIfInputMayFollow() const {
    if (!stream_ || !transmission_ || !transmission_->IsDisconnecting() || GetSocket() == nullptr ||
        (stream_->GetPeerIdentity() == nullptr && stream_->GetPeerHost().empty()))
      return FileDescriptor();
    return FileDescriptor(fcntl(GetSocket()->Get(), F_DUPFD_CLOEXEC, 0));
  }

  // Offers the unconsumed option to the negotiation again.
  void PollOwnership() {
    if (server_.loop_.GetTime() >= negotiation_start_ + server_.resources_.limits.ownership_timeout)
      negotiation_->StopAwaitingOwnership();
    stream_->SetReadingPaused(true);
    poll_timer_.Start(kOwnershipPollInterval, [this] { stream_->SetReadingPaused(false); });
  }

  // Fails if the peer may be a reconnecting proxy, and cannot be identified. The connection must
  // then consume no request, because it would bypass the ProxyRecord.
  Status StartTransmission(std::shared_ptr<Disk> disk, nbd::Features features,
                           std::optional<uint64_t> max_proxy_node_count = std::nullopt) {
    timer_.Cancel();
    poll_timer_.Cancel();
    if (GetSocket() != nullptr) client_ = DescribeClient(*GetSocket());
    const StatusOr<ProcessInfo> process = InspectProcess(client_.pid());
    if (server_.find_proxy_registry_)
      proxies_.registry = server_.find_proxy_registry_(disk->GetName());
    // A handover from 0.6.0 passes the connection of a proxy as direct.
    const bool may_need_record =
        proxies_.registry != nullptr &&
        !(features.is_direct && server_.resources_.limits.allows_multi_conn);
    if (may_need_record && process.ok() && process->IsQemuProxy()) {
      features.is_direct = false;
      proxy_process_ = {client_.pid(), process->start_time};
      proxies_.record = proxies_.registry->AddConnection(*proxy_process_, max_proxy_node_count);
    }
    features.repeats_requests = process.ok() && process->IsQemu() && !proxy_process_;
    if (server_.wrap_stream_) {
      stream_ = server_.wrap_stream_(std::move(stream_));
      stream_->SetHandler(this);
    }
    export_ = server_.exports_.try_emplace(disk->GetName()).first;
    export_->second.connections.push_back(this);
    transmission_.emplace(*stream_, std::move(disk), features, server_.resources_,
                          export_->second.usage, proxies_, [this] { Close(); });
    negotiation_.reset();
    return may_need_record && absl::IsResourceExhausted(process.status()) ? process.status()
                                                                          : absl::OkStatus();
  }

  void Remove() {
    if (transmission_) {
      std::erase(export_->second.connections, this);
      if (export_->second.connections.empty()) server_.exports_.erase(export_);
    }
    std::list<Connection>& connections = server_.connections_;
    connections.erase(std::ranges::find(connections, this, [](auto& other) { return &other; }));
  }

  NbdServer& server_;
  const std::shared_ptr<DiskDirectory> own_directory_;
  std::unique_ptr<Stream> stream_;
  // The negotiation timeout, or the removal.
  Timer timer_;
  Timer poll_timer_{server_.loop_};
  Time negotiation_start_;
  pb::ConnectedClient client_;
  ConnectionFence::Proxies proxies_;
  // Set while the connection of a reconnecting proxy is open.
  std::optional<ProxyRegistry::ProcessKey> proxy_process_;
  std::optional<NbdNegotiation> negotiation_;
  std::optional<NbdTransmission> transmission_;
  // Valid with `transmission_`.
  std::map<std::string, Export>::iterator export_;
};

NbdServer::NbdServer(EventLoop& loop, const NbdLimits& limits)
    : loop_(loop), resources_(loop, limits) {}

NbdServer::~NbdServer() = default;

void NbdServer::Start(DiskDirectory& directory) {
  PETAL_CHECK(directory_ == nullptr);
  directory_ = &directory;
  for (Connection& connection : connections_) connection.StartNegotiation();
}

void NbdServer::Stop() {
  for (Connection& connection : connections_) connection.CloseAndReleaseDisk();
}

void NbdServer::AddConnection(std::unique_ptr<Stream> stream,
                              const NbdNegotiation::Handover* handover,
                              std::shared_ptr<DiskDirectory> directory) {
  const size_t negotiation_count =
      std::ranges::count(connections_, false, &Connection::HasEnteredTransmission);
  const bool is_at_limit = negotiation_count >= resources_.limits.max_negotiations;
  if (!std::exchange(is_at_negotiation_limit_, is_at_limit) && is_at_limit) {
    spdlog::warn("the limit of {} NBD negotiations is reached, so the oldest are closed",
                 resources_.limits.max_negotiations);
  }
  if (is_at_limit) {
    // The oldest negotiation yields, so that idle connections cannot lock out a real client.
    connections_.erase(std::ranges::find(connections_, false, &Connection::HasEnteredTransmission));
  }
  Connection& connection =
      connections_.emplace_back(*this, std::move(stream), std::move(directory));
  if (directory_ != nullptr) connection.StartNegotiation(handover);
}

void NbdServer::CloseConnections(const std::string& disk_name) {
  const auto entry = exports_.find(disk_name);
  if (entry == exports_.end()) return;
  for (Connection* connection : entry->second.connections) connection->Close();
}

void NbdServer::CloseRejectedConnections() {
  for (Connection& connection : connections_) {
    if (connection.IsRejected()) connection.Close();
  }
}

size_t NbdServer::GetConnectionCount() const { return connections_.size(); }

std::vector<const FileDescriptor*> NbdServer::ListSockets(const std::string& disk_name) const {
  const auto entry = exports_.find(disk_name);
  if (entry == exports_.end()) return {};
  std::vector<const FileDescriptor*> sockets;
  for (const Connection* connection : entry->second.connections) {
    if (connection->IsOpen()) sockets.push_back(connection->GetSocket());
  }
  return sockets;
}

bool NbdServer::HasTransientConnections() const {
  return !lingering_sockets_.IsEmpty() ||
         std::ranges::any_of(connections_, &Connection::IsTransient);
}

void NbdServer::SaveConnections(SavedFiles& files, pb::SavedGateway& saved) {
  for (const auto& [name, disk_export] : exports_) {
    for (Connection* connection : disk_export.connections) connection->SaveState(files, saved);
  }
  for (Connection& connection : connections_) {
    if (!connection.HasEnteredTransmission()) connection.SaveState(files, saved);
  }
}

Status NbdServer::RestoreConnection(std::unique_ptr<Stream> stream,
                                    const pb::SavedNbdConnection& saved,
                                    std::shared_ptr<DiskDirectory> directory) {
  return connections_.emplace_back(*this, std::move(stream), std::move(directory))
      .RestoreState(saved);
}

void NbdServer::ResumeRestoredRequests() {
  for (Connection& connection : connections_) connection.ResumeRestoredRequests();
}

bool NbdServer::AdmitToDisk(const std::string& disk_name) {
  const auto entry = exports_.find(disk_name);
  if (entry == exports_.end()) return true;
  size_t open_count = 0;
  size_t closed_count = 0;
  for (Connection* connection : entry->second.connections) {
    // A client that reconnects replays its unanswered requests, and needs the old connection's
    // slot.
    if (connection->IsDisconnected()) {
      MarkCovered("nbd.closed_connection_fenced");
      connection->Close();
    }
    if (!connection->IsFinished()) ++(connection->IsOpen() ? open_count : closed_count);
  }
  return open_count < resources_.limits.max_connections_per_disk &&
         closed_count < resources_.limits.max_closed_connections_per_disk;
}

}  // namespace petal
