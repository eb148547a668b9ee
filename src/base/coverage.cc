#include "base/coverage.h"

namespace petal {

void MarkCovered(const char* name) { ++GetCoverageCounts()[name]; }

std::map<std::string, uint64_t>& GetCoverageCounts() {
  thread_local std::map<std::string, uint64_t> counts;
  return counts;
}

}  // namespace petal
