#include "paxos/sqlite_storage.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sqlite3.h>
#include <sys/resource.h>

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <thread>

namespace petal::paxos {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

class SqliteStorageTest : public testing::Test {
 protected:
  void SetUp() override {
    root_ = testing::TempDir() + "paxos-XXXXXX";
    ASSERT_NE(mkdtemp(root_.data()), nullptr);
    directory_ = root_ + "/node/data";
  }

  void TearDown() override { std::filesystem::remove_all(root_); }

  StatusOr<std::unique_ptr<Storage>> Open() {
    return OpenSqliteStorage(directory_, [this](Callback callback) {
      const std::scoped_lock lock(mutex_);
      posted_callback_ = std::move(callback);
      condition_.notify_one();
    });
  }

  StatusOr<StorageImage> OpenAndLoad() {
    PETAL_ASSIGN_OR_RETURN(const auto storage, Open());
    return storage->Load();
  }

  Callback WaitForCompletion() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return posted_callback_ != nullptr; });
    return std::exchange(posted_callback_, nullptr);
  }

  void Commit(Storage& storage, StorageBatch batch) {
    bool is_durable = false;
    storage.Commit(std::move(batch), [&] { is_durable = true; });
    WaitForCompletion()();
    EXPECT_TRUE(is_durable);
  }

  void ExecuteSql(const char* sql) {
    sqlite3* database = nullptr;
    ASSERT_EQ(sqlite3_open((directory_ + "/paxos-log.db").c_str(), &database), SQLITE_OK);
    EXPECT_EQ(sqlite3_exec(database, sql, nullptr, nullptr, nullptr), SQLITE_OK);
    sqlite3_close(database);
  }

  std::string root_;
  std::string directory_;
  Callback posted_callback_;
  std::mutex mutex_;
  std::condition_variable condition_;
};

TEST_F(SqliteStorageTest, KeepsCommitsAndTheSnapshot) {
  const auto snapshot = std::make_shared<const std::string>(20 * kMiB, 's');
  {
    const auto storage = *Open();
    Commit(*storage, {"first", {{1, "a"}, {2, "b"}, {3, "c"}}});
    Commit(*storage, {"second", {{1, "d"}, {3, "e"}, {4, ""}}, /*compacted_slot=*/1});
    storage->SaveSnapshot(snapshot, [] {});
    WaitForCompletion()();
  }
  const StorageImage image = *OpenAndLoad();
  EXPECT_EQ(image.member_state, "second");
  EXPECT_THAT(image.entries, ElementsAre(Pair(2, "b"), Pair(3, "e"), Pair(4, "")));
  EXPECT_TRUE(image.snapshot == *snapshot);
}

TEST_F(SqliteStorageTest, KeepsACommitThroughAKill) {
  const auto commit_and_kill = [this] {
    const auto storage = *Open();
    Commit(*storage, {"state", {}});
    raise(SIGKILL);
  };
  EXPECT_EXIT(commit_and_kill(), testing::KilledBySignal(SIGKILL), "");
  EXPECT_EQ(OpenAndLoad()->member_state, "state");
}

TEST_F(SqliteStorageTest, DropsACompletionAfterDestruction) {
  (*Open())->Commit({"state", {}}, [] { ADD_FAILURE() << "the callback ran"; });
  WaitForCompletion()();
  EXPECT_EQ(OpenAndLoad()->member_state, "state");
}

TEST_F(SqliteStorageTest, RefusesASecondOpen) {
  for (int index = 0; index < 2; ++index) {
    const auto storage = *Open();
    EXPECT_THAT(GetMessage(Open().status()), HasSubstr("in use by another process"));
  }
}

TEST_F(SqliteStorageTest, RefusesAnUnknownFormatVersion) {
  ASSERT_TRUE(Open().ok());
  ExecuteSql("PRAGMA user_version = 99");
  EXPECT_THAT(GetMessage(Open().status()), HasSubstr("format version 99"));
}

TEST_F(SqliteStorageTest, DetectsCorruption) {
  Commit(**Open(), {"state", {{7, "value"}}});
  ExecuteSql("UPDATE records SET key = 8 WHERE key = 7");
  EXPECT_EQ(OpenAndLoad().status().code(), StatusCode::kDataLoss);
  std::ofstream(directory_ + "/paxos-log.db") << std::string(8192, 'x');
  EXPECT_EQ(OpenAndLoad().status().code(), StatusCode::kDataLoss);
}

TEST_F(SqliteStorageTest, DetectsACommitThatADamagedWalFrameRemoves) {
  const auto commit_and_kill = [this] {
    const auto storage = *Open();
    Commit(*storage, {"first", {}});
    Commit(*storage, {"second", {}});
    raise(SIGKILL);
  };
  EXPECT_EXIT(commit_and_kill(), testing::KilledBySignal(SIGKILL), "");
  // The last frame, of 4120 bytes, only pads the commit.
  std::fstream(directory_ + "/paxos-log.db-wal").seekp(-4120 - 2000, std::ios::end) << "damage";
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(OpenAndLoad().status().code(), StatusCode::kDataLoss);
  }
}

TEST_F(SqliteStorageTest, RefusesAFileInPlaceOfTheDirectory) {
  std::ofstream(root_ + "/node") << "data";
  EXPECT_THAT(GetMessage(Open().status()), HasSubstr("cannot create the directory"));
}

// Writes beyond the first MiB of a file fail, as on a full file system.
class FullSqliteStorageTest : public SqliteStorageTest {
 public:
  ~FullSqliteStorageTest() override {
    RemoveLimit();
    signal(SIGXFSZ, SIG_DFL);
  }

 protected:
  FullSqliteStorageTest() {
    failed_write_count = 0;
    signal(SIGXFSZ, [](int) { ++failed_write_count; });
    getrlimit(RLIMIT_FSIZE, &original_limit_);
  }

  void StartFailingCommit(Storage& storage) {
    const rlimit limit{kMiB, original_limit_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
    storage.Commit({large_state_, {{1, "entry"}}}, [] {});
    while (failed_write_count < 3) std::this_thread::sleep_for(1ms);
    const std::scoped_lock lock(mutex_);
    EXPECT_TRUE(posted_callback_ == nullptr);
  }

  void RemoveLimit() { setrlimit(RLIMIT_FSIZE, &original_limit_); }

  const std::string large_state_ = std::string(2 * kMiB, 'x');

 private:
  static inline std::atomic<int> failed_write_count;
  rlimit original_limit_{};
};

TEST_F(FullSqliteStorageTest, CommitFinishesOnceThereIsSpace) {
  {
    const auto storage = *Open();
    StartFailingCommit(*storage);
    RemoveLimit();
    WaitForCompletion()();
  }
  const StorageImage image = OpenAndLoad().value();
  EXPECT_TRUE(image.member_state == large_state_);
  EXPECT_THAT(image.entries, ElementsAre(Pair(1, "entry")));
}

TEST_F(FullSqliteStorageTest, DestructionAbandonsTheWholeCommit) {
  StartFailingCommit(**Open());
  EXPECT_TRUE(posted_callback_ == nullptr);
  const StorageImage image = OpenAndLoad().value();
  EXPECT_EQ(image.member_state, "");
  EXPECT_TRUE(image.entries.empty());
}

}  // namespace
}  // namespace petal::paxos
