#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "cli/command_line.h"
#include "cli/output.h"
#include "protocol/admin.pb.h"

namespace petal {

// Register the commands that talk to the metadata servers.
void AddStatusCommands(CommandLine& command_line);
void AddTopCommand(CommandLine& command_line);
void AddDiskCommands(CommandLine& command_line);
void AddAttachCommand(CommandLine& command_line, CLI::App& group);
void AddLimitCommand(CommandLine& command_line, CLI::App& group);
void AddSetCommand(CommandLine& command_line, CLI::App& group);
void AddCloneCommands(CommandLine& command_line, CLI::App& disk_group);
void AddScrubCommand(CommandLine& command_line, CLI::App& disk_group);
void AddSnapshotCommands(CommandLine& command_line);
void AddServerCommands(CommandLine& command_line);
void AddMetadataServerCommands(CommandLine& command_line);

// Sends `request` to the cluster that --config names.
StatusOr<pb::AdminResponse> SendAdminRequest(const GlobalOptions& global, pb::AdminRequest request);

// Returns an error message for an option, or an empty string. The server validates names, but a
// request cannot carry a string that is not UTF-8.
std::string CheckPrintableName(const std::string& text);

// Splits "DISK@SNAPSHOT".
StatusOr<pb::AdminRequest::CreateSnapshot> ParseSnapshotName(const std::string& name);

// For a request that is sent several times, and must be applied once. The key depends on
// --request-id and on `arguments`, which default to the request. Without an ID it is random.
void AssignIdempotencyKey(const GlobalOptions& global, pb::AdminRequest& request,
                          const std::string& arguments = "");

// Returns a NotFound error for the absence of the disk, server or device that a command changes.
// After a repetition, AdminCommand turns this error, and no other, into a success.
Status MakeMissingObjectError(std::string_view message);

// Prints the result of a repeated command that has nothing more to report.
void PrintRepetition(const GlobalOptions& global);

const pb::DiskInfo& GetOnlyDisk(const pb::AdminResponse& response);
StatusOr<pb::DiskInfo> FetchDisk(const GlobalOptions& global, const std::string& name);

// The result of a command, for --json and for people.
struct CommandOutput {
  Json document;
  std::string text;
};

// Registers a command whose options fill in one request.
class AdminCommand {
 public:
  AdminCommand(CommandLine& command_line, CLI::App& parent, const std::string& name,
               const std::string& description);

  CLI::App& GetApp() { return app_; }

  // Lives as long as the CommandLine, so that options and the formatter may refer to its fields.
  pb::AdminRequest& GetRequest() { return *request_; }

  // Adds a required option or positional argument that takes a name or an address.
  void AddName(const std::string& option, const std::string& description,
               const std::function<void(const std::string&)>& set_value);
  void AddName(const std::string& option, const std::string& description, std::string* value);

  // Adds the required option --size.
  void AddSize(const std::string& description, std::function<void(uint64_t)> set_value);

  // Call one of these, once. With a formatter, the command sends the request and prints the output.
  void SetFormatter(std::function<CommandOutput(const pb::AdminResponse&)> format_response);
  void SetAction(CommandLine::Action action);

 private:
  CommandLine& command_line_;
  CLI::App& app_;
  std::shared_ptr<pb::AdminRequest> request_ = std::make_shared<pb::AdminRequest>();
};

}  // namespace petal
