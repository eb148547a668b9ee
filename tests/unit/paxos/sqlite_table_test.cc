#include "paxos/sqlite_table.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "base/units.h"
#include "support/temporary_directory.h"

namespace petal::paxos {
namespace {

using SqliteTableTest = TemporaryDirectoryTest;

TEST_F(SqliteTableTest, PowerLossThatDestroysThePagesOfACommitKeepsTheEarlierOnes) {
  // These characters have a meaning in a URI.
  const auto get_path = [&](int boot) {
    return fmt::format("{}/%41?#{}", GetDirectory().string(), boot);
  };
  int64_t last_key = 0;
  for (int boot = 0; boot < 12; ++boot) {
    const std::string path = get_path(boot);
    const std::string next_path = get_path(boot + 1);
    StatusOr<SqliteTable> table = SqliteTable::Open(path);
    ASSERT_EQ(table.status(), absl::OkStatus()) << "boot " << boot;
    ASSERT_EQ(table->ReadRows().value().size(), last_key);
    for (int count = 0; count < boot % 3; ++count)
      ASSERT_EQ(table->WriteRows({{++last_key, "acknowledged"}}, 0), absl::OkStatus());

    // The next commit would begin in the last page of the WAL, and the power loss destroys that.
    for (const char* suffix : {"", "-wal", "-commits"})
      std::filesystem::copy_file(path + suffix, next_path + suffix);
    const uintmax_t size = std::filesystem::file_size(path + "-wal");
    std::filesystem::resize_file(next_path + "-wal", size - size % kBlockSize);
  }
}

}  // namespace
}  // namespace petal::paxos
