#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "client/client.h"
#include "gateway/gateway_threads.h"
#include "gateway/socket_directory.h"
#include "runtime/tls/tls_network.h"

namespace petal {

struct GatewayOptions {
  // Gateway::Start sets `client.uri_template` and `client.shard_count`.
  ClientOptions client;
  // "unix:PATH" with an absolute PATH, or "HOST:PORT".
  std::string nbd_address;
  // Requires TLS on a loopback address too. Every other TCP address always does.
  bool nbd_tls = false;
  // See NbdLimits::allows_multi_conn.
  bool nbd_multi_conn = true;
  // The file of a ConnectionResetter, for a gateway with TLS.
  std::filesystem::path connections_path;
  // Holds the attachments' own sockets. Shared by all threads; thread 0 opens it.
  std::shared_ptr<SocketDirectory> sockets;
  // Shared by the Gateway objects of all threads, which differ in `client.shard_index`. A gateway
  // with TLS for NBD has one thread.
  std::shared_ptr<GatewayThreads> threads = std::make_shared<GatewayThreads>(1);
};

// Exports over NBD one thread's share of the disks attached to a gateway name, until destroyed.
class Gateway {
 public:
  // Thread 0 returns once the NBD listener is open, and must start before the others.
  // Negotiations wait until all threads are ready.
  static StatusOr<std::unique_ptr<Gateway>> Start(UringLoop& loop, TlsNetwork& network,
                                                  GatewayOptions options);

  virtual ~Gateway() = default;

  virtual void ReportMetrics(MetricSink& sink) = 0;
};

}  // namespace petal
