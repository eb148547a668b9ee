#include "cli/progress.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>

#include "base/parse.h"

namespace petal {
namespace {

constexpr const char* kClearLine = "\r\033[K";

}  // namespace

std::string FormatTimeLeft(double seconds) {
  if (seconds < 120) return fmt::format("{:.0f} s", seconds);
  if (seconds < 7200) return fmt::format("{:.0f} min", seconds / 60);
  return fmt::format("{:.1f} h", seconds / 3600);
}

ProgressPrinter::~ProgressPrinter() {
  if (has_open_line_) std::fputs(kClearLine, stderr);
}

void ProgressPrinter::PrintText(const std::string& text) {
  if (!IsDue()) return;
  has_open_line_ = isatty(STDERR_FILENO) == 1;
  due_time_ = std::chrono::steady_clock::now() + (has_open_line_ ? 500ms : 5s);
  const std::string line = fmt::format("{}: {}", title_, text);
  std::fputs((has_open_line_ ? kClearLine + line : line + "\n").c_str(), stderr);
}

void ProgressPrinter::PrintBytes(uint64_t done_bytes, uint64_t total_bytes) {
  if (!IsDue()) return;
  const double rate =
      static_cast<double>(done_bytes) / ToSeconds(std::chrono::steady_clock::now() - start_time_);
  std::string text = FormatSize(done_bytes);
  if (total_bytes >= done_bytes) text += " of " + FormatSize(total_bytes);
  text += fmt::format(", {}/s", FormatSize(static_cast<uint64_t>(rate)));
  if (total_bytes > done_bytes && done_bytes != 0) {
    text += fmt::format(", about {} left",
                        FormatTimeLeft(static_cast<double>(total_bytes - done_bytes) / rate));
  }
  PrintText(text);
}

}  // namespace petal
