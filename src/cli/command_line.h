#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "base/units.h"
#include "protocol/cluster_options.h"

namespace petal {

// The options that every command accepts, before or after its name.
struct GlobalOptions {
  // --config or PETAL_CONFIG.
  std::string config_path = "/etc/petal/petal.toml";
  // --credential.
  std::string credential_path;
  // --timeout: how long to wait for the cluster.
  Duration timeout = 10s;
  bool is_timeout_explicit = false;
  // --request-id: commands with the same ID and arguments take effect once.
  std::string request_id;
  // Set once the leader has reported that an earlier command with this ID was applied.
  std::shared_ptr<bool> is_repetition = std::make_shared<bool>();
  // --json: print one JSON document in place of text.
  bool json = false;

  // Reads the file at `config_path`, and the credential at `credential_path`, or else at
  // `default_credential_path`, or else admin.pem beside the configuration file.
  StatusOr<ClusterOptions> LoadCluster(const std::string& default_credential_path = "") const;
};

// The tree of commands. A group of commands registers itself with one function:
//
//   void AddExampleCommand(CommandLine& command_line) {
//     auto size = std::make_shared<uint64_t>();
//     CLI::App& command = *command_line.GetRoot().add_subcommand("example", "Description");
//     AddSizeOption(command, "--size", *size, "Description");
//     command_line.SetAction(command, [size](const GlobalOptions& global) { return Run(*size); });
//   }
class CommandLine {
 public:
  using Action = std::function<Status(const GlobalOptions&)>;

  CommandLine();

  CLI::App& GetRoot() { return root_; }

  // `action` runs after parsing if `command` is the innermost command given.
  void SetAction(CLI::App& command, Action action);

  // Parses the arguments, runs the action and returns the exit code: 0, 1 if the action failed,
  // or 2 for a usage error. An error is printed to standard error as "petal: MESSAGE".
  int Run(int argument_count, const char* const* arguments);

 private:
  int RunAction(const CLI::App& command) const;

  CLI::App root_;
  GlobalOptions options_;
  std::vector<std::pair<const CLI::App*, Action>> actions_;
};

// Add options parsed by ParseSize and ParseDuration. --help shows a non-zero `value` as the
// default.
CLI::Option* AddSizeOption(CLI::App& command, const std::string& name, uint64_t& value,
                           const std::string& description);
CLI::Option* AddDurationOption(CLI::App& command, const std::string& name, Duration& value,
                               const std::string& description);

}  // namespace petal
