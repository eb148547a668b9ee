#pragma once

#include <absl/container/inlined_vector.h>

#include <compare>
#include <optional>

#include "metadata/planner/cluster_model.h"

// The effect of a ring's servers on the third homes of its three-copy disks. A move can change
// which slots are the third homes of up to kHomeWindowSize segments, and so load other servers.
namespace petal::planner {

struct SpreadDefects {
  // Segments whose window has only two servers.
  int missing_server_count = 0;
  // Segments whose third home shares a rack with another home, in a cluster of three or more racks.
  int missing_rack_count = 0;

  friend auto operator<=>(const SpreadDefects&, const SpreadDefects&) = default;
};

// Covers all segments, whatever the copy counts of the ring's disks are.
SpreadDefects CountRingDefects(const ClusterModel& model, const Ring& ring);

// The result of moving a position, for the segments whose window contains it.
struct HomeShift {
  struct ServerDelta {
    ServerIndex server = kNoServer;
    int third_home_count = 0;
  };

  // The third home of one segment, as slot indexes; nothing if it is outside the window.
  struct MovedHome {
    std::optional<uint32_t> old_slot;
    std::optional<uint32_t> new_slot;
  };

  SpreadDefects old_defects;
  SpreadDefects new_defects;
  // If it is empty, only the position's own data moves.
  absl::InlinedVector<MovedHome, kHomeWindowSize> moved_homes;
  // The segments of a three-copy disk in the position after the move.
  uint32_t segment_count = kMinCopyCount;
  // The first is the position's old server, and the second its new one.
  absl::InlinedVector<ServerDelta, 8> deltas;
};

// `server` must differ from the position's server. For a ring of two-copy disks, nothing shifts.
HomeShift PredictHomeShift(const ClusterModel& model, Position position, ServerIndex server);

// Returns whether the servers that gain third homes have `segment_bytes` of free space for each.
bool HasSpaceForShift(const ClusterModel& model, const HomeShift& shift, double segment_bytes,
                      Eligibility eligibility);

}  // namespace petal::planner
