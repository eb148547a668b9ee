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

}  // namespace petal
