#include "daemon/metrics_server.h"

#include <fmt/format.h>
#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>

#include <array>
#include <future>
#include <limits>
#include <map>
#include <memory>

namespace petal {
namespace {

// A scrape omits the metrics of a thread that does not answer within this time.
constexpr Duration kCollectionTimeout = 2s;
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
  source([promise](const MetricsReporter& report) {
    FamilyBuilder builder;
    report(builder);
    promise->set_value(builder.TakeFamilies());
  });
  const bool is_ready = result.wait_for(kCollectionTimeout) == std::future_status::ready;
  return is_ready ? result.get() : FamilyMap();
}

class Collector final : public prometheus::Collectable {
 public:
  explicit Collector(std::vector<MetricsSource> sources) : sources_(std::move(sources)) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    FamilyMap families;
    for (const MetricsSource& source : sources_) {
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
    return result;
  }

 private:
  const std::vector<MetricsSource> sources_;
};

}  // namespace

Status StartMetricsServer(const std::string& address, std::vector<MetricsSource> sources) {
  // Never destroyed: the exposer's destructor would delay each shutdown by up to 2 s.
  static auto* const collector =
      new std::shared_ptr(std::make_shared<Collector>(std::move(sources)));
  try {
    static auto* const exposer = new prometheus::Exposer(address, /*num_threads=*/1);
    exposer->RegisterCollectable(*collector);
  } catch (const std::exception&) {
    return absl::UnavailableError(fmt::format(
        "cannot serve metrics on {}; set metrics_address to a free port of a local IP address",
        address));
  }
  return absl::OkStatus();
}

}  // namespace petal
