#include "metadata/leader/command_log.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/coverage.h"
#include "metadata/disk_ranges.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr int kMaxBatchSize = 2048;
constexpr Duration kRecurringEventInterval = 1min;
constexpr Duration kSummaryCheckInterval = 1min;

// Returns `text` without the words that are numbers.
std::string GetEventKey(const std::string& text) {
  const auto is_not_number = [](absl::string_view word) {
    return word.find_first_not_of("0123456789.%") != absl::string_view::npos;
  };
  return absl::StrJoin(absl::StrSplit(text, ' ', is_not_number), " ");
}

bool IsApplied(const pb::CommandResult& result, std::optional<int> index) {
  return index && *index < result.is_applied_size() && result.is_applied(*index);
}

}  // namespace

void CommandLog::Propose(pb::Command& command, std::string changes, ResultCallback on_done) {
  if (!halt_reason_.ok()) return on_done(halt_reason_);
  feature_level_ = std::max(feature_level_, command.raise_feature_level());
  command.set_format_version(GetStateFormatVersion(feature_level_));
  command.set_term_id(term_id_);
  if (feature_level_ >= kFeatureLevelV06) {
    command.set_is_unproven(!log_.IsProven());
    command.set_last_witness_store_id(last_witness_store_id_);
  }
  command.set_unix_time_ms(GetUnixTimeMs());
  command.AppendToString(&changes);
  log_.Propose(std::move(changes),
               [on_done = std::move(on_done)](const StatusOr<std::string>& bytes) {
                 if (!bytes.ok()) return on_done(bytes.status());
                 pb::CommandResult result;
                 PETAL_CHECK(result.ParseFromString(*bytes));
                 on_done(std::move(result));
               });
}

Task<Status> CommandLog::Commit(pb::Command command) {
  for (std::string& text : std::exchange(*command.mutable_events(), {})) {
    if (AdmitEvent(text)) command.add_events(std::move(text));
  }
  Future<StatusOr<pb::CommandResult>> committed(node_.loop);
  Propose(command, "", committed.GetSetter());
  const StatusOr<pb::CommandResult> result = co_await committed;
  co_return result.ok() ? Decode(result->error()) : result.status();
}

std::optional<int> CommandLog::BatchChange(const SegmentChange& change) {
  const StatusOr<std::string>& bytes = change.GetBytes();
  // An abort would repeat on every new leader, and so stop the failovers of all other segments.
  if (!bytes.ok()) {
    MarkCovered("metadata.invalid_transition");
    AddRecurringEvent(fmt::format("internal error: a config of segment {}.{} was refused: {}",
                                  change.GetId().disk, change.GetId().index,
                                  GetMessage(bytes.status())));
    return std::nullopt;
  }
  batch_changes_ += *bytes;
  return batch_change_count_++;
}

void CommandLog::AddBatchCallback(BatchCallback on_done) {
  batch_callbacks_.push_back(std::move(on_done));
  if (batch_change_count_ >= kMaxBatchSize) return FlushBatch();
  flush_timer_.StartIfIdle(Duration::zero(), [this] { FlushBatch(); });
}

Future<Epoch> CommandLog::CommitSegmentChange(SegmentId id, const SegmentFacts& facts,
                                              const SegmentConfig* config) {
  Future<Epoch> committed(node_.loop);
  AddBatchCallback([index = BatchChange({id, facts, config}),
                    set_epoch = committed.GetSetter()](const pb::CommandResult& result) {
    set_epoch(IsApplied(result, index) ? result.epoch() : 0);
  });
  return committed;
}

Future<std::vector<bool>> CommandLog::CommitSegmentChanges(std::span<const SegmentChange> changes) {
  Future<std::vector<bool>> committed(node_.loop);
  std::vector<std::optional<int>> indexes;
  for (const SegmentChange& change : changes) indexes.push_back(BatchChange(change));
  AddBatchCallback([indexes = std::move(indexes),
                    set_results = committed.GetSetter()](const pb::CommandResult& result) {
    std::vector<bool> is_applied;
    is_applied.reserve(indexes.size());
    for (const std::optional<int> index : indexes) is_applied.push_back(IsApplied(result, index));
    set_results(std::move(is_applied));
  });
  return committed;
}

void CommandLog::AddWatermark(SegmentId id, Version version) {
  pb::SegmentWatermark& watermark = *(*batch_)->add_watermarks();
  EncodeInto(id, *watermark.mutable_segment());
  EncodeInto(version, *watermark.mutable_version());
  flush_timer_.StartIfIdle(Duration::zero(), [this] { FlushBatch(); });
}

bool CommandLog::AdmitEvent(const std::string& text) {
  spdlog::info("{}", text);
  summary_timer_.StartIfIdle(kSummaryCheckInterval, [this] { AddEventSummaries(); });
  return event_limiter_.AdmitMessage(GetEventKey(text), text, node_.loop.GetTime());
}

void CommandLog::AddEventSummaries() {
  for (std::string& text : event_limiter_.TakeSummaries(node_.loop.GetTime())) {
    BatchEvent(std::move(text));
  }
  if (event_limiter_.IsEmpty()) return;
  summary_timer_.Start(kSummaryCheckInterval, [this] { AddEventSummaries(); });
}

void CommandLog::AddEvent(std::string text) {
  if (AdmitEvent(text)) BatchEvent(std::move(text));
}

void CommandLog::BatchEvent(std::string text) {
  (*batch_)->add_events(std::move(text));
  flush_timer_.StartIfIdle(Duration::zero(), [this] { FlushBatch(); });
}

void CommandLog::AddRecurringEvent(const std::string& text) {
  if (node_.loop.GetTime() >= recurring_events_expiry_) {
    recurring_events_.clear();
    recurring_events_expiry_ = node_.loop.GetTime() + kRecurringEventInterval;
  }
  if (recurring_events_.insert(text).second) AddEvent(text);
}

void CommandLog::FlushBatch() {
  flush_timer_.Cancel();
  const auto batch = std::exchange(batch_, std::make_unique<ArenaMessage<pb::Command>>());
  batch_change_count_ = 0;
  Propose(**batch, std::exchange(batch_changes_, {}),
          [callbacks = std::exchange(batch_callbacks_, {})](StatusOr<pb::CommandResult> outcome) {
            const pb::CommandResult result = std::move(outcome).value_or(pb::CommandResult());
            for (const BatchCallback& callback : callbacks) callback(result);
          });
}

Future<Status> CommandLog::ConfirmLeadership() {
  Future<Status> confirmed(node_.loop);
  log_.ConfirmLeadership(confirmed.GetSetter());
  return confirmed;
}

std::vector<SegmentId> LeaderContext::ListSegments(
    absl::FunctionRef<bool(SegmentId, const SegmentRecord&)> predicate) {
  const std::vector<DiskRange> ranges = DivideDisks(state);
  std::vector<std::vector<SegmentId>> parts(ranges.size());
  RunInParallel(ranges.size(), /*chunk_size=*/1, [&](size_t part) {
    for (const auto& [id, disk] : ranges[part]) {
      for (uint32_t index = 0; index < disk.segments.size(); ++index) {
        if (predicate({id, index}, disk.segments[index])) parts[part].push_back({id, index});
      }
    }
  });
  std::vector<SegmentId> ids;
  for (const std::vector<SegmentId>& part : parts) ids.insert(ids.end(), part.begin(), part.end());
  return ids;
}

}  // namespace petal
