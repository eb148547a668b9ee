#include "paxos/witnessed_storage.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "paxos/state.pb.h"

namespace petal::paxos {
namespace {

// Loads a fixed member state.
class FixedStorage final : public Storage {
 public:
  explicit FixedStorage(std::string member_state) : member_state_(std::move(member_state)) {}

  StatusOr<StorageImage> Load() override { return StorageImage{.member_state = member_state_}; }
  void Commit(StorageBatch /*batch*/, Callback on_durable) override { on_durable(); }
  void SaveSnapshot(std::shared_ptr<const std::string> /*snapshot*/, Callback on_durable) override {
    on_durable();
  }

 private:
  std::string member_state_;
};

class WitnessedStorageTest : public testing::Test {
 protected:
  static std::string SerializeMemberState(uint64_t member_id, uint64_t boot_count) {
    MemberState state;
    state.mutable_history()->set_member_id(member_id);
    state.mutable_history()->set_boot_count(boot_count);
    return state.SerializeAsString();
  }

  std::unique_ptr<Storage> OpenStorage(std::string member_state) {
    return AddCommitWitness(std::make_unique<FixedStorage>(std::move(member_state)), witness_,
                            history_);
  }

  void CommitMemberState(uint64_t member_id, uint64_t boot_count) {
    OpenStorage("")->Commit({.member_state = SerializeMemberState(member_id, boot_count)}, [] {});
  }

  bool IsRefuted(uint64_t member_id, uint64_t boot_count) {
    return OpenStorage(SerializeMemberState(member_id, boot_count))->Load()->is_latest == false;
  }

 private:
  std::shared_ptr<CommitWitness> witness_ = std::make_shared<CommitWitness>();
  std::shared_ptr<HistoryWitness> history_ = std::make_shared<HistoryWitness>();
};

TEST_F(WitnessedStorageTest, ImageOfAFormerIdentityIsRefuted) {
  CommitMemberState(/*member_id=*/3, /*boot_count=*/1);
  CommitMemberState(/*member_id=*/5, /*boot_count=*/2);
  EXPECT_TRUE(IsRefuted(/*member_id=*/3, /*boot_count=*/1));
}

// Release 0.5.0 creates and boots identity 7 without updating the host memory.
TEST_F(WitnessedStorageTest, KnownBugIdentityThatRanWithoutTheHostMemoryIsRefuted) {
  CommitMemberState(/*member_id=*/5, /*boot_count=*/2);
  ASSERT_FALSE(IsRefuted(/*member_id=*/7, /*boot_count=*/0));
  const bool is_refuted = IsRefuted(/*member_id=*/7, /*boot_count=*/1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_refuted), "is_refuted");
}

}  // namespace
}  // namespace petal::paxos
