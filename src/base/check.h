#pragma once

#include <string_view>

namespace petal {

// Writes `message` to standard error, past any log queue, and aborts the process.
[[noreturn]] void AbortWithMessage(std::string_view message);

// Logs the failed condition with its source location and aborts the process.
[[noreturn]] void AbortOnFailedCheck(const char* condition, const char* file, int line);

}  // namespace petal

// Aborts if an invariant does not hold, in release builds too. Never use it on external input.
#define PETAL_CHECK(condition)                            \
  (__builtin_expect(static_cast<bool>(condition), 1) != 0 \
       ? static_cast<void>(0)                             \
       : ::petal::AbortOnFailedCheck(#condition, __FILE__, __LINE__))
