#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/disk.h"
#include "gateway/connected_client.h"
#include "gateway/nbd/lingering_sockets.h"
#include "gateway/nbd/nbd_negotiation.h"
#include "gateway/nbd/nbd_resources.h"
#include "gateway/saved_files.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace petal {

namespace pb {
class SavedGateway;
class SavedNbdConnection;
}  // namespace pb

// How a server that requires TLS starts it, and which clients it accepts.
struct NbdTlsPolicy {
  std::function<std::unique_ptr<Stream>(std::unique_ptr<Stream>)> accept_tls;
  std::function<Status(const Identity&)> check_client;
};

// Serves the disks of a directory over NBD, on the streams that it is given.
//
// Disks use the server's buffers, and the server references the directory's disks. Shut down in
// this order: Stop(), destroy the directory, destroy the server.
class NbdServer {
 public:
  explicit NbdServer(EventLoop& loop, const NbdLimits& limits = {});
  NbdServer(const NbdServer&) = delete;
  NbdServer& operator=(const NbdServer&) = delete;
  ~NbdServer();

  // Call it before Start.
  void RequireTls(NbdTlsPolicy policy) { tls_policy_ = std::move(policy); }

  // Receives a stream whose client names a disk of another thread, from the stream's OnData and
  // with no output queued. Required if the directory has such disks.
  using HandoverCallback = std::function<void(Stream&, NbdNegotiation::Handover)>;
  void SetHandoverCallback(HandoverCallback on_handover) { on_handover_ = std::move(on_handover); }

  // `wrap_stream` replaces the stream of each connection that enters the transmission phase.
  using StreamWrapper = std::function<std::unique_ptr<Stream>(std::unique_ptr<Stream>)>;
  void SetStreamWrapper(StreamWrapper wrap_stream) { wrap_stream_ = std::move(wrap_stream); }

  // It does not run for the start of a restored connection.
  void SetClientCallback(ClientCallback on_client) { on_client_ = std::move(on_client); }

  // `find_registry` may return null. Without a registry, a reconnecting proxy is treated like any
  // other client that is not direct.
  using ProxyRegistryCallback =
      std::function<std::shared_ptr<ProxyRegistry>(const std::string& disk_name)>;
  void SetProxyRegistryCallback(ProxyRegistryCallback find_registry) {
    find_proxy_registry_ = std::move(find_registry);
  }

  // Until this is called, connections wait for their greeting without a timeout.
  void Start(DiskDirectory& directory);

  // Closes every connection and releases every disk. No connection may be added afterwards.
  void Stop();

  // With `handover`, which requires Start, the stream continues another thread's negotiation. With
  // `directory`, its client sees only those disks, instead of the server's.
  void AddConnection(std::unique_ptr<Stream> stream,
                     const NbdNegotiation::Handover* handover = nullptr,
                     std::shared_ptr<DiskDirectory> directory = nullptr);

  void CloseConnections(const std::string& disk_name);

  // Closes the connections whose clients the TLS policy no longer accepts.
  void CloseRejectedConnections();

  // Includes closed connections whose requests are still with the disk.
  size_t GetConnectionCount() const;

  // See the methods of Gateway. Restoring requires Start. `directory` has the connection's disk, or
  // is null if `saved` names none.
  bool HasTransientConnections() const;
  void SaveConnections(SavedFiles& files, pb::SavedGateway& saved);
  Status RestoreConnection(std::unique_ptr<Stream> stream, const pb::SavedNbdConnection& saved,
                           std::shared_ptr<DiskDirectory> directory);
  void ResumeRestoredRequests();

  // Returns the sockets of the disk's open connections.
  std::vector<const FileDescriptor*> ListSockets(const std::string& disk_name) const;

 private:
  class Connection;

  // A disk that has connections in the transmission phase.
  struct Export {
    NbdDiskUsage usage;
    std::vector<Connection*> connections;
  };

  bool AdmitToDisk(const std::string& disk_name);

  EventLoop& loop_;
  DiskDirectory* directory_ = nullptr;
  std::optional<NbdTlsPolicy> tls_policy_;
  HandoverCallback on_handover_;
  StreamWrapper wrap_stream_;
  ClientCallback on_client_;
  ProxyRegistryCallback find_proxy_registry_;
  // Declared before `resources_`, whose large write tickets point into it.
  std::map<std::string, Export> exports_;
  NbdResources resources_;
  // Oldest first.
  std::list<Connection> connections_;
  LingeringSockets lingering_sockets_{loop_};
  bool is_at_negotiation_limit_ = false;
};

}  // namespace petal
