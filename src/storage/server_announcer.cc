#include "storage/server_announcer.h"

#include <algorithm>

#include "protocol/feature_level.h"

namespace petal {
namespace {

constexpr Duration kAnnouncementInterval = 250ms;
constexpr Duration kAnnouncementLifetime = 5s;
constexpr size_t kMaxAnnouncementCount = 256;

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
  pb::Request request;
  request.set_announce_server(address_);
  for (auto& [address, connection] : targets_) {
    connection.Renew(node_, address);
    Channel& channel = *connection.GetChannel();
    // The answer keeps the connection from being renewed.
    if (channel.IsEstablished() && channel.GetPeer().feature_level() >= kFeatureLevelV06)
      channel.Call(request, kConnectTimeout, [](const CallResult&) {});
  }
  if (!targets_.empty()) timer_.Start(kAnnouncementInterval, [this] { SendAnnouncements(); });
}

void ServerAnnouncer::RecordAnnouncement(const std::string& server_name,
                                         const std::string& address) {
  RemoveExpiredAnnouncements();
  if (announcements_.size() < kMaxAnnouncementCount || IsAnnounced(address))
    announcements_[address] = {server_name, node_.loop.GetTime()};
}

void ServerAnnouncer::ForwardAnnouncements(Channel& gateway) {
  if (gateway.GetPeer().feature_level() < kFeatureLevelV06) return;
  RemoveExpiredAnnouncements();
  for (const auto& [address, announcement] : announcements_) {
    pb::Request request;
    request.mutable_watch_server()->set_server(announcement.server_name);
    request.mutable_watch_server()->set_address(address);
    gateway.Notify(request);
  }
}

void ServerAnnouncer::RemoveExpiredAnnouncements() {
  std::erase_if(announcements_, [now = node_.loop.GetTime()](const auto& entry) {
    return now - entry.second.receive_time > kAnnouncementLifetime;
  });
}

}  // namespace petal
