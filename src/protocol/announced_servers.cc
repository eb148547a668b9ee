#include "protocol/announced_servers.h"

namespace petal {
namespace {

constexpr Duration kAnnouncementLifetime = 5s;
constexpr size_t kMaxAnnouncementCount = 256;
constexpr size_t kMaxAnnouncedAddressSize = 300;

}  // namespace

void AnnouncedServers::AddServer(const std::string& name, const std::string& address) {
  if (!HasAddress(address)) {
    RemoveExpiredEntries();
    if (entries_.size() == kMaxAnnouncementCount || address.size() > kMaxAnnouncedAddressSize)
      return;
  }
  entries_[address] = {name, loop_.GetTime()};
}

google::protobuf::RepeatedPtrField<AnnouncedServer> AnnouncedServers::ListServers() {
  RemoveExpiredEntries();
  google::protobuf::RepeatedPtrField<AnnouncedServer> servers;
  for (const auto& [address, entry] : entries_) {
    AnnouncedServer& server = *servers.Add();
    server.set_server(entry.name);
    server.set_address(address);
  }
  return servers;
}

void AnnouncedServers::RemoveExpiredEntries() {
  std::erase_if(entries_, [now = loop_.GetTime()](const auto& entry) {
    return now - entry.second.receive_time > kAnnouncementLifetime;
  });
}

}  // namespace petal
