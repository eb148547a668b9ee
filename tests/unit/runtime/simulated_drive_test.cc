#include "simulation/environment/simulated_drive.h"

#include <gmock/gmock.h>

#include <optional>

#include "simulation/environment/simulated_process.h"

namespace petal {
namespace {

using ::testing::ElementsAre;

class SimulatedDriveTest : public ::testing::Test {
 protected:
  StatusCallback ExpectResult() {
    result_.reset();
    return [this](const Status& status) { result_ = status; };
  }

  bool WaitForSuccess() {
    simulation_.RunFor(1s);
    return result_.has_value() && result_->ok();
  }

  bool Write(uint8_t value) {
    buffer_.fill(value);
    device_->Write(0, buffer_, ExpectResult());
    return WaitForSuccess();
  }

  bool Flush() {
    device_->Flush(ExpectResult());
    return WaitForSuccess();
  }

  // Returns the distinct bytes of the first block; none after an error.
  std::set<uint8_t> ReadValues() {
    device_->Read(0, buffer_, ExpectResult());
    if (!WaitForSuccess()) return {};
    return {buffer_.begin(), buffer_.end()};
  }

  void CrashAndReopen(CrashKind kind) {
    process_.Crash(kind);
    process_.Restart();
    device_ = drive_.Open();
  }

  alignas(kBlockSize) DriveBlock buffer_{};
  Simulation simulation_{1};
  SimulatedProcess process_{simulation_, "host"};
  SimulatedDrive& drive_ = process_.AddDrive(kTiB);
  std::unique_ptr<Device> device_ = drive_.Open();
  std::optional<Status> result_;
};

TEST_F(SimulatedDriveTest, KillKeepsCacheAndFlushMakesItDurable) {
  for (uint8_t value = 1; value < 50; ++value) {
    ASSERT_TRUE(Write(value));
    CrashAndReopen(CrashKind::kKill);
    ASSERT_TRUE(Flush());
    CrashAndReopen(CrashKind::kPowerLoss);
    ASSERT_THAT(ReadValues(), ElementsAre(value));
  }
}

TEST_F(SimulatedDriveTest, PowerLossKeepsLosesOrTearsWriteConcurrentWithFlush) {
  std::set<std::set<uint8_t>> outcomes;
  for (int round = 0; round < 200; ++round) {
    ASSERT_TRUE(Write(1) && Flush());
    buffer_.fill(2);
    device_->Write(0, buffer_, [](const Status&) {});
    ASSERT_TRUE(Flush());
    CrashAndReopen(CrashKind::kPowerLoss);
    outcomes.insert(ReadValues());
  }
  EXPECT_THAT(outcomes, ElementsAre(ElementsAre(1), ElementsAre(1, 2), ElementsAre(2)));
}

TEST_F(SimulatedDriveTest, ReordersCompletions) {
  std::vector<int> order;
  for (int index = 0; index < 20; ++index) {
    device_->Write(index * kBlockSize, buffer_,
                   [&, index](const auto&) { order.push_back(index); });
  }
  simulation_.RunFor(1s);
  EXPECT_EQ(order.size(), 20);
  EXPECT_FALSE(std::ranges::is_sorted(order));
}

TEST_F(SimulatedDriveTest, ReadsBufferAfterSubmission) {
  device_->Write(0, buffer_, ExpectResult());
  buffer_.fill(9);
  ASSERT_TRUE(WaitForSuccess());
  EXPECT_THAT(ReadValues(), ElementsAre(9));
}

TEST_F(SimulatedDriveTest, ImageIsUnaffectedByLaterChanges) {
  ASSERT_TRUE(Write(2));
  const DriveImage image = drive_.CopyImage();
  drive_.FlipBit(100);
  EXPECT_THAT(ReadValues(), ElementsAre(2, 3));
  drive_.Wipe();
  EXPECT_THAT(ReadValues(), ElementsAre(0));
  drive_.RestoreImage(image);
  EXPECT_THAT(ReadValues(), ElementsAre(2));
}

TEST_F(SimulatedDriveTest, LosesAndMisdirectsWrites) {
  drive_.GetOptions() = {.lost_write_probability = 1};
  ASSERT_TRUE(Write(1));
  EXPECT_EQ(drive_.CopyImage().size(), 0);
  drive_.GetOptions() = {.misdirected_write_probability = 1};
  ASSERT_TRUE(Write(1));
  EXPECT_EQ(drive_.CopyImage().size(), 1);
  EXPECT_THAT(ReadValues(), ElementsAre(0));
}

TEST_F(SimulatedDriveTest, InjectsErrors) {
  drive_.MakeUnreadable(0);
  EXPECT_THAT(ReadValues(), ElementsAre());
  ASSERT_TRUE(Write(1));
  EXPECT_THAT(ReadValues(), ElementsAre(1));
  drive_.GetOptions() = {.write_error_probability = 1, .flush_error_probability = 1};
  EXPECT_FALSE(Write(2));
  EXPECT_FALSE(Flush());
  EXPECT_EQ(drive_.GetCounters().error_count, 3);
}

TEST_F(SimulatedDriveTest, HangHoldsOperations) {
  drive_.SetHung(true);
  EXPECT_FALSE(Write(1));
  drive_.SetHung(false);
  EXPECT_TRUE(WaitForSuccess());
}

TEST_F(SimulatedDriveTest, DestructionDropsCallbacks) {
  device_->Flush(ExpectResult());
  device_.reset();
  EXPECT_FALSE(WaitForSuccess());
}

TEST_F(SimulatedDriveTest, AbortsOnMisalignedOffset) {
  EXPECT_DEATH(device_->Read(512, buffer_, ExpectResult()), "invariant violated");
}

}  // namespace
}  // namespace petal
