#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <string>
#include <utility>

namespace petal {

using absl::Status;
using absl::StatusCode;
using absl::StatusOr;

// Debian's Abseil has its own string_view type, which fmt does not format.
inline std::string GetMessage(const Status& status) { return std::string(status.message()); }

}  // namespace petal

#define PETAL_CONCATENATE_TOKENS(left, right) left##right
#define PETAL_CONCATENATE(left, right) PETAL_CONCATENATE_TOKENS(left, right)

#define PETAL_EXIT_IF_ERROR(exit, expression)   \
  do {                                          \
    ::absl::Status petal_status = (expression); \
    if (!petal_status.ok()) exit petal_status;  \
  } while (false)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define PETAL_ASSIGN_OR_EXIT(exit, result, target, expression) \
  auto result = (expression);                                  \
  if (!result.ok()) {                                          \
    exit result.status();                                      \
  }                                                            \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

// Propagate an error Status from a function, or (PETAL_CO_) from a coroutine.
#define PETAL_RETURN_IF_ERROR(expression) PETAL_EXIT_IF_ERROR(return, expression)
#define PETAL_CO_RETURN_IF_ERROR(expression) PETAL_EXIT_IF_ERROR(co_return, expression)
#define PETAL_ASSIGN_OR_RETURN(target, expression) \
  PETAL_ASSIGN_OR_EXIT(return, PETAL_CONCATENATE(petal_result_, __LINE__), target, expression)
#define PETAL_CO_ASSIGN_OR_RETURN(target, expression) \
  PETAL_ASSIGN_OR_EXIT(co_return, PETAL_CONCATENATE(petal_result_, __LINE__), target, expression)
