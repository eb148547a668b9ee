#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace petal {

// Counts one execution of the rare branch `name` on this thread. Tests read the counts to prove
// that a scenario reached the branch. Too slow for code that runs on every request.
void MarkCovered(const char* name);

// Returns this thread's counts by name. The caller may clear them.
std::map<std::string, uint64_t>& GetCoverageCounts();

}  // namespace petal
