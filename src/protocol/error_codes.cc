#include "protocol/error_codes.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

namespace petal {
namespace {

constexpr const char* kInUsePayload = "petal/in_use";
constexpr const char* kRemovalPendingSuffix =
    "replicas; run the command again when they have been copied";

}  // namespace

Status MakeInUseError(const std::string& message) {
  Status status = absl::FailedPreconditionError(message);
  status.SetPayload(kInUsePayload, {});
  return status;
}

bool IsInUse(const Status& status) { return status.GetPayload(kInUsePayload).has_value(); }

Status MakeRemovalPendingError(const std::string& server_name, size_t replica_count) {
  return absl::UnavailableError(
      fmt::format("{} still holds {} {}", server_name, replica_count, kRemovalPendingSuffix));
}

bool IsRemovalPending(const Status& status) {
  return absl::StrContains(status.message(), kRemovalPendingSuffix);
}

const char* GetErrorCodeName(const Status& status) {
  switch (status.code()) {
    case StatusCode::kInvalidArgument:
    case StatusCode::kOutOfRange:
      return "invalid_argument";
    case StatusCode::kNotFound:
      return "not_found";
    case StatusCode::kAlreadyExists:
      return "already_exists";
    case StatusCode::kFailedPrecondition:
      return IsInUse(status) ? "in_use" : "failed_precondition";
    case StatusCode::kResourceExhausted:
      return "no_space";
    case StatusCode::kPermissionDenied:
    case StatusCode::kUnauthenticated:
      return "permission_denied";
    case StatusCode::kUnavailable:
    case StatusCode::kDeadlineExceeded:
      return "unavailable";
    case StatusCode::kCancelled:
    case StatusCode::kAborted:
      return "aborted";
    case StatusCode::kDataLoss:
      return "data_loss";
    default:
      return "internal";
  }
}

}  // namespace petal
