#include "metadata/commands/commands.h"

#include <fmt/format.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "metadata/state_snapshot.h"
#include "protocol/authorization.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

// Two stores, two gateways and the disk "disk", attached to gateway "a".
class CommandsTest : public ::testing::Test {
 protected:
  static constexpr SegmentId kSegment{1, 0};

  void SetUp() override {
    for (const char* name : {"a", "b"}) {
      ASSERT_EQ(RegisterStore(name, "boot_id: 1"), StatusCode::kOk);
      ASSERT_EQ(
          ApplyText(fmt::format("register_gateway {{ name: '{}' instance: {} shard_count: 1 }}",
                                name, state_.epoch)),
          StatusCode::kOk);
    }
    ASSERT_EQ(
        ApplyText("admin { request { create_disk { name: 'disk' size_bytes: 4096 slot_count: 2 } } "
                  "ring_template: 1 new_template_servers: [1, 2] slots: [1, 2] }"),
        StatusCode::kOk);
    ASSERT_EQ(ApplyAdmin("attach_disk { name: 'disk' gateway: 'a' }"), StatusCode::kOk);
  }

  pb::CommandResult Apply(pb::Command command) {
    command.set_format_version(GetStateFormatVersion(kFeatureLevelV03));
    return ApplyCommand(state_, command);
  }

  StatusCode ApplyText(const std::string& text) {
    pb::Command command;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &command)) << text;
    return Decode(Apply(command).error()).code();
  }

  StatusCode ApplyAdmin(const std::string& text) {
    return ApplyText(
        fmt::format("admin {{ request {{ idempotency_key: {} {} }} }}", state_.epoch, text));
  }

  StatusCode RegisterStore(const std::string& name, const std::string& fields) {
    return ApplyText(
        fmt::format("register_stores {{ request {{ name: '{0}' address: '{0}:1' stores {{ uuid: "
                    "'{0}' capacity_bytes: 1000000 {1} }} }} }}",
                    name, fields));
  }

  // Moves `segment` to the disk's generation, if its epoch is `expected_epoch`.
  bool HandOver(SegmentId segment, Epoch expected_epoch) {
    SegmentConfig config = state_.FindSegment(segment)->config;
    config.generation = GetDiskRecord().generation();
    config.has_owner = true;
    pb::Command command;
    pb::Command::SegmentChange& change = *command.mutable_segment_changes()->add_changes();
    *change.mutable_segment() = Encode(segment);
    *change.mutable_config() = Encode(config);
    change.set_expected_epoch(expected_epoch);
    return Apply(command).is_applied(0);
  }

  const pb::DiskRecord& GetDiskRecord() const { return state_.disks.at(1).record; }
  Epoch GetSegmentEpoch() const { return state_.FindSegment(kSegment)->config.epoch; }

  GlobalState state_;
};

TEST_F(CommandsTest, RefusedCommandChangesOnlyTheEpoch) {
  GlobalState expected = RestoreState(SaveState(state_)).value();
  for (const char* slot_count : {"1", "3"}) {
    EXPECT_EQ(ApplyAdmin(fmt::format(
                  "create_disk {{ name: 'odd' size_bytes: 4096 slot_count: {} }}", slot_count)),
              StatusCode::kInvalidArgument);
  }
  EXPECT_EQ(ApplyAdmin("resize_disk { name: 'disk' size_bytes: 512 }"),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(ApplyAdmin("delete_disk { name: 'disk' }"), StatusCode::kFailedPrecondition);
  EXPECT_EQ(ApplyAdmin("attach_disk { name: 'disk' gateway: 'b' }"),
            StatusCode::kFailedPrecondition);
  expected.epoch += 5;
  EXPECT_EQ(SaveState(state_), SaveState(expected));
}

TEST_F(CommandsTest, RetriedRequestIsAppliedOnce) {
  const std::string force =
      "admin { request { idempotency_key: 999 attach_disk { name: 'disk' gateway: 'b' force: true "
      "} } }";
  ASSERT_EQ(ApplyText(force), StatusCode::kOk);
  ASSERT_EQ(ApplyAdmin("attach_disk { name: 'disk' gateway: 'a' force: true }"), StatusCode::kOk);
  ASSERT_EQ(ApplyText(force), StatusCode::kOk);
  EXPECT_EQ(GetDiskRecord().owner(), "a");
  EXPECT_EQ(GetDiskRecord().generation(), 3);
}

TEST_F(CommandsTest, SnapshotWaitsForTheHandoverAndIsAbortedByATakeover) {
  const std::string create = "create_snapshot { disk: 'disk' snapshot: 'first' }";
  EXPECT_EQ(ApplyAdmin(create), StatusCode::kUnavailable);
  const Epoch epoch = GetSegmentEpoch();
  ASSERT_TRUE(HandOver(kSegment, epoch));
  ASSERT_TRUE(HandOver({1, 1}, epoch));
  EXPECT_FALSE(HandOver(kSegment, epoch));
  ASSERT_EQ(ApplyAdmin(create), StatusCode::kOk);
  EXPECT_TRUE(state_.disks.at(1).HasPendingSnapshot());
  ASSERT_EQ(ApplyAdmin("attach_disk { name: 'disk' gateway: 'b' force: true }"), StatusCode::kOk);
  EXPECT_TRUE(GetDiskRecord().snapshots().empty());
}

TEST_F(CommandsTest, StoreWithoutItsLastBootIsDistrusted) {
  ASSERT_EQ(RegisterStore("a", "boot_id: 2 earlier_boots { id: 1 }"), StatusCode::kOk);
  EXPECT_EQ(state_.stores.at(1).record.trusted_since(), 0);
  ASSERT_EQ(RegisterStore("a", "boot_id: 3 earlier_boots { id: 1 }"), StatusCode::kOk);
  EXPECT_EQ(state_.stores.at(1).record.trusted_since(), state_.epoch);
  EXPECT_EQ(RegisterStore("a", "boot_id: 2"), StatusCode::kAlreadyExists);
}

TEST_F(CommandsTest, LimitsTheDevicesOfAThread) {
  const auto register_devices = [this](int device_count) {
    std::string stores;
    for (int index = 0; index < device_count; ++index) {
      stores += fmt::format(
          "stores {{ uuid: 'c{0}' label: 'c{0}' capacity_bytes: 1000000 boot_id: 1 }} ", index);
    }
    return ApplyText("register_stores { request { name: 'c' address: 'c:1' " + stores + "} }");
  };
  EXPECT_EQ(register_devices(257), StatusCode::kInvalidArgument);
  EXPECT_EQ(register_devices(256), StatusCode::kOk);
}

TEST_F(CommandsTest, LimitsTheRevocationsAndKeepsTheLatestEvents) {
  std::string serials;
  for (int serial = 1; serial <= 10000; ++serial) serials += fmt::format("serials: {} ", serial);
  ASSERT_EQ(ApplyAdmin("revoke_credentials { " + serials + "}"), StatusCode::kOk);
  EXPECT_EQ(ApplyAdmin("revoke_credentials { serials: 10001 }"), StatusCode::kResourceExhausted);
  EXPECT_EQ(state_.revoked_serials.size(), 10000);
  ASSERT_EQ(state_.events.size(), 1000);
  EXPECT_TRUE(state_.events.back().text().ends_with(FormatSerial(10000)));
}

TEST_F(CommandsTest, RolledBackStateNeverReachesALostEpochStamp) {
  ApplyText("term_id: 1");
  const std::string backup = SaveState(state_);
  ApplyText("term_id: 1");
  pb::EpochStamp stamp;
  stamp.set_epoch(state_.epoch);
  stamp.set_term_id(1);
  ApplyText("term_id: 2");
  EXPECT_TRUE(state_.IsOnHistory(stamp));
  state_ = RestoreState(backup).value();
  for (int count = 0; count < 3; ++count) {
    EXPECT_FALSE(state_.IsOnHistory(stamp));
    ApplyText("term_id: 3");
  }
}

TEST_F(CommandsTest, SnapshotOfTheStateRestoresRecordsAndIndexes) {
  ASSERT_EQ(RegisterStore("a", "boot_id: 2"), StatusCode::kOk);
  SegmentRecord& segment = state_.disks.at(1).segments[0];
  segment.proposal = 7;
  segment.is_lease_free = true;
  segment.config = {
      6,      3,    2,
      {1, 9}, true, true,
      true,   3,    {{1, ReplicaState::kOffline, 1}, {2, ReplicaState::kSyncing, 3, 5}}};

  const GlobalState restored = RestoreState(SaveState(state_)).value();
  EXPECT_EQ(SaveState(restored), SaveState(state_));
  EXPECT_EQ(restored.FindSegment(kSegment)->config, segment.config);
  EXPECT_EQ(restored.FindSegment(kSegment)->proposal, 7);
  EXPECT_TRUE(restored.FindSegment(kSegment)->is_lease_free);
  EXPECT_EQ(restored.stores.at(1).segments, state_.stores.at(1).segments);
  EXPECT_EQ(restored.stores.at(1).removal_epoch, state_.stores.at(1).removal_epoch);
  EXPECT_EQ(restored.GetHomes(kSegment), state_.GetHomes(kSegment));
  EXPECT_EQ(restored.store_ids, state_.store_ids);
  EXPECT_EQ(restored.disk_ids, state_.disk_ids);
  EXPECT_EQ(restored.gateway_disks.at("a"), std::set<DiskId>{1});
  EXPECT_EQ(restored.idempotency_keys, state_.idempotency_keys);
}

TEST_F(CommandsTest, StoreThatChangesOnlyItsThreadHasNotMoved) {
  ASSERT_EQ(ApplyText("raise_feature_level: 2"), StatusCode::kOk);
  const auto register_at = [this](int port) {
    EXPECT_EQ(ApplyText(fmt::format(
                  "register_stores {{ request {{ name: 'a' address: 'a:{0}' stores {{ "
                  "uuid: 'second' label: 'second' capacity_bytes: 1 boot_id: {0} }} }} }}",
                  port)),
              StatusCode::kOk);
    return state_.stores.at(state_.store_ids.at("second")).record.move_epoch();
  };
  EXPECT_EQ(register_at(2), 0);
  EXPECT_EQ(register_at(1), 0);
  EXPECT_NE(register_at(3), 0);
}

TEST_F(CommandsTest, StoreHasMovedIfTheAddressOfItsFirstThreadChanges) {
  ASSERT_EQ(ApplyText("raise_feature_level: 2"), StatusCode::kOk);
  const auto is_move = [this](const char* address, const char* first_thread_address) {
    EXPECT_EQ(ApplyText(fmt::format(
                  "register_stores {{ applies_process_fields: true request {{ name: 'a' address: "
                  "'{}' first_thread_address: '{}' stores {{ uuid: 'second' label: 'second' "
                  "capacity_bytes: 1 boot_id: {} }} }} }}",
                  address, first_thread_address, state_.epoch)),
              StatusCode::kOk);
    return state_.stores.at(state_.store_ids.at("second")).record.move_epoch() == state_.epoch;
  };
  EXPECT_FALSE(is_move("a:2", "a:1"));
  EXPECT_FALSE(is_move("a:9", "a:1"));
  EXPECT_TRUE(is_move("a:10", "a:10"));
  EXPECT_FALSE(is_move("a:10", "a:9"));
  // If either registration lacks first_thread_address, the host and the port distance decide.
  EXPECT_FALSE(is_move("a:11", ""));
  EXPECT_TRUE(is_move("c:11", ""));
  EXPECT_FALSE(is_move("c:12", "c:11"));
}

}  // namespace
}  // namespace petal
