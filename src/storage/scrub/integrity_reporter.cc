#include "storage/scrub/integrity_reporter.h"

#include <algorithm>
#include <utility>

#include "base/parse.h"
#include "protocol/problem_kinds.h"

namespace petal {
namespace {

// A very short scrub_period asks for continuous scrubbing, not for a deadline.
constexpr Duration kMinOverdueTime = 10min;
// Bounds the memory. Past it, a block may be counted again.
constexpr size_t kMaxCountedBlockCount = 65536;

}  // namespace

void IntegrityReporter::RecordDamagedBlock(uint32_t location, uint32_t checksum) {
  const uint64_t pass = properties_.GetScrubState().pass_count();
  if (std::exchange(counted_pass_, pass) != pass || counted_blocks_.size() == kMaxCountedBlockCount)
    counted_blocks_.clear();
  if (counted_blocks_.emplace(location, checksum).second) ++statistics_.checksum_error_count;
}

void IntegrityReporter::UpdateErrorHistory() {
  pb::ChecksumErrorHistory& history = properties_.GetChecksumErrors();
  const uint64_t total_count = statistics_.checksum_error_count;
  const uint64_t new_count = total_count - std::exchange(recorded_error_count_, total_count);
  const uint64_t error_count = history.error_count() + new_count;
  // A block that was copied without its data is restored too, but is no error of this device.
  const uint64_t restored_count =
      std::min(error_count, history.restored_block_count() + statistics_.restored_block_count -
                                recorded_restored_count_);
  recorded_restored_count_ = statistics_.restored_block_count;
  if (new_count != 0 || restored_count != history.restored_block_count()) {
    history.set_error_count(error_count);
    history.set_restored_block_count(restored_count);
    history.set_last_pass(pass_count_);
    properties_.Save();
  } else if (history.error_count() != 0 && pass_count_ > history.last_pass() + 1) {
    history.Clear();
    properties_.Save();
  }
}

void IntegrityReporter::AddProblems(bool has_replicas, pb::ServerHeartbeat::Store& heartbeat) {
  const Time now = node_.loop.GetTime();
  const uint64_t pass_count = properties_.GetScrubState().pass_count();
  if (std::exchange(pass_count_, pass_count) != pass_count || !has_replicas) {
    pass_start_time_ = now;
  }
  const Duration overdue_time = std::max(2 * node_.GetTiming().scrub_period, kMinOverdueTime);
  if (now - pass_start_time_ > overdue_time) {
    AddProblemReport(heartbeat, ProblemKind::kScrubOverdue, FormatDuration(overdue_time));
  }
  UpdateErrorHistory();
  heartbeat.set_restored_block_count(properties_.GetChecksumErrors().restored_block_count());
  if (const uint64_t count = properties_.GetChecksumErrors().error_count(); count != 0) {
    AddProblemReport(heartbeat, ProblemKind::kChecksumErrors, FormatCount(count, "checksum error"));
  }
}

}  // namespace petal
