#include "loadgen/options.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "base/parse.h"
#include "client/disk.h"
#include "gateway/vhost_user/virtio.h"
#include "loadgen/nbd_uri.h"

namespace petal::bench {
namespace {

// Limits the memory of the timeline and of each disk's windows.
constexpr int64_t kMaxPeriodCount = 1'000'000;
// The verifier uses 4 bytes per block, so 1 GiB per TiB.
constexpr uint64_t kMaxTotalWorkingSetBytes = 16 * kTiB;

bool IsFraction(double value) { return value >= 0 && value <= 1; }

bool HasWholeSectors(const WorkloadOptions& workload) {
  const auto is_whole = [](uint64_t bytes) { return bytes % vhost_user::kSectorSize == 0; };
  return is_whole(workload.misalignment_bytes) &&
         std::ranges::all_of(workload.sizes, is_whole, &WeightedSize::bytes);
}

Status ValidateUris(const std::vector<std::string>& uris) {
  std::set<NbdUri> exports;
  for (const std::string& uri : uris) {
    PETAL_ASSIGN_OR_RETURN(NbdUri nbd_export, ParseNbdUri(uri));
    if (!exports.insert(std::move(nbd_export)).second) {
      return absl::InvalidArgumentError(fmt::format("--uri {} is repeated; give it once", uri));
    }
  }
  return absl::OkStatus();
}

}  // namespace

Status ValidateOptions(const BenchOptions& options) {
  const WorkloadOptions& workload = options.workload;
  const TargetOptions& target = options.target;
  const auto is_valid_period = [&](Duration length) {
    return length == 0s || options.duration / length <= kMaxPeriodCount;
  };
  const uint64_t max_size = std::ranges::max(workload.sizes, {}, &WeightedSize::bytes).bytes;
  const std::initializer_list<std::pair<bool, const char*>> constraints = {
      {workload.working_set_bytes % kBlockSize == 0, "--working-set must be a multiple of 4K"},
      {max_size <= workload.working_set_bytes, "--working-set must be at least the largest --size"},
      {!target.uris.empty() || workload.working_set_bytes <= target.disk_bytes,
       "--working-set must not exceed --disk-size"},
      {workload.working_set_bytes <= kMaxTotalWorkingSetBytes / target.disk_count,
       "the working sets exceed 16T; lower --working-set or use several processes"},
      {IsFraction(workload.read_fraction), "--read-fraction must be between 0 and 1"},
      {IsFraction(workload.misaligned_fraction), "--misaligned must be between 0 and 1"},
      {workload.misalignment_bytes > 0 && workload.misalignment_bytes <= kBlockSize / 2,
       "--misalignment must be between 1 and 2048 bytes"},
      {workload.zipf_exponent >= 0 && workload.zipf_exponent <= 10,
       "--zipf must be between 0 and 10"},
      {options.hot_share == 0 || (options.hot_share >= 0.1 && options.hot_share < 1),
       "--hot-share must be at least 0.1 and below 1"},
      {options.rate >= 0 && options.rate <= 1e8, "--rate must be between 0 and 100000000"},
      {std::ranges::all_of(
           options.later_rates,
           [&](double rate) { return options.rate > 0 && rate > 0 && rate <= 1e8; }),
       "each of several --rate values must be above 0 and at most 100000000"},
      {options.thread_count <= target.disk_count, "--threads must not exceed the number of disks"},
      {options.thread_count <= target.client_count && target.client_count <= target.disk_count,
       "--clients must be between --threads and --disks"},
      {target.protocol != pb::Attachment::VHOST_USER || HasWholeSectors(workload),
       "with --protocol vhost-user, request sizes and misalignments must be multiples of 512"},
      {options.duration > 0s, "--duration must be positive"},
      {is_valid_period(options.interval), "--interval must be at least a millionth of --duration"},
      {is_valid_period(options.window), "--window must be at least a millionth of --duration"},
  };
  for (const auto& [is_met, message] : constraints) {
    if (!is_met) return absl::InvalidArgumentError(message);
  }
  return ValidateUris(target.uris);
}

StatusOr<std::vector<WeightedSize>> ParseSizeMix(const std::string& text) {
  std::vector<WeightedSize> sizes;
  for (const absl::string_view item : absl::StrSplit(text, ',')) {
    const std::vector<std::string> fields = absl::StrSplit(item, absl::MaxSplits(':', 1));
    WeightedSize& size = sizes.emplace_back();
    size.bytes = ParseSize(fields.front()).value_or(0);
    if (size.bytes == 0 || size.bytes > Disk::kMaxTransferBytes ||
        (fields.size() > 1 && !absl::SimpleAtod(fields[1], &size.weight)) ||
        !std::isfinite(size.weight) || size.weight <= 0) {
      return absl::InvalidArgumentError(
          fmt::format("invalid --size '{}'; give sizes up to 32M with optional positive weights, "
                      "such as 4K:80,64K:20",
                      text));
    }
  }
  return sizes;
}

double GetOfferedRate(const BenchOptions& options, Duration elapsed) {
  const auto later_count = static_cast<double>(options.later_rates.size());
  const double step = (later_count + 1) * ToSeconds(elapsed) / ToSeconds(options.duration);
  const auto step_index = static_cast<size_t>(std::clamp(step, 0.0, later_count));
  return step_index == 0 ? options.rate : options.later_rates[step_index - 1];
}

double GetLoadShare(const BenchOptions& options, uint32_t disk_index) {
  const uint32_t disk_count = options.target.disk_count;
  if (options.hot_share == 0 || disk_count == 1) return 1.0 / disk_count;
  const auto hot_count = static_cast<uint32_t>(DivideRoundingUp(disk_count, 10));
  return disk_index < hot_count ? options.hot_share / hot_count
                                : (1 - options.hot_share) / (disk_count - hot_count);
}

}  // namespace petal::bench
