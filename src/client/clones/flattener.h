#pragma once

#include <vector>

#include "client/clones/clone_reader.h"
#include "client/requests/request_pipeline.h"
#include "protocol/leader_link.h"
#include "runtime/future.h"
#include "runtime/task.h"

namespace petal {

// Copies the parent's data below all layers of a clone, beside its owner's other requests. It
// commits its position to the global state, where the next owner finds it.
class Flattener {
 public:
  // `on_turn_end` is called once Update would no longer delay a release.
  Flattener(EventLoop& loop, LeaderLink& leader, CloneReader& reader, RequestPipeline& pipeline,
            uint32_t segment_count, Callback on_turn_end)
      : loop_(loop),
        leader_(leader),
        reader_(reader),
        pipeline_(pipeline),
        segment_count_(segment_count),
        on_turn_end_(std::move(on_turn_end)) {}

  // Starts or stops. `generation` is 0 unless this gateway is the owner. A request to release a
  // shared disk stops it only after its turn: until the position advances, or a timeout.
  void Update(const pb::DiskView& view, Generation generation);
  bool IsRunning() const { return generation_ != 0; }

 private:
  using Payload = StatusOr<std::vector<uint8_t>>;

  void ScheduleTurnEnd(Duration delay);
  Task<> Run(uint64_t block_count);
  Task<Status> CopyBlocks(uint64_t block_count);
  // Returns a block up to which no ancestor has data, from `next_block_` on.
  Task<StatusOr<uint64_t>> FindHoleEnd(uint64_t block_count);
  // Returns the blocks that enclose the parent's data in each stripe, in the order of the disk.
  Task<StatusOr<std::vector<SegmentBlocks>>> ListParentStripes(BlockRange disk_blocks);
  Task<> RunStripe(SegmentBlocks stripe, StatusCallback on_done);
  Task<Status> FillBlocks(SegmentBlocks part);
  Future<Payload> ReadParent(IoOperation operation, SegmentBlocks part, Layer base_layer = 0);
  // Repeats the request until the leader has accepted it.
  Task<> CallLeader(pb::OwnerRequest::Action action, Status error);

  EventLoop& loop_;
  LeaderLink& leader_;
  CloneReader& reader_;
  RequestPipeline& pipeline_;
  const uint32_t segment_count_;
  Callback on_turn_end_;
  // The last generation whose turn has ended.
  Generation ended_generation_ = 0;
  Timer turn_timer_{loop_};
  DiskId id_ = 0;
  // 0 while it is stopped.
  Generation generation_ = 0;
  uint64_t next_block_ = 0;
  // The cluster's level when next_block_ was taken from a view.
  FeatureLevel start_feature_level_ = 0;
  TaskScope report_task_;
  TaskScope tasks_;
};

}  // namespace petal
