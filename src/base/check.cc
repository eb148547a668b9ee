#include "base/check.h"

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>

namespace petal {

void AbortWithMessage(std::string_view message) {
  fmt::print(stderr, "{}\n", message);
  std::abort();
}

void AbortOnFailedCheck(const char* condition, const char* file, int line) {
  AbortWithMessage(fmt::format("{}:{}: invariant violated: {}", file, line, condition));
}

}  // namespace petal
