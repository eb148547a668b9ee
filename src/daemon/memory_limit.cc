#include "daemon/memory_limit.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <string_view>

namespace petal {

uint64_t GetMemoryLimit(const std::filesystem::path& root) {
  constexpr std::string_view kUnifiedPrefix = "0::/";
  auto limit = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with(kUnifiedPrefix)) continue;
    for (std::filesystem::path group = line.substr(kUnifiedPrefix.size());;
         group = group.parent_path()) {
      // A group without a limit has the text "max".
      uint64_t group_limit = 0;
      if (std::ifstream(root / "sys/fs/cgroup" / group / "memory.max") >> group_limit) {
        limit = std::min(limit, group_limit);
      }
      if (!group.has_relative_path()) break;
    }
  }
  return limit;
}

}  // namespace petal
