#pragma once

#include <cstdint>
#include <string>

#include "base/units.h"

namespace petal {

// Returns a rounded duration, such as "40 s", "12 min" or "3.5 h".
std::string FormatTimeLeft(double seconds);

// Prints the progress of a long command to standard error, starting after a second: in place on a
// terminal, and otherwise as one line every 5 s.
class ProgressPrinter {
 public:
  explicit ProgressPrinter(std::string title) : title_(std::move(title)) {}
  ProgressPrinter(const ProgressPrinter&) = delete;
  ProgressPrinter& operator=(const ProgressPrinter&) = delete;
  ~ProgressPrinter();

  bool IsDue() const { return std::chrono::steady_clock::now() >= due_time_; }

  // Each does nothing unless a report is due. `total_bytes` is 0 if unknown.
  void PrintText(const std::string& text);
  void PrintBytes(uint64_t done_bytes, uint64_t total_bytes);

 private:
  std::string title_;
  Time start_time_ = std::chrono::steady_clock::now();
  Time due_time_ = start_time_ + 1s;
  bool has_open_line_ = false;
};

}  // namespace petal
