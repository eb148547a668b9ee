#include "daemon/config.h"

#include <fmt/format.h>

#include <array>
#include <random>
#include <set>
#include <utility>

#include "base/parse.h"
#include "daemon/address.h"
#include "daemon/config_reader.h"

namespace petal {
namespace {

struct TimingKey {
  const char* name;
  Duration Timing::*member;
  // Timeouts are derived from these values by multiplication, which must not overflow.
  Duration maximum = 1h;
};

constexpr std::array<TimingKey, 8> kTimingKeys = {{
    {"heartbeat_interval", &Timing::heartbeat_interval},
    {"suspicion_timeout", &Timing::suspicion_timeout},
    {"probe_timeout", &Timing::probe_timeout},
    {"election_timeout", &Timing::election_timeout},
    {"device_timeout", &Timing::device_timeout, 8760h},
    {"expulsion_timeout", &Timing::expulsion_timeout, kMaxParsedDuration},
    {"read_lease", &Timing::read_lease},
    {"scrub_period", &Timing::scrub_period, kMaxParsedDuration},
}};

}  // namespace

StatusOr<ClusterOptions> LoadClusterConfig(const std::filesystem::path& path) {
  PETAL_ASSIGN_OR_RETURN(ConfigReader reader, ConfigReader::Open(path));
  ClusterOptions cluster;
  reader.ReadRequired("cluster_id", cluster.cluster_id);
  reader.ReadRequired("metadata_servers", cluster.metadata_addresses);
  reader.Check("metadata_servers", CheckMetadataAddresses(cluster.metadata_addresses));
  reader.Read("default_copies", cluster.default_copy_count);
  if (cluster.default_copy_count < kMinCopyCount || cluster.default_copy_count > kMaxCopyCount) {
    reader.Reject("default_copies", "expected 2 or 3");
  }
  for (const auto& [key, member, maximum] : kTimingKeys) {
    reader.Read(fmt::format("timing.{}", key), cluster.timing.*member, maximum);
  }
  PETAL_RETURN_IF_ERROR(reader.Finish());
  return cluster;
}

std::string GenerateClusterId() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

Status CheckMetadataAddresses(const std::vector<std::string>& addresses) {
  std::set<std::string> seen_addresses;
  for (const std::string& address : addresses) {
    PETAL_RETURN_IF_ERROR(ParseTcpAddress(address).status());
    if (!seen_addresses.insert(address).second) {
      return absl::InvalidArgumentError(fmt::format("'{}' appears twice; remove one", address));
    }
  }
  return absl::OkStatus();
}

std::string FormatClusterConfig(const ClusterOptions& cluster) {
  std::string text = fmt::format(
      "cluster_id = {}\nmetadata_servers = {}\n{}default_copies = {}\n\n[timing]\n",
      FormatToml(cluster.cluster_id), FormatToml(cluster.metadata_addresses),
      cluster.default_copy_count == kMinCopyCount ? "# " : "", cluster.default_copy_count);
  for (const auto& [key, member, maximum] : kTimingKeys) {
    const Duration value = cluster.timing.*member;
    const bool is_default = value == Timing().*member;
    text += fmt::format("{}{} = \"{}\"\n", is_default ? "# " : "", key, FormatDuration(value));
  }
  return text;
}

}  // namespace petal
