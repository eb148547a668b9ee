#pragma once

#include <cstdint>
#include <string>

#include "runtime/files.h"

namespace petal::paxos {

// A lower bound on the commits of an SQLite file, stored beside it. SQLite takes a damaged WAL
// frame for the end of the log, and silently drops all later commits.
class CommitCountFile {
 public:
  // Creates the file if it is absent.
  static StatusOr<CommitCountFile> Open(const std::filesystem::path& path);

  // Returns 0 if the file is new, or its last write was torn.
  StatusOr<int64_t> ReadCount() const;
  // Returns once `count` is durable.
  Status WriteCount(int64_t count);

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
};

}  // namespace petal::paxos
