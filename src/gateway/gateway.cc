#include "gateway/gateway.h"

#include <fmt/format.h>

#include "gateway/connection_resetter.h"
#include "gateway/endpoint_set.h"
#include "gateway/nbd/nbd_server.h"
#include "gateway/nbd/nbd_uri.h"
#include "protocol/authorization.h"
#include "runtime/address.h"
#include "runtime/uring/uring_listener.h"
#include "runtime/uring/uring_stream.h"

namespace petal {
namespace {

NbdLimits GetThreadLimits(const GatewayOptions& options) {
  NbdLimits limits;
  limits.max_total_bytes /= options.threads->GetCount();
  limits.allows_multi_conn = options.nbd_multi_conn;
  return limits;
}

class NbdGateway final : public Gateway, private DiskDirectory, private GatewayThreads::Member {
 public:
  NbdGateway(UringLoop& loop, const GatewayOptions& options)
      : loop_(loop),
        name_(options.client.name),
        threads_(options.threads),
        thread_index_(options.client.shard_index),
        sockets_(options.sockets),
        server_(loop, GetThreadLimits(options)) {
    threads_->AddThread(thread_index_, loop, *this);
  }

  ~NbdGateway() override {
    threads_->RemoveThread(thread_index_);
    server_.Stop();
    if (endpoints_) endpoints_->Stop();
  }

  Status Open(TlsNetwork& network, GatewayOptions options) {
    PETAL_ASSIGN_OR_RETURN(const Address address, ParseAddress(options.nbd_address));
    const bool uses_tls = options.nbd_tls || !address.IsLocal();
    PETAL_ASSIGN_OR_RETURN(options.client.uri_template,
                           MakeNbdUriTemplate(options.nbd_address, uses_tls));
    if (uses_tls) PETAL_RETURN_IF_ERROR(RequireTls(network, options.client.name, address.host));
    PETAL_CHECK(!uses_tls || threads_->GetCount() == 1);
    // Listening comes first: a second process for this address must fail before it registers.
    if (thread_index_ == 0) {
      PETAL_ASSIGN_OR_RETURN(
          listener_, uses_tls && !address.IsUnix()
                         ? ListenForRemoteClients(options)
                         : network.GetTransport().Listen(options.nbd_address,
                                                         [this](std::unique_ptr<Stream> stream) {
                                                           server_.AddConnection(std::move(stream));
                                                         }));
      PETAL_RETURN_IF_ERROR(sockets_->Open());
    }
    endpoints_ =
        std::make_unique<EndpointSet>(loop_, *sockets_, server_, options.nbd_address, uses_tls);
    server_.SetHandoverCallback([this](Stream& stream, NbdNegotiation::Handover handover) {
      // Thread 0 reports a disk that has been detached meanwhile.
      const uint32_t index = threads_->FindThread(handover.disk_name).value_or(0);
      threads_->MoveConnection(index, dynamic_cast<UringStream&>(stream).ReleaseSocket(),
                               std::move(handover));
    });
    options.client.shard_count = threads_->GetCount();
    client_ = Client::Start(loop_, network, std::move(options.client));
    client_->SetDetachCallback(
        [this](const Disk& disk) { server_.CloseConnections(disk.GetName()); });
    client_->SetRevocationCallback([this] { server_.CloseRejectedConnections(); });
    client_->SetExportsCallback([this] {
      endpoints_->Update(*client_);
      threads_->SetExports(thread_index_, endpoints_->ListQualifiedNames());
    });
    client_->SetServingCallback(
        [this](const std::string& name) { return endpoints_->CheckServing(name); });
    client_->SetEndpointCallback(
        [this](const std::string& name) { return endpoints_->DescribeEndpoint(name); });
    client_->WaitUntilReady([this] { threads_->ReportReady(); });
    return absl::OkStatus();
  }

  void ReportMetrics(MetricSink& sink) override {
    if (thread_index_ == 0) {
      sink.AddGauge("gateway_exports", "Disks and snapshots that are attached to the gateway.",
                    {{"gateway", name_}}, static_cast<double>(threads_->ListExports().size()));
    }
    client_->ReportMetrics(sink);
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
    if (thread_index_ == 0) sockets_->RemoveStaleSockets();
  }
  void AdoptConnection(FileDescriptor socket, NbdNegotiation::Handover handover) override {
    server_.AddConnection(
        std::make_unique<UringStream>(loop_, std::move(socket), AsBytes(handover.input)),
        &handover);
  }

  StatusOr<std::unique_ptr<Listener>> ListenForRemoteClients(const GatewayOptions& options) {
    PETAL_ASSIGN_OR_RETURN(FileDescriptor socket, OpenListeningSocket(options.nbd_address));
    PETAL_RETURN_IF_ERROR(resetter_.Start(socket, options.connections_path));
    return StartAccepting(
        loop_, std::move(socket), options.nbd_address, [this](FileDescriptor connection) {
          resetter_.AddConnection(connection);
          server_.AddConnection(std::make_unique<UringStream>(loop_, std::move(connection)));
        });
  }

  Status RequireTls(TlsNetwork& network, const std::string& name, const std::string& host) {
    if (!network.GetCredential().IsValidForHost(host)) {
      return absl::InvalidArgumentError(
          fmt::format("NBD clients would reject this gateway's credential, which does not name the "
                      "host {0}; set nbd_address "
                      "to the host that they connect to, and use `petal credential issue gateway "
                      "{1} --host HOST`",
                      host, name));
    }
    const auto accept_tls = [&network](std::unique_ptr<Stream> stream) {
      return network.AcceptTls(std::move(stream));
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
  const std::string name_;
  const std::shared_ptr<GatewayThreads> threads_;
  const uint32_t thread_index_;
  const std::shared_ptr<SocketDirectory> sockets_;
  // Declared before the client, whose pending requests use its buffers.
  NbdServer server_;
  std::unique_ptr<EndpointSet> endpoints_;
  std::unique_ptr<Client> client_;
  ConnectionResetter resetter_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

StatusOr<std::unique_ptr<Gateway>> Gateway::Start(UringLoop& loop, TlsNetwork& network,
                                                  GatewayOptions options) {
  auto gateway = std::make_unique<NbdGateway>(loop, options);
  PETAL_RETURN_IF_ERROR(gateway->Open(network, std::move(options)));
  return gateway;
}

}  // namespace petal
