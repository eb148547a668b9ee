#include <gmock/gmock.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// Two servers, of which storage-0 has a drive of 8 MiB. Gateway i has the empty disk "filler-i".
class SpaceRaceTest : public MirrorScenario {
 protected:
  static constexpr uint64_t kFillerSize = 8 * kMiB;
  // One such write fits on the small drive, and two exceed its capacity.
  static constexpr DiskRequest kLargeWrite{RequestKind::kWrite, 0, 3 * kMiB};

  explicit SpaceRaceTest(uint64_t second_drive_size = 8 * kMiB)
      : MirrorScenario(
            {.storage_count = 2, .drive_size = second_drive_size, .first_drive_size = 8 * kMiB}) {}

  static std::string GetFillerName(size_t index) { return fmt::format("filler-{}", index); }

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
    for (const size_t index : {0, 1}) {
      ASSERT_OK(cluster_.CallAdmin(
          "create_disk",
          fmt::format("name: 'filler-{}' slot_count: 2 size_bytes: {}", index, kFillerSize)));
      ASSERT_OK(cluster_.CallAdmin(
          "attach_disk", fmt::format("name: 'filler-{0}' gateway: 'gateway-{0}'", index)));
      ASSERT_OK(RunFillerRequest(index, {RequestKind::kRead, 0, kFillerSize}));
    }
  }

  Status RunFillerRequest(size_t index, const DiskRequest& request) {
    return cluster_.RunRequest(GetGateway(index), GetFillerName(index), request);
  }

  // Sends kLargeWrite through both gateways at once, and returns the results within `timeout`.
  std::vector<StatusCode> RunRace(Duration timeout) {
    const auto results = std::make_shared<std::vector<StatusCode>>();
    for (const size_t index : {0, 1}) {
      GetGateway(index).SubmitRequest(
          GetFillerName(index), kLargeWrite,
          [results](const Status& status) { results->push_back(status.code()); });
    }
    EXPECT_TRUE(simulation_.RunUntil([&] { return results->size() == 2; }, timeout));
    return *results;
  }

  void ExpectOneRefusal() {
    EXPECT_THAT(RunRace(3s),
                testing::UnorderedElementsAre(StatusCode::kOk, StatusCode::kResourceExhausted));
    EXPECT_FALSE(HasReached("storage.out_of_space"));
  }
};

TEST_F(SpaceRaceTest, WriteThatNoReplicaCanStoreFailsAndBlocksNoOther) {
  ExpectOneRefusal();
  ASSERT_OK(WriteDisk());
  for (const size_t index : {0, 1}) {
    ASSERT_OK(RunFillerRequest(index, {RequestKind::kRead, 0, kFillerSize}));
    ASSERT_OK(RunFillerRequest(index, {RequestKind::kWriteZeroes, kMiB, kFillerSize - kMiB}));
  }
  for (const size_t index : {0, 1}) ASSERT_OK(ReadEachCopy(index, GetFillerName(index)));
}

TEST_F(SpaceRaceTest, ZeroingPartOfASharedBlockNeedsSpace) {
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, kBlockSize}));
  ASSERT_OK(CreateSnapshot("full"));
  DiskRequest write{RequestKind::kWrite};
  while (RunFillerRequest(0, write).ok()) write.offset += kBlockSize;
  EXPECT_EQ(RunRequest({RequestKind::kWriteZeroes, 0, 512}).code(), StatusCode::kResourceExhausted);
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, kBlockSize, 512}));
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, 2 * kBlockSize}));
  ASSERT_OK(RunFillerRequest(0, {RequestKind::kWriteZeroes, 0, 512}));
  ASSERT_OK(ReadDisk());
}

class OneSmallDriveTest : public SpaceRaceTest {
 protected:
  OneSmallDriveTest() : SpaceRaceTest(64 * kMiB) {}
};

TEST_F(OneSmallDriveTest, WriteThatOnlyOneReplicaCouldStoreIsRefused) {
  EXPECT_EQ(RunFillerRequest(0, {RequestKind::kWrite, 0, kFillerSize}).code(),
            StatusCode::kResourceExhausted);
  EXPECT_FALSE(HasReached("storage.out_of_space"));
  ASSERT_OK(ReadEachCopy(0, GetFillerName(0)));
}

TEST_F(OneSmallDriveTest, OneOfTwoRacingWritesIsRefused) {
  ExpectOneRefusal();
  for (const size_t index : {0, 1}) {
    ASSERT_OK(RunFillerRequest(index, {RequestKind::kRead, 0, kFillerSize}));
    ASSERT_OK(RunFillerRequest(index, {RequestKind::kWriteZeroes, kMiB, kFillerSize - kMiB}));
  }
  for (const size_t index : {0, 1}) ASSERT_OK(ReadEachCopy(index, GetFillerName(index)));
}

}  // namespace
}  // namespace petal
