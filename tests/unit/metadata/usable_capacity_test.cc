#include "metadata/usable_capacity.h"

#include <gtest/gtest.h>

#include <random>

namespace petal {
namespace {

// Server i + 1 has the one store i + 1, with `capacities[i]` bytes.
void AddServers(GlobalState& state, const std::vector<uint64_t>& capacities) {
  for (uint32_t id = 1; id <= capacities.size(); ++id) {
    pb::ServerRecord server;
    server.set_id(id);
    server.set_name(std::to_string(id));
    state.PutServer(server);
    pb::StoreRecord store;
    store.set_id(id);
    store.set_server(id);
    store.set_uuid(std::to_string(id));
    store.set_capacity_bytes(capacities[id - 1]);
    state.PutStore(store);
  }
}

double ComputeUsableBytes(const std::vector<uint64_t>& capacities, ServerId excluded_server = 0) {
  GlobalState state;
  AddServers(state, capacities);
  return ComputeUsableCapacity(state, excluded_server).usable_bytes;
}

TEST(UsableCapacityTest, OmitsTheLargestOfThreeOrMoreServers) {
  EXPECT_DOUBLE_EQ(ComputeUsableBytes({}), 0);
  EXPECT_DOUBLE_EQ(ComputeUsableBytes({100}), 0);
  EXPECT_DOUBLE_EQ(ComputeUsableBytes({100, 300}), 180);
  EXPECT_DOUBLE_EQ(ComputeUsableBytes({100, 100, 100}), 180);
  EXPECT_DOUBLE_EQ(ComputeUsableBytes({100, 100, 10}), 18);
  EXPECT_DOUBLE_EQ(ComputeUsableBytes({100, 900, 100, 100}), 270);
  EXPECT_DOUBLE_EQ(ComputeUsableBytes({100, 900, 100, 100}, /*excluded_server=*/1), 180);
}

TEST(UsableCapacityTest, ReservesASecondServerForThreeCopies) {
  const auto compute_copy_bytes = [](const std::vector<uint64_t>& capacities, double copy_count) {
    GlobalState state;
    AddServers(state, capacities);
    return ComputeUsableCapacity(state, 0, {}, copy_count).usable_bytes / copy_count;
  };
  EXPECT_DOUBLE_EQ(compute_copy_bytes({100, 200, 300}, 3), 90);
  EXPECT_DOUBLE_EQ(compute_copy_bytes({100, 100, 100, 100}, 3), 90);
  EXPECT_DOUBLE_EQ(compute_copy_bytes({10, 100, 100, 100}, 3), 9);
  EXPECT_DOUBLE_EQ(compute_copy_bytes({100, 100, 100, 900, 900}, 3), 90);
  EXPECT_DOUBLE_EQ(compute_copy_bytes(std::vector<uint64_t>(8, 100), 3), 180);
  EXPECT_DOUBLE_EQ(compute_copy_bytes(std::vector<uint64_t>(8, 100), 2.5), 234);
}

TEST(UsableCapacityTest, FirstExpelledServerTakesOnlyTheReserve) {
  GlobalState state;
  AddServers(state, {100, 100, 100, 100, 100});
  const auto expel = [&](StoreId id) {
    pb::StoreRecord record = state.stores.at(id).record;
    record.set_is_expelled(true);
    state.PutStore(record);
    return ComputeUsableCapacity(state);
  };
  const UsableCapacity capacity = expel(1);
  EXPECT_DOUBLE_EQ(capacity.usable_bytes, 360);
  EXPECT_DOUBLE_EQ(capacity.loss_tolerant_bytes, 270);
  EXPECT_DOUBLE_EQ(expel(2).usable_bytes, 285);
}

TEST(DivideBudgetTest, AdmitsAtMostTheBudgetAndLetsEveryDeviceGrowUntilItIsNearlyUsed) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 1000; ++round) {
    std::vector<DeviceFill> devices(3 + random() % 4);
    double data_bytes = 0;
    for (DeviceFill& device : devices) {
      device = {1000, static_cast<double>(random() % 900)};
      data_bytes += device.data_bytes;
    }
    const auto device_count = static_cast<double>(devices.size());
    const double budget_bytes = 900 * (device_count - 1);
    const FillQuota quota =
        DivideBudget(devices, budget_bytes, 0, budget_bytes / 1000 / device_count);
    double total_writable_bytes = 0;
    for (const DeviceFill device : devices) {
      const double writable_bytes = std::max(0.0, quota.GetLimitBytes(device) - device.data_bytes);
      ASSERT_TRUE(writable_bytes > 0 || data_bytes >= 0.95 * budget_bytes);
      total_writable_bytes += writable_bytes;
    }
    ASSERT_NEAR(total_writable_bytes, std::max(0.0, budget_bytes - data_bytes), 1);
  }
}

}  // namespace
}  // namespace petal
