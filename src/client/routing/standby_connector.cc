#include "client/routing/standby_connector.h"

#include <set>

#include "protocol/routing/peer_sample.h"

namespace petal {
namespace {

constexpr Duration kContactInterval = 250ms;
// Until then a handshake may be in the server's queue, where that of a relay would wait too.
constexpr Duration kHandshakeTimeout = 3s;
// Servers can be replaced without a change of their number.
constexpr Duration kServerSampleLifetime = 1min;
// A new connection works at once where TCP would still be backing off.
constexpr Duration kReconnectInterval = 5s;
// Two homes and a spare.
constexpr size_t kNeededServerCount = 3;

}  // namespace

StandbyConnector::StandbyConnector(ClientContext& context, const LeaderLink& leader,
                                   std::map<DiskId, DiskSession>& sessions,
                                   ServerAddressCache* known_servers)
    : context_(context), leader_(leader), sessions_(sessions), known_servers_(known_servers) {
  tasks_.Spawn(ContactNeededServers());
}

uint32_t StandbyConnector::GetServerSampleSize() const {
  return context_.GetLoop().GetTime() < sample_expiry_time_ ? sample_size_ : 0;
}

void StandbyConnector::SetServerSample(const pb::AddressList& sample) {
  sample_size_ = sample.addresses_size();
  sample_expiry_time_ = context_.GetLoop().GetTime() + kServerSampleLifetime;
  if (known_servers_ != nullptr)
    known_servers_->SetAddresses({sample.addresses().begin(), sample.addresses().end()});
}

void StandbyConnector::ContactKnownServer() {
  const ServerAddressCache::Addresses addresses = known_servers_->ListAddresses();
  if (addresses.empty()) return;
  context_.GetLink(addresses[next_server_index_++ % addresses.size()]).SendPing();
}

void StandbyConnector::ContactPossibleSpares() {
  std::set<std::string> connected_servers;
  for (const auto& [address, link] : context_.GetLinks()) {
    if (link.GetAnswerTime() == Time::min() || link.IsAbandoned()) continue;
    connected_servers.insert(link.GetChannel()->GetPeer().name());
    if (connected_servers.size() == kNeededServerCount) return;
  }
  for (const std::string& address : known_servers_->ListAddresses()) {
    ServerLink& link = context_.GetLink(address);
    if (!link.GetChannel()) link.SendPing();
  }
}

void StandbyConnector::PingKnownServers() {
  const Time now = context_.GetLoop().GetTime();
  const bool may_reconnect = now - reconnect_time_ > kReconnectInterval;
  for (const std::string& address : known_servers_->ListAddresses()) {
    ServerLink& link = context_.GetLink(address);
    if (may_reconnect && link.GetAnswerTime() < reconnect_time_ &&
        (link.IsAbandoned() || !link.HasRequests())) {
      link.MarkAbandoned();
      link.EndReconnectDelay();
    }
    link.SendPing();
  }
  if (may_reconnect) reconnect_time_ = now;
}

Task<> StandbyConnector::ContactNeededServers() {
  while (true) {
    const Time ping_time = context_.GetLoop().GetTime();
    co_await Sleep(context_.GetLoop(), kContactInterval);
    if (known_servers_ != nullptr && !leader_.GetChannel()) ContactKnownServer();
    const Time now = context_.GetLoop().GetTime();
    std::map<std::string, bool> needed_servers;
    bool may_need_other_server = false;
    bool is_cut_from_storage = false;
    for (auto& [id, session] : sessions_) {
      session.ListNeededServers(session.HasRequestBefore(now - kContactInterval / 2),
                                needed_servers);
      may_need_other_server |= session.MayNeedOtherServer();
      is_cut_from_storage |= session.IsCutFromStorage();
    }
    if (!is_cut_from_storage) reconnect_time_ = now;
    if (known_servers_ != nullptr && is_cut_from_storage) PingKnownServers();
    if (known_servers_ != nullptr && may_need_other_server) ContactPossibleSpares();
    PingNeededServers(needed_servers, ping_time);
  }
}

void StandbyConnector::PingNeededServers(const std::map<std::string, bool>& servers,
                                         Time ping_time) {
  const Time now = context_.GetLoop().GetTime();
  // After the loss of a rack nearly every server is needed, so the connected ones take turns.
  const size_t group_count = DivideRoundingUp(servers.size(), kPeerSampleSize);
  size_t position = round_count_++;
  const std::map<std::string, Time> previous_times = std::exchange(wait_times_, {});
  const std::set<std::string> previous_skipped = std::exchange(skipped_servers_, {});
  for (const auto& [address, is_awaited] : servers) {
    const bool has_turn = position++ % group_count == 0;
    const auto previous = previous_times.find(address);
    const Time wait_time = previous == previous_times.end() ? now : previous->second;
    if (is_awaited) wait_times_[address] = wait_time;
    ServerLink& link = context_.GetLink(address);
    // LinkMonitor watches a link with requests.
    if (link.HasRequests() && !link.IsAbandoned()) continue;
    if (has_turn || !link.GetChannel()) {
      link.SendPing();
    } else {
      skipped_servers_.insert(address);
    }
    const bool is_queued = link.GetChannel() && link.GetChannel()->IsHandshaking() &&
                           now - wait_time < kHandshakeTimeout;
    if (is_awaited && wait_time != now && link.GetAnswerTime() < ping_time && !is_queued &&
        !previous_skipped.contains(address))
      link.StartPathSearch();
  }
}

}  // namespace petal
