// bench/server-death in simulated time: the shipping code, without scheduling noise.
// Usage: server_death_simulation SERVERS unif|skew|ring|skewslow SEED
#include <fmt/format.h>

#include <cmath>
#include <random>

#include "base/coverage.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/environment/simulated_network.h"
using namespace petal;
struct Sink : MetricSink {
  std::map<std::string, double> v;
  void AddCounter(const std::string& n, const char*, const MetricLabels&, double x) override {
    v[n] += x;
  }
  void AddGauge(const std::string&, const char*, const MetricLabels&, double) override {}
  void AddHistogram(const std::string&, const char*, const MetricLabels&,
                    const Histogram&) override {}
};
int main(int, char** argv) {
  const int N = atoi(argv[1]);
  const std::string mode = argv[2];
  const int seed = atoi(argv[3]);
  const bool skew = mode.find("skew") != mode.npos, ring = mode.find("ring") != mode.npos,
             slow = mode.find("slow") != mode.npos;
  Simulation sim(seed);
  bool is_slow = false;
  sim.GetNetwork().GetOptions().fragment_probability = 0;
  const int G = N / 2;
  ClusterConfig config{
      .storage_count = size_t(N), .gateway_count = size_t(G + 1), .drive_size = 80 * kMiB};
  config.cluster.timing.expulsion_timeout = 11s;
  SimulatedCluster* cp = nullptr;
  config.drive_rate_limit = {
      1000, 1000 * 4096, [&]() -> int64_t {
        return is_slow && sim.GetCurrentProcess() == &cp->GetStorageNodes()[1].GetProcess() ? 20
                                                                                            : 1;
      }};
  auto& c = *(cp = new SimulatedCluster(sim, config));
  for (auto& n : c.GetStorageNodes()) {
    n.GetDrives()[0]->GetOptions().max_latency = 40us;
    n.GetDrives()[0]->SetDurabilityObserver([](ByteSpan) {});
  }
  PETAL_CHECK(c.WaitUntilHealthy().ok());
  if (ring)
    PETAL_CHECK(c.CallAdmin("create_disk",
                            fmt::format("name: 'ring' size_bytes: 1048576 slot_count: {}", N))
                    .ok());
  const int D = N + 2;
  std::vector<std::shared_ptr<Disk>> disks(D);
  std::vector<uint8_t> big(8 * kMiB, 7);
  int pending = 0;
  auto gateway = [&](int d) { return d >= N ? G : d % G; };
  for (int i = 0; i < D; ++i) {
    const int d = (i + N) % D;
    PETAL_CHECK(c.CallAdmin("create_disk", fmt::format("name: 'd{}' size_bytes: 8388608 {}", d,
                                                       ring ? "ring_of: 'ring'" : ""))
                    .ok());
    PETAL_CHECK(
        c.CallAdmin("attach_disk", fmt::format("name: 'd{}' gateway: 'gateway-{}'", d, gateway(d)))
            .ok());
    for (auto& x : c.GetGatewayNodes()[gateway(d)].ListDisks())
      if (x->GetName() == fmt::format("d{}", d)) disks[d] = x;
  }
  for (int d = 0; d < D; ++d)
    for (int k = 0; k < 32; ++k) {
      ++pending;
      disks[d]->Write(k * 256 * kKiB, ByteSpan(big).first(256 * kKiB), [&](const Status& s) {
        PETAL_CHECK(s.ok());
        --pending;
      });
      if (k % 4 == 3 && d % 4 == 3) sim.RunUntil([&] { return pending < N; }, 100s);
    }
  sim.RunUntil([&] { return pending == 0; }, 100s);
  std::mt19937_64 g(seed);
  std::vector<double> z(2048), w(D);
  const int hot = (N + 9) / 10;
  for (int i = 0; i < 2048; ++i) z[i] = skew ? pow(i + 1, -.6) : 1;
  for (int d = 0; d < D; ++d)
    w[d] = d >= N ? .005 / .8 : !skew ? 1. / N : d < hot ? .4 / hot : .6 / (N - hot);
  std::discrete_distribution<> Z(z.begin(), z.end()), W(w.begin(), w.end());
  const double max_iops = (skew ? 698. : 686.) * N;
  std::exponential_distribution<> gap(max_iops * .8 * (1 + .01 / .8));
  auto now = [&] { return ToSeconds(sim.GetElapsedTime()); };
  std::vector<std::vector<std::pair<double, double>>> lat(D);
  long read_count = 0;
  std::vector<std::pair<double, int>> tail;
  std::function<void()> arrive = [&] {
    sim.Schedule(Duration(int64_t(gap(g) * 1e9)), arrive);
    const int d = W(g);
    const uint64_t offset = (Z(g) * (777 + 2 * d + 14 * seed) % 2048) * 4096;
    auto done = [&, d, offset, t = now()](const Status& s) {
      PETAL_CHECK(s.ok());
      lat[d].push_back({t, now() - t});
      if (now() - t > .045) tail.push_back({t, offset / 262144 % N});
    };
    if (d < N && g() % 10 < 4)
      disks[d]->Write(offset, ByteSpan(big).first(4096), done);
    else
      ++read_count, disks[d]->Read(offset, MutableByteSpan(big).subspan(4096, 4096), done);
  };
  arrive();
  auto snap = [&] {
    std::vector<Sink> s(N);
    for (int i = 0; i < N; ++i)
      if (auto* x = c.GetStorageNodes()[i].GetServer()) x->ReportMetrics(s[i]);
    return s;
  };
  auto p99 = [&](double a, double b, double q = .99) {
    double worst = 0;
    for (int d = 0; d < N; ++d) {
      std::vector<double> v;
      for (auto [t, l] : lat[d])
        if (t >= a && t < b) v.push_back(l);
      if (v.empty()) continue;
      std::sort(v.begin(), v.end());
      worst = std::max(worst, v[std::min<size_t>(v.size() - 1, v.size() * q)]);
    }
    return worst * 1000;
  };
  sim.RunFor(3s);
  GetCoverageCounts().clear();
  read_count = 0;
  const double t0 = now();
  sim.RunFor(10s);
  const double t1 = now();
  const double red0 = 1. * GetCoverageCounts()["storage.decline_read"] / read_count;
  if (slow)
    is_slow = true;
  else
    c.GetStorageNodes()[1].Kill();
  sim.RunFor(1s);
  auto s1 = snap();
  GetCoverageCounts().clear();
  read_count = 0;
  sim.RunFor(10s);
  auto s2 = snap();
  const double t2 = now();
  const double red1 = 1. * GetCoverageCounts()["storage.decline_read"] / read_count;
  const auto heavy = GetCoverageCounts()["storage.queue_heavy_disk"];
  double mean = 0, mx = 0, idle = 0;
  for (int i = 0; i < N; ++i)
    if (i != 1) {
      const double l = (s2[i].v["storage_requests_total"] - s1[i].v["storage_requests_total"]) /
                       10 / (max_iops * 1.4 / N) * 100;
      mean += l / (N - 1);
      mx = std::max(mx, l);
      idle +=
          1 - (s2[i].v["device_busy_seconds_total"] - s1[i].v["device_busy_seconds_total"]) / 10;
    }
  double t3 = t2;
  int targets = 0;
  double blocks = 0;
  std::vector<std::string> trace(N);
  if (!ring && !slow) {
    auto last = s2;
    while (c.CallAdmin("get_status")->status().degraded_segment_count() != 0 && now() < t2 + 100) {
      sim.RunFor(200ms);
      auto s = snap();
      for (int i = 0; i < N; ++i)
        trace[i] += char('0' + std::min(9, int((s[i].v["storage_repair_bytes_total"] -
                                                last[i].v["storage_repair_bytes_total"]) /
                                                   4096 / 4 +
                                               .9)));
      last = s;
    }
    t3 = now();
    for (int i = 0; i < N; ++i) {
      const double b =
          last[i].v["storage_repair_bytes_total"] - s2[i].v["storage_repair_bytes_total"];
      targets += b > 0;
      blocks += b / 4096;
    }
  }
  sim.RunFor(1s);
  const double before = p99(t0, t1 - .5);
  if (getenv("R")) {
    std::vector<int> n(N);
    for (auto [t, s] : tail) n[s] += t > t1 + 1.5;
    auto r = c.CallAdmin("show_disk", "name: 'd0'");
    for (int i = 0; i < N; ++i) {
      auto& g = r->disks(0).segments(i);
      const int k = atoi(g.replicas(0).server().c_str() + 8);
      fmt::print(
          "{}{}/{:.0f} ", g.replicas_size() == 3 ? "*" : "", n[i],
          k == 1 ? 0
                 : (s2[k].v["storage_requests_total"] - s1[k].v["storage_requests_total"]) / 10);
    }
  }
  if (getenv("V")) {
    for (auto& t : trace) fmt::print("# {}\n", t);
    fmt::print("#");
    for (double t = t0; t < t3; t += .5) fmt::print(" {:.0f}", p99(t, t + .5));
    fmt::print("\n");
  }
  fmt::print(
      "p50={:.1f} p99={:.1f} stall={:.0f} above={:.2f} ratio={:.2f} red0={:.3f} red1={:.3f} "
      "heavy={}",
      p99(t0, t1 - .5, .5), before, p99(t1 - .25, t1 + 1, 1), mx - mean, p99(t1 + 1.5, t2) / before,
      red0, red1, heavy);
  if (t3 > t2)
    fmt::print(" secs={:.1f} targets={} idle={:.3f} used={:.2f} rratio={:.2f}", t3 - t2, targets,
               idle / (N - 1), 2 * blocks / (t3 - t2) / 1000 / idle, p99(t2, t3) / before);
  fmt::print("\n");
  fflush(stdout);
  _Exit(0);
}
