#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "paxos/commit_count_file.h"

struct sqlite3;

namespace petal::paxos {

// One SQLite file that maps integer keys to checksummed values. It is locked against other
// processes while open. One thread at a time may use it.
class SqliteTable {
 public:
  using Row = std::pair<int64_t, std::string_view>;

  // Creates the file if it is absent.
  static StatusOr<SqliteTable> Open(const std::string& path);

  StatusOr<std::map<int64_t, std::string>> ReadRows();
  // In one durable transaction, writes `rows` and deletes the keys from 1 to `last_deleted_key`.
  // After ResourceExhausted, which means that a write was refused, the call can be repeated.
  Status WriteRows(const std::vector<Row>& rows, int64_t last_deleted_key);

 private:
  struct Closer {
    void operator()(sqlite3* database) const;
  };

  Status Initialize();
  Status RunTransaction(const std::vector<Row>& rows, int64_t last_deleted_key);
  // Fails if the database lacks a commit that `commit_count_file_` has recorded.
  Status LoadCommitCount();
  StatusOr<int64_t> QueryInteger(const char* sql);
  Status Execute(const std::string& sql);
  // Returns OK for a result code that is not an error.
  Status ToStatus(int result_code) const;

  std::string path_;
  std::unique_ptr<sqlite3, Closer> database_;
  int64_t commit_count_ = 0;
  CommitCountFile commit_count_file_;
};

}  // namespace petal::paxos
