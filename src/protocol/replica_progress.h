#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/identifiers.h"

namespace petal {

// What a replica lacks after it has skipped writes.
struct Gap {
  // What the replica holds beside the writes of its run. From kRunAndCopies on, it was empty when
  // the run started, so none of its records is stale.
  enum class Content : uint8_t {
    kUnknown,         // Any older records.
    kUnverifiedRun,   // A version before 0.5.0 has stored kOnlyRun, perhaps wrongly. Messages omit
                      // it.
    kRunAndCopies,    // Copied records, which may have replaced those of the run.
    kRunAboveCopies,  // Copied records, all below those of the run.
    kOnlyRun,         // Nothing.
  };

  // The replica's last version before it skipped. It may be a write that was never acknowledged.
  Version base;
  // Apart from its own changes above this version, the replica's content is the segment's content
  // at this version, which no later history contradicts.
  Version watermark;
  // The content from this block on is unknown. kSegmentBlockLimit unless a full copy is under way.
  uint64_t copy_cursor = kSegmentBlockLimit;
  Content content = Content::kUnknown;
  // A delta sync has copied the blocks below this one. For them, `delta_watermark` replaces
  // `watermark`. Only the replica itself uses these two, so messages omit them.
  uint64_t delta_cursor = 0;
  Version delta_watermark;
  // Every write of its earlier runs is on the history of `run_start`. False if that is unknown.
  // Messages omit it.
  bool has_linear_history = false;

  bool StartedEmpty() const { return content >= Content::kRunAndCopies; }
  bool HoldsOnlyRun() const { return content == Content::kOnlyRun; }
  friend bool operator==(const Gap&, const Gap&) = default;
};

// How much of a segment's history one replica holds. It is stored atomically with the data.
struct ReplicaProgress {
  // The last write applied. Without a gap, the content is exactly the segment at this version.
  Version last;
  // The owner's watermark on that write, or a later one: every replica had acknowledged everything
  // up to here.
  Version acknowledged;
  // The replica applied every write in (run_start, last] itself, in order.
  Version run_start;
  // The change log lists every block changed above this version.
  Version horizon;
  // The membership in the write set (see ReplicaEntry) for which the run is known to be unbroken.
  Epoch join_epoch = 0;
  std::optional<Gap> gap;

  bool IsComplete() const { return !gap.has_value(); }
  // It holds every write up to the result, and with a gap also parts of later ones up to `last`.
  Version GetCompleteVersion() const {
    if (!gap) return last;
    return gap->copy_cursor == kSegmentBlockLimit ? gap->base : Version();
  }
  // Whether it holds all that a replica lacks whose run in `generation` starts at `target_start`.
  bool CanSync(Version target_start, Generation generation) const {
    const Version version = GetCompleteVersion();
    return version >= target_start && version.generation == generation &&
           last.generation == generation;
  }
  // The blocks below the result lack none of the skipped writes.
  uint64_t GetSyncedBlockLimit() const {
    return gap && gap->delta_watermark == run_start ? gap->delta_cursor : 0;
  }
  bool HoldsOnlyRun() const { return gap && gap->HoldsOnlyRun(); }
  // Each write of the run has a record, and each block is up to date from its lowest record up.
  bool IsMergeSource() const { return gap && gap->content >= Gap::Content::kRunAboveCopies; }
  friend bool operator==(const ReplicaProgress&, const ReplicaProgress&) = default;
};

enum class ChangeKind : uint8_t { kWrite = 0, kZero = 1, kRepair = 2 };

// One entry of a replica's change log. A kRepair entry carries the replica's last version at the
// time of the repair, and the lowest layer that it replaced.
struct Change {
  Version version;
  BlockRange blocks;
  Layer layer = 0;
  ChangeKind kind = ChangeKind::kWrite;

  friend bool operator==(const Change&, const Change&) = default;
};

// The layers of a disk that can still be read. A layer that is not live never becomes live again.
struct LayerSet {
  // This layer and all above it are live. It never decreases.
  Layer head = 0;
  // The live layers below `head`, ascending.
  std::vector<Layer> snapshots;

  bool IsLive(Layer layer) const {
    return layer >= head || std::binary_search(snapshots.begin(), snapshots.end(), layer);
  }

  // Returns whether one of the layers [begin, end) is live.
  bool HasLiveLayer(Layer begin, Layer end) const {
    if (begin >= end) return false;
    if (end > head) return true;
    const auto snapshot = std::ranges::lower_bound(snapshots, begin);
    return snapshot != snapshots.end() && *snapshot < end;
  }

  // Returns the layers that are live in both sets, which is the newer knowledge of the two.
  LayerSet Intersect(const LayerSet& other) const {
    const bool is_higher = head >= other.head;
    LayerSet result = is_higher ? *this : other;
    const LayerSet& lower = is_higher ? other : *this;
    std::erase_if(result.snapshots, [&](Layer layer) { return !lower.IsLive(layer); });
    return result;
  }

  friend bool operator==(const LayerSet&, const LayerSet&) = default;
};

}  // namespace petal
