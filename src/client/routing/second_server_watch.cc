#include "client/routing/second_server_watch.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "client/saved_client.pb.h"
#include "client/saved_time.h"

namespace petal {
namespace {

// A server is unreachable once no path has carried an answer for this long. That suffices to open a
// connection at a round trip of 500 ms, or to find a relay.
constexpr Duration kSecondServerTimeout = 2s;
// Exceeds the shortest retransmission timeout of Linux, so that a short loss of packets causes no
// write with one copy.
constexpr Duration kMinConfirmingSilence = 220ms;
// The interval grows with the time for which writes have been held.
constexpr Duration kMinWatchInterval = 2ms;
constexpr Duration kMaxWatchInterval = 100ms;
constexpr Duration kSoleCopyMemory = 1min;
constexpr size_t kMaxWatchedEndpointCount = 16384;

}  // namespace

void SecondServerWatch::SetReport(std::optional<pb::ServerReachability> report) {
  report_ = std::move(report);
  std::map<std::string, Endpoint> old_endpoints = std::exchange(endpoints_, {});
  if (!report_) return;
  for (const pb::ServerReachability::Endpoint& entry : report_->unreached_endpoints()) {
    if (auto old = old_endpoints.extract(entry.address())) endpoints_.insert(std::move(old));
    const Endpoint initial{.link = &links_.GetLink(entry.address()),
                           .ping_time = node_.loop.GetTime()};
    Endpoint& endpoint = endpoints_.try_emplace(entry.address(), initial).first->second;
    endpoint.server = entry.server();
    endpoint.device_failure_report_time =
        entry.has_only_failed_devices() ? node_.loop.GetTime() : Time::min();
    // The failure of a relayed connection leaves the direct path untested.
    endpoint.is_failure_proven |=
        entry.has_just_failed() &&
        !endpoint.link->WasRelayedSince(node_.loop.GetTime() - kSecondServerTimeout);
  }
  PingEndpoints();
  if (has_held_write_) delegate_.CompleteHeldWrites();
}

void SecondServerWatch::AddAnnouncedServer(const pb::ServerReachability::Endpoint& announced) {
  if (!report_ || HasEmptyReport() || IsWatching(announced.address()) ||
      endpoints_.size() >= kMaxWatchedEndpointCount) {
    return;
  }
  MarkCovered("client.announced_server");
  endpoints_[announced.address()] = {.server = announced.server(),
                                     .link = &links_.GetLink(announced.address()),
                                     .ping_time = node_.loop.GetTime()};
  timer_.StartIfIdle(Duration::zero(), [this] { Poll(); });
}

void SecondServerWatch::SaveState(pb::SavedSecondServerWatch& saved) const {
  if (report_) *saved.mutable_report() = *report_;
  saved.set_sole_copy_time(SaveTime(sole_copy_time_));
  for (const auto& [address, endpoint] : endpoints_) {
    pb::SavedSecondServerWatch::Endpoint& entry = *saved.add_endpoints();
    entry.set_address(address);
    entry.set_server(endpoint.server);
    if (endpoint.link->GetAnswerTime() > endpoint.ping_time) continue;
    entry.set_is_failure_proven(endpoint.is_failure_proven);
    entry.set_silence_ns(endpoint.silence.count());
  }
}

void SecondServerWatch::RestoreState(const pb::SavedSecondServerWatch& saved) {
  report_ = saved.has_report() ? std::optional(saved.report()) : std::nullopt;
  sole_copy_time_ = RestoreTime(saved.sole_copy_time());
  for (const pb::SavedSecondServerWatch::Endpoint& entry : saved.endpoints()) {
    endpoints_[entry.address()] = {entry.server(), &links_.GetLink(entry.address()),
                                   entry.is_failure_proven(), node_.loop.GetTime(),
                                   Duration(entry.silence_ns())};
    timer_.StartIfIdle(Duration::zero(), [this] { Poll(); });
  }
}

bool SecondServerWatch::MayReach(const Endpoint& endpoint) const {
  const ServerLink& link = *endpoint.link;
  if (!endpoint.has_working_device) return false;
  // A device can recover at any time. Once this report expires, a held write requests the next one.
  if (endpoint.device_failure_report_time > node_.loop.GetTime() - kMaxWatchInterval) return false;
  // A reset does not confirm the verdict: an exited process also refuses the next connection.
  // A message refutes it, even before CheckDevices has its answer.
  const bool has_new_message =
      !link.IsFailing() &&
      link.GetAnswerTime() > node_.loop.GetTime() - node_.GetTiming().probe_timeout;
  if (!endpoint.is_failure_proven || link.WasReset() || has_new_message)
    return endpoint.silence < kSecondServerTimeout;
  // The failure detector has tried the other paths, so this gateway only checks its own.
  return !link.IsFailing() && std::max(endpoint.silence, link.GetSilence()) <
                                  std::max(node_.GetTiming().probe_timeout, kMinConfirmingSilence);
}

std::string SecondServerWatch::DescribeSecondServer(const std::string& server) const {
  if (!report_) return "";
  if (HasEmptyReport()) return "the leader last reached other servers";
  for (const std::string& other : report_->reached_servers()) {
    if (other != server) return fmt::format("the leader reaches {}", other);
  }
  for (const auto& [address, endpoint] : endpoints_) {
    if (endpoint.server != server && MayReach(endpoint))
      return fmt::format("{} answers the gateway, but not the leader", endpoint.server);
  }
  return "";
}

// A short pause of a server is to cause no TLS handshake.
bool SecondServerWatch::NeedsPathSearch(const std::string& address) const {
  const auto entry = endpoints_.find(address);
  if (entry == endpoints_.end()) return false;
  const Endpoint& endpoint = entry->second;
  const bool may_be_paused = endpoint.is_failure_proven && !endpoint.link->IsFailing();
  return endpoint.silence >= (may_be_paused ? kSecondServerTimeout : kMaxWatchInterval);
}

bool SecondServerWatch::HasRecentSoleCopy() const {
  return sole_copy_time_ > node_.loop.GetTime() - kSoleCopyMemory;
}

bool SecondServerWatch::AdmitSoleCopy(const std::string& server) {
  sole_copy_time_ = node_.loop.GetEventTime();
  if (DescribeSecondServer(server).empty()) return true;
  MarkCovered("client.write_waits_for_second_server");
  has_held_write_ = true;
  if (!hold_time_) {
    hold_time_ = node_.loop.GetTime();
    delegate_.RequestServerReport();
    timer_.Start(kMinWatchInterval, [this] { Poll(); });
  }
  return false;
}

void SecondServerWatch::PingEndpoints() {
  const Time now = node_.loop.GetTime();
  for (auto& [address, endpoint] : endpoints_) {
    ServerLink& link = *endpoint.link;
    endpoint.silence += std::min(now - endpoint.ping_time, kMaxWatchInterval);
    endpoint.ping_time = now;
    if (!link.GetChannel()) link.EndReconnectDelay();
    link.SendPing();
    if (link.GetChannel() && !std::exchange(endpoint.is_checking_devices, true)) {
      tasks_.Spawn(CheckDevices(address));
    }
    if (NeedsPathSearch(address)) link.StartPathSearch();
    timer_.StartIfIdle(kMaxWatchInterval, [this] { Poll(); });
  }
}

Task<> SecondServerWatch::CheckDevices(std::string address) {
  Channel& channel = *links_.GetLink(address).GetChannel();
  pb::Request request = MakePing();
  if (std::max(node_.feature_level, channel.GetPeer().feature_level()) >= kFeatureLevelV06)
    request.mutable_check_devices();
  Future<CallResult> answered = channel.Call(request, kSecondServerTimeout);
  const CallResult result = co_await answered;
  const auto entry = endpoints_.find(address);
  if (entry == endpoints_.end()) co_return;
  Endpoint& endpoint = entry->second;
  endpoint.is_checking_devices = false;
  if (!result.ok()) co_return;
  endpoint.has_working_device = !request.has_check_devices() || result->has_working_device();
  endpoint.is_failure_proven = false;
  endpoint.ping_time = node_.loop.GetTime();
  endpoint.silence = Duration::zero();
}

void SecondServerWatch::Poll() {
  PingEndpoints();
  if (std::exchange(has_held_write_, false)) delegate_.CompleteHeldWrites();
  if (!has_held_write_) hold_time_.reset();
  if (!hold_time_) return;
  delegate_.RequestServerReport();
  const Duration interval = (node_.loop.GetTime() - *hold_time_) / 4;
  timer_.Start(std::clamp(interval, kMinWatchInterval, kMaxWatchInterval), [this] { Poll(); });
}

}  // namespace petal
