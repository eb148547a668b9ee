#include "simulation/scenarios/closed_loop.h"

namespace petal {
namespace {

struct QueuedRequestSink final : MetricSink {
  void AddCounter(const std::string&, const char*, const MetricLabels&, double) override {}
  void AddHistogram(const std::string&, const char*, const MetricLabels&,
                    const Histogram&) override {}
  void AddGauge(const std::string& name, const char*, const MetricLabels&, double value) override {
    if (name == "storage_queued_requests") count += value;
  }

  double count = 0;
};

class WriteBacklogTest : public Scenario {
 protected:
  WriteBacklogTest()
      : Scenario({.storage_count = 2, .block_store = {.max_pending_bytes = 16 * kKiB}},
                 /*slot_count=*/8) {}

  double CountQueuedRequests() {
    QueuedRequestSink sink;
    GetStorage(0).GetServer()->ReportMetrics(sink);
    return sink.count;
  }
};

// With two servers, a slow device is not bypassed.
TEST_F(WriteBacklogTest, NewWritesDoNotStarveOneThatFoundTheDeviceBusy) {
  GetStorage(0).GetDrives().front()->GetOptions().max_latency = 50ms;
  // This load writes only to the first stripe, and always has more than the device accepts.
  ClosedLoop load(simulation_, cluster_, "disk", /*depth=*/32, kBlockSize, 256 * kKiB);
  ClosedLoop light_load(simulation_, cluster_, "disk", /*depth=*/2, kBlockSize, kDiskSize);
  simulation_.RunFor(20s);
  ASSERT_OK(load.Stop());
  ASSERT_OK(light_load.Stop());
  EXPECT_TRUE(HasReached("storage.write_backlog"));
  EXPECT_LT(light_load.GetMaxLatency(), 2s);
}

TEST_F(WriteBacklogTest, ALightDiskDoesNotWaitBehindTheBacklogOfAnother) {
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'light' slot_count: 4 size_bytes: 1048576"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'light' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "light", {RequestKind::kWrite, 0, kMiB}));
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    node.GetDrives().front()->GetOptions() = {.min_latency = 1ms, .max_latency = 1ms};
  }
  ClosedLoop heavy_load(simulation_, cluster_, "disk", /*depth=*/256, kBlockSize, kDiskSize);
  ClosedLoop light_load(simulation_, cluster_, "light", /*depth=*/1, kBlockSize, kMiB);
  simulation_.RunFor(2s);
  ASSERT_OK(heavy_load.Stop());
  ASSERT_OK(light_load.Stop());
  EXPECT_TRUE(HasReached("storage.write_backlog"));
  EXPECT_LT(light_load.GetMaxLatency(), 10ms);
}

TEST_F(WriteBacklogTest, AHungDeviceRefusesItsQueuedRequests) {
  // Without a leader, the gateway keeps its connection and its requests.
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  GetStorage(0).GetDrives().front()->SetHung(true);
  ClosedLoop load(simulation_, cluster_, "disk", /*depth=*/64, kBlockSize, kDiskSize);
  simulation_.RunFor(50ms);
  EXPECT_GT(CountQueuedRequests(), 0);
  ASSERT_OK(cluster_.WaitForMark("storage.device_offline"));
  EXPECT_EQ(CountQueuedRequests(), 0);
  GetStorage(0).GetDrives().front()->SetHung(false);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_OK(load.Stop());
}

TEST_F(WriteBacklogTest, AClosedConnectionLeavesNoQueuedRequests) {
  GetStorage(0).GetDrives().front()->SetHung(true);
  ClosedLoop load(simulation_, cluster_, "disk", /*depth=*/64, kBlockSize, kDiskSize);
  simulation_.RunFor(50ms);
  const double queued_count = CountQueuedRequests();
  EXPECT_GT(queued_count, 0);
  for (int i = 0; i < 5; ++i) {
    network_.ResetConnections(GetGateway(0).GetName());
    simulation_.RunFor(100ms);
  }
  EXPECT_LE(CountQueuedRequests(), 64);
  GetStorage(0).GetDrives().front()->SetHung(false);
  ASSERT_OK(load.Stop());
}

}  // namespace
}  // namespace petal
