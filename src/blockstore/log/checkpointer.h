#pragma once

#include "blockstore/log/log_writer.h"
#include "blockstore/store_state.h"

namespace petal::blockstore {

// The interval between checkpoints is at most the ring's size divided by this.
inline constexpr uint64_t kMinIntervalsPerRing = 16;

// Frees log space. A checkpoint walks the state and appends images of its parts to the log, between
// the mutations. Once every part has an image, recovery can start where the walk started.
//
// Mutations pay for it: each of their bytes appends kImageBytesPerRecordByte bytes of images. A
// checkpoint therefore needs no timer or memory, and the log cannot outrun it. Its progress is in
// the commit block, so a restart resumes it. Parity records count as mutations.
class Checkpointer {
 public:
  static constexpr int64_t kImageBytesPerRecordByte = 8;

  // A checkpoint starts `interval_bytes` of log after the end of the previous one. An image record
  // has about `image_record_size` bytes.
  Checkpointer(const StoreState& state, LogWriter& log, uint64_t interval_bytes,
               uint64_t image_record_size);

  // Call after each mutation, with the size of its record. May seal the open batch.
  void Advance(uint64_t record_size);
  // Appends about `byte_count` bytes of images. Starts a checkpoint if none is in progress.
  void AppendImages(uint64_t byte_count);

  // Call before the mutation that removes the leading `count` changes, or the replica.
  void HandleChangesRemoval(SegmentId segment, uint64_t count);
  void HandleReplicaDeletion(SegmentId segment);

 private:
  void StartCheckpoint();
  void SaveNextReplica();
  void SaveChanges();
  void SaveLeaves();
  void SavePages();
  void SaveReplacedBlocks();
  // Ends the checkpoint after the last one.
  void SaveLocations();
  void AppendImage();

  const StoreState& state_;
  LogWriter& log_;
  CheckpointState& checkpoint_;
  const uint64_t interval_bytes_;
  const uint64_t image_record_size_;
  int64_t due_bytes_ = 0;  // Negative when the last image exceeded what was due.
  ByteVector record_;
};

}  // namespace petal::blockstore
