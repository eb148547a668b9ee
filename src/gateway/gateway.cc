#include "gateway/gateway.h"

#include "gateway/nbd_server.h"
#include "gateway/nbd_uri.h"

namespace petal {
namespace {

class NbdGateway final : public Gateway {
 public:
  explicit NbdGateway(EventLoop& loop) : loop_(loop), server_(loop) {}
  ~NbdGateway() override { server_.Stop(); }

  Status Open(Network& network, GatewayOptions options) {
    PETAL_ASSIGN_OR_RETURN(options.client.uri_template, MakeNbdUriTemplate(options.nbd_address));
    // Listening comes first: a second process for this address must fail before it registers.
    PETAL_ASSIGN_OR_RETURN(
        listener_, network.Listen(options.nbd_address, [this](std::unique_ptr<Stream> stream) {
          server_.AddConnection(std::move(stream));
        }));
    client_ = Client::Start(loop_, network, std::move(options.client));
    client_->SetDetachCallback(
        [this](const Disk& disk) { server_.CloseConnections(disk.GetName()); });
    client_->WaitUntilReady([this] { server_.Start(*client_); });
    return absl::OkStatus();
  }

  void ReportMetrics(MetricSink& sink) override { client_->ReportMetrics(sink); }

 private:
  EventLoop& loop_;
  // Declared before the client, whose pending requests use its buffers.
  NbdServer server_;
  std::unique_ptr<Client> client_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

StatusOr<std::unique_ptr<Gateway>> Gateway::Start(EventLoop& loop, Network& network,
                                                  GatewayOptions options) {
  auto gateway = std::make_unique<NbdGateway>(loop);
  PETAL_RETURN_IF_ERROR(gateway->Open(network, std::move(options)));
  return gateway;
}

}  // namespace petal
