#include "metadata/leader/command_log.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/coverage.h"
#include "metadata/rules/config_transition.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr size_t kMaxBatchSize = 2048;
constexpr Duration kRecurringEventInterval = 1min;
constexpr Duration kSummaryCheckInterval = 1min;

// Returns `text` without the words that are numbers.
std::string GetEventKey(const std::string& text) {
  const auto is_not_number = [](absl::string_view word) {
    return word.find_first_not_of("0123456789.%") != absl::string_view::npos;
  };
  return absl::StrJoin(absl::StrSplit(text, ' ', is_not_number), " ");
}

}  // namespace

void CommandLog::Propose(pb::Command& command, ResultCallback on_done) {
  if (!halt_reason_.ok()) return on_done(halt_reason_);
  feature_level_ = std::max(feature_level_, command.raise_feature_level());
  command.set_format_version(GetStateFormatVersion(feature_level_));
  command.set_term_id(term_id_);
  if (feature_level_ >= kFeatureLevelV06) {
    command.set_is_unproven(!log_.IsProven());
    command.set_last_witness_store_id(last_witness_store_id_);
  }
  command.set_unix_time_ms(GetUnixTimeMs());
  log_.Propose(command.SerializeAsString(),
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
  Propose(command, committed.GetSetter());
  const StatusOr<pb::CommandResult> result = co_await committed;
  co_return result.ok() ? Decode(result->error()) : result.status();
}

Future<Epoch> CommandLog::CommitSegmentChange(SegmentId id, const SegmentRecord& segment,
                                              const SegmentConfig* config) {
  Future<Epoch> committed(node_.loop);
  const Status valid =
      config == nullptr ? absl::OkStatus() : ValidateConfigTransition(segment, *config);
  // An abort would repeat on every new leader, and so stop the failovers of all other segments.
  if (!valid.ok()) {
    MarkCovered("metadata.invalid_transition");
    AddRecurringEvent(fmt::format("internal error: a config of segment {}.{} was refused: {}",
                                  id.disk, id.index, GetMessage(valid)));
    committed.SetAfter(Duration::zero(), 0);
    return committed;
  }
  pb::Command::SegmentChange& change = *(*batch_)->mutable_segment_changes()->add_changes();
  EncodeInto(id, *change.mutable_segment());
  change.set_expected_epoch(segment.config.epoch);
  change.set_expected_proposal(segment.proposal);
  if (config != nullptr) EncodeInto(*config, *change.mutable_config());
  batch_callbacks_.emplace_back(committed.GetSetter());
  if (batch_callbacks_.size() >= kMaxBatchSize) {
    FlushBatch();
  } else {
    flush_timer_.StartIfIdle(Duration::zero(), [this] { FlushBatch(); });
  }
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
  Propose(**batch, [callbacks = std::exchange(batch_callbacks_, {})](
                       const StatusOr<pb::CommandResult>& result) {
    for (size_t i = 0; i < callbacks.size(); ++i) {
      callbacks[i](result.ok() && result->is_applied(static_cast<int>(i)) ? result->epoch() : 0);
    }
  });
}

Future<Status> CommandLog::ConfirmLeadership() {
  Future<Status> confirmed(node_.loop);
  log_.ConfirmLeadership(confirmed.GetSetter());
  return confirmed;
}

}  // namespace petal
