#include "client/temporary_gateway.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

// `command_` runs the temporary gateways of an export, a diff and an import.
class AbandonedCopyTest : public Scenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    ASSERT_OK(CreateSnapshot("backup"));
    ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'export-00000001'"));
    ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'import-00000003' size_bytes: 4096"));
    for (const auto& [name, gateway] : {std::pair{"disk@export-00000001", "export-00000001"},
                                        {"disk@backup", "export-00000002"},
                                        {"import-00000003", "import-00000003"}}) {
      command_.Emplace<TemporaryGateway>(
          command_, command_.GetNetwork(),
          ClientOptions{.cluster = cluster_.GetConfig().cluster, .name = gateway}, 1h);
      simulation_.RunFor(1s);
      ASSERT_OK(cluster_.CallAdmin("attach_disk",
                                   fmt::format("name: '{}' gateway: '{}'", name, gateway)));
    }
  }

  // Returns the number of attachments of each disk and snapshot.
  std::map<std::string, int> CountAttachments() {
    std::map<std::string, int> counts;
    const auto response = cluster_.CallAdmin("list_disks");
    for (const pb::DiskInfo& disk : response.value().disks()) {
      counts[disk.name()] = disk.attachments_size();
      for (const pb::SnapshotInfo& snapshot : disk.snapshots())
        counts[snapshot.name()] = snapshot.attachments_size();
    }
    return counts;
  }

  SimulatedProcess command_{simulation_, "command"};
};

TEST_F(AbandonedCopyTest, LeaderRemovesOnlyTheObjectsOfKilledCommands) {
  const std::map<std::string, int> initial_counts = CountAttachments();
  cluster_.FindLeader()->Kill();
  simulation_.RunFor(40s);
  EXPECT_EQ(CountAttachments(), initial_counts);

  command_.Crash(CrashKind::kKill);
  simulation_.RunFor(40s);
  EXPECT_EQ(CountAttachments(), (std::map<std::string, int>{{"disk", 1}, {"backup", 1}}));
  ASSERT_OK(ReadDisk(0, "disk@backup"));
}

TEST_F(AbandonedCopyTest, LeaderRemovesTheObjectsOfACommandWhoseHostHasLostPower) {
  command_.Crash(CrashKind::kPowerLoss);
  simulation_.RunFor(40s);
  EXPECT_EQ(CountAttachments(), (std::map<std::string, int>{{"disk", 1}, {"backup", 1}}));
}

}  // namespace
}  // namespace petal
