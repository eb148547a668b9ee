#pragma once

#include <vector>

#include "blockstore/log/log_parity.h"
#include "blockstore/write_buffer.h"

namespace petal::blockstore {

// Chooses the parity blocks that each commit writes. A power loss may destroy a block that is being
// written, so the updates of an unfinished group alternate between its parity block and a spare
// one. The parity of a batch is durable with its confirmation at the latest.
class ParityWriter {
 public:
  // `parity` is durable, and covers the stripe of the log block `end_index` up to that block.
  ParityWriter(const LogLayout& layout, const StripeParity& parity, uint64_t end_index);

  void AddLogBlock(uint64_t index, ByteSpan block);
  // Lets the next commits write the parity of the blocks that were added so far.
  void SealBatch();
  // Adds the writes of one commit to `buffer`.
  void AddWrites(WriteBuffer& buffer);

  // The groups of the unfinished stripe are numbered from 0 to the stride. The location of a
  // group's last write is 0 if it has no block yet, or is finished.
  Location GetLastLocation(size_t group_index) const { return groups_[group_index].last_location; }
  const BlockBytes& GetParity(size_t group_index) const { return groups_[group_index].parity; }
  // Repeats that write with the open batch. Requires a last location.
  void RewriteOpenGroup(size_t group_index);
  // Writes `parity` of a finished group with the next commit.
  void RewriteFinishedGroup(Location location, const BlockBytes& parity) {
    rewrites_[location] = parity;
  }

 private:
  struct Update {
    Location location = 0;
    bool finishes_group = false;
    BlockBytes parity;
  };

  struct Group {
    BlockBytes parity = {};
    Location location = 0;
    // That of the last write: `location`, an earlier stripe's, or the spare block.
    Location last_location = 0;
    // At most one for each stripe, ascending.
    std::vector<Update> open_updates;
    std::vector<Update> sealed_updates;
  };

  static void AppendUpdate(std::vector<Update>& updates, const Update& update);

  const LogLayout& layout_;
  std::vector<Group> groups_;
  BlockRepairs rewrites_;
};

}  // namespace petal::blockstore
