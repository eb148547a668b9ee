#pragma once

#include <map>
#include <string>

#include "protocol/messages.pb.h"
#include "runtime/event_loop.h"

namespace petal {

using AnnouncedServer = pb::ServerReachability::Endpoint;

// The storage servers that have recently announced themselves; see storage/server_announcer.h.
class AnnouncedServers {
 public:
  explicit AnnouncedServers(EventLoop& loop) : loop_(loop) {}

  void AddServer(const std::string& name, const std::string& address);
  bool HasAddress(const std::string& address) const { return entries_.contains(address); }
  google::protobuf::RepeatedPtrField<AnnouncedServer> ListServers();

 private:
  struct Entry {
    std::string name;
    Time receive_time;
  };

  void RemoveExpiredEntries();

  EventLoop& loop_;
  // By address.
  std::map<std::string, Entry> entries_;
};

}  // namespace petal
