#pragma once

#include <string_view>

#include "base/status.h"

namespace petal {

inline constexpr char kUsageErrorPayload[] = "petal/usage-error";

// An InvalidArgument error for a mistake in the command's arguments, as opposed to one in a file.
inline Status MakeUsageError(std::string_view message) {
  Status status = absl::InvalidArgumentError(std::string(message));
  status.SetPayload(kUsageErrorPayload, {});
  return status;
}

// Returns `status` of a check of arguments, as a usage error if it has failed.
inline Status MarkUsageError(const Status& status) {
  return status.ok() ? status : MakeUsageError(GetMessage(status));
}

}  // namespace petal
