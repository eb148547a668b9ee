#include "daemon/host_watermarks.h"

#include "support/temporary_directory.h"

namespace petal {
namespace {

class HostWatermarksTest : public TemporaryDirectoryTest {
 protected:
  static constexpr uint64_t kInstance = 7;

  HostWatermarks OpenStore() {
    return HostWatermarks(HostMemory::Open(WriteConfig(""), HostWatermarks::kMemoryLayout,
                                           256 * sizeof(StoredWatermark)));
  }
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
    HostWatermarks rebooted(HostMemory::Open(path, HostWatermarks::kMemoryLayout, 4 * kKiB));
    rebooted.RestoreFinalArrays(path);
    EXPECT_EQ(rebooted.LoadArrays().size(), is_damaged ? 0 : 1);
    EXPECT_FALSE(std::filesystem::exists(path));
  }
}

TEST_F(HostWatermarksTest, ExistingArrayIsOpenedUnchanged) {
  OpenStore().CreateArray(kInstance, /*disk=*/1, 2).value()[1].Store({3, 4});
  EXPECT_EQ(OpenStore().CreateArray(kInstance, /*disk=*/1, 2).value()[1].Load(), (Version{3, 4}));
}

TEST_F(HostWatermarksTest, RemovedArrayIsReusedOnlyAfterItsRelease) {
  HostWatermarks store = OpenStore();
  WatermarkArray array = store.CreateArray(kInstance, /*disk=*/1, 200).value();
  array[199].Store({1, 1});
  store.RemoveArray(kInstance, /*disk=*/1);
  EXPECT_TRUE(absl::IsResourceExhausted(store.CreateArray(kInstance, /*disk=*/2, 200).status()));
  array = nullptr;
  EXPECT_EQ(store.CreateArray(kInstance, /*disk=*/2, 200).value()[199].Load(), Version());
}

}  // namespace
}  // namespace petal
