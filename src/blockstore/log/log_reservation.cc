#include "blockstore/log/log_reservation.h"

#include "blockstore/log/checkpointer.h"

namespace petal::blockstore {
namespace {

// The properties, the partial log blocks at both ends, and the largest record of a mutation.
constexpr uint64_t kCycleOverheadBytes = 28 * kKiB;

// Mutations add 1/8 to a checkpoint, and their effects on parts that have no image yet as much.
uint64_t GetCheckpointSize(uint64_t image_size) { return image_size * 5 / 4; }
uint64_t GetImageSize(uint64_t checkpoint_size) { return checkpoint_size * 4 / 5; }

}  // namespace

LogReservation::LogReservation(const StoreState& state, LogWriter& log, uint64_t ring_bytes)
    : state_(state), log_(log), ring_bytes_(ring_bytes) {
  const CheckpointState& checkpoint = log.GetCheckpointState();
  const uint64_t end = log.GetEnd().position;
  const auto clamp_position = [&](uint64_t position) {
    return std::clamp(position, std::min(checkpoint.replay_start.position, end), end);
  };
  image_end_ = checkpoint.image_end;
  previous_peak_size_ = GetImageSize(clamp_position(image_end_) - clamp_position(0));
  peak_size_ = checkpoint.phase == CheckpointPhase::kIdle
                   ? 0
                   : GetImageSize(end - clamp_position(checkpoint.next_replay_start.position));
  Update();
}

void LogReservation::Update() {
  const uint64_t image_size = PredictImageSize(0, 0);
  peak_size_ = std::max(peak_size_, image_size);
  const uint64_t image_end = log_.GetCheckpointState().image_end;
  if (std::exchange(image_end_, image_end) != image_end) {
    previous_peak_size_ = std::exchange(peak_size_, image_size);
  }
  block_count_ = std::max<uint64_t>(CountOverflowBlocks(std::max(previous_peak_size_, peak_size_)),
                                    log_.GetOverflowBlockCount());
}

uint64_t LogReservation::PredictBlockCount(uint64_t added_index_bytes,
                                           uint64_t added_change_bytes) const {
  return std::max(block_count_,
                  CountOverflowBlocks(PredictImageSize(added_index_bytes, added_change_bytes)));
}

bool LogReservation::IsReclaimable() const {
  if (block_count_ == 0) return false;
  const uint64_t image_size = PredictImageSize(0, 0);
  // Far below an overflow, no margin is needed against repeated checkpoints.
  if (CountOverflowBlocks(2 * image_size) == 0) return true;
  return block_count_ > CountOverflowBlocks(image_size) + image_size / 4 / kBlockSize;
}

uint64_t LogReservation::GetChangeLogBudget() const {
  const uint64_t index_size = state_.GetImageSize() - state_.GetChangeLogSize();
  const uint64_t shared_size = ring_bytes_ * 3 / 16;
  return std::max(shared_size - std::min(shared_size, index_size), ring_bytes_ / 32);
}

uint64_t LogReservation::PredictImageSize(uint64_t added_index_bytes,
                                          uint64_t added_change_bytes) const {
  const uint64_t change_log_size = state_.GetChangeLogSize();
  return state_.GetImageSize() - change_log_size + added_index_bytes +
         std::max(change_log_size + added_change_bytes, ring_bytes_ / 16);
}

uint64_t LogReservation::CountOverflowBlocks(uint64_t image_size) const {
  const uint64_t cycle_size = ring_bytes_ / kMinIntervalsPerRing + GetCheckpointSize(image_size) +
                              kCycleOverheadBytes + log_.GetParityRecordOverhead();
  if (2 * cycle_size <= ring_bytes_) return 0;
  return 2 * DivideRoundingUp(std::min(cycle_size, 2 * cycle_size - ring_bytes_), kLogPayloadSize);
}

}  // namespace petal::blockstore
