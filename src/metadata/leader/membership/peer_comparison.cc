#include "metadata/leader/membership/peer_comparison.h"

#include <algorithm>
#include <set>

namespace petal {
namespace {

// The shortest timeouts, as fractions of probe_timeout.
constexpr int kPingsPerProbeTimeout = 10;
constexpr int kDeviceTestsPerProbeTimeout = 6;

std::shared_ptr<ProbeTimeout> CreateTimeout(const Timing& timing, int divisor) {
  return std::make_shared<ProbeTimeout>(timing.probe_timeout / divisor,
                                        kLateFactor * timing.probe_timeout);
}

pb::Request MakeTestRequest(const TestTarget& target) {
  pb::Request request = MakePing(target.padding_bytes);
  if (target.store != 0) request.set_test_store(target.store);
  return request;
}

Future<bool> WaitForResult(EventLoop& loop, SpeedTest& test, Duration timeout) {
  Future<bool> has_result(loop);
  has_result.SetAfter(std::max(timeout, Duration::zero()), false);
  test.on_done = std::bind_front(has_result.GetSetter(), true);
  if (test.result) test.on_done();
  return has_result;
}

Duration ScaleDuration(Duration duration, double factor) {
  return std::chrono::round<Duration>(duration * factor);
}

}  // namespace

PeerComparison::PeerComparison(LeaderContext& context, StoreMonitor& monitor,
                               ServerSessions& sessions,
                               std::function<bool(const std::string&)> is_suspected)
    : context_(context),
      monitor_(monitor),
      sessions_(sessions),
      is_suspected_(std::move(is_suspected)),
      ping_timeout_(CreateTimeout(context.node.GetTiming(), kPingsPerProbeTimeout)),
      device_timeout_(CreateTimeout(context.node.GetTiming(), kDeviceTestsPerProbeTimeout)) {}

Duration PeerComparison::GetTimeout(const TestTarget& target) {
  return (target.store == 0 ? ping_timeout_ : device_timeout_)
      ->GetTimeout(target.server, target.address, context_.state.servers.size(),
                   context_.GetTime());
}

std::shared_ptr<SpeedTest> PeerComparison::StartTest(const TestTarget& target, Channel& channel,
                                                     const pb::Request& request,
                                                     std::function<void(const Status&)> on_done) {
  auto test = std::make_shared<SpeedTest>();
  test->target = target;
  const Timing& timing = context_.node.GetTiming();
  // An answer counts until the verdict, however long the timeouts have become.
  const Duration call_timeout = timing.device_timeout + 2 * kLateFactor * timing.probe_timeout;
  if (target.store == 0) {
    test->load_factor = 1;
  } else {
    pb::Request query;
    query.set_measure_queue(target.store);
    channel.Call(query, call_timeout, [test](const CallResult& result) {
      if (!result.ok()) return;
      const uint64_t block_count =
          std::min<uint64_t>(result->queued_block_count(), kGiB / kBlockSize);
      test->load_factor = 1 + static_cast<double>(block_count) / kTestBlockCount;
    });
  }
  // On a new connection, the time is mostly that of the handshake.
  std::shared_ptr<ProbeTimeout> timeout;
  if (channel.IsEstablished() && !target.is_bypassed && target.padding_bytes == 0)
    timeout = target.store == 0 ? ping_timeout_ : device_timeout_;
  channel.Call(request, call_timeout,
               [test, timeout, on_done = std::move(on_done), &loop = context_.node.loop,
                start_time = context_.GetTime()](const CallResult& result) {
                 if (result.ok() && timeout) {
                   timeout->RecordAnswer(test->target.server, test->target.address,
                                         loop.GetTime() - start_time, loop.GetTime());
                 }
                 test->result = result.status();
                 test->on_done();
                 on_done(result.status());
               });
  return test;
}

Task<PeerComparison::Verdict> PeerComparison::RunTest(TestTarget target, Duration max_limit) {
  const ServerSession* session = sessions_.FindSession(target.address);
  if (session == nullptr) co_return Verdict::kInconclusive;
  const std::shared_ptr<SpeedTest> test =
      StartTest(target, *session->channel, MakeTestRequest(target), [](const Status&) {});
  co_return co_await Compare(test, max_limit);
}

Task<PeerComparison::Verdict> PeerComparison::Compare(std::shared_ptr<SpeedTest> test,
                                                      Duration max_limit) {
  const double tolerance = test->target.is_bypassed && test->target.store != 0 ? 0.5 : 1;
  EventLoop& loop = context_.node.loop;
  // Most suspects answer in the first half of the timeout, and then cost their peers nothing.
  const Duration half_timeout = ScaleDuration(GetTimeout(test->target), tolerance / 2);
  co_await WaitForResult(loop, *test, half_timeout);
  std::optional<Reference> reference;
  const Time start_time = loop.GetTime();
  if (!test->result) reference = co_await TestPeers(*test);
  const std::optional<double> load_factor = test->load_factor;
  if (reference && load_factor) {
    const double factor =
        tolerance * kLateFactor * std::max(1.0, *load_factor / reference->load_factor);
    const Duration limit =
        std::max(half_timeout, std::min(max_limit, ScaleDuration(reference->latency, factor)));
    co_await WaitForResult(loop, *test, start_time + limit - loop.GetTime());
    if (!test->result) co_return Verdict::kLate;
  }
  co_return test->result == absl::OkStatus() ? Verdict::kTimely : Verdict::kInconclusive;
}

Future<std::optional<PeerComparison::Reference>> PeerComparison::TestPeers(SpeedTest& test) {
  Future<std::optional<Reference>> reference(context_.node.loop);
  ++comparison_count_;
  std::vector<const ServerSession*> peers = ChoosePeers(test.target);
  // A server has no usable store until its first heartbeat. It gets no test, so `reference` must
  // not wait for its result.
  std::erase_if(peers, [&](const ServerSession* peer) { return FindUsableStore(*peer) == 0; });
  reference.SetAfter(peers.empty() ? Duration::zero() : context_.node.GetTiming().device_timeout,
                     std::nullopt);
  test.on_done = std::bind_front(reference.GetSetter(), std::nullopt);
  const auto missing_count = std::make_shared<size_t>((peers.size() + 1) / 2);
  for (const ServerSession* peer : peers) {
    const StoreId store = FindUsableStore(*peer);
    const TestTarget target{context_.state.store_boots.at(store).server, peer->address,
                            test.target.store == 0 ? 0 : store, /*is_bypassed=*/false,
                            test.target.padding_bytes};
    const std::shared_ptr<SpeedTest> started_test =
        StartTest(target, *peer->channel, MakeTestRequest(target), [](const Status&) {});
    started_test->on_done = [peer_test = started_test.get(), missing_count,
                             set_reference = reference.GetSetter(), &loop = context_.node.loop,
                             start_time = context_.GetTime()] {
      if (peer_test->result == absl::OkStatus() && --*missing_count == 0)
        set_reference(Reference{loop.GetTime() - start_time, peer_test->load_factor.value_or(1)});
    };
  }
  return reference;
}

StoreId PeerComparison::FindUsableStore(const ServerSession& session) const {
  for (size_t offset = 0; offset < session.stores.size(); ++offset) {
    const StoreId id = session.stores[(comparison_count_ + offset) % session.stores.size()];
    if (context_.state.store_boots.contains(id) && monitor_.GetFacts(id).MayJoin()) return id;
  }
  return 0;
}

std::vector<const ServerSession*> PeerComparison::ChoosePeers(const TestTarget& target) const {
  // Adjacent addresses tend to share a host or a rack.
  std::vector<const ServerSession*> sessions;
  size_t own_index = 0;
  for (const auto& [address, session] : sessions_.GetSessions()) {
    if (address < target.address) ++own_index;
    if (address != target.address) sessions.push_back(&session);
  }
  std::vector<const ServerSession*> peers;
  std::set<ServerId> used_servers = {target.server};
  const auto is_healthy_peer = [&](const ServerSession* session) {
    const StoreId store = FindUsableStore(*session);
    return store != 0 && !is_suspected_(session->address) &&
           used_servers.insert(context_.state.store_boots.at(store).server).second;
  };
  for (size_t peer_index = 1; peer_index <= kPeerCount; ++peer_index) {
    const size_t first_index = own_index + peer_index * sessions.size() / (kPeerCount + 1);
    for (size_t offset = 0; offset < sessions.size() && peers.size() < peer_index; ++offset) {
      const ServerSession* session = sessions[(first_index + offset) % sessions.size()];
      if (is_healthy_peer(session)) peers.push_back(session);
    }
  }
  // A server that is itself suspected may still confirm the silence of `target`.
  if (!peers.empty()) return peers;
  sessions.resize(std::min(sessions.size(), kPeerCount));
  return sessions;
}

}  // namespace petal
