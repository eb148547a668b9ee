#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "cli/admin/admin_command.h"
#include "cli/usage_error.h"

namespace petal {
namespace {

using MeasureLoad = pb::AdminRequest::MeasureLoad;

constexpr uint32_t kDefaultRowCount = 8;
// Two headers, two totals, a blank line, a note and the cursor's line.
constexpr int kFixedLineCount = 7;

struct TopOptions {
  Duration interval = 1s;
  uint32_t count = 0;
  uint32_t row_count = 0;
  std::string order = "operations";
};

std::string FormatLatency(double seconds) {
  return seconds == 0 ? "" : fmt::format("{:.{}f} ms", seconds * 1e3, seconds < 0.1 ? 2 : 0);
}

std::vector<std::string> FormatRow(const std::string& name, const pb::LoadInfo& row) {
  std::vector<std::string> cells = {name};
  for (const pb::LoadInfo::Requests* requests : {&row.reads(), &row.writes()}) {
    cells.push_back(fmt::format("{:.0f}", requests->operations_per_second()));
    cells.push_back(fmt::format("{:.1f}", requests->bytes_per_second() / kMiB));
    cells.push_back(FormatLatency(requests->p50_seconds()));
    cells.push_back(FormatLatency(requests->p99_seconds()));
  }
  return cells;
}

std::string FormatLoad(const pb::LoadReport& report) {
  const auto format_rows = [](const char* title, const auto& rows, const pb::LoadInfo& total) {
    Table table = {{title, "READS/S", "MiB/S", "P50", "P99", "WRITES/S", "MiB/S", "P50", "P99"}};
    for (const pb::LoadInfo& row : rows) table.push_back(FormatRow(row.name(), row));
    table.push_back(FormatRow("(sum, worst)", total));
    return FormatTable(table);
  };
  std::string text = format_rows("SERVER", report.servers(), report.server_total()) + "\n" +
                     format_rows("DISK", report.disks(), report.disk_total());
  if (report.silent_node_count() != 0) {
    text +=
        fmt::format("{} nodes did not answer; see 'petal status'.\n", report.silent_node_count());
  }
  return text;
}

uint32_t ChooseRowCount(const TopOptions& options, bool is_terminal) {
  if (options.row_count != 0) return options.row_count;
  winsize size{};
  if (!is_terminal || ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0 || size.ws_row == 0) {
    return kDefaultRowCount;
  }
  return std::max(1, (size.ws_row - kFixedLineCount) / 2);
}

Status RunTop(GlobalOptions global, const TopOptions& options) {
  if (options.interval < 100ms || options.interval > 60s) {
    return MakeUsageError("--interval must be from 100ms to 60s");
  }
  global.timeout += options.interval;
  const bool is_terminal = !global.json && isatty(STDOUT_FILENO) == 1;
  pb::AdminRequest request;
  MeasureLoad& measure = *request.mutable_measure_load();
  measure.set_duration_ms(static_cast<uint32_t>(options.interval / 1ms));
  MeasureLoad::Order order{};
  MeasureLoad::Order_Parse(absl::AsciiStrToUpper(options.order), &order);
  measure.set_order(order);
  // A script gets one sample unless it asks for more.
  const uint32_t count = options.count == 0 && !is_terminal ? 1 : options.count;
  for (uint32_t index = 0; count == 0 || index < count; ++index) {
    measure.set_max_row_count(ChooseRowCount(options, is_terminal));
    PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response, SendAdminRequest(global, request));
    if (global.json) {
      fmt::print("{}\n", ConvertToJson(response.load()).dump());
    } else {
      const char* separator = is_terminal && count != 1 ? "\033[H\033[J" : index == 0 ? "" : "\n";
      fmt::print("{}{}", separator, FormatLoad(response.load()));
    }
    std::fflush(stdout);
  }
  return absl::OkStatus();
}

}  // namespace

void AddTopCommand(CommandLine& command_line) {
  const auto options = std::make_shared<TopOptions>();
  CLI::App& command = *command_line.GetRoot().add_subcommand(
      "top", "Show the live load and latency of the busiest servers and disks");
  AddDurationOption(command, "--interval", options->interval, "The duration of each sample");
  command
      .add_option("--count", options->count,
                  "Exit after this many samples (default: never on a terminal, otherwise 1)")
      ->type_name("N");
  command
      .add_option("--rows", options->row_count,
                  "The most servers, and the most disks, to show (default: one screen)")
      ->type_name("N");
  command.add_option("--sort", options->order, "The order of the rows")
      ->check(CLI::IsMember({"operations", "bytes", "latency"}))
      ->capture_default_str();
  command_line.SetAction(
      command, [options](const GlobalOptions& global) { return RunTop(global, *options); });
}

}  // namespace petal
