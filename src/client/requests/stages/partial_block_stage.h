#pragma once

#include "client/requests/stages/stage.h"

namespace petal {

// Completes the blocks that a write covers only partly, and merges the requests for one block.
class PartialBlockStage : Stage {
 public:
  using Stage::Stage;

  // 0 if it is unknown.
  void SetDiskSize(uint64_t size) { disk_size_ = size; }
  uint64_t GetDiskSize() const { return disk_size_; }

  // Sets Request::edge_blocks, and then issues the write.
  void ReadEdges(Request& request);
  // Call it directly before `request` is first issued.
  void MergeWaitingRequests(Request& request);

 private:
  bool CanSendPatches(const Request& request) const;
  void MergeEdges(Request& request);

  uint64_t disk_size_ = 0;
};

// The write has had no effect, so the requests that it merged run by themselves.
void UnmergeRequests(Request& request);

}  // namespace petal
