#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "client/client.h"
#include "runtime/event_loop.h"
#include "runtime/tls/tls_network.h"

namespace petal {

struct GatewayOptions {
  // Gateway::Start sets `client.uri_template`.
  ClientOptions client;
  // "unix:PATH" with an absolute PATH, or "HOST:PORT".
  std::string nbd_address;
  // Requires TLS on a loopback address too. Every other TCP address always does.
  bool nbd_tls = false;
};

// Exports over NBD the disks that are attached to one gateway name, until destroyed.
class Gateway {
 public:
  // Returns once the NBD listener is open. Negotiations wait until the client is ready.
  static StatusOr<std::unique_ptr<Gateway>> Start(EventLoop& loop, TlsNetwork& network,
                                                  GatewayOptions options);

  virtual ~Gateway() = default;

  virtual void ReportMetrics(MetricSink& sink) = 0;
};

}  // namespace petal
