#include "daemon/metrics_server.h"

#include <event2/buffer.h>
#include <event2/bufferevent.h>
#include <event2/event.h>
#include <event2/http.h>
#include <event2/listener.h>
#include <fmt/format.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <sys/eventfd.h>

#include <array>
#include <future>
#include <limits>
#include <map>
#include <memory>
#include <thread>

#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/resolver.h"

namespace petal {
namespace {

// A scrape omits the metrics of a thread that does not answer within this time.
constexpr Duration kCollectionTimeout = 2s;
constexpr int kIdleTimeoutSeconds = 30;
constexpr size_t kMaxHeaderBytes = 16 * kKiB;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr std::array kBucketBounds = {
    50e-6, 100e-6, 250e-6, 500e-6, 1e-3, 2.5e-3, 5e-3, 10e-3,
    25e-3, 50e-3,  100e-3, 250e-3, 0.5,  1.0,    5.0,  std::numeric_limits<double>::infinity()};

using FamilyMap = std::map<std::string, prometheus::MetricFamily>;

class FamilyBuilder final : public MetricSink {
 public:
  void AddCounter(const std::string& name, const char* help, const MetricLabels& labels,
                  double value) override {
    AddMetric(name, help, prometheus::MetricType::Counter, labels).counter.value = value;
  }

  void AddGauge(const std::string& name, const char* help, const MetricLabels& labels,
                double value) override {
    AddMetric(name, help, prometheus::MetricType::Gauge, labels).gauge.value = value;
  }

  void AddHistogram(const std::string& name, const char* help, const MetricLabels& labels,
                    const Histogram& histogram) override {
    auto& result = AddMetric(name, help, prometheus::MetricType::Histogram, labels).histogram;
    result.sample_count = histogram.GetCount();
    result.sample_sum = histogram.GetSumSeconds();
    const std::vector<Histogram::Bucket> buckets = histogram.GetBuckets();
    auto bucket = buckets.begin();
    uint64_t count = 0;
    for (const double bound : kBucketBounds) {
      for (; bucket != buckets.end() && ToSeconds(bucket->upper_bound) <= bound; ++bucket) {
        count += bucket->count;
      }
      result.bucket.push_back({count, bound});
    }
  }

  FamilyMap TakeFamilies() { return std::move(families_); }

 private:
  prometheus::ClientMetric& AddMetric(const std::string& name, const char* help,
                                      prometheus::MetricType type, const MetricLabels& labels) {
    prometheus::MetricFamily& family = families_[name];
    if (family.metric.empty()) family = {"petal_" + name, help, type};
    prometheus::ClientMetric& metric = family.metric.emplace_back();
    for (const auto& [label, value] : labels) metric.label.push_back({label, value});
    return metric;
  }

  FamilyMap families_;
};

// Returns the families of `source`, or none if its thread has stopped or is blocked.
FamilyMap CollectFamilies(const MetricsSource& source) {
  auto promise = std::make_shared<std::promise<FamilyMap>>();
  std::future<FamilyMap> result = promise->get_future();
  source([promise = std::move(promise)](const MetricsReporter& report) {
    FamilyBuilder builder;
    report(builder);
    promise->set_value(builder.TakeFamilies());
  });
  const bool is_ready = result.wait_for(kCollectionTimeout) == std::future_status::ready;
  try {
    return is_ready ? result.get() : FamilyMap();
  } catch (const std::future_error&) {
    // The stopped thread has dropped the function, and with it the promise.
    return {};
  }
}

std::string FormatMetrics(const std::vector<MetricsSource>& sources) {
  FamilyMap families;
  for (const MetricsSource& source : sources) {
    FamilyMap part = CollectFamilies(source);
    families.merge(part);
    // The families that an earlier thread has reported too remain in `part`.
    for (const auto& [name, family] : part) {
      std::ranges::copy(family.metric, std::back_inserter(families[name].metric));
    }
  }
  std::vector<prometheus::MetricFamily> result;
  result.reserve(families.size());
  for (auto& [name, family] : families) result.push_back(std::move(family));
  return prometheus::TextSerializer().Serialize(result);
}

void AnswerScrape(evhttp_request* request, void* sources) {
  const std::string text = FormatMetrics(*static_cast<std::vector<MetricsSource>*>(sources));
  evhttp_add_header(evhttp_request_get_output_headers(request), "Content-Type",
                    "text/plain; version=0.0.4; charset=utf-8");
  if (evhttp_request_get_command(request) == EVHTTP_REQ_GET) {
    evbuffer_add(evhttp_request_get_output_buffer(request), text.data(), text.size());
  }
  evhttp_send_reply(request, HTTP_OK, "OK", nullptr);
}

// While a reply is unsent, evhttp would buffer the client's further input without a limit.
bufferevent* CreateConnectionBuffer(event_base* loop, void* /*argument*/) {
  bufferevent* buffer = bufferevent_socket_new(loop, /*fd=*/-1, /*options=*/0);
  if (buffer != nullptr) bufferevent_setwatermark(buffer, EV_READ, 0, 2 * kMaxHeaderBytes);
  return buffer;
}

}  // namespace

StatusOr<std::jthread> StartMetricsServer(const std::string& address,
                                          std::vector<MetricsSource> sources) {
  PETAL_ASSIGN_OR_RETURN(const Address parsed, ParseAddress(address));
  PETAL_ASSIGN_OR_RETURN(const auto candidates, ResolveAddress(parsed));
  std::unique_ptr<event_base, decltype(&event_base_free)> loop(event_base_new(), event_base_free);
  std::unique_ptr<evhttp, decltype(&evhttp_free)> server(evhttp_new(loop.get()), evhttp_free);
  evconnlistener* listener = nullptr;
  for (const SocketAddress& candidate : candidates) {
    if (!loop || !server || listener != nullptr) break;
    listener = evconnlistener_new_bind(
        loop.get(), nullptr, nullptr,
        LEV_OPT_REUSEABLE | LEV_OPT_CLOSE_ON_EXEC | LEV_OPT_CLOSE_ON_FREE, /*backlog=*/-1,
        candidate.Get(), static_cast<int>(candidate.length));
  }
  if (listener == nullptr) {
    return absl::UnavailableError(fmt::format(
        "cannot serve metrics on {}; set metrics_address to a free port of a local IP address",
        address));
  }
  evhttp_bind_listener(server.get(), listener);
  // After EMFILE the connection stays in the backlog, so accepting again at once would spin.
  evconnlistener_set_error_cb(
      listener, [](evconnlistener*, void*) { std::this_thread::sleep_for(kAcceptRetryDelay); });
  evhttp_set_allowed_methods(server.get(), EVHTTP_REQ_GET | EVHTTP_REQ_HEAD);
  evhttp_set_bevcb(server.get(), CreateConnectionBuffer, nullptr);
  evhttp_set_timeout(server.get(), kIdleTimeoutSeconds);
  evhttp_set_max_headers_size(server.get(), kMaxHeaderBytes);
  evhttp_set_max_body_size(server.get(), 0);
  FileDescriptor stop_event(eventfd(0, EFD_CLOEXEC));
  const auto stop_loop = [](int, short, void* base) {
    event_base_loopbreak(static_cast<event_base*>(base));
  };
  if (!stop_event.IsOpen() ||
      event_base_once(loop.get(), stop_event.Get(), EV_READ, stop_loop, loop.get(), nullptr) != 0) {
    return absl::UnavailableError("cannot serve metrics: " + DescribeErrno(errno));
  }
  return std::jthread([loop = std::move(loop), server = std::move(server),
                       stop_event = std::move(stop_event),
                       sources = std::move(sources)](const std::stop_token& token) mutable {
    const std::stop_callback on_stop(token, [&] { eventfd_write(stop_event.Get(), 1); });
    evhttp_set_cb(server.get(), "/metrics", AnswerScrape, &sources);
    event_base_dispatch(loop.get());
    server.reset();
  });
}

}  // namespace petal
