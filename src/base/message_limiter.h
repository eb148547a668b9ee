#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"

namespace petal {

// Bounds the rate of a log. Messages with one key share a budget of `max_count` per `interval`. A
// key that exceeds it gets only one summary per interval, until an interval passes without it.
class MessageLimiter {
 public:
  struct Options {
    uint64_t max_count;
    Duration interval;
    // Further keys share one budget.
    size_t max_key_count;
  };

  explicit MessageLimiter(const Options& options) : options_(options) {}

  // Returns whether `text` is to be logged now.
  bool AdmitMessage(const std::string& key, std::string_view text, Time now);

  // Ends the intervals that are over, and returns a line for each that suppressed messages. Call it
  // periodically while IsEmpty is false.
  std::vector<std::string> TakeSummaries(Time now);
  bool IsEmpty() const { return entries_.empty(); }

 private:
  struct Entry {
    Time end_time;
    uint64_t admitted_count = 0;
    uint64_t suppressed_count = 0;
    std::string last_suppressed_text;
  };

  const Options options_;
  std::map<std::string, Entry> entries_;
};

}  // namespace petal
