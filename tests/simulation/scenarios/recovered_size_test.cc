#include "metadata/recovery/state_rebuilder.h"
#include "protocol/conversions.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

constexpr Generation kRecordGeneration = 3;

// Recovers a disk of one block, whose replica on the second store has a second block.
uint64_t RecoverDiskSize(Generation second_store_generation) {
  SurveyedStores stores;
  for (const StoreId id : {1, 2}) {
    const std::string name = fmt::format("storage-{}", id);
    SurveyedStore& store = stores[name];
    store.server.set_name(name);
    store.description.set_uuid(name);
    store.description.set_capacity_bytes(kGiB);
    store.description.mutable_last_update()->set_epoch(10);
    store.description.mutable_last_update()->set_term_id(1);
    store.hints.set_store_id(id);
    store.hints.set_feature_level(kFeatureLevelV06);
    pb::DiskRecord record;
    record.set_id(1);
    record.set_name("disk");
    record.set_epoch(10);
    record.set_slot_count(2);
    record.set_size_bytes(kBlockSize);
    record.set_generation(kRecordGeneration);
    store.inventory.mutable_disks()->add_records(record.SerializeAsString());
    pb::StoreInventory::Replica& replica = *store.inventory.add_replicas();
    replica.mutable_segment()->set_disk(1);
    replica.set_end_block(id);
    *replica.mutable_progress()->mutable_last() =
        Encode(Version{id == 2 ? second_store_generation : kRecordGeneration, 1});
  }
  GlobalState state;
  EXPECT_EQ(RebuildState(state, stores, kRecoveryEpochGap, {}, {}), absl::OkStatus());
  return state.disks.at(1).record.size_bytes();
}

TEST(DiskRebuilderTest, OnlyDataOfTheRecordedGenerationExtendsADisk) {
  EXPECT_EQ(RecoverDiskSize(kRecordGeneration), 2 * kBlockSize);
  EXPECT_EQ(RecoverDiskSize(kRecordGeneration - 1), kBlockSize);
}

}  // namespace
}  // namespace petal
