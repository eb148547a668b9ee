#include "storage/server_announcer.h"

#include <algorithm>

#include "protocol/feature_level.h"

namespace petal {
namespace {

constexpr Duration kAnnouncementInterval = 250ms;

}  // namespace

std::optional<BlobTable> ServerAnnouncer::FindTargetTable() const {
  for (LocalStore* store : stores_) {
    if (store->GetHealth().ok())
      return BlobTable(node_.loop, store->GetBlocks(), BlobTable::kAnnouncementTargets);
  }
  return std::nullopt;
}

Task<> ServerAnnouncer::LoadTargets() {
  std::optional<BlobTable> table = FindTargetTable();
  if (!table || table->ListKeys().empty()) co_return;
  const StatusOr<std::string> value = co_await table->ReadValue(0);
  pb::AddressList list;
  if (!has_leader_response_ && value.ok() && list.ParseFromString(*value)) ReplaceTargets(list);
}

void ServerAnnouncer::SetTargets(const pb::Response& response) {
  has_leader_response_ = true;
  pb::AddressList list;
  *list.mutable_addresses() = response.last_server_addresses();
  if (!ReplaceTargets(list)) return;
  if (std::optional<BlobTable> table = FindTargetTable())
    table->PutValue(0, list.SerializeAsString()).IgnoreError();
}

bool ServerAnnouncer::ReplaceTargets(const pb::AddressList& list) {
  size_t change_count = std::erase_if(targets_, [&](const auto& entry) {
    return std::ranges::count(list.addresses(), entry.first) == 0;
  });
  for (const std::string& address : list.addresses()) {
    if (address != address_ && targets_.try_emplace(address).second) ++change_count;
  }
  if (!targets_.empty()) timer_.StartIfIdle(Duration::zero(), [this] { SendAnnouncements(); });
  return change_count != 0;
}

void ServerAnnouncer::SendAnnouncements() {
  if (targets_.empty()) return metadata_connections_.clear();
  forwarder_.AddServer(node_.name, address_);
  for (auto& [address, connection] : targets_)
    SendAnnouncement(connection, address, pb::ROLE_STORAGE);
  for (const std::string& address : node_.cluster.metadata_addresses)
    SendAnnouncement(metadata_connections_[address], address, pb::ROLE_METADATA);
  timer_.Start(kAnnouncementInterval, [this] { SendAnnouncements(); });
}

void ServerAnnouncer::SendAnnouncement(ProbeConnection& connection, const std::string& address,
                                       pb::Role role) {
  connection.Renew(node_, address, role);
  Channel& channel = *connection.GetChannel();
  if (!channel.IsEstablished()) {
    channel.SetHandlers({.on_request = [this](Channel& self, const pb::Request& request) {
      if (request.has_watch_server()) forwarder_.HandleRequest(self, request);
    }});
    return;
  }
  if (channel.GetPeer().feature_level() < kFeatureLevelV06) return;
  pb::Request request;
  request.set_announce_server(address_);
  // The answer keeps the connection from being renewed.
  channel.Call(request, kConnectTimeout, [](const CallResult&) {});
}

ChannelList ServerAnnouncer::ListChannels() const {
  ChannelList channels;
  for (const auto& [address, connection] : targets_) channels.push_back(connection.GetChannel());
  return channels;
}

void ServerAnnouncer::ForwardAnnouncements(Channel& gateway) {
  if (gateway.GetPeer().feature_level() < kFeatureLevelV06) return;
  for (const AnnouncedServer& server : received_.ListServers()) {
    pb::Request request;
    *request.mutable_watch_server() = server;
    gateway.Notify(request);
  }
}

}  // namespace petal
