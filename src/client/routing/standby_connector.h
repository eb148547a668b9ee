#pragma once

#include <map>
#include <set>
#include <string>

#include "client/disk_session.h"
#include "client/routing/server_address_cache.h"

namespace petal {

// Keeps connections to the servers that the gateway's disks may need, bypassed ones too. A server
// cannot connect to a gateway, so it can use GatewayProxy only on such a connection.
class StandbyConnector {
 public:
  // `known_servers` may be null.
  StandbyConnector(ClientContext& context, const LeaderLink& leader,
                   std::map<DiskId, DiskSession>& sessions, ServerAddressCache* known_servers);

  // Requests wait for a segment that has a replica at `address`.
  bool IsAwaited(const std::string& address) const { return wait_times_.contains(address); }

  // See pb::GatewayHeartbeat::server_sample_size.
  uint32_t GetServerSampleSize() const;
  void SetServerSample(const pb::AddressList& sample);

 private:
  Task<> ContactNeededServers();
  // `servers` maps each address to whether requests wait for it. `ping_time` is that of the
  // previous call.
  void PingNeededServers(const std::map<std::string, bool>& servers, Time ping_time);
  // The servers to which the gateway is connected may all lack a path to the leader.
  void ContactKnownServer();
  // A server that is cut from the leader can be a spare only while a gateway carries its tunnel.
  void ContactPossibleSpares();
  // A gateway that has yielded a disk for lack of a path may need any of them as a spare.
  void PingKnownServers();

  ClientContext& context_;
  const LeaderLink& leader_;
  std::map<DiskId, DiskSession>& sessions_;
  ServerAddressCache* const known_servers_;
  size_t next_server_index_ = 0;
  size_t round_count_ = 0;
  uint32_t sample_size_ = 0;
  Time sample_expiry_time_;
  // When PingKnownServers last replaced the silent connections, or began to run.
  Time reconnect_time_;
  // Since when each server has been awaited.
  std::map<std::string, Time> wait_times_;
  // The needed servers that had no turn in the last round.
  std::set<std::string> skipped_servers_;
  TaskScope tasks_;
};

}  // namespace petal
