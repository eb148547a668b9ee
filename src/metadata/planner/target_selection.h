#pragma once

#include <absl/functional/function_ref.h>

#include <compare>
#include <optional>
#include <span>
#include <vector>

#include "metadata/planner/cluster_model.h"

namespace petal::planner {

// Ordinary moves stay within this scatter width, which leaves the rest for evacuations.
inline constexpr int kPreferredScatterWidth = static_cast<int>(kMaxScatterWidth) - 2;

// The rules that a server would break at a position, most important first.
struct Penalty {
  // This and `missing_rack_count` are as in SpreadDefects.
  int missing_server_count = 0;
  bool is_down = false;
  // Three racks allow a ring without conflicts, and two may not; so only then are racks first.
  bool exceeds_max_width_with_two_racks = false;
  int rack_conflict_count = 0;
  int missing_rack_count = 0;
  bool exceeds_max_width = false;
  bool exceeds_preferred_width = false;
  // See HomeShift::moved_homes. In a new ring, each is a third home that skips a slot.
  int moved_home_count = 0;
  bool exceeds_ring_share = false;

  friend auto operator<=>(const Penalty&, const Penalty&) = default;
};

struct ServerRequest {
  Position position;
  // False if some disks stay at the position, so that its present server keeps its neighbors.
  bool is_whole_position = true;
  double load = 0;
  double bytes = 0;
  double third_copy_bytes = 0;
  Eligibility eligibility = kLastResort;
  // The slots are lost, so the move restores their copies.
  bool is_repair = false;
};

struct ServerChoice {
  ServerIndex server = kNoServer;
  Penalty penalty;
};

using ServerFilter = absl::FunctionRef<bool(ServerIndex)>;
inline bool AcceptAnyServer(ServerIndex /*server*/) { return true; }

// Returns another server for the position: among those that pass `filter`, differ from both
// neighbors and have the free bytes, one with the lowest penalty, and then with a low load and few
// edges to these neighbors. Takes O(servers).
std::optional<ServerChoice> ChooseServer(const ClusterModel& model, const ServerRequest& request,
                                         ServerFilter filter);

// Returns the least loaded device of `server` that can take `bytes`.
std::optional<StoreIndex> ChooseStore(
    const ClusterModel& model, ServerIndex server, double load, double bytes,
    Eligibility eligibility,
    absl::FunctionRef<double(const Store&)> get_extra_load = [](const Store&) { return 0.0; });

// Returns a device of `server` for each of `slots`, or nothing if they do not all fit. With
// kOptional, no slot goes to a device that it would make hot.
std::optional<std::vector<StoreIndex>> ChooseStores(const ClusterModel& model, ServerIndex server,
                                                    std::span<const DiskSlot> slots,
                                                    Eligibility eligibility);

// Whether one of `slots` would make every device of `server` hot.
bool WouldOverloadServer(const ClusterModel& model, std::span<const DiskSlot> slots,
                         ServerIndex server);

// Returns how many of the position's two neighbors are in the rack of `server`.
int CountRackConflicts(const ClusterModel& model, Position position, ServerIndex server);

// Whether moving the position to `server` undoes none of the separation of homes by server and
// rack.
bool KeepsSeparation(const ClusterModel& model, Position position, ServerIndex server);

// Whether a server with `position_count` positions in `ring` has its share by capacity already.
bool HasRingShare(const ClusterModel& model, const Ring& ring, const Server& server,
                  size_t position_count);

// A balancing move needs this multiple of the difference in load at which it would gain nothing.
inline constexpr double kMinGapRatio = 1.5;

// Returns by how much moving `load` from `source` to `target` lowers the sum of load^2 / capacity,
// or 0 if the move is too close to a mere exchange of their roles. Every balancing move lowers that
// sum, so balancing terminates.
template <typename Holder>
double ComputeGain(const Holder& source, const Holder& target, double load) {
  const double gap = source.load / source.capacity - target.load / target.capacity;
  const double break_even_gap = load / 2 * (1 / source.capacity + 1 / target.capacity);
  return gap > kMinGapRatio * break_even_gap ? 2 * load * (gap - break_even_gap) : 0;
}

}  // namespace petal::planner
