#include "gateway/gateway.h"

#include <fmt/format.h>

#include "gateway/nbd_server.h"
#include "gateway/nbd_uri.h"
#include "protocol/authorization.h"
#include "runtime/address.h"

namespace petal {
namespace {

class NbdGateway final : public Gateway {
 public:
  explicit NbdGateway(EventLoop& loop) : loop_(loop), server_(loop) {}
  ~NbdGateway() override { server_.Stop(); }

  Status Open(TlsNetwork& network, GatewayOptions options) {
    PETAL_ASSIGN_OR_RETURN(const Address address, ParseAddress(options.nbd_address));
    const bool uses_tls = options.nbd_tls || !address.IsLocal();
    PETAL_ASSIGN_OR_RETURN(options.client.uri_template,
                           MakeNbdUriTemplate(options.nbd_address, uses_tls));
    if (uses_tls) PETAL_RETURN_IF_ERROR(RequireTls(network, options.client.name, address.host));
    // Listening comes first: a second process for this address must fail before it registers.
    PETAL_ASSIGN_OR_RETURN(
        listener_,
        network.GetTransport().Listen(options.nbd_address, [this](std::unique_ptr<Stream> stream) {
          server_.AddConnection(std::move(stream));
        }));
    client_ = Client::Start(loop_, network, std::move(options.client));
    client_->SetDetachCallback(
        [this](const Disk& disk) { server_.CloseConnections(disk.GetName()); });
    client_->SetRevocationCallback([this] { server_.CloseRejectedConnections(); });
    client_->WaitUntilReady([this] { server_.Start(*client_); });
    return absl::OkStatus();
  }

  void ReportMetrics(MetricSink& sink) override { client_->ReportMetrics(sink); }

 private:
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

  EventLoop& loop_;
  // Declared before the client, whose pending requests use its buffers.
  NbdServer server_;
  std::unique_ptr<Client> client_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

StatusOr<std::unique_ptr<Gateway>> Gateway::Start(EventLoop& loop, TlsNetwork& network,
                                                  GatewayOptions options) {
  auto gateway = std::make_unique<NbdGateway>(loop);
  PETAL_RETURN_IF_ERROR(gateway->Open(network, std::move(options)));
  return gateway;
}

}  // namespace petal
