#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "client/client.h"
#include "gateway/gateway_threads.h"
#include "gateway/payload_file.h"
#include "gateway/saved_files.h"
#include "gateway/socket_directory.h"
#include "runtime/tls/tls_network.h"

namespace petal {

namespace pb {
class SavedGateway;
}  // namespace pb

struct GatewayOptions {
  // Gateway::Start sets `client.uri_template` and `client.shard_count`.
  ClientOptions client;
  // "unix:PATH" with an absolute PATH, or "HOST:PORT".
  std::string nbd_address;
  // Requires TLS on a loopback address too. Every other TCP address always does.
  bool nbd_tls = false;
  // See NbdLimits::allows_multi_conn.
  bool nbd_multi_conn = false;
  // The file of a ConnectionResetter, for a gateway with TLS.
  std::filesystem::path connections_path;
  // The directory of the ClientRecords.
  std::filesystem::path client_directory;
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
  virtual Client& GetClient() = 0;

  // The methods below pass a thread's disks, listeners and connections to the same thread of a
  // successor process, whose gateway was started with `client.is_successor`.

  // A connection is in a short-lived state that SaveState omits, such as a TLS handshake.
  virtual bool HasTransientConnections() const = 0;
  // The gateway stays usable, but `saved` is outdated once its event loop has continued.
  virtual void SaveState(SavedFiles& files, PayloadFile& payloads, pb::SavedGateway& saved) = 0;
  // Has no effect outside the process. Afterwards, even after an error, the event loop may continue
  // and the gateway may be destroyed only if ResumeRestoredRequests has been called.
  virtual Status RestoreState(pb::SavedGateway& saved, ReceivedFiles& files) = 0;
  // Only once the previous process can no longer continue.
  virtual void ResumeRestoredRequests() = 0;
};

}  // namespace petal
