#include "planner_simulation_risk.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <string_view>

#include "unit/metadata/planner_cluster.h"

namespace petal {
namespace {

constexpr double kRebuildBytesPerSecond = 500e6;
// One death every 3 days among 240 servers.
constexpr double kDeathsPerServerYear = 0.5;
constexpr double kSecondsPerYear = 365 * 24 * 3600;
constexpr int kSampledDeathCount = 50;
// The servers that fail at once, as after a power loss.
constexpr double kSimultaneousFailureFraction = 0.01;

using BytesByServer = std::map<ServerId, uint64_t>;
// The ascending servers of a segment.
using CopySet = absl::InlinedVector<ServerId, kMaxCopyCount>;

enum class Layout : uint8_t { kPlanner, kGlobalRing, kRandomRings };

uint64_t GetMaxBytes(const BytesByServer& bytes) {
  uint64_t max_bytes = 0;
  for (const auto& [server, amount] : bytes) max_bytes = std::max(max_bytes, amount);
  return max_bytes;
}

// Builds the other layouts. Their rings use each server's first device, which is all that the
// figures per server need.
class LayoutBuilder {
 public:
  LayoutBuilder(const PlacementInput& input, uint64_t seed) : input_(input), random_(seed) {
    for (const auto& [id, store] : input.stores) {
      if (first_stores_.emplace(store.server, id).second) servers_.push_back(store.server);
    }
  }

  PlacementInput Build(Layout layout) {
    if (layout == Layout::kPlanner) return input_;
    PlacementInput result = {.server_racks = input_.server_racks, .stores = input_.stores};
    uint64_t total_bytes = 0;
    for (const auto& [id, disk] : input_.disks) {
      total_bytes += disk.used_bytes;
      if (layout != Layout::kRandomRings) continue;
      std::ranges::shuffle(servers_, random_);
      AddDisk(result, id, disk.slots.size(), disk.used_bytes);
    }
    if (layout == Layout::kGlobalRing) AddDisk(result, 1, servers_.size(), total_bytes);
    return result;
  }

  uint32_t GetCopyCount() const { return input_.disks.begin()->second.copy_count; }
  ServerId DrawServer() { return servers_[random_() % servers_.size()]; }

 private:
  void AddDisk(PlacementInput& result, DiskId disk, size_t slot_count, uint64_t used_bytes) {
    DiskPlacement placement = {.ring_template = disk, .copy_count = GetCopyCount()};
    for (size_t slot = 0; slot < slot_count; ++slot) {
      placement.new_template_servers.push_back(servers_[slot]);
      placement.slots.push_back(first_stores_[servers_[slot]]);
    }
    AddPlacedDisk(result, disk, placement);
    SetPlacedDiskBytes(result, disk, used_bytes);
  }

  const PlacementInput& input_;
  std::mt19937_64 random_;
  std::map<ServerId, StoreId> first_stores_;
  std::vector<ServerId> servers_;
};

// Every other server is then up.
void FailServer(PlacementInput& input, ServerId server) {
  for (auto& [id, store] : input.stores) {
    store.is_leaving = store.server == server;
    store.is_up = !store.is_leaving;
  }
}

// Returns the bytes that each server receives when `dead_server` is rebuilt.
BytesByServer ComputeReceivedBytes(Layout layout, PlacementInput& input, ServerId dead_server,
                                   LayoutBuilder& builder) {
  BytesByServer received;
  if (layout == Layout::kPlanner) {
    FailServer(input, dead_server);
    for (const auto& move : PlanEvacuation(input).slot_moves) {
      received[input.stores[move.store].server] +=
          builder.GetCopyCount() * GetSegmentBytes(input.disks[move.disk]);
    }
    return received;
  }
  for (const auto& [id, disk] : input.disks) {
    if (std::ranges::count(input.ring_templates[disk.ring_template], dead_server) > 0) {
      received[builder.DrawServer()] += disk.copy_count * GetSegmentBytes(disk);
    }
  }
  return received;
}

// Returns the bytes of one copy of the segments of each copy set.
std::map<CopySet, uint64_t> ListCopySets(const PlacementInput& input) {
  std::map<CopySet, uint64_t> copy_sets;
  for (const auto& [id, disk] : input.disks) {
    for (uint32_t segment = 0; segment < disk.slots.size(); ++segment) {
      CopySet servers;
      for (const StoreId home : disk.GetHomes(segment))
        servers.push_back(input.stores.at(home).server);
      std::ranges::sort(servers);
      copy_sets[servers] += GetSegmentBytes(disk);
    }
  }
  return copy_sets;
}

double CountSubsets(double element_count, uint32_t subset_size) {
  double count = 1;
  for (uint32_t index = 0; index < subset_size; ++index)
    count *= (element_count - index) / (index + 1);
  return count;
}

void PrintLayout(std::string_view name, Layout layout, LayoutBuilder& builder,
                 double delay_seconds) {
  PlacementInput input = builder.Build(layout);
  const uint32_t copy_count = builder.GetCopyCount();
  const std::map<CopySet, uint64_t> copy_sets = ListCopySets(input);
  double rebuild_seconds = 0;
  double losses_per_death = 0;
  for (int i = 0; i < kSampledDeathCount; ++i) {
    const ServerId server = builder.DrawServer();
    BytesByServer sent;
    double exposed_set_count = 0;
    for (const auto& [servers, bytes] : copy_sets) {
      if (std::ranges::count(servers, server) == 0) continue;
      ++exposed_set_count;
      for (const ServerId source : servers) sent[source] += bytes / (copy_count - 1);
    }
    sent.erase(server);
    const uint64_t bottleneck_bytes = std::max(
        GetMaxBytes(sent), GetMaxBytes(ComputeReceivedBytes(layout, input, server, builder)));
    const double seconds = static_cast<double>(bottleneck_bytes) / kRebuildBytesPerSecond;
    rebuild_seconds += seconds / kSampledDeathCount;
    const double death_probability =
        kDeathsPerServerYear * (delay_seconds + seconds) / kSecondsPerYear;
    losses_per_death +=
        exposed_set_count * std::pow(death_probability, copy_count - 1) / kSampledDeathCount;
  }
  const auto server_count = static_cast<double>(input.server_racks.size());
  const auto set_count = static_cast<double>(copy_sets.size());
  const double losses_per_year = server_count * kDeathsPerServerYear * losses_per_death;
  const double fatal_fraction = set_count / CountSubsets(server_count, copy_count);
  const double failed_set_count =
      CountSubsets(std::ceil(kSimultaneousFailureFraction * server_count), copy_count);
  double total_bytes = 0;
  for (const auto& [servers, bytes] : copy_sets) total_bytes += static_cast<double>(bytes);
  fmt::print("{:<14}{:>11}{:>13.1f}{:>17.2g}%{:>21.2g}%{:>13.1f}\n", name, copy_sets.size(),
             rebuild_seconds / 60, -100 * std::expm1(-losses_per_year),
             100 * (1 - std::pow(1 - fatal_fraction, failed_set_count)),
             total_bytes / set_count / 1e9);
}

// The bytes that each device or server transfers in the repair of one server.
struct RepairTraffic {
  double total_bytes = 0;
  std::map<uint32_t, double> source_devices;
  std::map<uint32_t, double> target_devices;
  std::map<uint32_t, double> devices;
  std::map<uint32_t, double> source_servers;
  std::map<uint32_t, double> target_servers;
};

RepairTraffic ComputeRepairTraffic(PlacementInput& input, ServerId dead_server) {
  RepairTraffic traffic;
  FailServer(input, dead_server);
  for (const auto& move : PlanEvacuation(input).slot_moves) {
    const PlacementDisk& disk = input.disks[move.disk];
    const double bytes = disk.GetSegmentBytes();
    for (uint32_t segment = 0; segment < disk.slots.size(); ++segment) {
      const HomeSlots slots = disk.GetHomeSlots(segment);
      if (std::ranges::count(slots, move.slot) == 0) continue;
      traffic.total_bytes += bytes;
      traffic.devices[move.store] += bytes;
      traffic.target_devices[move.store] += bytes;
      traffic.target_servers[input.stores[move.store].server] += bytes;
      for (const uint32_t slot : slots) {
        if (slot == move.slot) continue;
        const double sent_bytes = bytes / (disk.copy_count - 1);
        traffic.devices[disk.slots[slot]] += sent_bytes;
        traffic.source_devices[disk.slots[slot]] += sent_bytes;
        traffic.source_servers[input.stores[disk.slots[slot]].server] += sent_bytes;
      }
    }
  }
  return traffic;
}

}  // namespace

void PrintRepairWidth(PlacementInput input, uint64_t seed, double delay_seconds) {
  constexpr double kServerBytes = 40e12;
  LayoutBuilder builder(input, seed);
  std::vector<RepairTraffic> samples(kSampledDeathCount);
  for (RepairTraffic& traffic : samples)
    traffic = ComputeRepairTraffic(input, builder.DrawServer());
  fmt::print("\n{:<16}{:>7}  MB/s of the busiest for 40 TB in an hour: mean, worst\n",
             fmt::format("{} servers", input.server_racks.size()), "count");
  for (const auto& [name, member] : {std::pair("source devices", &RepairTraffic::source_devices),
                                     {"target devices", &RepairTraffic::target_devices},
                                     {"all devices", &RepairTraffic::devices},
                                     {"source servers", &RepairTraffic::source_servers},
                                     {"target servers", &RepairTraffic::target_servers}}) {
    double mean_count = 0;
    double mean_rate = 0;
    double worst_rate = 0;
    for (const RepairTraffic& traffic : samples) {
      double max_bytes = 0;
      for (const auto& [id, bytes] : traffic.*member) max_bytes = std::max(max_bytes, bytes);
      const double rate = max_bytes / traffic.total_bytes * kServerBytes / (3600 - delay_seconds);
      mean_count += static_cast<double>((traffic.*member).size()) / kSampledDeathCount;
      mean_rate += rate / kSampledDeathCount;
      worst_rate = std::max(worst_rate, rate);
    }
    fmt::print("{:<16}{:>7.0f}{:>8.0f}{:>8.0f}\n", name, mean_count, mean_rate / 1e6,
               worst_rate / 1e6);
  }
}

void PrintLayoutComparison(const PlacementInput& input, uint64_t seed, double delay_seconds) {
  fmt::print("\n{:<14}{:>11}{:>13}{:>18}{:>22}{:>13}\n",
             fmt::format("{} servers", input.server_racks.size()), "copy sets", "rebuild min",
             "yearly loss risk", "loss risk if 1% fail", "GB per loss");
  LayoutBuilder builder(input, seed);
  PrintLayout("planner", Layout::kPlanner, builder, delay_seconds);
  PrintLayout("global ring", Layout::kGlobalRing, builder, delay_seconds);
  PrintLayout("random rings", Layout::kRandomRings, builder, delay_seconds);
}

}  // namespace petal
