#include "daemon/host_watermarks.h"

#include <sys/shm.h>

#include <set>

#include "support/temporary_directory.h"

namespace petal {
namespace {

class HostWatermarksTest : public TemporaryDirectoryTest {
 protected:
  static constexpr uint64_t kInstance = 7;

  void TearDown() override {
    for (const int id : segment_ids_) shmctl(id, IPC_RMID, nullptr);
  }

  HostMemory OpenMemory(const std::filesystem::path& config_path, size_t size) {
    HostMemory memory =
        HostMemory::Open("cluster", config_path, HostWatermarks::kMemoryLayout, size).value();
    segment_ids_.insert(memory.GetId());
    return memory;
  }

  HostWatermarks OpenStore() {
    return HostWatermarks(OpenMemory(WriteConfig(""), 256 * sizeof(StoredWatermark)));
  }

 private:
  std::set<int> segment_ids_;
};

TEST_F(HostWatermarksTest, ArrayOfAnExitedInstanceIsFinal) {
  {
    HostWatermarks store = OpenStore();
    const WatermarkArray array = store.CreateArray(kInstance, /*disk=*/1, 3).value();
    array[0].Store({1, 2});
    array[2].Store({1, 0});
    ASSERT_TRUE(store.CreateArray(kInstance, /*disk=*/2, 3).ok());
  }
  const std::vector<pb::EarlierWatermarks> reports = OpenStore().LoadArrays();
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(
      reports[0].ShortDebugString(),
      "instance: 7 "
      "watermarks { segment { disk: 1 } version { generation: 1 sequence: 2 } is_final: true } "
      "watermarks { segment { disk: 1 index: 2 } version { generation: 1 } is_final: true }");
}

TEST_F(HostWatermarksTest, OnlyAnIntactFileRestoresTheArraysAfterAReboot) {
  const std::filesystem::path path = GetDirectory() / "final-watermarks";
  HostWatermarks store = OpenStore();
  store.CreateArray(kInstance, /*disk=*/1, 1).value()[0].Store({3, 4});
  for (const bool is_damaged : {true, false}) {
    ASSERT_TRUE(store.SaveFinalArrays(path).ok());
    std::string content = ReadFile(path).value();
    if (is_damaged) ++content.back();
    ASSERT_TRUE(WriteFile(path, content).ok());
    HostWatermarks rebooted(OpenMemory(path, 4 * kKiB));
    rebooted.RestoreFinalArrays(path);
    EXPECT_EQ(rebooted.LoadArrays().size(), is_damaged ? 0 : 1);
  }
  // A second reboot may precede the report to a leader.
  EXPECT_TRUE(std::filesystem::exists(path));
  store.RemoveArray(kInstance, /*disk=*/1);
  ASSERT_TRUE(store.SaveFinalArrays(path).ok());
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(HostWatermarksTest, RetainedVersionsOnlyRiseAndSurviveARestart) {
  constexpr uint64_t kInstallationId = 9;
  HostWatermarks store = OpenStore();
  store.CreateArray(kInstance, /*disk=*/1, 2).value()[0].Store({3, 4});
  store.RetireArray(kInstance, /*disk=*/1, kInstallationId);
  store.CreateArray(kInstance, /*disk=*/1, 2).value()[1].Store({5, 0}, /*base=*/{3, 2});
  store.RetireArray(kInstance, /*disk=*/1, kInstallationId);
  HostWatermarks restarted = OpenStore();
  EXPECT_EQ(restarted.CheckInstancesHaveEnded({kInstance}), absl::OkStatus());
  EXPECT_TRUE(restarted.LoadArrays().empty());
  pb::Response response;
  restarted.AddRetainedWatermarks(/*shard_index=*/1, /*shard_count=*/2, response);
  EXPECT_EQ(response.ShortDebugString(),
            "retained_watermarks { instance: 9 "
            "watermarks { segment { disk: 1 } version { generation: 3 sequence: 4 } } "
            "watermarks { segment { disk: 1 index: 1 } version { generation: 3 sequence: 2 } } }");
}

TEST_F(HostWatermarksTest, RetainedArraysAreLimited) {
  HostWatermarks store(OpenMemory(WriteConfig(""), 4 * kMiB));
  const auto retire_disk = [&](DiskId disk, uint64_t installation_id) {
    store.CreateArray(kInstance, disk, kMaxSlotCount).value()[0].Store({1, 1});
    store.RetireArray(kInstance, disk, installation_id);
  };
  for (DiskId disk = 1; disk <= 200; ++disk) retire_disk(disk, /*installation_id=*/9);
  EXPECT_EQ(store.ListArrays().size(), WatermarkStore::kMaxRetainedSegmentCount / kMaxSlotCount);
  retire_disk(/*disk=*/1, /*installation_id=*/11);
  EXPECT_EQ(store.ListArrays().size(), 1);
}

TEST_F(HostWatermarksTest, ArraysSurviveASuccessorThatOutlivesItsPredecessor) {
  HostWatermarks successor = OpenStore();
  successor.CreateArray(kInstance, /*disk=*/1, 1).value()[0].Store({3, 4});
  HostWatermarks restarted = OpenStore();
  EXPECT_EQ(restarted.CheckInstancesHaveEnded({kInstance}), absl::OkStatus());
  EXPECT_EQ(restarted.LoadArrays().size(), 1);
}

TEST_F(HostWatermarksTest, MemoryOfAnInstanceThatMayRunIsRefused) {
  {
    HostWatermarks running = OpenStore();
    EXPECT_TRUE(absl::IsAlreadyExists(OpenStore().CheckInstancesHaveEnded({})));
    ASSERT_TRUE(running.CreateArray(kInstance, /*disk=*/1, 1).ok());
    EXPECT_TRUE(absl::IsAlreadyExists(OpenStore().CheckInstancesHaveEnded({kInstance + 1})));
  }
  EXPECT_EQ(OpenStore().CheckInstancesHaveEnded({}), absl::OkStatus());
}

TEST_F(HostWatermarksTest, ExistingArrayIsOpenedUnchanged) {
  OpenStore().CreateArray(kInstance, /*disk=*/1, 2).value()[1].Store({3, 4});
  EXPECT_EQ(OpenStore().CreateArray(kInstance, /*disk=*/1, 2).value()[1].Load(), (Version{3, 4}));
}

TEST_F(HostWatermarksTest, ArrayIsRemovedAndReusedOnlyAfterItsLastUser) {
  HostWatermarks store = OpenStore();
  WatermarkArray array = store.CreateArray(kInstance, /*disk=*/1, 200).value();
  array[199].Store({1, 1});
  // Another thread opens the disk as the parent of a clone, and closes it.
  ASSERT_TRUE(store.CreateArray(kInstance, /*disk=*/1, 200).ok());
  store.RemoveArray(kInstance, /*disk=*/1);
  EXPECT_EQ(store.LoadArrays().size(), 1);
  EXPECT_TRUE(absl::IsResourceExhausted(store.CreateArray(kInstance, /*disk=*/2, 200).status()));
  array = nullptr;
  store.RemoveArray(kInstance, /*disk=*/1);
  EXPECT_EQ(store.CreateArray(kInstance, /*disk=*/2, 200).value()[199].Load(), Version());
}

// A gateway of release 0.6.0 can store to a record that it has freed.
TEST_F(HostWatermarksTest, SuccessorDoesNotReuseARecordThatItsPredecessorMayWrite) {
  const HostMemory memory = OpenMemory(WriteConfig(""), 4 * kKiB);
  HostWatermarks predecessor(memory);
  StoredWatermark* const entry = predecessor.CreateArray(kInstance, /*disk=*/1, 1).value().get();
  predecessor.RemoveArray(kInstance, /*disk=*/1);
  HostWatermarks successor(HostMemory::Attach("cluster", memory.GetId(), 4 * kKiB).value());
  const WatermarkArray array = successor.CreateArray(kInstance, /*disk=*/2, 1).value();
  entry->Store({3, 4});
  EXPECT_EQ(array[0].Load(), Version());
}

}  // namespace
}  // namespace petal
