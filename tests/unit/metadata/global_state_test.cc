#include <fmt/format.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "base/check.h"
#include "metadata/commands/commands.h"
#include "metadata/state_snapshot.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

using testing::HasSubstr;

// Two servers and one disk of two slots.
class GlobalStateTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* name : {"a", "b"}) {
      ASSERT_EQ(Apply(fmt::format("register_stores {{ request {{ name: '{0}' stores {{ uuid: '{0}' "
                                  "capacity_bytes: 1 boot_id: 1 }} }} }}",
                                  name)),
                absl::OkStatus());
    }
    ASSERT_EQ(CreateDisk("disk", "new_template_servers: [1, 2] slots: [1, 2]"), absl::OkStatus());
  }

  Status Apply(const std::string& text) {
    pb::Command command;
    PETAL_CHECK(google::protobuf::TextFormat::ParseFromString(text, &command));
    return Decode(ApplyCommand(state, command).error());
  }

  Status CreateDisk(const std::string& name, const std::string& placement) {
    return Apply(
        fmt::format("admin {{ request {{ idempotency_key: {} create_disk {{ name: '{}' "
                    "size_bytes: 512 slot_count: 2 }} }} {} }}",
                    state.epoch, name, placement));
  }

  Status RestoreChangedSnapshot(const std::function<void(pb::Snapshot&)>& change) const {
    pb::Snapshot snapshot;
    PETAL_CHECK(snapshot.ParseFromString(SaveState(state)));
    change(snapshot);
    return RestoreState(snapshot.SerializeAsString()).status();
  }

  GlobalState state;
};

TEST_F(GlobalStateTest, RefusesASnapshotOfAnUnknownFormat) {
  EXPECT_EQ(
      GetMessage(RestoreChangedSnapshot([](auto& snapshot) { snapshot.set_format_version(99); })),
      "the global state has format version 99, but this program reads only versions 1 to 5; run "
      "the release that wrote it");
}

TEST_F(GlobalStateTest, SnapshotKeepsGenerationEndsAndSealedVersions) {
  SegmentConfig& config = state.disks.at(1).segments[0].config;
  config.generation_ends = {{1, 7}, {3, 0}};
  config.replicas[1].sealed_version = {3, 9};
  const StatusOr<GlobalState> restored = RestoreState(SaveState(state));
  ASSERT_EQ(restored.status(), absl::OkStatus());
  EXPECT_EQ(restored->FindSegment({1, 0})->config, config);
}

TEST_F(GlobalStateTest, RefusesAnInconsistentSnapshot) {
  EXPECT_EQ(RestoreChangedSnapshot([](auto&) {}), absl::OkStatus());
  EXPECT_TRUE(absl::IsDataLoss(RestoreState("\xff").status()));
  const std::vector<std::function<void(pb::Snapshot&)>> changes = {
      [](auto& snapshot) { snapshot.clear_servers(); },
      [](auto& snapshot) { snapshot.clear_stores(); },
      [](auto& snapshot) { snapshot.clear_ring_templates(); },
      [](auto& snapshot) { *snapshot.add_disks() = snapshot.disks(0); },
      [](auto& snapshot) { snapshot.mutable_disks(0)->add_slots(1); },
      // The replica count of the first segment.
      [](auto& snapshot) { snapshot.mutable_disks(0)->set_segment_values(7, uint64_t{1} << 40); },
  };
  for (const auto& change : changes) EXPECT_TRUE(absl::IsDataLoss(RestoreChangedSnapshot(change)));
}

TEST_F(GlobalStateTest, RefusesCommandsThatContradictTheState) {
  EXPECT_FALSE(CreateDisk("other", "").ok());
  EXPECT_FALSE(Apply("placement { slot_moves { disk: 1 slot: 2 store: 1 } }").ok());
  EXPECT_FALSE(Apply("placement { disk_templates { disk: 2 } }").ok());
  EXPECT_FALSE(Apply("placement { disk_templates { disk: 1 ring_template: 9 } }").ok());
  EXPECT_TRUE(
      Apply("segment_changes { changes { segment { disk: 1 } expected_epoch: 3 config {} } }")
          .ok());
  EXPECT_EQ(state.FindSegment({1, 0})->config.replicas.size(), 2);
}

TEST_F(GlobalStateTest, LimitsTheSlotsOfAllDisks) {
  state.placement.store_slot_counts[1] = (1 << 20) - 3;
  EXPECT_EQ(CreateDisk("last", "slots: [1, 2]"), absl::OkStatus());
  EXPECT_THAT(GetMessage(CreateDisk("other", "slots: [1, 2]")), HasSubstr("at most 32768 disks"));
}

TEST_F(GlobalStateTest, LargeClusterHasHigherLimitsAfterTheUpgrade) {
  while (state.servers.size() < 32) {
    pb::ServerRecord server;
    server.set_id(++state.last_server_id);
    state.PutServer(server);
  }
  state.placement.store_slot_counts[1] = (1 << 22) - 3;
  state.feature_level = kFeatureLevelV05;
  EXPECT_THAT(GetMessage(CreateDisk("last", "slots: [1, 2]")), HasSubstr("at most 32768 disks"));
  state.feature_level = kFeatureLevelV06;
  EXPECT_EQ(CreateDisk("last", "slots: [1, 2]"), absl::OkStatus());
  EXPECT_THAT(GetMessage(CreateDisk("other", "slots: [1, 2]")), HasSubstr("at most 131072 disks"));
}

TEST_F(GlobalStateTest, LimitsAGatewayRegistration) {
  const std::string prefix = "register_gateway { name: 'g' instance: 1 ";
  EXPECT_FALSE(Apply(prefix + "shard_count: 257 }").ok());
  EXPECT_FALSE(
      Apply(prefix + "shard_count: 1 uri_template: '" + std::string(1025, 'x') + "' }").ok());
  EXPECT_TRUE(Apply(prefix + "shard_count: 256 }").ok());
}

}  // namespace
}  // namespace petal
