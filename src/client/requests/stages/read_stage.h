#pragma once

#include <vector>

#include "client/requests/stages/stage.h"

namespace petal {

// Serves reads, extent queries and change queries from the segments.
class ReadStage : Stage {
 public:
  using Stage::Stage;

  void IssueRead(Request& request);
  void IssueExtentQuery(Request& request);
  void IssueChangeQuery(Request& request);
  // Reads the present content of one block, for a write that has locked it.
  void ReadBlock(uint64_t disk_block, SegmentRead::DoneCallback on_done);

 private:
  void AppendDiskBlocks(SegmentBlocks part, std::vector<BlockRange>& disk_blocks) const;
  Status AddChanges(ChangeQuery& query, SegmentBlocks part, ByteSpan payload) const;
  void FinishRead(Request& request);
};

}  // namespace petal
