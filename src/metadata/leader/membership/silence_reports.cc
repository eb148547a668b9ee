#include "metadata/leader/membership/silence_reports.h"

#include <set>

namespace petal {
namespace {

// Longer than the interval at which a gateway repeats a report.
constexpr Duration kReportLifetime = 3s;
// The reports about one partition become persistent within this time of each other. Later ones that
// are not persistent do not count, because overload causes them too.
constexpr Duration kMaxPersistenceSkew = 2s;

bool IsUsable(const StoreFacts& facts) {
  return facts.liveness != Liveness::kDown && !facts.MustLeave();
}

}  // namespace

uint32_t CountUsableServers(const GlobalState& state, const StoreMonitor& monitor) {
  std::set<ServerId> servers;
  for (const auto& [id, store] : state.stores) {
    if (const StoreFacts facts = monitor.GetFacts(id); IsUsable(facts))
      servers.insert(facts.server);
    if (servers.size() == 3) break;
  }
  return static_cast<uint32_t>(servers.size());
}

void SilenceReports::RecordReport(uint64_t instance, ServerId server, bool is_persistent) {
  const Time now = context_.GetTime();
  Report& report = reports_[{instance, server}];
  report.expiry_time = now + kReportLifetime;
  if (!is_persistent) return;
  if (now >= report.persistence_expiry_time) report.persistence_start_time = now;
  report.persistence_expiry_time = report.expiry_time;
}

void SilenceReports::RemoveExpiredReports() {
  const Time now = context_.GetTime();
  std::erase_if(reports_, [now](const auto& entry) { return now >= entry.second.expiry_time; });
}

bool SilenceReports::IsGatewayIsolated(uint64_t instance, ServerId suspect) {
  const Time now = context_.GetTime();
  const bool is_recent =
      now - reports_.at({instance, suspect}).persistence_start_time < kMaxPersistenceSkew;
  std::set<ServerId> silent_servers;
  std::set<ServerId> other_servers;
  const auto& stores = context_.state.stores;
  auto entry = stores.lower_bound(scan_start_);
  for (size_t count = 0; count < stores.size(); ++count, ++entry) {
    if (entry == stores.end()) entry = stores.begin();
    const StoreId id = entry->first;
    const StoreFacts facts = monitor_.GetFacts(id);
    if (!IsUsable(facts)) continue;
    const auto report = reports_.find({instance, facts.server});
    const bool is_silent =
        report != reports_.end() &&
        now < (is_recent ? report->second.expiry_time : report->second.persistence_expiry_time);
    if (!is_silent && other_servers.empty()) scan_start_ = id;
    (is_silent ? silent_servers : other_servers).insert(facts.server);
    if (other_servers.size() >= 2) return false;
  }
  return silent_servers.size() >= 2;
}

}  // namespace petal
