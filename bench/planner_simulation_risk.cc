#include "planner_simulation_risk.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <string_view>

#include "unit/metadata/planner_cluster.h"
#include "unit/metadata/planner_metrics.h"

namespace petal {
namespace {

constexpr double kRebuildBytesPerSecond = 500e6;
// One death every 3 days among 240 servers.
constexpr double kDeathsPerServerYear = 0.5;
constexpr double kSecondsPerYear = 365 * 24 * 3600;
constexpr int kSampledDeathCount = 50;

using BytesByServer = std::map<ServerId, uint64_t>;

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

  ServerId DrawServer() { return servers_[random_() % servers_.size()]; }

 private:
  void AddDisk(PlacementInput& result, DiskId disk, size_t slot_count, uint64_t used_bytes) {
    DiskPlacement placement = {.ring_template = disk};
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

// Returns the bytes that each server receives when `dead_server` is rebuilt.
BytesByServer ComputeReceivedBytes(Layout layout, PlacementInput& input, ServerId dead_server,
                                   LayoutBuilder& builder) {
  BytesByServer received;
  if (layout == Layout::kPlanner) {
    for (auto& [id, store] : input.stores) store.is_leaving = store.server == dead_server;
    for (const auto& move : PlanEvacuation(input).slot_moves) {
      received[input.stores[move.store].server] += GetSlotBytes(input.disks[move.disk]);
    }
    return received;
  }
  for (const auto& [id, disk] : input.disks) {
    if (std::ranges::count(input.ring_templates[disk.ring_template], dead_server) > 0) {
      received[builder.DrawServer()] += GetSlotBytes(disk);
    }
  }
  return received;
}

void PrintLayout(std::string_view name, Layout layout, LayoutBuilder& builder,
                 double delay_seconds) {
  PlacementInput input = builder.Build(layout);
  const PlacementMetrics metrics = MeasurePlacement(input);
  double rebuild_seconds = 0;
  // The mean, over deaths, of the number of neighbors times the time that they are the only copy.
  double exposure_seconds = 0;
  for (int i = 0; i < kSampledDeathCount; ++i) {
    const ServerId server = builder.DrawServer();
    const BytesByServer& sent = metrics.shared_bytes.at(server);
    const uint64_t bottleneck_bytes = std::max(
        GetMaxBytes(sent), GetMaxBytes(ComputeReceivedBytes(layout, input, server, builder)));
    const double seconds = static_cast<double>(bottleneck_bytes) / kRebuildBytesPerSecond;
    rebuild_seconds += seconds / kSampledDeathCount;
    exposure_seconds +=
        static_cast<double>(sent.size()) * (delay_seconds + seconds) / kSampledDeathCount;
  }
  const auto server_count = static_cast<double>(metrics.servers.size());
  const double losses_per_year = server_count * kDeathsPerServerYear * kDeathsPerServerYear *
                                 exposure_seconds / kSecondsPerYear;
  fmt::print(
      "{:<14}{:>14.1f}{:>13.1f}{:>17.1f}%{:>18.1f}%{:>13.1f}\n", name, metrics.mean_scatter_width,
      rebuild_seconds / 60, 100 * (1 - std::exp(-losses_per_year)),
      100 * metrics.mean_scatter_width / (server_count - 1),
      static_cast<double>(metrics.total.bytes) / server_count / metrics.mean_scatter_width / 1e9);
}

}  // namespace

void PrintLayoutComparison(const PlacementInput& input, uint64_t seed, double delay_seconds) {
  fmt::print("\n{:<14}{:>14}{:>13}{:>18}{:>19}{:>13}\n",
             fmt::format("{} servers", input.server_racks.size()), "scatter width", "rebuild min",
             "yearly loss risk", "fatal server pairs", "GB per loss");
  LayoutBuilder builder(input, seed);
  PrintLayout("planner", Layout::kPlanner, builder, delay_seconds);
  PrintLayout("global ring", Layout::kGlobalRing, builder, delay_seconds);
  PrintLayout("random rings", Layout::kRandomRings, builder, delay_seconds);
}

}  // namespace petal
