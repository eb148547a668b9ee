#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "metadata/leader/membership/probe_timeout.h"
#include "metadata/leader/sessions/server_sessions.h"

namespace petal {

// What is tested: the process at `address` with a ping or, unless `store` is 0, that store's device
// with a commit and a few reads.
struct TestTarget {
  ServerId server = 0;
  std::string address;
  StoreId store = 0;
  // Its answers then say nothing about the cluster, and a device, without load, has to be faster.
  bool is_bypassed = false;
  // Of the ping and of its answer.
  size_t padding_bytes = 0;
};

// One test in progress.
struct SpeedTest {
  TestTarget target;
  // Set once it has ended.
  std::optional<Status> result;
  // Its own work plus the work ahead of it, over its own work. It is unknown for a device that
  // cannot tell.
  std::optional<double> load_factor;
  std::function<void()> on_done = [] {};
};

// Gives a suspect and three other servers the same test, on the leader's sessions. A cause that
// they share, such as a stalled host, a stalled leader or one physical disk, makes none of them
// late. Neither does overload, because a device may take longer in proportion to its queue.
class PeerComparison {
 public:
  enum class Verdict { kTimely, kLate, kInconclusive };

  // A server that loses packets answers most pings in time, so it gets this many in a row.
  static constexpr int kPingSeriesLength = 16;

  PeerComparison(LeaderContext& context, StoreMonitor& monitor, ServerSessions& sessions,
                 std::function<bool(const std::string& address)> is_suspected);

  // Sends `request` as the test of `target`. `on_done` must only record the result.
  std::shared_ptr<SpeedTest> StartTest(const TestTarget& target, Channel& channel,
                                       const pb::Request& request,
                                       std::function<void(const Status&)> on_done);

  // The test is late if it lasts longer than the timeout, and kLateFactor times as long as that of
  // most peers.
  Task<Verdict> Compare(std::shared_ptr<SpeedTest> test, Duration max_limit = Duration::max());
  // Starts a test on the session of `target`, and compares it.
  // A long queue extends the time allowed to the target to at most `max_limit`.
  Task<Verdict> RunTest(TestTarget target, Duration max_limit = Duration::max());

  Duration GetTimeout(const TestTarget& target);

  // Returns the sessions of up to kPeerCount other servers, spread over the cluster. They stay the
  // same while those servers are healthy, so that their connections to `target` are reused.
  std::vector<const ServerSession*> ChoosePeers(const TestTarget& target) const;

 private:
  // Yields the time and the load factor of the test with which most peers have finished, or nothing
  // if `test` ends first or they do not answer.
  struct Reference {
    Duration latency;
    double load_factor;
  };
  Future<std::optional<Reference>> TestPeers(SpeedTest& test);
  // Returns 0 if no store of `session` is in use.
  StoreId FindUsableStore(const ServerSession& session) const;

  LeaderContext& context_;
  StoreMonitor& monitor_;
  ServerSessions& sessions_;
  std::function<bool(const std::string&)> is_suspected_;
  // Shared with the calls, which may outlive this object.
  std::shared_ptr<ProbeTimeout> ping_timeout_;
  std::shared_ptr<ProbeTimeout> device_timeout_;
  // Selects each peer's device. The tests of many suspects would overload a single one.
  size_t comparison_count_ = 0;
};

}  // namespace petal
