#include "gateway/gateway.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "gateway/connection_resetter.h"
#include "gateway/endpoint_set.h"
#include "gateway/nbd/nbd_server.h"
#include "gateway/nbd/nbd_uri.h"
#include "gateway/nbd/saved_stream.h"
#include "gateway/payload_file.h"
#include "protocol/authorization.h"
#include "runtime/address.h"
#include "runtime/uring/socket.h"
#include "runtime/uring/uring_listener.h"
#include "runtime/uring/uring_stream.h"

namespace petal {
namespace {

// Open files for the gateway's own use, and for an attachment's listener and one connection.
constexpr size_t kBaseFileCount = 128;
constexpr size_t kFilesPerAttachment = 3;

NbdLimits GetThreadLimits(const GatewayOptions& options) {
  NbdLimits limits;
  limits.max_total_bytes /= options.threads->GetCount();
  limits.allows_multi_conn = options.nbd_multi_conn;
  return limits;
}

class NbdGateway final : public Gateway, private DiskDirectory, private GatewayThreads::Member {
 public:
  NbdGateway(UringLoop& loop, TlsNetwork& network, const GatewayOptions& options)
      : loop_(loop),
        network_(network),
        name_(options.client.name),
        nbd_address_(options.nbd_address),
        threads_(options.threads),
        thread_index_(options.client.shard_index),
        sockets_(options.sockets),
        server_(loop, GetThreadLimits(options)) {
    server_.SetStreamWrapper(std::bind_front(&TlsNetwork::MakeMovable, &network));
    threads_->AddThread(thread_index_, loop, *this);
  }

  ~NbdGateway() override {
    threads_->RemoveThread(thread_index_);
    server_.Stop();
    if (endpoints_) endpoints_->Stop();
  }

  Status Open(GatewayOptions options) {
    PETAL_ASSIGN_OR_RETURN(const Address address, ParseAddress(options.nbd_address));
    const bool uses_tls = options.nbd_tls || !address.IsLocal();
    PETAL_ASSIGN_OR_RETURN(options.client.uri_template,
                           MakeNbdUriTemplate(options.nbd_address, uses_tls));
    if (uses_tls) PETAL_RETURN_IF_ERROR(RequireTls(options.client.name, address.host));
    PETAL_CHECK(!uses_tls || threads_->GetCount() == 1);
    if (uses_tls && !address.IsUnix()) connections_path_ = options.connections_path;
    // Listening comes first: a second process for this address must fail before it registers.
    if (thread_index_ == 0 && !options.client.is_successor) {
      PETAL_ASSIGN_OR_RETURN(FileDescriptor socket, OpenListeningSocket(nbd_address_));
      PETAL_RETURN_IF_ERROR(AcceptConnections(std::move(socket)));
      PETAL_RETURN_IF_ERROR(StartResetter());
      PETAL_RETURN_IF_ERROR(sockets_->Open());
    }
    endpoints_ = std::make_unique<EndpointSet>(loop_, *sockets_, server_, options.nbd_address,
                                               uses_tls, options.client_directory);
    server_.SetHandoverCallback([this](Stream& stream, NbdNegotiation::Handover handover) {
      // Thread 0 reports a disk that has been detached meanwhile.
      const uint32_t index = threads_->FindThread(handover.disk_name).value_or(0);
      threads_->MoveConnection(index, dynamic_cast<UringStream&>(stream).ReleaseSocket(),
                               std::move(handover));
    });
    options.client.shard_count = threads_->GetCount();
    const bool is_successor = options.client.is_successor;
    client_ = Client::Start(loop_, network_, std::move(options.client));
    client_->SetDetachCallback(
        [this](const Disk& disk) { server_.CloseConnections(disk.GetName()); });
    client_->SetRevocationCallback([this] { server_.CloseRejectedConnections(); });
    client_->SetExportsCallback([this] { UpdateExports(); });
    client_->SetServingCallback(
        [this](const std::string& name) { return endpoints_->CheckServing(name); });
    client_->SetEndpointCallback(
        [this](const std::string& name) { return DescribeEndpoint(name); });
    client_->SetRecordedClientsCallback(
        [this](const std::string& name) { return endpoints_->ListRecordedClients(name); });
    if (!is_successor) client_->WaitUntilReady([this] { threads_->ReportReady(); });
    return absl::OkStatus();
  }

  void ReportMetrics(MetricSink& sink) override {
    if (thread_index_ == 0) {
      sink.AddGauge("gateway_exports", "Disks and snapshots that are attached to the gateway.",
                    {{"gateway", name_}}, static_cast<double>(threads_->ListExports().size()));
    }
    client_->ReportMetrics(sink);
  }

  Client& GetClient() override { return *client_; }

  bool HasTransientConnections() const override {
    return threads_->HasMovingConnections() || server_.HasTransientConnections() ||
           !client_->GetHeldNames().empty();
  }

  void SaveState(SavedFiles& files, PayloadFile& payloads, pb::SavedGateway& saved) override {
    client_->SetPayloadStore(&payloads);
    // It comes first, because it runs callbacks of the connections.
    client_->SaveState(*saved.mutable_client());
    client_->SetPayloadStore(nullptr);
    saved.set_payload_file(files.AddFile(payloads.GetFile().Get()));
    saved.set_listener_file(files.AddFile(listener_descriptor_));
    endpoints_->SaveState(files, saved);
    server_.SaveConnections(files, saved);
  }

  Status RestoreState(pb::SavedGateway& saved, ReceivedFiles& files) override {
    PayloadFile payloads;
    PETAL_RETURN_IF_ERROR(payloads.MapFile(files.TakeFile(saved.payload_file())));
    client_->SetPayloadStore(&payloads);
    const Status client_status = client_->RestoreState(*saved.mutable_client());
    client_->SetPayloadStore(nullptr);
    PETAL_RETURN_IF_ERROR(client_status);
    PETAL_RETURN_IF_ERROR(client_->CheckNotRevoked(network_.GetCredential().GetIdentity()));
    if (thread_index_ == 0)
      PETAL_RETURN_IF_ERROR(AcceptConnections(files.TakeFile(saved.listener_file())));
    PETAL_RETURN_IF_ERROR(endpoints_->RestoreState(saved, files, *client_));
    threads_->SetExports(thread_index_, endpoints_->ListQualifiedNames());
    server_.Start(*this);
    for (pb::SavedNbdConnection& connection : *saved.mutable_nbd_connections()) {
      FileDescriptor socket = files.TakeFile(connection.stream().socket_file());
      RecordConnection(socket);
      const std::string& name = connection.disk_name();
      PETAL_RETURN_IF_ERROR(server_.RestoreConnection(
          network_.RestoreStream(std::move(socket),
                                 DecodeStreamState(*connection.mutable_stream())),
          connection, name.empty() ? nullptr : endpoints_->GetDirectory(name)));
    }
    return absl::OkStatus();
  }

  void ResumeRestoredRequests() override {
    client_->ResumeRestoredRequests();
    server_.ResumeRestoredRequests();
    endpoints_->ResumeRestoredRequests();
    UpdateExports();
    if (const Status status = StartResetter(); !status.ok())
      spdlog::error("{}", GetMessage(status));
  }

 private:
  // The directory of the NBD address.
  std::shared_ptr<Disk> FindDisk(const std::string& name) override {
    return endpoints_->FindSharedExport(name);
  }
  std::vector<std::string> ListDisks() const override {
    // Whoever learns an attachment's identifier can open it over TCP.
    std::vector<std::string> names = threads_->ListExports();
    std::erase_if(names, [](const std::string& name) {
      return name.find(EndpointSet::kIdSeparator) != std::string::npos;
    });
    return names;
  }
  bool IsOnOtherThread(const std::string& name) override {
    return FindDisk(name) == nullptr &&
           threads_->FindThread(name).value_or(thread_index_) != thread_index_;
  }

  void OnAllReady() override {
    server_.Start(*this);
    if (thread_index_ != 0) return;
    sockets_->RemoveStaleSockets();
    const ClientRecords& records = endpoints_->GetClientRecords();
    // In this order, because another thread may add an attachment meanwhile.
    const std::vector<std::string> attachments = records.ListAttachments();
    const std::vector<std::string> exports = threads_->ListExports();
    for (const std::string& attachment : attachments) {
      if (std::ranges::find(exports, attachment) == exports.end())
        records.RemoveAttachment(attachment);
    }
  }
  void AdoptConnection(FileDescriptor socket, NbdNegotiation::Handover handover) override {
    server_.AddConnection(
        std::make_unique<UringStream>(loop_, std::move(socket), AsBytes(handover.input)),
        &handover);
  }

  Status AcceptConnections(FileDescriptor socket) {
    // A second gateway binds without this option, and so still finds the address in use.
    if (!connections_path_.empty()) SharePort(socket);
    listener_descriptor_ = socket.Get();
    const auto on_accept = [this](FileDescriptor connection) {
      RecordConnection(connection);
      server_.AddConnection(std::make_unique<UringStream>(loop_, std::move(connection)));
    };
    PETAL_ASSIGN_OR_RETURN(listener_,
                           StartAccepting(loop_, std::move(socket), nbd_address_, on_accept,
                                          ParseAddress(nbd_address_)->unix_path));
    return absl::OkStatus();
  }

  Status StartResetter() {
    return connections_path_.empty() ? absl::OkStatus() : resetter_.Start(connections_path_);
  }

  void RecordConnection(const FileDescriptor& socket) {
    if (!connections_path_.empty()) resetter_.AddConnection(socket);
  }

  StatusOr<pb::Endpoint> DescribeEndpoint(const std::string& name) const {
    PETAL_ASSIGN_OR_RETURN(pb::Endpoint endpoint, endpoints_->DescribeEndpoint(name));
    const size_t attachment_count = threads_->ListExports().size();
    const size_t file_count = kBaseFileCount + attachment_count * kFilesPerAttachment;
    if (!endpoint.clients().empty() || std::cmp_less_equal(file_count, getdtablesize()))
      return endpoint;
    return absl::FailedPreconditionError(
        fmt::format("{} is attached, but {} attachments need {} open files, and the gateway's "
                    "limit (ulimit -n) is {}; raise that, or detach it",
                    name, attachment_count, file_count, getdtablesize()));
  }

  void UpdateExports() {
    endpoints_->Update(*client_);
    threads_->SetExports(thread_index_, endpoints_->ListQualifiedNames());
  }

  Status RequireTls(const std::string& name, const std::string& host) {
    if (!network_.GetCredential().IsValidForHost(host)) {
      return absl::InvalidArgumentError(
          fmt::format("NBD clients would reject this gateway's credential, which does not name the "
                      "host {0}; set nbd_address "
                      "to the host that they connect to, and use `petal credential issue gateway "
                      "{1} --host HOST`",
                      host, name));
    }
    const auto accept_tls = [this](std::unique_ptr<Stream> stream) {
      return network_.AcceptTls(std::move(stream));
    };
    const auto check_client = [this, name](const Identity& client) {
      if (client.role == kNbdClientRole && client.name == name)
        return client_->CheckNotRevoked(client);
      return absl::UnauthenticatedError(fmt::format(
          "the {} credential {:?} cannot use this gateway; use `petal credential issue {} {}`",
          client.role, client.name, kNbdClientRole, name));
    };
    server_.RequireTls({accept_tls, check_client});
    return absl::OkStatus();
  }

  UringLoop& loop_;
  TlsNetwork& network_;
  const std::string name_;
  const std::string nbd_address_;
  // Empty unless `resetter_` is used.
  std::filesystem::path connections_path_;
  const std::shared_ptr<GatewayThreads> threads_;
  const uint32_t thread_index_;
  const std::shared_ptr<SocketDirectory> sockets_;
  // Declared before the client, whose pending requests use its buffers.
  NbdServer server_;
  std::unique_ptr<EndpointSet> endpoints_;
  std::unique_ptr<Client> client_;
  ConnectionResetter resetter_;
  std::unique_ptr<Listener> listener_;
  // Owned by `listener_`.
  int listener_descriptor_ = -1;
};

}  // namespace

StatusOr<std::unique_ptr<Gateway>> Gateway::Start(UringLoop& loop, TlsNetwork& network,
                                                  GatewayOptions options) {
  auto gateway = std::make_unique<NbdGateway>(loop, network, options);
  PETAL_RETURN_IF_ERROR(gateway->Open(std::move(options)));
  return gateway;
}

}  // namespace petal
