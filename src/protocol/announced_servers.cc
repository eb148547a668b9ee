#include "protocol/announced_servers.h"

#include <algorithm>

namespace petal {
namespace {

constexpr Duration kAnnouncementLifetime = 5s;
constexpr size_t kMaxAnnouncementCount = 256;
constexpr size_t kMaxAnnouncedFieldSize = 300;

}  // namespace

void AnnouncedServers::AddServer(const std::string& name, const std::string& address) {
  if (std::max(name.size(), address.size()) > kMaxAnnouncedFieldSize) return;
  if (!HasAddress(address)) {
    RemoveExpiredEntries();
    // Nodes without a leader renew each other's entries, so a full table may never shrink.
    if (entries_.size() == kMaxAnnouncementCount) {
      entries_.erase(std::ranges::min_element(
          entries_, {}, [](const auto& entry) { return entry.second.receive_time; }));
    }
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
