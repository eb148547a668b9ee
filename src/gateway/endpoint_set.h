#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/client.h"
#include "gateway/client_records.h"
#include "gateway/nbd/nbd_server.h"
#include "gateway/socket_directory.h"
#include "gateway/vhost_user/server.h"
#include "runtime/uring/uring_loop.h"

namespace petal {

// The endpoints of the attachments that one gateway thread serves. An endpoint contains its
// attachment's identifier, so a client of an earlier attachment cannot reach a later one.
//
//   attachment                     address            NBD export name
//   vhost-user                     its own socket
//   on a gateway with "unix:PATH"  its own socket     DISK, or empty
//   on a gateway with "HOST:PORT"  the NBD address    DISK~ID
//   without an identifier          the NBD address    DISK
class EndpointSet {
 public:
  static constexpr char kIdSeparator = '~';

  // `nbd_address` and `uses_tls` must be valid for MakeNbdUriTemplate.
  EndpointSet(UringLoop& loop, SocketDirectory& sockets, NbdServer& nbd_server,
              std::string nbd_address, bool uses_tls, std::filesystem::path client_directory);
  ~EndpointSet();

  // Opens and closes endpoints to match the attachments of `client`.
  void Update(Client& client);

  // Stops listening and releases every disk. The socket files stay, for the next process.
  // Destroy the disks before the set, because they use its buffers.
  void Stop();

  // Returns the endpoint of "DISK" or "DISK@SNAPSHOT", or why it is not open.
  StatusOr<pb::Endpoint> DescribeEndpoint(const std::string& disk_name) const;

  // See ClientRecords. The result includes connected clients.
  std::vector<pb::ConnectedClient> ListRecordedClients(const std::string& disk_name) const;
  const ClientRecords& GetClientRecords() const { return client_records_; }

  // Returns why the endpoint of that disk does not serve a client, for a cause other than the disk.
  // Call it periodically, because it also updates the endpoint's ProxyRegistry.
  std::optional<Client::ServingProblem> CheckServing(const std::string& disk_name);

  // Returns the disk that `export_name` selects at the NBD address, or null.
  std::shared_ptr<Disk> FindSharedExport(const std::string& export_name) const;

  // "DISK~ID", or "DISK" without an identifier, for every attachment. Ascending.
  std::vector<std::string> ListQualifiedNames() const;

  // See Gateway::SaveState. These cover the listeners and the vhost-user connections.
  void SaveState(SavedFiles& files, pb::SavedGateway& saved) const;
  Status RestoreState(const pb::SavedGateway& saved, ReceivedFiles& files, Client& client);
  void ResumeRestoredRequests();
  // Returns a directory that has only the attached disk `disk_name`.
  std::shared_ptr<DiskDirectory> GetDirectory(const std::string& disk_name) const;

 private:
  struct Endpoint;

  void AddEndpoints(Client& client);
  // Has no effect if `endpoint` has its records, or needs none.
  Status LoadProxyRecords(Endpoint& endpoint);
  std::vector<pb::ConnectedClient> ListConnectedClients(const Endpoint& endpoint) const;
  void RecordClient(const std::string& disk_name, const pb::ConnectedClient& client,
                    bool is_connected);
  // Carries out `disk resize --reconnect`. NBD tells a client the size only in its negotiation.
  void CloseResizedConnections(const Client& client);
  bool HasOwnSocket(const pb::Attachment& attachment) const;
  // Retries periodically while a socket fails, or LoadProxyRecords does.
  void OpenSockets();
  Status OpenSocket(Endpoint& endpoint);
  Status AcceptConnections(Endpoint& endpoint, FileDescriptor socket);

  UringLoop& loop_;
  SocketDirectory& sockets_;
  NbdServer& nbd_server_;
  vhost_user::Server vhost_user_server_{loop_};
  const std::string nbd_address_;
  const bool uses_tls_;
  const ClientRecords client_records_;
  // By qualified name: those whose files `client_records_` has kept. Each detach retries them.
  std::set<std::string> ended_attachments_;
  // By disk name.
  std::map<std::string, std::shared_ptr<Endpoint>> endpoints_;
  Timer retry_timer_{loop_};
};

}  // namespace petal
