#include "blockstore/log/checkpointer.h"

#include "base/coverage.h"

namespace petal::blockstore {

Checkpointer::Checkpointer(const StoreState& state, LogWriter& log, uint64_t interval_bytes,
                           uint64_t image_record_size)
    : state_(state),
      log_(log),
      checkpoint_(log.GetCheckpointState()),
      interval_bytes_(interval_bytes),
      image_record_size_(image_record_size) {
  if (checkpoint_.phase != CheckpointPhase::kIdle) MarkCovered("blockstore.checkpoint_resumed");
}

void Checkpointer::Advance(uint64_t record_size) {
  if (checkpoint_.phase != CheckpointPhase::kIdle ||
      log_.GetEnd().position - checkpoint_.image_end >= interval_bytes_) {
    AppendImages(kImageBytesPerRecordByte * record_size);
  }
}

void Checkpointer::AppendImages(uint64_t byte_count) {
  if (checkpoint_.phase == CheckpointPhase::kIdle) StartCheckpoint();
  due_bytes_ += byte_count;
  while (due_bytes_ > 0 && checkpoint_.phase != CheckpointPhase::kIdle) {
    if (checkpoint_.phase == CheckpointPhase::kChanges) {
      SaveChanges();
    } else if (checkpoint_.phase == CheckpointPhase::kPages) {
      SavePages();
    } else if (checkpoint_.phase == CheckpointPhase::kLeaves) {
      SaveLeaves();
    } else if (checkpoint_.phase == CheckpointPhase::kLocations) {
      SaveLocations();
    } else {
      SaveNextReplica();
    }
  }
}

void Checkpointer::HandleChangesRemoval(SegmentId segment, uint64_t count) {
  if (checkpoint_.phase != CheckpointPhase::kChanges || checkpoint_.segment != segment) return;
  MarkCovered("blockstore.changes_removed_during_image");
  checkpoint_.unsaved_change_count -= std::min<uint64_t>(count, checkpoint_.unsaved_change_count);
}

void Checkpointer::HandleReplicaDeletion(SegmentId segment) {
  if (!checkpoint_.IsWithinReplica() || checkpoint_.segment != segment) return;
  MarkCovered("blockstore.replica_deleted_during_image");
  checkpoint_.phase = CheckpointPhase::kNextReplica;
}

void Checkpointer::StartCheckpoint() {
  checkpoint_.next_replay_start = log_.GetEnd();
  log_.MarkCheckpointStart();
  checkpoint_.phase = CheckpointPhase::kFirstReplica;
  due_bytes_ = 0;
  BeginRecord(record_, RecordType::kSetProperties, {});
  AppendBytes(record_, AsBytes(state_.GetProperties()));
  AppendImage();
}

// A replica that is created behind the walk needs no image: all its records follow the start.
void Checkpointer::SaveNextReplica() {
  const StoreState::ReplicaMap& replicas = state_.GetReplicas();
  const auto next = checkpoint_.phase == CheckpointPhase::kFirstReplica
                        ? replicas.begin()
                        : replicas.upper_bound(checkpoint_.segment);
  if (next == replicas.end()) {
    checkpoint_.phase = CheckpointPhase::kLocations;
    checkpoint_.next_page_index = 0;
    return SaveLocations();
  }
  const Replica& replica = *next->second;
  checkpoint_.phase = CheckpointPhase::kChanges;
  checkpoint_.segment = next->first;
  checkpoint_.unsaved_change_count = replica.changes.size();
  checkpoint_.next_page_index = 0;
  log_.MarkImageStart(next->first);
  BeginRecord(record_, RecordType::kReplicaImage, next->first);
  AppendProgress(record_, replica.progress);
  AppendLayers(record_, replica.layers);
  AppendImage();
}

// Saves the last change first, so that recovery always holds a suffix of the change log.
void Checkpointer::SaveChanges() {
  const std::deque<Change>& changes = state_.GetReplica(checkpoint_.segment).changes;
  uint32_t& count = checkpoint_.unsaved_change_count;
  if (count == 0) {
    checkpoint_.phase = state_.GetReplica(checkpoint_.segment).leaves.GetEndBlock() > 0
                            ? CheckpointPhase::kLeaves
                            : CheckpointPhase::kPages;
    return;
  }
  BeginRecord(record_, RecordType::kChangesImage, checkpoint_.segment);
  do {
    AppendChange(record_, changes[--count]);
  } while (count > 0 && record_.size() < image_record_size_);
  AppendImage();
}

void Checkpointer::SaveLeaves() {
  const Replica& replica = state_.GetReplica(checkpoint_.segment);
  BeginRecord(record_, RecordType::kLeavesImage, checkpoint_.segment);
  AppendValues(record_, uint8_t{replica.is_deleted});
  const uint64_t end_block =
      replica.leaves.EncodeImage(checkpoint_.next_page_index, image_record_size_, record_);
  const bool is_finished = end_block == replica.leaves.GetEndBlock();
  checkpoint_.next_page_index = is_finished ? 0 : end_block;
  if (is_finished) checkpoint_.phase = CheckpointPhase::kPages;
  AppendImage();
}

// They come last, because replay may skip the images of any replica.
void Checkpointer::SaveLocations() {
  const std::optional<uint32_t> index =
      state_.GetPagedLocations().FindChunk(checkpoint_.next_page_index);
  if (!index.has_value()) {
    MarkCovered("blockstore.checkpoint_finished");
    checkpoint_ = {.replay_start = checkpoint_.next_replay_start,
                   .image_end = log_.GetEnd().position};
    // Later records may need the log space that this batch frees.
    log_.RequireBatch(log_.GetOpenBatchNumber());
    log_.SealBatch();
    return;
  }
  BeginRecord(record_, RecordType::kLocationsImage, {});
  state_.GetPagedLocations().EncodeChunk(*index, record_);
  checkpoint_.next_page_index = *index + 1;
  AppendImage();
}

void Checkpointer::SavePages() {
  BeginRecord(record_, RecordType::kPagesImage, checkpoint_.segment);
  checkpoint_.next_page_index =
      state_.GetReplica(checkpoint_.segment)
          .index.EncodePages(checkpoint_.next_page_index, image_record_size_, record_);
  AppendImage();
  if (checkpoint_.next_page_index != kPageIndexLimit) return;
  checkpoint_.phase = CheckpointPhase::kNextReplica;
  SaveReplacedBlocks();
}

void Checkpointer::SaveReplacedBlocks() {
  const ReplacedBlocks& replaced = state_.GetReplica(checkpoint_.segment).replaced_blocks;
  if (replaced.IsEmpty()) return;
  MarkCovered("blockstore.replaced_blocks_saved");
  BeginRecord(record_, RecordType::kReplacedImage, checkpoint_.segment);
  replaced.Encode(record_);
  AppendImage();
}

void Checkpointer::AppendImage() {
  due_bytes_ += kImageBytesPerRecordByte * log_.AppendRecord(FinishRecord(record_));
  due_bytes_ -= record_.size();
}

}  // namespace petal::blockstore
