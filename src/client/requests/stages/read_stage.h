#pragma once

#include <vector>

#include "client/requests/stages/stage.h"

namespace petal {

namespace pb {
class SavedRequest;
}  // namespace pb

// Serves reads, extent queries and change queries from the segments.
class ReadStage : Stage {
 public:
  using Stage::Stage;

  void IssueRead(Request& request);
  void IssueExtentQuery(Request& request);
  void IssueChangeQuery(Request& request);
  // Continues a request with RestoredBuffers::read_progress.
  void ResumeRead(Request& request);
  // Adds the progress of each overtaken read or extent query, which would see the later writes if
  // it started again. Defined in saved_pipeline.cc.
  void SaveState(pb::SavedPipeline& saved) const;
  // Reads the present content of one block, for a write that has locked it.
  void ReadBlock(uint64_t disk_block, SegmentRead::DoneCallback on_done);

 private:
  using ReadMethod = void (CloneReader::*)(uint32_t segment, SegmentRead read);

  // Issues one part of a read, within a stripe, or of an extent query.
  void IssuePart(Request& request, SegmentBlocks part, ReadMethod method = &CloneReader::Read);
  // Stores the reply for `part` in `read_buffer`, which has the request's length, or in
  // `allocated`.
  void CopyData(const Request& request, SegmentBlocks part, ByteSpan data,
                MutableByteSpan read_buffer) const;
  void AppendExtents(SegmentBlocks part, ByteSpan payload,
                     std::vector<BlockRange>& allocated) const;
  void SaveProgress(const Request& request, pb::SavedRequest& saved) const;
  void AppendDiskBlocks(SegmentBlocks part, std::vector<BlockRange>& disk_blocks) const;
  Status AddChanges(ChangeQuery& query, SegmentBlocks part, ByteSpan payload) const;
  void FinishRead(Request& request);
};

}  // namespace petal
