#include "cli/admin/admin_command.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <random>
#include <utility>

#include "cli/admin/admin_call.h"
#include "cli/usage_error.h"
#include "protocol/new_snapshots.h"

namespace petal {
namespace {

constexpr Duration kCancelTimeout = 5s;
constexpr char kMissingObjectPayload[] = "petal/missing-object";

// The owner would finish the snapshot of a command that has timed out, at an arbitrary later time.
StatusOr<pb::AdminResponse> CreateOrCancelSnapshot(const ClusterOptions& cluster,
                                                   const pb::AdminRequest& request,
                                                   Duration timeout) {
  StatusOr<pb::AdminResponse> created = CallAdminBlocking(cluster, request, timeout);
  if (!absl::IsDeadlineExceeded(created.status())) return created;
  pb::AdminRequest cancellation;
  cancellation.set_idempotency_key(request.idempotency_key());
  *cancellation.mutable_cancel_snapshot() = ListNewSnapshots(request).front();
  StatusOr<pb::AdminResponse> outcome = CallAdminBlocking(cluster, cancellation, kCancelTimeout);
  if (outcome.ok()) return outcome;
  if (absl::IsCancelled(outcome.status())) return created;
  return absl::DeadlineExceededError(GetMessage(created.status()) +
                                     "; the snapshot may still be created");
}

}  // namespace

StatusOr<pb::AdminResponse> SendAdminRequest(const GlobalOptions& global,
                                             pb::AdminRequest request) {
  if (request.idempotency_key() == 0) AssignIdempotencyKey(global, request);
  PETAL_ASSIGN_OR_RETURN(const ClusterOptions cluster, global.LoadCluster());
  const auto call = ListNewSnapshots(request).empty() ? CallAdminBlocking : CreateOrCancelSnapshot;
  StatusOr<pb::AdminResponse> response = call(cluster, request, global.timeout);
  if (request.has_show_disk() && absl::IsNotFound(response.status()))
    return MakeMissingObjectError(GetMessage(response.status()));
  if (absl::IsInvalidArgument(response.status()))
    return MakeUsageError(GetMessage(response.status()));
  PETAL_RETURN_IF_ERROR(response.status());
  if (response->is_repetition()) *global.is_repetition = true;
  if (response->is_object_gone()) return MakeMissingObjectError("the request's object is gone");
  return response;
}

std::string CheckPrintableName(const std::string& text) {
  return std::ranges::all_of(text, absl::ascii_isprint)
             ? ""
             : "expected only printable ASCII characters";
}

StatusOr<pb::AdminRequest::CreateSnapshot> ParseSnapshotName(const std::string& name) {
  const size_t separator = name.find('@');
  if (separator == std::string::npos || separator != name.rfind('@') || name.ends_with('@')) {
    return MakeUsageError(
        fmt::format("'{}' names no snapshot; use DISK@SNAPSHOT, such as {}@monday", name,
                    name.substr(0, separator)));
  }
  pb::AdminRequest::CreateSnapshot parts;
  parts.set_disk(name.substr(0, separator));
  parts.set_snapshot(name.substr(separator + 1));
  return parts;
}

void AssignIdempotencyKey(const GlobalOptions& global, pb::AdminRequest& request,
                          const std::string& arguments) {
  if (global.request_id.empty()) {
    request.set_idempotency_key(uint64_t{std::random_device()()} << 32 | std::random_device()());
    return;
  }
  const std::string bytes =
      global.request_id + '\0' + (arguments.empty() ? request.SerializeAsString() : arguments);
  request.set_idempotency_key(XXH3_64bits(bytes.data(), bytes.size()) | 1);
  request.set_has_request_id(true);
}

Status MakeMissingObjectError(std::string_view message) {
  Status status = absl::NotFoundError(std::string(message));
  status.SetPayload(kMissingObjectPayload, {});
  return status;
}

void PrintRepetition(const GlobalOptions& global) {
  PrintResult(global.json, {{"already_applied", true}},
              fmt::format("Request {:?} was already applied.\n", global.request_id));
}

const pb::DiskInfo& GetOnlyDisk(const pb::AdminResponse& response) {
  return response.disks().empty() ? pb::DiskInfo::default_instance() : response.disks(0);
}

StatusOr<pb::DiskInfo> FetchDisk(const GlobalOptions& global, const std::string& name) {
  pb::AdminRequest request;
  request.mutable_show_disk()->set_name(name);
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response, SendAdminRequest(global, request));
  return GetOnlyDisk(response);
}

AdminCommand::AdminCommand(CommandLine& command_line, CLI::App& parent, const std::string& name,
                           const std::string& description)
    : command_line_(command_line), app_(*parent.add_subcommand(name, description)) {}

void AdminCommand::AddName(const std::string& option, const std::string& description,
                           const std::function<void(const std::string&)>& set_value) {
  app_.add_option_function<std::string>(option, set_value, description)
      ->check(CheckPrintableName)
      ->required();
}

void AdminCommand::AddName(const std::string& option, const std::string& description,
                           std::string* value) {
  AddName(option, description, [value](const std::string& text) { *value = text; });
}

void AdminCommand::AddSize(const std::string& description,
                           std::function<void(uint64_t)> set_value) {
  const auto size = std::make_shared<uint64_t>();
  AddSizeOption(app_, "--size", *size, description)->required();
  app_.callback([size, set_value = std::move(set_value)] { set_value(*size); });
}

void AdminCommand::SetFormatter(
    std::function<CommandOutput(const pb::AdminResponse&)> format_response) {
  SetAction([&request = *request_,
             format_response = std::move(format_response)](const GlobalOptions& global) -> Status {
    PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response, SendAdminRequest(global, request));
    const CommandOutput output = format_response(response);
    PrintResult(global.json, output.document, output.text);
    return absl::OkStatus();
  });
}

void AdminCommand::SetAction(CommandLine::Action action) {
  // The captured pointer keeps the request alive.
  command_line_.SetAction(
      app_, [request = request_, action = std::move(action)](const GlobalOptions& global) {
        Status status = action(global);
        // A later command has renamed or removed what this one would describe or wait for.
        if (!status.GetPayload(kMissingObjectPayload) || !*global.is_repetition) return status;
        PrintRepetition(global);
        return absl::OkStatus();
      });
}

}  // namespace petal
