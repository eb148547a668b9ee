#include "base/message_limiter.h"

#include <fmt/format.h>

namespace petal {

bool MessageLimiter::AdmitMessage(const std::string& key, std::string_view text, Time now) {
  const bool has_own_budget = entries_.size() < options_.max_key_count || entries_.contains(key);
  Entry& entry = entries_[has_own_budget ? key : ""];
  if (entry.admitted_count == 0) entry.end_time = now + options_.interval;
  if (entry.admitted_count < options_.max_count) {
    ++entry.admitted_count;
    return true;
  }
  ++entry.suppressed_count;
  entry.last_suppressed_text = text;
  return false;
}

std::vector<std::string> MessageLimiter::TakeSummaries(Time now) {
  std::erase_if(entries_, [&](const auto& each) {
    return each.second.end_time <= now && each.second.suppressed_count == 0;
  });
  std::vector<std::string> summaries;
  for (auto& [key, entry] : entries_) {
    if (entry.end_time > now) continue;
    summaries.push_back(fmt::format("{} similar messages were suppressed; the last was: {}",
                                    entry.suppressed_count, entry.last_suppressed_text));
    entry.suppressed_count = 0;
    entry.end_time = now + options_.interval;
  }
  return summaries;
}

}  // namespace petal
