#include "paxos/sqlite_table.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <sqlite3.h>
#include <xxhash.h>

#include "paxos/storage.h"

namespace petal::paxos {
namespace {

constexpr int kFormatVersion = 1;

using Statement = std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)>;

// Returns null on failure; sqlite3_errcode then has the cause.
Statement PrepareStatement(sqlite3* database, const char* sql) {
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(database, sql, -1, &statement, nullptr);
  return {statement, sqlite3_finalize};
}

int64_t ComputeRowChecksum(int64_t key, std::string_view value) {
  return static_cast<int64_t>(XXH3_64bits_withSeed(value.data(), value.size(), key));
}

}  // namespace

void SqliteTable::Closer::operator()(sqlite3* database) const { sqlite3_close(database); }

StatusOr<SqliteTable> SqliteTable::Open(const std::string& path) {
  SqliteTable table;
  sqlite3* database = nullptr;
  // Without "powersafe overwrite", a commit never writes to a sector that an earlier one needs.
  // Only the URI can disable it, because SQLite caches that property when it opens the file.
  const std::string uri = fmt::format(
      "file:{}?psow=0",
      absl::StrReplaceAll(path, {{"%", "%25"}, {"?", "%3F"}, {"#", "%23"}, {"/", "%2F"}}));
  const int result_code =
      sqlite3_open_v2(uri.c_str(), &database,
                      SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI, nullptr);
  table.path_ = path;
  table.database_.reset(database);
  PETAL_RETURN_IF_ERROR(table.ToStatus(result_code));
  PETAL_RETURN_IF_ERROR(table.Initialize());
  return table;
}

Status SqliteTable::Initialize() {
  // In exclusive mode the lock of the first transaction is held until the file is closed.
  PETAL_RETURN_IF_ERROR(
      Execute("PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;"
              "PRAGMA synchronous = FULL; PRAGMA secure_delete = OFF; BEGIN EXCLUSIVE"));
  PETAL_ASSIGN_OR_RETURN(const int64_t version, QueryInteger("PRAGMA user_version"));
  if (version == 0) {
    PETAL_RETURN_IF_ERROR(Execute(fmt::format(
        "CREATE TABLE records (key INTEGER PRIMARY KEY, checksum INTEGER NOT NULL, value BLOB);"
        "PRAGMA user_version = {}",
        kFormatVersion)));
  } else if (version != kFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("{} has format version {}, but this program reads only version {}; run the "
                    "release that wrote it",
                    path_, version, kFormatVersion));
  }
  PETAL_RETURN_IF_ERROR(LoadCommitCount());
  PETAL_RETURN_IF_ERROR(Execute("COMMIT"));
  // The WAL may end within a sector, if a crash has cut its padding or an earlier release wrote it.
  // A full file system must not prevent the start.
  const Status status = Execute("PRAGMA wal_checkpoint(TRUNCATE)");
  return absl::IsResourceExhausted(status) ? absl::OkStatus() : status;
}

Status SqliteTable::LoadCommitCount() {
  PETAL_RETURN_IF_ERROR(Execute("CREATE TABLE IF NOT EXISTS commits AS SELECT 0 AS count"));
  PETAL_ASSIGN_OR_RETURN(commit_count_, QueryInteger("SELECT count FROM commits"));
  PETAL_ASSIGN_OR_RETURN(commit_count_file_, CommitCountFile::Open(path_ + "-commits"));
  PETAL_ASSIGN_OR_RETURN(const int64_t expected_count, commit_count_file_.ReadCount());
  if (commit_count_ >= expected_count) return absl::OkStatus();
  return absl::DataLossError(fmt::format("{} is corrupt: it has {} of its {} commits; {}", path_,
                                         commit_count_, expected_count, kCorruptionRemedy));
}

StatusOr<int64_t> SqliteTable::QueryInteger(const char* sql) {
  const Statement query = PrepareStatement(database_.get(), sql);
  PETAL_RETURN_IF_ERROR(
      ToStatus(query ? sqlite3_step(query.get()) : sqlite3_errcode(database_.get())));
  return sqlite3_column_int64(query.get(), 0);
}

StatusOr<std::map<int64_t, std::string>> SqliteTable::ReadRows() {
  const Statement query =
      PrepareStatement(database_.get(), "SELECT key, checksum, value FROM records");
  if (!query) return ToStatus(sqlite3_errcode(database_.get()));
  std::map<int64_t, std::string> rows;
  int result_code = 0;
  while ((result_code = sqlite3_step(query.get())) == SQLITE_ROW) {
    const int64_t key = sqlite3_column_int64(query.get(), 0);
    const auto* data = static_cast<const char*>(sqlite3_column_blob(query.get(), 2));
    const std::string_view value(data, sqlite3_column_bytes(query.get(), 2));
    if (sqlite3_column_int64(query.get(), 1) != ComputeRowChecksum(key, value)) {
      return absl::DataLossError(
          fmt::format("record {} of {} fails its checksum; {}", key, path_, kCorruptionRemedy));
    }
    rows.emplace(key, value);
  }
  PETAL_RETURN_IF_ERROR(ToStatus(result_code));
  return rows;
}

Status SqliteTable::WriteRows(const std::vector<Row>& rows, int64_t last_deleted_key) {
  Status status = RunTransaction(rows, last_deleted_key);
  if (status.ok()) return commit_count_file_.WriteCount(++commit_count_);
  // SQLite ends the transaction by itself only after some errors.
  if (sqlite3_get_autocommit(database_.get()) == 0) PETAL_RETURN_IF_ERROR(Execute("ROLLBACK"));
  return status;
}

Status SqliteTable::RunTransaction(const std::vector<Row>& rows, int64_t last_deleted_key) {
  PETAL_RETURN_IF_ERROR(Execute("BEGIN"));
  const Statement insert =
      PrepareStatement(database_.get(), "INSERT OR REPLACE INTO records VALUES (?, ?, ?)");
  if (!insert) return ToStatus(sqlite3_errcode(database_.get()));
  for (const auto& [key, value] : rows) {
    sqlite3_reset(insert.get());
    sqlite3_bind_int64(insert.get(), 1, key);
    sqlite3_bind_int64(insert.get(), 2, ComputeRowChecksum(key, value));
    PETAL_RETURN_IF_ERROR(
        ToStatus(sqlite3_bind_blob64(insert.get(), 3, value.data(), value.size(), SQLITE_STATIC)));
    PETAL_RETURN_IF_ERROR(ToStatus(sqlite3_step(insert.get())));
  }
  return Execute(fmt::format(
      "DELETE FROM records WHERE key BETWEEN 1 AND {}; UPDATE commits SET count = {}; COMMIT",
      last_deleted_key, commit_count_ + 1));
}

Status SqliteTable::Execute(const std::string& sql) {
  return ToStatus(sqlite3_exec(database_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

Status SqliteTable::ToStatus(int result_code) const {
  switch (result_code) {
    case SQLITE_OK:
    case SQLITE_ROW:
    case SQLITE_DONE:
      return absl::OkStatus();
    case SQLITE_BUSY:
      return absl::FailedPreconditionError(fmt::format(
          "{} is in use by another process; stop that process, or use another directory", path_));
    case SQLITE_CORRUPT:
    case SQLITE_NOTADB:
      return absl::DataLossError(fmt::format("{} is corrupt; {}", path_, kCorruptionRemedy));
    default:
      // An exceeded quota is SQLITE_IOERR_WRITE.
      const bool is_refused_write = result_code == SQLITE_FULL ||
                                    sqlite3_extended_errcode(database_.get()) == SQLITE_IOERR_WRITE;
      return {is_refused_write ? StatusCode::kResourceExhausted : StatusCode::kInternal,
              fmt::format("{}: {}", path_, sqlite3_errmsg(database_.get()))};
  }
}

}  // namespace petal::paxos
