#include "cli/bench_command.h"

#include <fmt/format.h>

#include <memory>
#include <random>

#include "cli/copies_option.h"
#include "cli/output.h"
#include "cli/protocol_option.h"
#include "cli/usage_error.h"
#include "loadgen/bench.h"
#include "loadgen/report.h"

namespace petal {
namespace {

constexpr uint32_t kOpenLoopDepth = 128;

// Counts that are 0 get a default that depends on other arguments.
struct BenchArguments {
  bench::BenchOptions options = {.target = {.client_count = 0}, .depth = 0};
  std::string size_mix = "4K";
  std::vector<double> rates = {0};
  double start_at_seconds = 0;
};

void AddTargetOptions(CLI::App& command, bench::BenchOptions& options) {
  bench::TargetOptions& target = options.target;
  CLI::Option* uri =
      command.add_option("--uri", target.uris, "Use these NBD exports in place of new disks");
  uri->needs(command.add_flag("--overwrite")->description("Confirm that --uri destroys data"));
  command.add_option("--disks", target.disk_count, "Number of disks to create")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str()
      ->excludes(uri);
  AddSizeOption(command, "--disk-size", target.disk_bytes, "Size of each disk")->excludes(uri);
  command.add_option("--name", target.name_prefix, "Prefix of the disks' names (default: random)")
      ->excludes(uri);
  AddCopiesOption(command, [&target](uint32_t count) { target.copy_count = count; })->excludes(uri);
  command.add_option("--ring-of", target.ring_of, "Place the disks on the ring of this disk")
      ->excludes(uri);
  command
      .add_flag("!--no-read-shifting", target.shifts_reads,
                "Split reads evenly between replicas whatever their load, as a control")
      ->excludes(uri);
  command.add_flag("--keep-disks", target.keep_disks, "Detach the disks but do not delete them")
      ->excludes(uri);
  CLI::Option* gateway =
      command.add_option("--gateway", target.gateways, "Attach the disks to these gateways")
          ->delimiter(',')
          ->excludes(uri);
  AddProtocolOption(command, [&target](auto protocol) {
    target.protocol = protocol;
  })->needs(gateway);
  command
      .add_option("--clients", target.client_count,
                  "Number of gateways to run in this process (default: one per thread)")
      ->excludes(uri, gateway);
}

void AddWorkloadOptions(CLI::App& command, BenchArguments& arguments) {
  bench::WorkloadOptions& workload = arguments.options.workload;
  AddSizeOption(command, "--working-set", workload.working_set_bytes, "Bytes used on each disk");
  command.add_option("--read-fraction", workload.read_fraction, "Fraction of requests that read")
      ->capture_default_str();
  command.add_option("--size", arguments.size_mix, "Request size, or a mix such as 4K:80,64K:20")
      ->capture_default_str();
  command.add_option("--hot-share", arguments.options.hot_share,
                     "Share of the load on the busiest tenth of the disks (default: uniform)");
  CLI::Option* zipf = command.add_option("--zipf", workload.zipf_exponent,
                                         "Zipf exponent within a disk (default: uniform)");
  command.add_flag("--sequential", workload.is_sequential, "Access each disk sequentially")
      ->excludes(zipf);
  command.add_option("--misaligned", workload.misaligned_fraction,
                     "Fraction of writes that start inside a 4 KiB block");
  AddSizeOption(command, "--misalignment", workload.misalignment_bytes,
                "Misaligned writes start at a multiple of this");
  command.add_option("--seed", arguments.options.seed, "Seed of the requests and arrival times")
      ->capture_default_str();
}

void AddRunOptions(CLI::App& command, BenchArguments& arguments) {
  bench::BenchOptions& options = arguments.options;
  command
      .add_option("--rate", arguments.rates,
                  "Open loop at this many requests per second (default: closed loop); several "
                  "rates are equal steps of --duration")
      ->delimiter(',');
  command
      .add_option("--depth", options.depth,
                  "Requests in flight per disk (default: 32, or at most 128 with --rate)")
      ->check(CLI::Range(1, 4096));
  command.add_option("--max-backlog", options.max_backlog, "Most requests that wait per disk")
      ->check(CLI::Range(0, 1'000'000'000))
      ->capture_default_str();
  command.add_option("--threads", options.thread_count, "Number of load threads")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  command.add_flag("!--no-prewrite", options.prewrite, "Start from disks that read as zeros");
  command
      .add_option("--sweep-depth", options.sweep_depth,
                  "Requests in flight per thread during the prewrite and the read-back")
      ->check(CLI::Range(1, 4096))
      ->capture_default_str();
  AddDurationOption(command, "--warmup", options.warmup, "Load before the measurement");
  AddDurationOption(command, "--duration", options.duration, "Length of the measurement");
  command.add_option("--start-at", arguments.start_at_seconds, "Unix time to start the warm-up at");
  AddDurationOption(command, "--interval", options.interval, "Report a timeline in these steps");
  AddDurationOption(command, "--window", options.window,
                    "With --json, report per-disk histograms in these steps");
}

StatusOr<bench::BenchOptions> ResolveOptions(const BenchArguments& arguments,
                                             const GlobalOptions& global) {
  bench::BenchOptions options = arguments.options;
  bench::TargetOptions& target = options.target;
  PETAL_ASSIGN_OR_RETURN(options.workload.sizes, bench::ParseSizeMix(arguments.size_mix));
  options.SetRates(arguments.rates);
  options.timeout = global.timeout;
  if (options.depth == 0) {
    options.depth = options.rate > 0 ? kOpenLoopDepth : bench::BenchOptions().depth;
  }
  if (!target.uris.empty()) target.disk_count = target.uris.size();
  if (target.client_count == 0) target.client_count = options.thread_count;
  if (target.name_prefix.empty()) {
    target.name_prefix = fmt::format("bench-{:08x}", std::random_device()());
  }
  if (arguments.start_at_seconds != 0) {
    const std::chrono::duration<double> start_at(arguments.start_at_seconds);
    if (!(abs(start_at - std::chrono::system_clock::now().time_since_epoch()) < 24h)) {
      return MakeUsageError(
          "--start-at must be within a day of now, in seconds as `date +%s` prints them");
    }
    options.start_at = std::chrono::round<Duration>(start_at);
  }
  PETAL_RETURN_IF_ERROR(MarkUsageError(ValidateOptions(options)));
  if (target.uris.empty()) {
    PETAL_ASSIGN_OR_RETURN(target.cluster, global.LoadCluster());
  }
  return options;
}

Status RunBenchCommand(const BenchArguments& arguments, const GlobalOptions& global) {
  PETAL_ASSIGN_OR_RETURN(const bench::BenchOptions options, ResolveOptions(arguments, global));
  PETAL_ASSIGN_OR_RETURN(const bench::Measurements measurements, RunBenchmark(options));
  if (measurements.schedule.end > measurements.schedule.start) {
    const nlohmann::ordered_json report = BuildReport(options, measurements);
    // Names and messages from an NBD server need not be UTF-8.
    constexpr auto kErrorHandler = nlohmann::ordered_json::error_handler_t::replace;
    MarkOutputUsed();
    fmt::print("{}", global.json ? report.dump(-1, ' ', false, kErrorHandler) + "\n"
                                 : bench::FormatReport(report));
    std::fflush(stdout);
  }
  const std::vector<std::string>& messages = measurements.failures.messages;
  if (messages.empty()) return absl::OkStatus();
  for (size_t i = 0; i + 1 < messages.size(); ++i) fmt::print(stderr, "petal: {}\n", messages[i]);
  return absl::AbortedError(messages.back());
}

}  // namespace

void AddBenchCommand(CommandLine& command_line) {
  auto arguments = std::make_shared<BenchArguments>();
  CLI::App& command =
      *command_line.GetRoot().add_subcommand("bench", "Measure disks under verified load");
  AddTargetOptions(command, arguments->options);
  AddWorkloadOptions(command, *arguments);
  AddRunOptions(command, *arguments);
  command_line.SetAction(command, [arguments](const GlobalOptions& global) {
    return RunBenchCommand(*arguments, global);
  });
}

}  // namespace petal
