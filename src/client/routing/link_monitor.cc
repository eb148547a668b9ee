#include "client/routing/link_monitor.h"

#include <algorithm>
#include <vector>

#include "base/coverage.h"
#include "protocol/peer_probe.h"

namespace petal {
namespace {

// For a connection that the server's host has accepted. A relay's handshake would wait in the same
// queue.
constexpr Duration kQueuedHandshakeTimeout = 2500ms;

}  // namespace

ServerLink& LinkMonitor::GetLink(const std::string& address) {
  ServerLink::Observer& observer = *this;
  return links_.try_emplace(address, node_, delegate_, observer, address).first->second;
}

Duration LinkMonitor::GetFailoverTime() const {
  return node_.GetTiming().suspicion_timeout + 2 * node_.GetTiming().probe_timeout;
}

void LinkMonitor::HandleBusyLink(ServerLink& link) {
  if (silences_.try_emplace(&link).second) busy_links_.push_back(&link);
  check_timer_.StartIfIdle(GetCheckInterval(), [this] { CheckLinks(); });
}

void LinkMonitor::RecordRoundTrip(Duration latency) {
  min_round_trip_ = std::min(min_round_trip_, latency);
}

void LinkMonitor::HandleFailedConnection(ServerLink& link) {
  delegate_.ReportSuspect({.address = link.GetAddress()});
  if (node_.loop.GetTime() - link.GetFailureTime() >= GetFailoverTime()) router_.StartSearch(link);
}

void LinkMonitor::CheckLinks() {
  if (min_round_trip_ != Duration::max())
    round_trip_ = std::exchange(min_round_trip_, Duration::max());
  median_latencies_ = {};
  std::erase_if(busy_links_, [this](ServerLink* link) {
    const bool is_busy = link->HasRequests() && !link->IsAbandoned();
    if (is_busy ? !CheckSilence(*link) : !link->IsAbandoned()) CheckLatencies(*link);
    if (!is_busy) silences_.erase(link);
    return !is_busy;
  });
  if (!busy_links_.empty()) check_timer_.Start(GetCheckInterval(), [this] { CheckLinks(); });
}

bool LinkMonitor::CheckSilence(ServerLink& link) {
  const Timing& timing = node_.GetTiming();
  Duration& silence = silences_[&link];
  silence = std::min(silence + GetCheckInterval(), link.GetSilence());
  if (silence < timing.suspicion_timeout / 2) return false;
  const Duration ping_timeout = std::max(timing.suspicion_timeout / 2,
                                         std::min(kLateFactor * round_trip_, timing.probe_timeout));
  const Duration report_silence = timing.suspicion_timeout / 2 + ping_timeout;
  // Otherwise a small overload would double the messages of every idle connection.
  if (!link.HasOnlyRenewals()) link.SendPing();
  if (silence < report_silence) return true;
  delegate_.ReportSuspect({.address = link.GetAddress()});
  if (router_.IsSearching(link)) return true;
  // By three times that silence, the leader has bypassed a server that does not answer it either.
  Duration search_silence = std::min(3 * report_silence, GetFailoverTime());
  if (link.CheckTransferProgress()) search_silence = GetFailoverTime();
  if (link.GetChannel()->IsHandshaking()) search_silence = kQueuedHandshakeTimeout;
  if (silence >= search_silence) router_.StartSearch(link);
  return true;
}

void LinkMonitor::CheckLatencies(ServerLink& link) {
  const Time now = node_.loop.GetEventTime();
  for (StoreLatency& store : link.GetLatencies()) {
    const Duration latency = store.TakeObservedLatency(now);
    if (latency > node_.GetTiming().suspicion_timeout &&
        latency > kLateFactor * GetMedianLatency(store.IsWrite())) {
      MarkCovered("client.slow_store");
      delegate_.ReportSuspect({.address = link.GetAddress(), .slow_store = store.GetStore()});
    }
  }
}

Duration LinkMonitor::GetMedianLatency(bool is_write) {
  std::optional<Duration>& median = median_latencies_[is_write ? 1 : 0];
  if (median) return *median;
  const Time now = node_.loop.GetEventTime();
  std::vector<Duration> latencies;
  for (auto& [address, link] : links_) {
    if (link.IsAbandoned()) continue;
    for (const StoreLatency& store : link.GetLatencies()) {
      if (store.IsWrite() == is_write) latencies.push_back(store.GetExpectedLatency(now));
    }
  }
  // Of two stores, the faster is the reference.
  const auto middle = latencies.begin() + static_cast<ptrdiff_t>((latencies.size() - 1) / 2);
  std::ranges::nth_element(latencies, middle);
  return median.emplace(*middle);
}

}  // namespace petal
