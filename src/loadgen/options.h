#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/units.h"
#include "protocol/cluster_options.h"
#include "protocol/map.pb.h"

namespace petal::bench {

struct WeightedSize {
  uint64_t bytes = kBlockSize;
  double weight = 1;
};

// The requests to each disk.
struct WorkloadOptions {
  // Requests stay within this many bytes at the start of a disk.
  uint64_t working_set_bytes = 64 * kMiB;
  double read_fraction = 0.6;
  std::vector<WeightedSize> sizes = {WeightedSize{}};
  // The block of rank k is chosen in proportion to k^-zipf_exponent; 0 is uniform.
  double zipf_exponent = 0;
  // This fraction of the writes starts inside a block, at a multiple of `misalignment_bytes`.
  double misaligned_fraction = 0;
  uint64_t misalignment_bytes = 512;
  bool is_sequential = false;
};

// The disks under test.
struct TargetOptions {
  // Existing NBD exports. If there are any, the other fields except `disk_count` are unused.
  std::vector<std::string> uris;
  ClusterOptions cluster;
  // Starts the names of the created disks and of the clients.
  std::string name_prefix;
  uint32_t disk_count = 8;
  uint64_t disk_bytes = 200 * kGiB;
  // Disks are attached to these in turn and used through `protocol`. If there are none, the
  // process registers `client_count` gateways of its own and uses the client library.
  std::vector<std::string> gateways;
  pb::Attachment::Protocol protocol = pb::Attachment::NBD;
  uint32_t client_count = 1;
  bool keep_disks = false;
  // Unless empty, the disks are placed like the disk of this name.
  std::string ring_of;
  // 0 selects the default of the cluster.
  uint32_t copy_count = 0;
  bool shifts_reads = true;
};

struct BenchOptions {
  TargetOptions target;
  WorkloadOptions workload;
  uint32_t thread_count = 1;
  uint64_t seed = 1;

  // Poisson arrivals per second over all disks; 0 selects a closed loop.
  double rate = 0;
  // The measured period has equal steps: one at `rate`, and then one at each of these.
  std::vector<double> later_rates;
  // Requests in flight per disk: the mean in a closed loop, the limit in an open loop.
  uint32_t depth = 32;
  // The most due requests per disk that wait for `depth`. Further ones are counted as dropped.
  uint64_t max_backlog = 1'000'000;
  // The share of the load on the busiest tenth of the disks; 0 is uniform.
  double hot_share = 0;

  bool prewrite = true;
  // Requests in flight per thread during the prewrite and the read-back.
  uint32_t sweep_depth = 16;
  // The Unix time at which the warm-up starts; 0 for as soon as the disks are ready.
  Duration start_at{};
  Duration warmup = 1s;
  Duration duration = 10s;
  // The longest wait without progress before and after the load.
  Duration timeout = 30s;

  // The resolutions of the timeline and of the per-disk histograms; 0 records none.
  Duration interval{};
  Duration window{};

  // Sets `rate` and `later_rates`. `rates` must not be empty.
  void SetRates(const std::vector<double>& rates) {
    rate = rates.front();
    later_rates.assign(rates.begin() + 1, rates.end());
  }
};

// Checks the constraints between options. The message names the command-line flags.
Status ValidateOptions(const BenchOptions& options);

// Parses "SIZE[:WEIGHT],...", such as "4K:80,64K:20".
StatusOr<std::vector<WeightedSize>> ParseSizeMix(const std::string& text);

// Returns the arrivals per second at `elapsed` after the start of the measured period.
double GetOfferedRate(const BenchOptions& options, Duration elapsed);

// Returns the fraction of the load that goes to one disk. The first disks are the busy ones.
double GetLoadShare(const BenchOptions& options, uint32_t disk_index);

}  // namespace petal::bench
