#include "cli/command_line.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <filesystem>

#include "base/parse.h"
#include "cli/output.h"
#include "cli/usage_error.h"
#include "daemon/credential_files.h"
#include "runtime/files.h"

namespace petal {
namespace {

constexpr int kFailureExitCode = 1;
constexpr int kUsageExitCode = 2;

void PrintError(const Status& status, bool as_json) {
  if (as_json) PrintErrorDocument(status);
  std::string message = GetMessage(status);
  std::ranges::replace(message, '\n', ' ');
  std::fflush(stdout);
  // fmt::print would throw if the stream is broken.
  std::fputs(fmt::format("petal: {}\n", message).c_str(), stderr);
}

const CLI::App& FindInnermostCommand(const CLI::App& command) {
  const std::vector<CLI::App*> subcommands = command.get_subcommands();
  return subcommands.empty() ? command : FindInnermostCommand(*subcommands.front());
}

// Returns a name such as "petal disk create".
std::string GetFullName(const CLI::App& command) {
  const CLI::App* parent = command.get_parent();
  return (parent == nullptr ? "" : GetFullName(*parent) + " ") + command.get_name();
}

std::string ListSubcommands(const CLI::App& command) {
  std::vector<std::string> names;
  for (const CLI::App* subcommand : command.get_subcommands({})) {
    names.push_back(subcommand->get_name());
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

int ReportUsageError(const CLI::App& command, const std::string& message, bool as_json) {
  PrintError(
      absl::InvalidArgumentError(fmt::format("{}; see '{} --help'", message, GetFullName(command))),
      as_json);
  return kUsageExitCode;
}

bool TakesInteger(const CLI::Option& option) {
  const std::string type = option.get_type_name();
  const std::string name = type.substr(0, type.find_first_of(": "));
  return name == "UINT" || name == "INT" || name == "N" || name == "COUNT" || name == "DISK_ID";
}

// CLI11 would parse the value as octal.
std::string RemoveLeadingZeros(std::string value) {
  const size_t begin = value.find_first_not_of(" \t+-");
  while (begin != std::string::npos && value[begin] == '0' && absl::ascii_isdigit(value[begin + 1]))
    value.erase(begin, 1);
  return value;
}

void AddValueRules(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_items_expected_max() == 0) continue;
    if (TakesInteger(*option)) option->transform(RemoveLeadingZeros);
    // An empty value, usually from an unset shell variable, must not select the option's default.
    option->check(
        [](const std::string& value) { return value.empty() ? "the value is empty" : ""; });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) AddValueRules(*subcommand);
}

template <typename T>
CLI::Option* AddParsedOption(CLI::App& command, const std::string& name, T& value,
                             const std::string& description,
                             StatusOr<T> (*parse)(std::string_view)) {
  const auto store_value = [&value, name, parse](const std::string& text) {
    const StatusOr<T> result = parse(text);
    if (!result.ok()) throw CLI::ValidationError(name, GetMessage(result.status()));
    value = *result;
  };
  return command.add_option_function<std::string>(name, store_value, description);
}

}  // namespace

StatusOr<ClusterOptions> GlobalOptions::LoadCluster(
    const std::string& default_credential_path) const {
  std::error_code error;
  if (!std::filesystem::exists(config_path, error) || std::filesystem::is_directory(config_path)) {
    return absl::NotFoundError(fmt::format(
        "cannot find the configuration file {}; give the path of the cluster's petal.toml with "
        "--config or PETAL_CONFIG",
        config_path));
  }
  return LoadClusterWithCredential(
      config_path, credential_path.empty() ? default_credential_path : credential_path);
}

CommandLine::CommandLine() : root_("Replicated virtual disks, served over NBD.", "petal") {
  // Subcommands inherit these three settings.
  root_.fallthrough();
  root_.require_subcommand(0, 1);
  root_.footer(
      "Every command accepts --config FILE, --credential FILE, --timeout DURATION and --json.");

  root_.add_option("-c,--config", options_.config_path, "The cluster's petal.toml")
      ->type_name("FILE")
      ->envname("PETAL_CONFIG")
      ->capture_default_str();
  root_
      .add_option("--credential", options_.credential_path,
                  "Default: admin.pem beside petal.toml; for a daemon, its --node-config with the "
                  "extension .pem")
      ->type_name("FILE");
  AddDurationOption(root_, "--timeout", options_.timeout, "How long to wait for the cluster");
  root_
      .add_option("--request-id", options_.request_id,
                  "Repeating a command with the same ID succeeds, and changes nothing more")
      ->type_name("ID");
  root_.add_flag("--json", options_.json, "Print the result as JSON");
}

void CommandLine::SetAction(CLI::App& command, Action action) {
  actions_.emplace_back(&command, std::move(action));
}

int CommandLine::Run(int argument_count, const char* const* arguments) {
  AddValueRules(root_);
  try {
    root_.parse(argument_count, arguments);
  } catch (const CLI::Success& request) {
    return root_.exit(request);
  } catch (const CLI::ParseError& error) {
    // The error may have preceded the flag's callback.
    const bool as_json =
        std::count(arguments, arguments + argument_count, std::string_view("--json")) != 0;
    // An unexpected argument is usually the cause of any other error, such as a missing option.
    const std::vector<std::string> unexpected = root_.remaining(/*recurse=*/true);
    const CLI::App& command = FindInnermostCommand(root_);
    if (unexpected.empty()) return ReportUsageError(command, error.what(), as_json);
    const std::string names = ListSubcommands(command);
    const bool is_command = !names.empty() && !unexpected[0].starts_with('-');
    return ReportUsageError(command,
                            fmt::format("unexpected argument '{}'{}", unexpected[0],
                                        is_command ? "; the commands are " + names : ""),
                            as_json);
  }
  options_.is_timeout_explicit = root_.count("--timeout") > 0;
  return RunAction(FindInnermostCommand(root_));
}

int CommandLine::RunAction(const CLI::App& command) const {
  for (const auto& [candidate, action] : actions_) {
    if (candidate != &command) continue;
    Status status;
    try {
      status = action(options_);
    } catch (const std::system_error& error) {  // From std::filesystem, std::thread or output.
      status = absl::UnknownError(error.what());
    }
    if (status.ok() && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)) {
      status = MakeFileError("write", "standard output");
    }
    if (status.ok()) return 0;
    PrintError(status, options_.json);
    return status.GetPayload(kUsageErrorPayload) ? kUsageExitCode : kFailureExitCode;
  }
  return ReportUsageError(command, fmt::format("expected a command ({})", ListSubcommands(command)),
                          options_.json);
}

CLI::Option* AddSizeOption(CLI::App& command, const std::string& name, uint64_t& value,
                           const std::string& description) {
  return AddParsedOption(command, name, value, description, &ParseSize)
      ->type_name("SIZE")
      ->default_str(value == 0 ? "" : FormatSize(value));
}

CLI::Option* AddDurationOption(CLI::App& command, const std::string& name, Duration& value,
                               const std::string& description) {
  return AddParsedOption(command, name, value, description, &ParseDuration)
      ->type_name("DURATION")
      ->default_str(value == 0s ? "" : FormatDuration(value));
}

}  // namespace petal
